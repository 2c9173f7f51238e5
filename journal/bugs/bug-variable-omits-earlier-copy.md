# A variable omitted the target of an earlier `COPY`

**Found by** a developer (a model), by reading the code.

**Symptom.** After `COPY ... TO 'nights/2/kept'`, a variable over `nights/*/kept/*.parquet` was planned without those rows, which DuckDB
would have read.

**Cause.** Only the scans of the outputs were compared with earlier targets.

**Fix.** The sources of variables are compared too, and the script is refused.

**Test.** `tests/sources/test_output_patterns.py`.
