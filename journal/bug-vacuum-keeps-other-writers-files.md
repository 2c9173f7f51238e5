# `vacuum` kept other writers' deleted files

**Found by** a tester of the operator's tools (a model).

**Symptom.** After a purge and `vacuum --retention 0`, a table of deltalake still had a deleted row, if its partition column
began with an underscore or its log had been cleaned up.

**Cause.** Vacuum took names with an underscore for its own, and found such files only through the remaining entries.

**Fix.** It compares with Partita's three names, and reads the first checkpoint's tombstones. Those expire too, so after a
log cleanup it also removes unreferenced files that have the generated names of Spark or deltalake, and are older than the
whole log and 7 days.

**Rejected.** Removing every unreferenced file would delete those of a running writer, and users' own.

**Cost.** One listing of each partition directory of such a table.

**Test.** `tests/delta/test_log_damage.py`.
