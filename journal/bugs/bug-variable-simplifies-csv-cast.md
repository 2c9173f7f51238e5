# The value of a table variable decided a cast of a CSV column

**Status: fixed. Found by** a tester of the fix for conditions on such variables (a model). 0.7.0 has the bug.

**Symptom.** With a variable of 1, `price::INT * getvariable('scale')` gave 2 for `2.50`, and DuckDB 3. With a NULL variable, `ignore_errors`
dropped a row that DuckDB keeps.

**Cause.** DuckDB knows the value when it optimizes. It removes `* 1`, which leaves a bare cast that [the reader applies to the text](../csv-casts.md),
and it folds an operator with NULL, which removes a column from the scan. Partita plans before the value exists.

| Option | Outcome |
|---|---|
| Refuse every expression with a cast of a CSV column and such a variable | It would hit `price::DECIMAL * getvariable('rate')`, which is right for every value. |
| Fail at run time for 0, 1 and NULL by a rule on the bound plan | It would hit a NULL watermark in `WHERE`, and would have to repeat DuckDB's pruning of unused columns. |
| **Let DuckDB optimize the query for each such value, and fail at run time for those that change the reader** | Chosen (`duckdb_adapter/variable_guards.py`). The check is a filter in the variable's own query, so it also runs if the scan drops every row. |

**Limits.** Three cases fail for more values than necessary. An expression such as `v - 4` is checked for 0 and 1 whenever some
select list [can become one of casts](bug-variable-guard-misjudges-casts.md). Of a combination of two variables, only the first is checked. Above 64 combinations, none is tried.

**Cost.** Up to 63 more optimizations of a query that has such a variable, and a CSV input with a cast or `ignore_errors`. Not timed.

**Test.** `tests/planner/test_variable_guards.py`.
