# A table forgot the id of a committed job

**Found by** testers of the operator's tools and of earlier leads (models).

**Symptom.** The retry of a named append added its rows again if `delta.setTransactionRetentionDuration` had expired its
`txn` action, or if 0.4.0, which writes none, had appended after a later release. Log cleanup lost the ids of 0.4.0 too.

**Cause.** The lookup used `txn` actions, and entries only below the first version that had one.

**Fix.** New `txn` actions are dated in the year 9999. The lookup reads the entry of every version without one. For an expired
entry it reads the manifest in the version's directory: a live file there proves the commit, and otherwise the id is refused,
because a job that lost its version can leave such a directory too.

**Limit.** For a write of 0.5.0 or 0.4.0, nothing remains once its `txn` action and entry have expired and an earlier release's vacuum
has removed its manifest (`tests/known_issues/test_forgotten_job_ids.py`). The current vacuum keeps it.
No fix is possible: no byte of such a table depends on the id, so the retry and a new job with another id find the same table. Refusing every id that such a
table does not know would refuse all later appends to it.

**Cost.** A named job reads the start of each retained entry that another program wrote.

**Tests.** `tests/delta/test_expired_write_records.py`.
