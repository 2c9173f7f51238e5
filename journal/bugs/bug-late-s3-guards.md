# A delayed guard file reached a table that was created again

**Found by** a tester (a model), from the code.

**Symptom.** The guard files of an ended job could appear in another writer's table or data set at the same URL, where they fail readers' globs.

**Cause.** They were plain PUTs, outside the [request log](../revocable-requests.md).

**Fix.** They go through that log, and only if they are absent or have another size.

**Cost** (counted from the code). Eight more requests and two more records for a table's first commit. Later commits send two HEADs instead of two PUTs.

**Test.** `tests/object_store/cases/test_late_guards.py`.
