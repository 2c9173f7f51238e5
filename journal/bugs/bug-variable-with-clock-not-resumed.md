# A failed job with a file variable and `now()` was never resumed by its id

**Found by** a tester (a model).

**Symptom.** Each retry exited with 2, "input has changed", although no file had.

**Cause.** A changed variable was detected by comparing the stored stages with new ones, which also hold the clock and the random seed.

**Fix.** The type and a hash of the value of each variable that reads or lists files enter the job's fingerprint. Comparing the variable's
files instead would refuse a file that was rewritten with equal content, and miss the directories that `glob()` returns.

**Test.** `tests/cli/test_named_job_retries.py`.
