# Throttling with status 400 failed a job

**Found by** a tester (a model), in a review of [the distinction of refusals from outages](bug-s3-refusals-as-outages.md). No release had the bug.

**Symptom.** Four seconds of `400 ThrottlingException` refused a job during planning, and failed it during an upload or its commit. So did a single HEAD with status 400. The key service of an encrypted bucket reports its rate limit with that status and code. The test used a proxy, not Amazon S3.

**Cause.** The transient codes covered only slow and damaged transfers. The refusal of a HEAD, whose response has no code, was raised even if the GET that should explain it succeeded.

**Fix.** The codes of rate limits, timeouts and internal errors count as an outage, and so does a HEAD with status 400 before a successful GET.

**Test.** `tests/object_store/cases/test_refusals.py`
