# An intact file from `zstd --long=31` was reported as damaged

**Found by** a tester (a model).

**Symptom.** The error advised restoring the file, and a new copy failed in the same way.

**Cause.** Every error of the codec was described as damage. Neither PyArrow nor DuckDB accepts a window above 128 MiB.

**Fix.** That error names the window and advises compressing again. The manual states the limit. PyArrow passes on no error code, so the message's
text identifies it.

**Test.** `test_zstd_window_that_duckdb_cannot_read_is_named`.
