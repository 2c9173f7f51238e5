# A finished local job blocked its output path

**Status: fixed. Found by** a tester of the clients (a model).

**Symptom.** After `Job.cancel`, or a job that nobody waited for, each write to that path was refused until the session closed.

**Cause.** Only `wait` and `get_status` stopped the job's local cluster, which holds the lock.

**Fix.** Each local submission first closes the session's jobs that have an outcome. `cancel` cannot, because another thread may be waiting.

**Test.** `tests/api/test_interrupted_submission.py`.
