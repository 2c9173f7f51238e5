# A recursive glob over a table returned wrong rows

**Status: fixed.** The guard file is dated in the year 2100, so a full vacuum keeps it.

**Found by** two testers (models).

**Symptom.** `TABLE/**/*.parquet` returned a checkpoint's rows from version 10 on, or only the files that deltalake had
written.

**Cause.** The promised error depended on the glob matching nothing.

**Fix.** Each commit ensures an invalid Parquet file in `_delta_log`, where a full vacuum leaves it.

**Failed attempt.** A guard that came only with a checkpoint missed the files of other writers.

**Still open.** An object's time cannot be set. In S3, deltalake's full vacuum therefore deletes the visible guard, and `pyarrow.dataset` returns no rows until the next
commit. `TABLE/*.parquet` in another program finds other writers' files, as in any Delta table.

**Cost.** A recursive glob over a tree that contains a table fails from its first version on.

**Test.** `tests/delta/test_commit_evidence.py`.
