# A repeated map key changed the other fields of its struct

**Found by** a tester of the executor (a model).

**Symptom.** With one repeated key in a Parquet map, a `BIT` in the same struct changed in every row of the task. A
`HUGEINT`, an `INTERVAL` or a tuple failed the job.

**Cause.** DuckDB accepts a repeated key only from its Parquet reader, so such a task passes its maps through a local file.
It passed the whole column, whose other types Parquet does not keep, and skipped columns that have a transport encoding.

**Fix.** `execution/arrow/maps.py` writes only the maps to the file. All other values stay in the Arrow stream, and SQL merges
both before the transport encoding is decoded.

**Failed attempts.** Building such a map in SQL: every cast and constructor tried checks the keys. `remap_struct` does
not, but cannot unwrap a key that was made unique by an index.

For a map of intervals, `remap_struct` casts the values and thereby checks the keys, as do the casts from `JSON` and `VARIANT`.
`json_transform` returns NULL, and aggregate states hold typed values, so none can be reinterpreted. Not built: a file with
Parquet's own `INTERVAL`, which PyArrow cannot write and which has only milliseconds.

A later attempt found no other way either: a list of entries has no cast to a map, `map_concat` removes the repeated key,
`list_concat` rejects maps, and SQL has no inverse of `create_sort_key`.

The casts of the Parquet reader check the keys too, both under its `schema` option and towards the type of a first, empty file. So do `replace_type` and a cast from text.

DuckDB also rejects an Arrow map of native intervals. It does read the map from a PyArrow file of 12-byte values whose footer was
edited to say `INTERVAL`. That was only tried by hand: it cannot hold the microseconds or negative parts of other rows in the column.

**Limit.** A map whose own keys or values need a transport encoding, such as `INTERVAL`, still fails the job if it repeats a key.

**Cost.** None for tasks without a repeated key.

**Test.** `tests/execution/test_repeated_map_keys.py`.
