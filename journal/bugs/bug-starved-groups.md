# A group ran on one slot beside other jobs

**Found by** an engineer (a model), in the attempt log of `benchmarks.full_scale`.

**Symptom.** Among several jobs on a full cluster, a group of 64 slots fell to one slot with most of its subtasks pending. A scan of 10 s took 60 s,
and its job then ran alone on an idle cluster. No row was wrong.

**Cause.** The driver's reservation for a group could only shrink. A job that began a stage had no slot, so it took those of any other job's groups, and
its queues kept them. The driver also took 60% of progress as proof that all merges had started, and released the slots that one heartbeat showed as idle.

**Fix.** A heartbeat names the groups whose merges have all started. Any other group grows back while its job is below its share, and below every waiting job.

**Cost.** The heartbeat has one more field.

**Test.** `tests/scheduler/test_group_slots.py`, and `test_group_is_ending_only_once_all_its_merges_have_started` in `tests/worker/test_group_pool.py`.
