# `glob()` omitted an output that was being replaced

**Found by** a tester (a model).

**Symptom.** Between the two renames of an overwrite, a job committed 100 of 200 rows. `glob()` also skipped the checks of manifests and
work files.

**Cause.** Each refusal of the listing was swallowed, and DuckDB's own glob ran instead.

**Fix.** Partita lists all paths, and the database cannot list any. See `../one-way-to-read.md`.

**Test.** `tests/sources/test_replaced_inputs.py`.
