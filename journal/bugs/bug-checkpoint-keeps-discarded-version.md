# A rollback had no effect on a version with a checkpoint

**Status: fixed. Found by** a tester (a model).

**Symptom.** After the documented rollback of a full refresh, readers still got its rows, `verify` passed, and `vacuum` removed the version that the
operator had kept.

**Cause.** A checkpoint without its entry counts as a version, for every Delta reader.

**Fix.** If that version's directory has a manifest and no commit mark, `verify` names the checkpoint, and jobs and `vacuum` refuse the table.
Ignoring the checkpoint would make Partita disagree with the other readers.

**Test.** `tests/delta/test_discarded_versions.py`.
