# A MooseFS with its own fsname skipped the durability check

**Status: fixed.** It was a documented limit.

**Symptom.** With `mfsmount -o fsname=lake`, a job committed on servers that do not sync. Its [permits](../permits.md) had no inode stamp either.

**Cause.** Both recognized MooseFS by the mount's name, which is also the only place where the mount table has the master's address.

**Fix.** Any other FUSE mount counts as MooseFS if its root has the virtual file `.masterinfo` with that file's fixed inode number. The address is in `.params`.
Only root can read that, so for another user the check fails and names the remedies.

**Limit.** A bind mount of a subdirectory of such a mount has neither file.

**Cost.** One lookup for each check of a permit or of durability, on FUSE mounts with another name. Not timed.

**Test.** `test_mount_with_its_own_fsname_is_checked` in `tests/moosefs/test_durability_check.py`.
