# A filter of a hive key by a table variable changed a cast of a CSV column

**Status: fixed. Found by** a new test of [the values that simplify a query](bug-variable-simplifies-csv-cast.md).

**Symptom.** `SELECT price::INT FROM 'day=1/prices.csv' WHERE day >= getvariable('first')` gave 2 for `2.50`, and DuckDB 3, for any value of the variable.
So did a filter on `filename`.

**Cause.** DuckDB's reader absorbs such a filter, and then applies the cast to the text. The planner's rule knew that, but was skipped because `EXPLAIN` showed no projection directly
above a reader: it cannot evaluate the variable's placeholder.

**Fix.** With a variable in a filter and generated columns in a CSV input, `EXPLAIN` gives no upper bound, and the rule decides.

**Test.** `test_value_that_changes_nothing_is_accepted` in `tests/planner/test_variable_guards.py`.
