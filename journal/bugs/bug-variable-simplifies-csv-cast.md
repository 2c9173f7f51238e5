# The value of a table variable decides a cast of a CSV column (open)

**Found by** a tester of the fix for conditions on such variables (a model). 0.7.0 has the bug.

**Symptom.** With a variable of 1, `price::INT * getvariable('scale')` gives 2 for `2.50`, and DuckDB 3. With a NULL variable, `ignore_errors`
drops a row that DuckDB keeps.

**Cause.** DuckDB knows the value when it optimizes. It removes `* 1`, which leaves a bare cast that [the reader applies to the text](../csv-casts.md),
and it folds an operator with NULL, which removes a column from the scan. Partita plans before the value exists.

**Options.** Refusing every expression with both a cast of a CSV column and such a variable would hit `price::DECIMAL * getvariable('rate')`, which is
right for all other values. The refusal for conditions was already too wide: the same tester found that it hit the cast of an aggregate, and
that of a Parquet column beside a CSV blocklist, which it now spares. Failing the job at run time for the values 0, 1 and NULL is untried.

**Test.** `tests/known_issues/test_variable_simplification.py`.
