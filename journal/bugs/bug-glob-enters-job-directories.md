# A recursive glob failed while other jobs ran

**Found** by a tester (a model). With the storage directory below `ROOT`, 3 of 17 submissions of `ROOT/**/pages-*.parquet` exited with 5, although no input changed.

**Cause.** The listing entered the directories of other jobs, and their tickets. Each one that vanished repeated the listing, up to four times.

**Fix.** A listing omits tickets, and the managed directories of a storage directory. It omits a `work-*` directory only if `jobs/` has that id, because a user may have
created another with that prefix, and its rows must not vanish.

**Test.** `tests/sources/test_storage_in_glob.py`.
