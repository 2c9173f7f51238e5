# Orderly restarts of the driver failed a waiting job

**Found** by a tester (a model). After 23 restarts by SIGTERM, a job that waited for a worker had failed with "has crashed its scheduler 20 times".

**Cause.** The marker for [crashes at dispatch](../job-crashes.md) stayed until a task committed, also if the driver exited with 0.

**Fix.** An active driver that is asked to stop removes the markers of all open jobs, within its shutdown timeout. That costs a listing, and two calls for each such job.

**Test.** `test_stopped_driver_leaves_no_crash_marker`.
