# A restored overwrite put the replaced output back

**Found by** a tester (a model).

**Symptom.** The backup was taken between the two renames. The job committed, the user removed the output, and after the restore the path held the rows from before the overwrite.

**Cause.** The absent ticket aborted the commit like any error, and an abort moves the backup back.

**Fix.** The backup stays where it is if both the ticket and the job's marker are gone. The marker exists from before the first rename until the outcome, so a job
that only lost its ticket still moves the old output back.

**Test.** `tests/storage/test_ended_jobs.py`.
