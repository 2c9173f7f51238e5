# An S3 outage failed a full refresh instead of stalling it

**Found by** a tester (a model).

**Symptom.** An outage of over 6 s during the checkpoint that precedes a full refresh ended the job with exit code 1.

**Cause.** The checkpoint process did not count `EREMOTEIO`, the error of an S3 outage, as temporary.

**Fix.** It does.

**Test.** `tests/object_store/cases/test_ended_jobs.py`.
