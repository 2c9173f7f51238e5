# A local run failed on the commit that it had just published

**Found by** a tester (a model).

**Symptom.** After a kill that followed the commit intent, the same `run --overwrite` with one more input file exited with 1, and left the
killed run's rows.

**Cause.** The run postponed the decided commit of an equal script, in case it continued that job. It then planned a new job against the old
output, and published the postponed commit before its own.

**Fix.** A request that continues no job publishes such commits first, and is planned again if that has changed the output.

**Test.** `tests/cli/test_named_job_retries.py`.
