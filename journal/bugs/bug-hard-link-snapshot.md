# A hard-link snapshot committed a refused table version

**Found by** a tester of the operator's tools (a model).

**Symptom.** After `cp -al` of the storage directory, a driver linked an entry into a table that had been replaced, although
its verdict refused that.

**Cause.** A link count above 2 counted as proof of a name in a log, and overrode the verdict.

**Fix.** Only an allowing verdict leads to a link, and only the log commits a job. A driver that finds no table first
competes for a refusing verdict, so the count matters only if a link was allowed.

**Since then.** With such a snapshot, a job whose table was deleted after an allowing verdict used to wait. It now ends
with the outcome `unknown`, as it does without a snapshot.

**Cost.** None measured.

**Test.** `tests/delta/test_commit_evidence.py`.
