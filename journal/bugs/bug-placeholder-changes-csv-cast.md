# A table variable's placeholder changed the cast of a CSV column, for any value

**Status: fixed. Found by** a tester (a model), with random queries of casts and variables.

**Symptom.** `FROM (SELECT id, price::INT FROM 'prices.csv') WHERE id < getvariable('n')` gave 3 for `2.50`, and DuckDB 2. Conversely,
`SELECT price::INT, (a + getvariable('n'))::VARCHAR, (b + getvariable('n'))::VARCHAR` gave 2, and DuckDB 3.

**Cause.** The planner finds [the reader's casts](../csv-casts.md) in DuckDB's optimized plan, where a variable is a placeholder that cannot be folded. It can raise an
error, so a filter on it stays above a cast, whereas a filter on a constant reaches the scan. And two placeholders are a common subexpression, whose new projection hides the scan.

| Option | Outcome |
|---|---|
| Take all casts from a plan with sample values | An expression such as `v // 1000` is 0 for a sample, which adds a cast that the real value does not have. Not built. |
| Imitate DuckDB's pushdown of filters | It would have to repeat the rules for joins, unions, aggregates and windows. Not built. |
| **Let three samples only remove casts, and inline the projection of placeholders** | Chosen (`duckdb_adapter/variable_casts.py`, `csv_casts.py`). |

**Limits.** The first symptom remains if no sample fits the variable's type, as for a struct, or if each sample contradicts a constant term of the filter.
Two variables that bound a range are [sampled separately](bug-variable-range-changes-csv-cast.md).

**Cost.** About six more optimizations of a query that has a reader's cast, in a script with a table variable. Not timed.

**Test.** `tests/planner/test_variable_guards.py`; the struct is in `tests/known_issues/test_sql.py`.
