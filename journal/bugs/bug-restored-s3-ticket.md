# A cancelled job overwrote its S3 table after the bucket was restored too

**Found by** a tester (a model).

**Symptom.** After a cancellation, the storage directory and the bucket were restored from one backup. The job committed without `resume`, and
replaced 1,000 rows by 3.

**Cause.** Any object at the ticket's key was valid.

**Fix.** The run also needs a [local ticket](../local-tickets.md), a permit among the job's records, which its end removes.

**Test.** `tests/object_store/cases/test_ended_jobs.py`, for a cancelled and a failed job.
