# `--max-deleted-rows` took a second update in place for the deletion of all rows

**Found by** a tester (a model).

**Symptom.** A takedown of 1% of a table failed as a deletion of 100%. So did a refresh whose input had been rewritten with nearly the same
rows.

**Cause.** A refresh counts a row as deleted if it comes from another file now. Only the operation "rewrite" counted the decrease.

**Fix.** Any version that reuses no row counts the decrease. The limit therefore passes a refresh from entirely different files with as many
rows, as it does with `--full-refresh`.

**Test.** `tests/delta/test_deletion_limit.py`.
