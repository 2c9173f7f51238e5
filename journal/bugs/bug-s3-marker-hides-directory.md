# An S3 directory with a marker object was read as one empty file

**Found by** a tester (a model).

**Symptom.** A job committed 200 of 400 rows.

**Cause.** A successful HEAD made the path a file. Some connectors write an empty object with the key of a directory.

**Fix.** An empty object with keys below it is a directory. That costs one listing for each empty object that a path names.

**Test.** `tests/object_store/cases/test_inputs.py`.
