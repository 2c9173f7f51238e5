# `vacuum` reported versions as retained that an earlier one had emptied

**Found by** a tester (a model).

**Symptom.** After `vacuum --retention 0`, a vacuum with the default retention reported all versions as retained.

**Cause.** The report came from the commit times alone.

**Fix.** The range starts at the last version that removes a file which is now absent.

**Test.** `tests/delta/test_retained_versions.py`.
