# Several denied requests made the outcome of a commit unknown

**Found by** a tester (a model), who denied each request of an S3 commit in turn, alone and with its successors. No release had the bug.

**Symptom.** After three seconds of denials, as with an expired token, the job ended with exit code 5 and claimed that the table had been moved or removed.

**Cause.** [After a denial](bug-s3-refusals-as-outages.md), the driver closed the request log, but kept the denial only in memory. If the following abort or read was denied too, or the driver died, the repetition sent nothing and found no entry.

**Fix.** The driver records the denial before it closes the log. Any driver then fails the job with that message, unless the table has the entry. A commit without a denial makes no new call.

**Test.** `tests/object_store/cases/test_commit.py`
