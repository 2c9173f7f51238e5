# Empty `.partita-job-*` directories stayed in a sticky directory

**Found by** a tester (a model).

**Symptom.** Each committed job of another user than the cluster's left one behind.

**Cause.** Only its owner may remove it there, and the submitter's client trusted the driver's record of the revocation.

**Fix.** That client now tries one `rmdir`. The directory of a detached job stays until its submitter runs `wait` or `gc`.

**Test.** `tests/storage/test_ended_jobs.py`.
