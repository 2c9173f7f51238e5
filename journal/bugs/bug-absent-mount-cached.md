# A process could take a network mount for a local disk for its lifetime

**Found by** a tester (a model).

**Symptom.** None was seen. Such a process would skip its write slots and its truncations.

**Cause.** The type of a directory's mount was cached, also if it was first read during a remount.

**Fix.** A negative result expires after 10 s.

**Cost** (not timed). On a local disk, one read of the mount table for each directory in use, every 10 s.

**Test.** `tests/files/test_remounted_directories.py`
