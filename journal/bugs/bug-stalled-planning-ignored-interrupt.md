# Planning that waited for S3 ignored an interrupt

**Found by** a tester (a model), in a review of [the wait for an outage](bug-s3-outage-during-planning.md). No release had the bug.

**Symptom.** Five of eight `run` commands ignored SIGTERM during an outage of S3, and committed their output after it. Ctrl-C had the same effect.

**Cause.** DuckDB replaces a `KeyboardInterrupt` in a callback of its file system by an I/O error. The submission took that for the outage and planned again, so the command never saw an exception.

**Fix.** After a signal, `check_not_abandoned` raises in the command's submission, as it does in an abandoned call of the Python API. It precedes each repetition and the write of the job.

**Test.** `tests/object_store/cases/test_refusals.py`
