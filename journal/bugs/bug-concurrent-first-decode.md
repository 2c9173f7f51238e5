# A driver crashed while it loaded several jobs at its start

**Found** by CI's check of the lowest permitted versions. A test waited 120 s for a driver whose log ended with its election. The kernel's log had a segmentation fault in msgspec.

**Cause.** Before 0.23, msgspec crashes if one thread decodes a struct while another still resolves that struct's field types. A driver loads jobs in several threads.

**Wrong guesses.** I suspected a deadlock in the new log thread, and repeated the test 900 times without a failure, on msgspec 0.23. I then planned a lock around all 51 typed decodings,
until the size of the crashed library showed that it was another version.

**Fix.** Partita requires msgspec 0.23.

**Test.** `tests/control/test_concurrent_decoding.py` ends with signal 11 on 0.21.0, 0.21.1 and 0.22.0.
