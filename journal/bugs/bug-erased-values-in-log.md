# Erased partition values stay in a table's log (open)

**Found by** a tester (a model).

**Symptom.** After `--purge-deleted` and `vacuum --retention 0`, the log still names the partition value of an erased row. In a bucket with
versioning, the server also keeps the deleted data files.

**Cause.** Each `add` action holds its partition values, and `vacuum` removes no log entry. It deletes objects without a version id.

**What a fix needs.** `vacuum` would have to write a checkpoint without tombstones and remove the earlier entries. The checks of the log
compare a checkpoint with those entries, and job ids are recognized through them, so both would weaken. That was not built.

**Test.** `tests/known_issues/test_erased_values.py`.
