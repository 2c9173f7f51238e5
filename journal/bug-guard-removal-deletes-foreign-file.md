# The removal of a guard directory deleted other programs' files

**Found by** a tester of the publication fixes (a model).

**Symptom and cause.** The removal was recursive, so it deleted any file that someone had put there.

**Fix.** It removes only the guard file, `.released` and empty directories.

**Cost.** A guard directory that holds another file stays, without its guard file.

**Test.** `tests/storage/test_changes_during_replacement.py`.

**Known issue.** A tester of this fix (a model) found that a marker with another program's file stays too, so a glob
over its parent is refused once the output is removed (`tests/known_issues/test_leftover_markers.py`). No fix was tried.
This fix stays, because the old bug was worse.
