# A variable from a table changed whether a cast applies to a CSV file's text

**Found by** a tester of this round's fixes (a model). 0.7.0 has it.

**Symptom.** `SELECT price::INTEGER, getvariable('v') FROM 'prices.csv'` gave 3 for `2.50`, where DuckDB gives 2. With
`WHERE getvariable('v') > 0`, `price::VARCHAR` was `2.5` instead of `2.50`.

**Cause.** The planner reads from DuckDB's optimized plan whether the reader casts the text. In that plan the variable is a
placeholder, which looks like a cast and cannot be folded. DuckDB itself has a constant.

**Fix.** A select item that reads only variables counts as a constant. A condition on variables alone lets their values decide
DuckDB's plan, so it is refused beside a cast of a CSV column, and with `ignore_errors`, where it decides which columns are checked.

**Not covered.** DuckDB also simplifies an expression for special values, as in `id + v` for 0. [A later fix](bug-variable-simplifies-csv-cast.md) covers that.

**Test.** The CSV tests of `tests/planner/test_computed_variables.py`.
