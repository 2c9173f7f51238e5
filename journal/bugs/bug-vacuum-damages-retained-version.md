# Vacuum removed files of versions that it retained

**Found by** a tester (a model).

**Symptom.** After a `vacuum` and a discard of the last version, `verify` failed on the previous one.

**Cause.** Vacuum kept the rejected files and the manifest of only the latest version and the latest refresh.

**Fix.** It keeps them for each retained version, and for the refresh that the first of them continues from.

**Cost.** One read of each retained version's manifest. Rejected files stay for the retention period, like data files.

**Test.** `tests/delta/test_discarded_versions.py`
