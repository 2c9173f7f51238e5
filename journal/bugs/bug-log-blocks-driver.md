# A log line blocked the driver on a hung mount

**Found by** a tester (a model).

**Symptom.** The web UI and the metrics of `cluster start` stopped answering. After a remount, all later lines were lost.

**Cause.** The log is in the storage directory, and the event loop wrote to it.

**Fix.** A thread writes the lines of drivers, schedulers and workers, and opens the file again after an error. The caller waits up to 0.1 s unless a line is already pending, so a kill loses nothing on a healthy disk. Beyond 10,000 pending lines, it counts the dropped ones.

**Test.** `tests/control/test_blocked_logs.py`
