# A job could not be cancelled on a full MooseFS

**Found by** reading. On a chunkserver with a disk of 400 MB, a write of 10 bytes then blocked for the 30 s observed, and a larger
one failed with `ENOSPC` after 122 s.

**Cause.** `cancel` linked the reserved decision only after its write had failed, and gave up after 60 s.

**Fix.** After 20 s it links the reserved decision, which has no user name or time. On that MooseFS, the command reported the
cancellation and exited with 0, and the driver removed the job directory about two minutes later.

**Rejected.** Checking the free space first: `statvfs` reported 63 MiB while no chunk could be created, and 0 on an empty service
that had just started.

**Second fix.** The kernel delayed the exit until the blocked write failed, so a caller got no answer for 122 s. Below 2% or
1 GiB of free space on MooseFS, `cancel` now links the reserved decision at once. A wrong estimate costs only the user's name in
the record, or the delay (`tests/moosefs/test_space_release.py`).

**Test.** `tests/faults/test_client_deadlines.py`
