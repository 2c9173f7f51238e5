# A job that exhausted an inode quota could not end

**Found by** a tester (a model).

**Symptom.** On MooseFS it stayed `stalled`, and `cancel` exited with 5, so nothing released its files.

**Cause.** A decision on full storage is a hard link to a reserved record, and MooseFS counts each link as an inode.

**Fix.** The driver also reserves eight empty files. A refused link removes one of them and is repeated. A quota on bytes counts the link too, so the reserved 64 KiB go last.

**Rejected.** Renaming a reserved record needs no inode, but can replace a competing decision. A symbolic link to it would undo the decision if `reserve/` were lost.

**Still open.** A quota that is exceeded by more than the reserve still refuses the link. The message then names the remedy.

**Test.** `tests/storage/test_full_storage.py`, `tests/moosefs/test_exhausted_quotas.py`
