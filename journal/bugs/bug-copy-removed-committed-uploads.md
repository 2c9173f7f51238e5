# A copy of the storage directory removed committed uploads

**Found by** a tester (a model), in a review of [the removal of cancelled uploads](bug-cancelled-s3-uploads-stayed.md). No release had the bug.

**Symptom.** `cancel` and `gc` ran in a copy of the storage directory while the original's driver committed the job to S3. The job exited with 0, and its version named a deleted file. A proxy delayed two requests to show it.

**Cause.** The removal found no manifest and then deleted the files. The driver had checked its ticket and its files before it wrote the manifest, so neither saw the other.

**Fix.** The removal creates a marker before it looks for the manifest, and deletes it last. The driver lists the files again after the manifest, and sends no entry if it finds a marker or misses a file. The outcome is then unknown, and the table is unchanged.
Skipping the removal in a copy would not suffice, because the original can cancel a job that the copy has resumed.

**Cost.** One listing in each commit to S3, and three requests in each removal, which now needs a write.

**Test.** `tests/object_store/cases/test_uncommitted_uploads.py`
