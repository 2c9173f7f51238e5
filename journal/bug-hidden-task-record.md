# A cached failed lookup makes a committed task run again (open)

**Found by** the simulator, seed 9021426, which was then exempted.

**Symptom and cause.** Another mount commits a task. This worker's link gives `EEXIST`, but its read `ENOENT` from the cache of a FUSE
daemon, which no system call bypasses. The outcome is unknown, so the driver retries the task, and the same worker executes it.
That breaks P3. The repetition cannot commit, so it costs only time.

**Not fixed, and no fix was built.** The driver could read the record before each retry, but its mount can have the same cache. A
worker could remember each `EEXIST` and wait, but would then have to tell a hidden record from a lost one, or the job would hang.

**Test.** `tests/known_issues/test_saved_tasks.py`. Its control has a kernel cache, which can be revalidated.
