# A thread pool hung after a temporary memory limit (open for the Python API)

**Found by** a review of [an earlier fix](bug-thread-start-hangs-node.md) (a model).

**Symptom.** After 2 s at `RLIMIT_AS`, `PosixStorage.run_concurrently` stayed in `Thread.start` in three of three runs. It was not
reproduced on a running node.

**Cause.** `ThreadPoolExecutor.submit` waits for a thread that has died of `MemoryError`, and holds a lock of all pools meanwhile.
Because of that lock, every pool of a process must change, including asyncio's, and no public hook covers them.

**First attempt, undone.** A prototype repeated `Thread.start` each second. But a timeout cannot tell a dead thread from a slow one. With
a thread delayed by 1.5 s, two threads shared one `Thread` object, and the pool's `shutdown` returned while its call still ran.

**Fix.** The interpreter releases a thread's callable when the thread ends, so a weak reference to it proves the death. Partita's commands, drivers,
workers and executors replace the function with which `threading` starts a thread, and start it again only after that proof.
The test's program finishes on Python 3.11 and 3.12. On 3.13 the second start raises `RuntimeError`, as for a thread that cannot be created.

**Open.** A program that imports Partita keeps its own `threading`, because the fix replaces a private function for the whole process.

**Test.** `tests/control/test_threads.py`, and `tests/known_issues/test_thread_pools.py` for the open part.
