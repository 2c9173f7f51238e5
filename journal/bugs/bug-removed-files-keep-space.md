# Removed intermediate files kept their space

**Status: fixed for exchange files. Found by** a tester (a model).

**Symptom.** On MooseFS, a finished job's files kept their space for 11 to 16 minutes, and beside other jobs the trash shrank by 5 files a second.

**Cause.** A mount holds each file long after its close. One unlink was in flight at a time, and a saturated master gives one mount a small share.

**Fix.** An exchange file is truncated once the master reports that it has no link. Directories are removed in parallel, and the workers take part
([the decision](../cleanup.md)).

**Test.** `tests/moosefs/test_space_release.py`, `tests/storage/test_trash.py`, `tests/faults/test_trash.py` and the simulator.
