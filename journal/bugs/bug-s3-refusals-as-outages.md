# Refusals of S3 were reported as outages

**Found by** a tester (a model).

**Symptom.** A wrong region gave exit code 5 for a single object. A permanent 400 on an upload stalled the job, and so did a denied request once the commit had started.

**Cause.** Any status without a known error code counted as an outage, and the response to HEAD has no code. After the start of a commit, every error was retried, because the entry might still arrive.

**Fix.** 400 and the other statuses that describe the request are refusals, except for the codes of a damaged or slow transfer. A refused HEAD is repeated as a GET for its code. After a denial, the driver closes the commit's request log and aborts its uploads, so the table's log then decides.

**Rejected.** Failing without a read of the log if no entry was recorded. The driver of a restored storage directory could then report a committed job as failed.

**Test.** `tests/object_store/cases/test_refusals.py`, `test_commit.py`
