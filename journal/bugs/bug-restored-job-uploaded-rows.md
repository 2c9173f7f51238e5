# A restored job uploaded erased rows again

**Found by** a tester (a model).

**Symptom.** A restored job that had committed long ago ran its tasks, which put rows into the S3 table that a purge had erased. A job whose verdict was `start` in the
backup also sent its entry again.

**Cause.** The ticket was checked only before the verdict.

**Fix.** The driver also checks it when it loads a job, and each time that it sends the entry.

**Test.** `tests/object_store/cases/test_ended_jobs.py`.
