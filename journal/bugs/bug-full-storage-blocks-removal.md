# Full storage stopped the removal of the trash

**Status: fixed. Found by** a tester (a model).

**Symptom.** On a full MooseFS, the driver removed no file once attempts had failed, so the stalled jobs got no space.

**Cause.** Each write blocked one of the mount's ten threads for 122 s. The logs of failed attempts, or the tasks of a worker on the same mount, occupied all of them.
The poll of the trash also waited for the guards that the removal of a replaced output writes.

**Fix.** The processes of a machine share eight write slots for such a mount ([the decision](../cleanup.md#blocked-writes)), and the two removals have separate polls.

**Test.** `test_blocked_writes_of_several_processes_leave_a_full_mount_usable` in `tests/moosefs/test_space_release.py`.
