# Parquet text without its annotation was committed with escapes

**Found by.** A tester of the connectors (a model).

**Symptom.** `Grüße` became `Gr\xC3\xBC\xC3\x9Fe` if one file of a glob or of a Delta table stored the column as plain bytes.

**Cause.** DuckDB casts `BLOB` to `VARCHAR` by escaping. The check only tested that the reverse cast restores the bytes, and did
not run for tables.

**Fix.** A file fails if the cast changes its bytes, and the message names `binary_as_string`. In a table, tasks present the decoders a footer
with the annotation on each field that the log declares as text (`execution/parquet/text_annotations.py`).

**Attempts.** Tables first got that option, but it applies to binary columns too. So a table with one failed, although deltalake reads it.

**Cost.** One walk over the schema's text columns for each opened file of a Delta input. Not timed.

**Test.** `test_parquet_text_without_annotation` and `test_table_text_without_annotation` in
`tests/sources/test_changed_values.py`
