# An Arrow result of the wrong type became NULL

**Status: fixed. Found by** a tester (a model).

**Symptom.** A function declared as `DOUBLE` returned one list for each row. The job committed 10,000 NULLs.

**Cause.** The check relied on DuckDB's cast to fail. For a result of several chunks, an unimplemented cast gives NULL.

**Fix.** [One conversion](../result-conversion.md) runs before the call counts as a success.

**Test.** `test_wrong_type_in_several_batches_fails_the_job` in `tests/api/test_function_results.py`.
