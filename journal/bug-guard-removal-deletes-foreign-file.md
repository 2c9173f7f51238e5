# The removal of a guard directory deleted other programs' files

**Found by** a tester of the publication fixes (a model).

**Symptom and cause.** The removal was recursive, so it deleted any file that someone had put there.

**Fix.** It removes only the guard file, `.released` and empty directories.

**Cost.** A guard directory that holds another file stays, without its guard file.

**Test.** `tests/storage/test_changes_during_replacement.py`.
