# `verify` passed a table that deltalake could not open

**Found by** a tester (a model).

**Symptom.** `_last_checkpoint` named a version beyond the log. `verify` and appends exited with 0, and deltalake failed.

**Cause.** Partita finds checkpoints by listing, and never read the pointer that other readers follow.

**Fix.** The check of the log reports such a pointer, so `verify` exits with 1 and jobs are refused.

**Measured.** Of 16 kinds of damage to the pointer and the checkpoint files, deltalake failed only on a version beyond the log. The others are not reported.

**Test.** `tests/delta/test_discarded_versions.py`
