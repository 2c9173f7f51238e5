# A cancellation in an older backup missed a later ticket

**Found by** a tester (a model).

**Symptom.** A job failed (backup 1) and was resumed (backup 2). After a restore of backup 1, `cancel` exited with 0. After a restore of backup 2, the job committed.

**Cause.** `cancel` removed only the tickets that the history named, and that of the resumption had a random name.

**Fix.** All tickets of a submission share a prefix. A cancellation lists the directories that can hold one, once, and removes each match.
Names that derive from the run's number were rejected: a resume after a restore would make a cancelled run's name valid again.

**Limit.** A ticket is missed in a directory that the cancelling user cannot list, or if 0.7.0 started every run in the older backup. For a table in S3, a
failed listing is an error only if the retry permit shows a restore, so that an ordinary failed job can still be cancelled without access to S3. A restore
in place that keeps the job directory's files does not show.

**Cost.** One listing of each such directory, and one empty record, for each cancelled job (not timed).

**Test.** `tests/storage/test_later_tickets.py` and `tests/object_store/cases/test_later_tickets.py`. The unlistable directory is in `tests/known_issues/test_restored_tickets.py`.
