# `gc` wrote records that the running cluster could not read

**Found by** a tester (a model).

**Symptom.** A newer `gc` expired a job of an older cluster with a record of a newer format, and marked its job index as complete.

**Cause.** `gc` did not compare the driver's version, unlike `cancel` and `resume`.

**Fix.** It does, and exits with 2. A stopped cluster states no version, so `gc` then proceeds.

**Test.** `tests/cli/test_gc_version.py`
