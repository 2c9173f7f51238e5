# Erased partition values stay in a table's log (open)

**Found by** a tester (a model).

**Symptom.** After `--purge-deleted` and `vacuum --retention 0`, the log still names the partition value of an erased row. In a bucket with
versioning, the server also keeps the deleted data files.

**Cause.** Each `add` action holds its partition values, and `vacuum` removes no log entry. It deletes objects without a version id.

| Attempt | Outcome |
|---|---|
| Write a checkpoint without tombstones, and remove the earlier entries | Tried with deltalake's checkpoint. The value left the log, but only after a further version, because the purge's own entry names it. Two manifests still held it. **It also lost a confirmed append.** On MinIO, deltalake's request for version 1 was paused, two other appends committed, and the entries 0 and 1 were removed. The request then succeeded and the writer exited with 0, but the table had three files instead of four. Other programs' cleanups avoid that by keeping 30 days of entries, which `--retention 0` cannot. |
| Replace the value inside old entries, checkpoints and manifests | Not built. The names would stay taken, but Delta forbids overwriting an entry. An entry and the hash in its manifest cannot change at once, so a killed `vacuum` would leave a log that looks damaged, or one that is not checked. |
| Delete object versions by their ids | Not built. Versioning is the operator's backup, and every `vacuum` would empty it. That needs an option of its own. A lifecycle rule of the bucket does the same. |

**Test.** `tests/known_issues/test_erased_values.py` and `tests/object_store/cases/test_erased_rows.py`.
