# Another program's glob read a replaced output of several `COPY` statements

**Found by** a developer (a model), while testing which patterns escape the guard files.

**Symptom.** For 10 minutes after an overwrite, Polars returned the old and the new rows for `**/train/*.parquet` above the storage directory.

**Cause.** The guard was mirrored into the directories of a staged output, but not into those of a replaced one.

**Fix.** It is mirrored for each member before the first rename. `**/day=*/*.parquet` was already guarded.

**Still open.** A pattern on the file name, such as `**/*_train.parquet`, matches staged files and no guard. One rename can publish only files that already
have their final names on the mount, and a guard cannot have every name without one link for each file, which would double a commit's metadata operations.
Partita, DuckDB 2, PyArrow and Spark skip those directories.

**Test.** `tests/storage/test_unpublished_rows.py`; the open case is in `tests/known_issues/test_foreign_globs.py`.
