# vacuum deleted recent versions after a log entry was lost

**Status: fixed. Found by** a tester of the operator's tools (a model).

**Symptom.** With one entry lost between two checkpoints, the default `vacuum` deleted the data of versions that were seconds old.

**Cause.** It took all entries before a gap for expired ones, and read the tombstones of the oldest checkpoint, which preceded the gap.

**Fix.** It refuses a gap that may lie within the retention period. If the first entries are absent, it reads the tombstones of the checkpoint that
covers them.

**Test.** `test_vacuum_keeps_recent_versions_before_a_lost_entry` in `tests/delta/test_discarded_versions.py`.
