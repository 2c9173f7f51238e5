# Checks that missed their fault

**Found by** a reviewer (a model) of 0.7.0, who planted faults and read the checks. Each new test failed with its fault.

| Symptom | Cause | Fix and test |
|---|---|---|
| A moved worker could report to the wrong scheduler. | The test did not count lost attempts, and the lease could return before the report. | `test_moved_worker_reports_its_attempt_to_the_earlier_scheduler` holds the lease at the other scheduler until the task counts as committed. |
| A group's ledger mismatch passed every cluster test. | The worker repeats a failed subtask, and logged nothing. Further failures split the group into tasks. | The worker logs `subtask failed`. A test's cluster fails on "integrity check failed" in any node's log, unless the test sets `expects_integrity_failure`. See `test_ledger_mismatch_that_a_retry_repairs_is_logged`. |
| After a resumed overwrite, the chaos checker accepted any output. | The resumption ended the check of the earlier job. | A poll must see the earlier output, the resumed job's, or an absent path that the latter follows. `tests/chaos/test_checker.py` has two such histories. |
| `test_job_id_is_reused_after_its_records_were_removed` failed once under load. | `wait_for_cleanup` returned at the rename of the job directory, while the driver still had to remove its `cleanup-*` directory from the records that the test deleted. | It waits for that directory too, in all its callers. |
| A pytest worker died without a trace. | Unknown. | `tests/conftest.py` prints a dead worker's exit status. |

The review also found no test of the simulator with `--leases`. `tests/simulation/test_backlog.py` has run 120 such schedules since leases exist.

A ledger mismatch of a retained run caused a rescan without a log entry, which could hide a bug in tests with real processes. The driver now logs
`retained runs discarded` with the mismatch, so a test's cluster fails on it too. See `test_run_that_fails_the_ledger_is_discarded`.
