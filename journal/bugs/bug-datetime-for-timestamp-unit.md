# A datetime was rejected for a timestamp in seconds, milliseconds or nanoseconds

**Status: fixed. Found by** a tester (a model).

**Symptom.** `read_files` and `map_batches` failed with "object of type str cannot be converted to int".

**Cause.** The text form that DuckDB needs for scalar results reached `pyarrow.array`.

**Fix.** [One conversion](../result-conversion.md) runs before the call counts as a success.

**Test.** `test_column_reaches_the_type_of_its_schema` in `tests/api/test_result_conversion.py`.
