# `resume` of an unknown S3 commit was unknown again

**Found by** a reviewer (a model), from the code.

**Symptom.** The first run had left its manifest. The resumed run had another one, so it never sent its entry.

**Cause.** All runs share the commit id, and a differing manifest was taken for that of a copy of the storage directory.

**Fix.** The request log has the hash of each upload. A run replaces a manifest that an earlier intent of its own history wrote, by `If-Match`.

**Test.** `tests/object_store/cases/test_ended_jobs.py`.
