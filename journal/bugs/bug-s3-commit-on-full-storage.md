# An S3 commit on full storage stalled, or omitted its mark

**Found by** a tester (a model), in the unreleased [request logs](../revocable-requests.md).

**Symptom.** If the storage directory filled before the entry was sent, the job stalled and could not be cancelled. If it filled afterwards, the job
committed without `_committed`. After a loss of the entry, the next append then took its version, and 1,000 confirmed rows were gone.

**Cause.** The verdict and each request record need a block. The reserved file was released only after a failed link or rename, and the mark's `ENOSPC` was ignored.

**Fix.** The staging writes ten files of one block, which the records overwrite on full storage. Releasing the reserved file alone was rejected, because
any other writer can take that space. It remains the second resort, for repeated requests, copy-on-write file systems and an intent of 0.7.0.
If both are used up, the commit waits for space: no outcome omits the mark.

**Cost.** Ten more fsynced files for each S3 commit (not timed).

**Test.** `tests/object_store/cases/test_full_storage.py`, where the wait for space is an expected failure.
