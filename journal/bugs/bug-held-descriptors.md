# A compaction's held files left a later shuffle too few descriptors

**Status: fixed before its release. Found by** a tester (a model).

**Symptom.** On MooseFS, with a limit of 512 descriptors, a task that read 410 exchange files failed with "Too many open files" if its executor had just compacted 820 files.
The retry succeeded.

**Cause.** The executor still [held](../cleanup.md#bursts-of-releases) a quarter of its descriptors, and exchange readers use up to three quarters.

**Fix.** An executor holds at most a sixteenth. Under a limit below 480,000, it can therefore defer fewer closes than before.

**Test.** `test_held_files_of_tasks_leave_descriptors_for_a_later_exchange_reader` in `tests/storage/test_close_pacing.py`.
