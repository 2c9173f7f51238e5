# A new driver restarts the stall timeout (open)

**Found by** a tester of the deadlines (a model): with repeated takeovers, a timeout of 55 s failed the job after 177 s. P4 promises
the failure after the timeout. No row is at risk.

**Cause.** The start of a stall is only in the driver's memory.

**Tried.** [Limiting the takeovers](bug-driver-unreachable-for-workers.md) bounds the delay that Partita causes itself.

**Rejected.** Counting from the last committed task would fail healthy jobs after a long absence of the driver, before their workers
reconnect. A stored start cannot be written or cleared while storage is the cause, and an outdated one would fail a healthy job too.

**Test.** `tests/known_issues/test_stall_timeout.py`.
