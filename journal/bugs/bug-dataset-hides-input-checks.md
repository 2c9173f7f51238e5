# to_arrow and map_batches hid the input from the job's checks

**Status: fixed. Found by** a tester of the clients (a model).

**Symptom.** They dropped a column that only a later file had, and `to_arrow` returned JSON strings with their quotes. `write_parquet` failed by name
in both cases.

**Cause.** Both replaced the user's star by a list of columns, and `to_arrow` cast each one. The checks took that for the user's choice.

**Fix.** `to_arrow` replaces only the columns that Parquet cannot store, and `map_batches` passes the whole row.

**Test.** `tests/api/test_dataset_input_checks.py`.
