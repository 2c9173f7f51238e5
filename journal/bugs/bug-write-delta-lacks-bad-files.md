# write_delta refused max_bad_files

**Status: fixed. Found by** a tester of the clients (a model).

**Symptom.** The option counted as one of `COPY`, although the command and the other writers take it.

**Cause.** The parameter was missing.

**Fix.** It is passed on.

**Test.** `tests/api/test_dataset_input_checks.py`.
