# `resume --force` could not replace another user's output

**Found by** a tester (a model).

**Symptom.** The resumed overwrite failed with "Use --force".

**Cause.** The option only skipped the check of the job's owner, and the run kept the settings of the submission.

**Fix.** The resumption records `force`, as that of a repeated `run --force` does.

**Test.** `tests/cli/test_named_job_retries.py`.
