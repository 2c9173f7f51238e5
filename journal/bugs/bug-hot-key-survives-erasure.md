# An erased URL stayed in the job history as a hot key

**Status: fixed. Found by** a tester (a model).

**Symptom.** After a purge, `vacuum` and `gc --retention 0`, `status` still printed it.

**Cause.** The file of hot key values counted as a permanent record.

**Fix.** `gc` removes it with the job's logs, and the erasure procedure includes `gc`.

**Test.** `test_gc_removes_the_values_after_the_retention_period` in `tests/storage/test_hot_key_values.py`.
