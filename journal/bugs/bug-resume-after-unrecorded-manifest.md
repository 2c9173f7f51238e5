# A restored S3 job stayed unknown on every resume, and advised to run it again

**Found by** a tester (a model).

**Symptom.** If the backup preceded the commit's manifest, and the entry was never sent, each resume ended with an unknown outcome.

**Cause.** The restored history has no record of the request for that manifest. It cannot revoke the entry that may follow, so it must not replace the
manifest.

**Fix.** The outcome now names the cause and the remedy: cancel the job, and use a new job id. Aborting every multipart upload of the entry's key was
not built: it needs another permission, and does not stop a live copy that has yet to start its upload.

**Test.** `tests/object_store/cases/test_ended_jobs.py`, with a manifest that the test writes.
