# A table's first version in S3 committed without its files

**Found by** a reviewer (a model).

**Symptom.** The prefix was deleted before entry 0 arrived. The job exited with 0, and the entry named deleted files.

**Cause.** A removal was detected only by the previous entry, which version 0 lacks.

**Fix.** The latest entry counts as a commit only together with its manifest and its files. Otherwise it is retracted, and the outcome is unknown.

**Test.** `tests/object_store/cases/test_ended_jobs.py`.
