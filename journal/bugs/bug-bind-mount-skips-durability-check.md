# A bind mount skipped the durability check

**Found by** a tester (a model).

**Symptom.** A driver accepted a MooseFS that does not sync, through a bind mount of a subdirectory of a mount with its own `fsname`.

**Cause.** Such a mount was recognized by a virtual file, which only its root has.

**Fix.** The other mount points of the device are searched too.

**Limit.** A container that lacks the root mount sees an unknown FUSE file system.

**Test.** `tests/moosefs/test_durability_check.py`
