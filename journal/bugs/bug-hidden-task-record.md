# A cached failed lookup makes a committed task run again (partly open)

**Found by** the simulator, seed 9021426, which was then exempted.

**Symptom and cause.** Another mount commits a task. This worker's link gives `EEXIST`, but its read `ENOENT` from the cache of a FUSE
daemon, which no system call bypasses. The outcome is unknown, so the driver retries the task, and the same worker executes it.
That breaks P3. The repetition cannot commit, so it costs only time.

**Fix.** While its link gives `EEXIST` and its read `ENOENT`, the attempt repeats the commit for 31 s, before the 6 s that any unknown
outcome gets. Each link reaches the file service, so the attempt wins if the record is lost instead of hidden. The simulator's worker
calls the same function. It costs a slot for that time, and nothing otherwise.

**Second fix.** An attempt that failed before its link had learned nothing, and its retry on that mount found the cached failed lookup.
A retry now also lists the job directory. If the listing has the record, the attempt waits for it, and after 31 s fails without executing.
The driver marks an attempt that follows an ended one, and the worker one whose task it has attempted for any driver.

| Rejected | Why |
|---|---|
| The driver reads the record before a retry | Its mount can have the same cache. |
| A link as a probe | If it succeeds, it takes the name from a concurrent attempt that has the result. |
| A retry waits for the cache to expire | Every retry would wait, for a time that no call reports. |

**Cost.** One listing for each retry on a FUSE mount, not measured. MooseFS is exempt, because it caches no failed lookup by default.

**Open.** A daemon that also holds an older listing, and MooseFS with `mfsnegentrycacheto`.

**Test.** `tests/known_issues/test_saved_tasks.py`, in which only the cached listing is still an expected failure.
