# `wait` and `cancel` exited with 5 for ever after a bucket's deletion or a move of the storage

**Found by** a tester (a model).

**Symptom.** The commands said that the ticket cannot be removed, and hid the job's error. Repeating them changed nothing.

**Cause.** `NoSuchBucket` counted as a denial. Another file system at the ticket's path always counted as the view of a container.

**Fix.** A missing bucket has no ticket. That is not recorded, because the client may have a wrong endpoint. After a move, the ticket is searched
below the new ancestors of the storage directory and removed there. If it is not found, a client still cannot tell a move from a container, so a
driver decides: a ticket that it cannot reach lets no job commit.

**Test.** `tests/storage/test_ended_jobs.py` and `tests/object_store/cases/test_ended_jobs.py`.
