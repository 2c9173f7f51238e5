# `resume --detach` exited with 0 without resuming

**Found by** a tester (a model), from the code.

**Symptom.** If the mount vanished after the job was opened, the command reported success and the job stayed failed.

**Cause.** `read_history` returns an empty history for an absent job, which means "running".

**Fix.** `resume`, `commit_latest_decision` and the removal of tickets use `read_existing_history`, which raises.

**Test.** `tests/storage/test_ended_jobs.py`.
