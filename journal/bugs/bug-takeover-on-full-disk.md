# No driver could start or take over on a full file system

**Found by** a tester of recorded histories (a model).

**How it showed.** The active driver was killed on a full ext4. The job ignored its stall timeout, and `cancel` freed no space.

**Cause.** An epoch record and the probe of the mount need free blocks, and only decisions were reserved.

**Fix.** The driver reserves four files of one byte. A claim that finds no space renames one, overwrites its block with the record
and links it. A starting driver skips the probe of a full file system that an earlier driver has served.

**Rejected.** Deleting a reserved file: any other writer could take the space first.

**Limits.** Four claims until there is space again, and none on a file system that copies on write. A waiting client then exits with 5.

**Test.** `tests/faults/test_unusable_drivers.py`. [A later fix](bug-takeovers-on-full-storage.md) removed both limits.
