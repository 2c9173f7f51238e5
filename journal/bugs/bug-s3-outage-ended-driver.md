# A driver exited if it loaded a job during an S3 outage

**Status: fixed. Found by** a tester of this change (a model), before its release.

**Symptom.** The driver exited with 70, which stopped all jobs.

**Cause.** The new check of the ticket raised a plain `OSError`.

**Fix.** It raises `StorageUnavailableError`, so only that job stalls.

**Test.** `tests/object_store/cases/test_ended_jobs.py`.
