# The uploads of a cancelled job stayed in S3

**Found by** a tester (a model).

**Symptom.** After `cancel`, `gc` and `vacuum`, all data files of the job remained, unless another job committed that version.

**Cause.** Cleanup covered only the job directory, and vacuum only versions that the log has.

**Fix.** The driver, `gc` and a local run that discards the job remove the files in the job's own directory of the table. They do so only while the
log lacks the version, and the directory lacks the manifest that precedes every entry. The job's history is no proof, because it may have been
restored.

**Limit.** The uploads of a job that wrote its manifest but no entry stay until the log has the version. Its entry may have been lost, and be
restored.

An upload that is in flight at the cancellation stays until `gc` selects the job again, which is after its retention period.

**Test.** `tests/object_store/cases/test_uncommitted_uploads.py`.
