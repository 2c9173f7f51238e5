# The advice to an append that lost a race could not work

**Found by** a tester (a model).

**Symptom.** It said "Run the job again", and the repeated command exited with 2, blaming the input.

**Cause.** A job is planned against one version, so its id cannot commit after another. One message covered every changed fingerprint.

**Fix.** Conflicts of appends and of updates in place ask for a new job id, and the refusal of the retry names the table's new version.

**Test.** `tests/cli/test_named_job_retries.py`.
