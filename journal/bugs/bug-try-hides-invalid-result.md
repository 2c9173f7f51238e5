# TRY turned every invalid result into NULL

**Status: fixed. Found by** a tester (a model).

**Symptom.** Under `TRY`, a scalar function that returned an array for `DOUBLE` gave NULL in all rows.

**Cause.** DuckDB converted the value after the call had counted as a success, so no error limit applied.

**Fix.** [One conversion](../result-conversion.md) runs before the call counts as a success.

**Test.** `test_try_does_not_hide_an_invalid_result` in `tests/api/test_function_results.py`.
