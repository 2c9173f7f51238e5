# A silent S3 server hid the stall of a commit

**Found by** a tester (a model).

**Symptom.** A commit whose server stopped answering had no stall reason for about 245 s.

**Cause.** Only an error marks a stall. A request waited 120 s twice, and each request that cleaned up after it waited again.

**Fix.** A request fails after 60 s without an answer, except the upload of a data file. The requests that a thread sends directly after a timeout fail at once. The next attempt aborts the recorded uploads.

**Cost.** A listing page that takes over 60 s now counts as an outage, instead of over 120 s.

**Test.** `tests/object_store/cases/test_refusals.py`
