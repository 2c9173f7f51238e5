# A vacuum made the driver retract a visible version in S3

**Found by** a tester (a model).

**Symptom.** A driver that was paused after its log entry replaced that entry with an empty commit. After `vacuum --retention 0`, no version was readable.

**Cause.** The driver took any missing file of the manifest as proof that the table had been removed before the entry arrived. Vacuum removes a deletion vector file that the manifest lists but the log does not use. A missing manifest, or a previous entry that only a checkpoint still covers, had the same effect.

**Fix.** An entry is retracted only if its version cannot be read: its predecessor is another entry or is absent without a checkpoint, or it lacks a file that it adds while it is still the latest. The log is listed after the files, because a vacuum may follow a later version.

**Cost** (not timed). The driver decodes the entry instead of the manifest.

**Test.** `tests/object_store/cases/test_replaced_tables.py`
