# A repeated command was refused after `work-ID` was emptied

**Found by** a tester's (a model's) earlier case, in the unreleased [permits](../permits.md).

**Symptom.** After someone had emptied or deleted a failed job's `work-ID`, its repeated command exited with 2 instead of computing the files again.

**Cause.** The retry permit lay in that directory, although it is evidence about the job's records.

**Fix.** It lies in `jobs/ID`, and is removed when the job is final.

**Cost.** One more directory and one more directory fsync for each run (not timed).

**Test.** `tests/storage/test_ended_jobs.py`.
