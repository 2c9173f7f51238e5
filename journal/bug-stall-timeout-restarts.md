# A new driver restarted the stall timeout

**Found by** a tester of the deadlines (a model): with repeated takeovers, a timeout of 55 s failed the job after 177 s. P4 promises
the failure after the timeout. No row is at risk.

**Cause.** The start of a stall was only in the driver's memory.

**Tried.** [Limiting the takeovers](bug-driver-unreachable-for-workers.md) bounds the delay that Partita causes itself.

**Rejected.** Counting from the last committed task would fail healthy jobs after a long absence of the driver, before their workers
reconnect. A stored start cannot be written or cleared while storage is the cause, and an outdated one would fail a healthy job too.

**Fix.** The driver stores elapsed time instead of a start: one empty adaptive record for each tenth of the timeout, but at least 5 s.
Its name holds the numbers of decisions and task records, so a commit or a resumption outdates it without a write. A new driver adds
the stored time to a stall that begins in its first interval. The last interval is never stored, so workers have that long to connect.

**Limits.** A takeover loses the interval in progress, so drivers that each last less than two intervals can still postpone the
failure. Time in which the driver cannot write cannot be stored. A job that is not loaded has no such records.

**Cost.** Up to nine small files for each stall, and none for a job that is not stalled. Not timed.

**Test.** `tests/scheduler/test_takeover.py`.
