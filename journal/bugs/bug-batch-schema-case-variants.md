# map_batches committed NULL for names that differ only in case

**Status: fixed. Found by** a tester of the clients (a model).

**Symptom.** The schema `(etag, ETag)` gave a column `ETag_1` of NULLs.

**Cause.** DuckDB renamed the column, and only `read_files` compared the names.

**Fix.** The comparison is in the function that both call.

**Test.** `test_map_batches_refuses_names_that_differ_only_in_case` in `tests/api/test_function_results.py`.
