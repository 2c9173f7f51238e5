# A restored job that had committed was cancelled or expired

**Found by** a tester (a model).

**Symptom.** After a restore, `cancel` with outdated S3 keys recorded a cancellation of a committed append, and the retry exited with 4. `gc` expired such a job
in the same way. A cancelled id also hid its later commit from another storage directory.

**Cause.** An unreadable output counted as one without the id, so that it would not block a cancellation. The retry of a cancelled job never read the output.

**Fix.** If the job directory is a copy, `cancel` exits with 5 and `gc` skips the job until the output is readable. Other jobs are cancelled as before. The retry of
a cancelled id reads the output.

**Test.** `tests/storage/test_ended_jobs.py`, `tests/object_store/cases/test_ended_jobs.py`.
