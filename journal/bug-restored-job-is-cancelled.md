# A restored job was cancelled although it had committed

**Found by** a tester of the storage fixes (a model).

**Symptom.** After a restore of the storage directory, `cancel` exited with 0 for a job whose rows were in the table, and its
retry said that it wrote no output.

**Cause.** Only a failure consulted the output's record of its writes.

**Fix.** Before it cancels a running job, the client looks it up in the output, and records the commit instead. As for a
failure, an output that cannot be read (here within 20 s) does not block the cancellation.

**Cost** (not timed). `cancel` reads the output's manifest or log.

**Open.** A job that the copy holds as failed, and that was resumed and committed since, can still be cancelled or expire: no
intent may follow a failure (`tests/known_issues/test_storage_readers.py`).

**Test.** `tests/cli/test_restored_cancellation.py`.
