# An S3 outage of 6 s failed a submission

**Found by** reading.

**Symptom.** The command exited with 5, although its job would have waited.

**Cause.** Only the scheduler repeated what the client library had given up.

**Fix.** The submission is repeated until the stall timeout. A server that has never answered may have a wrong address, so that still fails at once.

**Limit.** `explain`, and the definition of a dataset in Python, do not wait.

**Test.** `tests/object_store/cases/test_refusals.py`
