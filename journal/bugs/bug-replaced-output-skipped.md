# `--max-bad-files` skipped an output that was being replaced

**Found by** a tester (a model).

**Symptom.** A job committed 100 of 200 rows, and reported intact files as missing.

**Cause.** A file of a sibling output proved the removal, and nothing looked for the marker.

**Fix.** A file whose directory is absent counts as removed only if `find_absent_output` finds no marker.

**Test.** `tests/sources/test_replaced_inputs.py`.
