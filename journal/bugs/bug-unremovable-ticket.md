# `cancel` exited with 0 although the ticket stayed

**Found by** a tester (a model).

**Symptom.** A cancelled job committed after a restore, if another user had cancelled it, or if S3 had denied the keys of `cancel`.

**Cause.** `remove_ticket` discarded every permanent error. Only the storage directory's owning group could write the ticket: neither the users of its ACL, nor the
owner of a cluster to which root submits.

**Fix.** The ticket gets the storage directory's writers, by `chown` or an ACL. A failed removal makes `cancel` and `wait` exit with 5, after 5 s in which a
driver may remove it. So does an absent ticket on another file system, as a container sees it. A committed job only gets a warning, because its output records it.
An empty `revoked-*` record shows the removal to clients without access. It also keeps an outage of S3 from blocking `wait` and `gc` for ended jobs.

**Test.** `tests/storage/test_ended_jobs.py`, `tests/object_store/cases/test_ended_jobs.py`.
