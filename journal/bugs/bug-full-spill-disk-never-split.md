# A task that filled the spill disk was never split

**Found by** a tester of the limits (a model).

**Symptom.** With 24 MB of spill space, a scan failed six times and failed its job, although smaller tasks committed.

**Cause.** Only DuckDB's own limit on temporary files counted as a reason to split. `ENOSPC` from the executor's sorted runs was an ordinary disk error.

**Fix.** `build_disk_error` classifies `ENOSPC` and `EDQUOT` for every user of the spill directory. That job now commits after 42 splits.

**Test.** `tests/execution/test_memory_limits.py` and `test_runner.py`.
