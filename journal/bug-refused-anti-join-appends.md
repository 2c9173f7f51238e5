# Some appends of missing rows are refused on a new storage directory

**Found by** a tester of retries (a model).

**Symptom.** An unnamed append with an anti join against its own table exits with 2 if its previous run used another storage
directory, and its key is a partition column, or `DISTINCT` or a second anti join follows.

**Cause.** `is_idempotent_append` accepts only projections and filters above the join. It proves the absence of NULL keys from
the footers, which have no partition column.

**Open.** No fix was attempted. A job id avoids the refusal.

**Test.** `tests/known_issues/test_refused_appends.py`.
