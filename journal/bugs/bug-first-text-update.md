# The first update of a text output deleted the rows of another job

**Found by** a tester (a model).

**Symptom.** A script listed its absent JSON output with `glob()`. Another job committed first, and `resume` replaced its rows.

**Cause.** The pattern counted only if the formats were equal, and every `glob()` had the format Parquet.

**Fix.** A pattern counts if it can match any name of the output. See `../one-way-to-read.md`.

**Test.** `tests/client/test_own_output.py`.
