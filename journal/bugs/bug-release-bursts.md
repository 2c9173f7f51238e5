# Closed files blocked a durable MooseFS master (partly open)

**Status: open for the inputs and exchange files of tasks, and for mounts that start together. Found by** a tester (a model).

**Symptom.** The master logged 25,000 `RELEASE` changes, and the mounts timed out for 100 s.

**Cause.** Eleven minutes after their close, a mount reports a minute's files together, and the master serves no request while it logs them. Mounts that
start together report together.

**Fix.** Checks, compactions, truncations and `verify` close a bounded number of files in each minute ([the decision](../cleanup.md#bursts-of-releases)).

**Test.** `tests/storage/test_close_pacing.py`, `tests/execution/test_concatenation.py` and `tests/known_issues/test_release_bursts.py`.
