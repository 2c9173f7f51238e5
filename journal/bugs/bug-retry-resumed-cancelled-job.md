# A repeated command committed a cancelled job after a restore

**Found by** a tester (a model).

**Symptom.** The restored job failed for lack of its ticket. A scheduler's retry with the same `--job-id` then resumed and committed it, instead of exiting with 4.

**Cause.** A retry resumed any failed job. A job that had failed before the backup has no ticket whose absence could show the cancellation.

**Fix.** A retry permit in the job directory lasts until the cancellation or the commit. Without a valid one, a retry by id exits with 2 and names `partita resume`, and a
command without an id submits a new job.

**Limit.** A backup from before the submission has no record of the id, so the retry is a new job.

**Test.** `tests/storage/test_ended_jobs.py`.
