# Erased rows stayed in the files of discarded versions

**Status: fixed. Found by** a tester (a model).

**Symptom.** After a rollback by two versions, a purge and `vacuum --retention 0` exited with 0 and left the row.

**Cause.** `vacuum` skips the directories of later versions, which a running job may be writing.

**Fix.** It lists their data files that are older than the latest entry, and exits with 1. A running job starts after that entry. A time is no proof,
so they are not deleted.

**Test.** `tests/delta/test_discarded_versions.py`.
