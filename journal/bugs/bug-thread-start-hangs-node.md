# A node hung after a temporary memory limit

**Found by** a tester of the operator's tools (a model).

**Symptom.** After 7 s at its `RLIMIT_AS`, a driver or worker hung and ignored SIGTERM. A worker exited on a temporary EMFILE.

**Cause.** `Thread.start` waits without a timeout for a thread that can die of `MemoryError` first, and it ran on the event
loop. The supervisor's reads of `/proc` expected only a missing process.

**Fix.** `start_daemon_call` leaves `Thread.start` to a low-level thread, and retries each second, 30 times. A lock lets only one thread
run the call. An executor's statistics keep their previous values while `/proc` cannot be read.

**Rejected.** Running the call on the low-level thread would hide it from `threading.enumerate`, which the client's watchdog uses.

**Limits.** Thread pools have [their own fix](bug-thread-pool-start-hangs.md). [A later fix](bug-worker-descriptor-limit.md) covers a worker that must start or
signal an executor without a free descriptor.

**Cost** (not timed). One more short-lived thread for each call, and a blocked one for each failed start.

**Test.** `tests/control/test_threads.py` and `tests/worker/test_executor_handle.py`.
