# Every job stalled if the cluster's user only owned the shared storage directory

**Found by** a tester (a model).

**Symptom.** `cluster start` and `doctor` succeeded, and each member's job stalled on "Permission denied".

**Cause.** A submitter's directories are writable by the group, and nothing checked that the nodes are in it.

**Fix.** Drivers, workers and `doctor` refuse such a user, with the remedy. They accept a default ACL that names the user, a world-writable directory,
and one of root's group, which a `chown` without a group leaves.

**Test.** `tests/storage/test_group_membership.py`.
