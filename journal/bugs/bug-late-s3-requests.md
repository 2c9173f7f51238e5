# Requests of an ended job changed a new table in S3

**Found by** testers and a reviewer (models).

**Symptom.** A table was deleted after its last job had ended, and created again. A delayed log entry made it unreadable, and a delayed checkpoint replaced its rows
without an error. A delayed `_committed` arrived in it too, and a retraction's delayed deletion could remove one of its entries.

**Cause.** Each was a plain request, which nobody can revoke. The checkpoint was even sent after the outcome.

**Fix.** [Every such request is revoked](../revocable-requests.md) before the outcome, and what has arrived in another table is undone. On a file system, a checkpoint now
compares the log's entry after it has written its temporary file.

**Test.** `tests/object_store/cases/test_ended_jobs.py`; for a file system, `tests/delta/test_replaced_checkpoint.py`.
