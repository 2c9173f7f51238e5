# `partita sql` crashed on full storage

**Found by** a tester (a model).

**Symptom.** It exited with 70.

**Cause.** The result directory was created outside the translation of storage errors.

**Fix.** It exits with 5, and removes a directory whose guards could not be created.

**Test.** `tests/storage/test_full_storage.py`
