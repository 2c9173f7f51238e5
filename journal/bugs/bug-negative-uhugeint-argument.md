# An Arrow function received a UHUGEINT as a negative number

**Status: fixed. Found by** a tester of the clients (a model).

**Symptom.** Half of all `md5_number` values arrived as the value minus 2^128.

**Cause.** DuckDB exports the type as a signed decimal.

**Fix.** Such a value, and a `TIMETZ` whose offset the export would drop, fails the job, like an interval that Arrow cannot hold. DuckDB cannot import a wider decimal, so `map_batches` could not return
one. `to_arrow` had the same fault. It returns such a column as `decimal256(39, 0)`, and raises an error for a nested value. A column without
such a value keeps its type, so that no working program changes.

**Test.** `test_arrow_function_receives_a_uhugeint_unchanged_or_fails` in `tests/api/test_function_results.py`, and
`test_to_arrow_returns_no_negative_uhugeint` in `tests/api/test_datasets.py`.
