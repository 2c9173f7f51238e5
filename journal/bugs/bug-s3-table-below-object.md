# A table was committed at the URL of an existing object

**Found by** a tester (a model).

**Symptom.** The job exited with 0, and readers of the URL kept getting the object's rows.

**Cause.** Only the keys below the URL were checked.

**Fix.** The submission and the commit of version 0 refuse a URL that is an object.

**Test.** `tests/object_store/cases/test_tables.py`.
