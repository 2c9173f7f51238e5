# A struct field whose name differed in case became NULL

**Status: fixed. Found by** a tester (a model).

**Symptom.** `read_files` and `map_batches` committed NULL for `Content-Type` in the field `content-type`.

**Cause.** The check ignored case, and PyArrow's cast did not.

**Fix.** [One conversion](../result-conversion.md) runs before the call counts as a success. It builds each struct with the schema's names.

**Test.** `test_column_reaches_the_type_of_its_schema` in `tests/api/test_result_conversion.py`.
