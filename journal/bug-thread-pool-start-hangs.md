# A thread pool hangs after a temporary memory limit (open)

**Found by** a review of [an earlier fix](bug-thread-start-hangs-node.md) (a model).

**Symptom.** After 2 s at `RLIMIT_AS`, `PosixStorage.run_concurrently` stayed in `Thread.start` in three of three runs. It was not
reproduced on a running node.

**Cause.** `ThreadPoolExecutor.submit` waits for a thread that has died of `MemoryError`, and holds a lock of all pools meanwhile.

**Rejected, untried.** Because of that lock, every pool of a process must change, including asyncio's. `ThreadPoolExecutor` has no
public hook for the start of a thread, so that needs a pool of our own on the paths of commits and tasks.

**Test.** `tests/known_issues/test_thread_pools.py`.
