# A MooseFS snapshot kept a ticket valid

**Found by** a tester (a model), in the unreleased [permits](../permits.md).

**Symptom.** A cancelled job committed after a restore from `mfsmakesnapshot`, or from a copy that was made in the second of the submission.

**Cause.** A permit assumed that no copy keeps a change time. A MooseFS snapshot does, and MooseFS stores whole seconds.

**Fix.** On MooseFS the permit's inode number must match too. The master assigns it, so it is equal on a second mount and after a remount, which the test checks.
It is required only if the creator and the reader both use a MooseFS mount. Requiring it on every file system was rejected: an unknown FUSE client
may renumber files, and healthy jobs would fail.

**Limit.** Another file system with such snapshots, or with whole seconds, still has only the change times. None was tested. `tests/known_issues/test_restored_tickets.py` emulates one.

**Cost.** Two more links for each permit on MooseFS, and up to two lookups for each check.

**Test.** `tests/moosefs/test_restored_tickets.py`.
