# A hung chunkserver replaced the cause of a failure

**Found by** a tester (a model), in a review of [the timeout of blocked writes](bug-full-moosefs-delays-fallbacks.md). No release had the bug.

**Symptom.** On a MooseFS with 800 MB free and one of two chunkservers paused, a job failed with "the storage file system was full" instead of its own error.

**Cause.** With under 2% or 1 GiB free, the write of a decision was given up after 3 s. MooseFS needs about 10 s to bypass a hung chunkserver.

**Fix.** A decision waits 15 s there too. On a full MooseFS, the driver therefore ends a job 12 s later. Epochs and statuses keep the 3 s.

**Test.** `tests/moosefs/test_space_release.py`
