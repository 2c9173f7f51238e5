# Nine reports of the web UI and of `status` misled

**Found** by a tester (a model) who used the web UI as a new user would. No row was wrong.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 500 queries displaced all finished jobs | One order for both | Finished queries come last. | `test_finished_queries_do_not_displace_jobs` |
| Two statements' filters were charged to the first. "Mark join" and "partial limit" meant nothing. | A merged filter had its first label. | Each predicate names its statement. They still share one count, because a probe between them would keep the second out of the reader. | `tests/planner/test_step_names.py` |
| An error named every statement of its stage | The stage had only one list of labels. | A row's error names those whose work can raise one. | The same |
| `is_accepted`, `key`, `key_hash` and row group ids appeared as steps and hot keys | The optimizer's names were printed. | A computed key is printed as its expression, and an internal one is no hot key. | The same |
| A refresh showed few or no hot keys | Reused files are not scanned. | A note says so. | `test_job_page_says_that_hot_keys_omit_reused_files` |
| A failed query or job lost its error when it was cancelled, and its time changed | Both came from the last decision. | They come from the decision that ended the run. | `test_cancellation_keeps_the_cause_and_the_time_of_a_failure` |
| A small job had a large job's peak memory: 398 MB instead of 98 | The executor's allocators keep freed memory. | They release it before another job's task, which leaves 182 MB. I did not find out what holds the rest. | `tests/end_to_end/test_peak_memory.py` |
| Workers, job and timeline had 0, 4 and 2 failed attempts | A worker did not count attempts that it lost or aborted, and a late commit replaced its timeline entry. | All three count the same entries. A late commit adds one. | `test_worker_job_and_timeline_agree_on_the_failed_attempts` |
| A worker without a GPU was "the closest" to `gpu=2`, beside one with `gpu=1` | Only the unmet requirements were counted. | Missing units break the tie. | `test_closest_worker_lacks_the_fewest_units` |

**Cost.** An executor that alternates between jobs faults its buffers in again.
