# Converting a function's results

**Problem.** Three reproductions committed NULL for every result of a Python function, with exit code 0. They had one cause: a checker
rejected the lossy casts that it knew, and left every other value to DuckDB or PyArrow. It assumed that their casts fail loudly. They do not:
DuckDB gives NULL for an unimplemented cast of several Arrow chunks, `TRY` suppresses an error of the conversion after the call has counted
as a success, and PyArrow fills a struct field with NULL if its name differs in case.

| Option | Outcome |
|---|---|
| Add the three missing rules | Not built. The checker's default was to accept, so each further gap would give NULL again. |
| Compare the NULL counts before and after DuckDB's cast | Not possible: the cast runs after the call returns, inside the user's `TRY`. |
| Let a private DuckDB cast every result first | It finds failures but not rounding, and costs a query for each scalar call. Kept only for text that Python cannot parse, `UNION` and `VARIANT`. |
| **Convert in Python, from a closed list of classes for each type** | Chosen. An unlisted class is an invalid result. DuckDB and PyArrow receive the declared type, or text that a private DuckDB has parsed. |

`udf/result_values.py` converts one value, and `udf/results.py` walks nested types and Arrow arrays. PyArrow infers a type only for a list of
one plain class, so tuples now fill a `STRUCT` in every kind of function. An array for DuckDB has one type for each SQL type, so the parts of a
vector are concatenated into one chunk.

**Rules and limits.**

- `TIMESTAMPTZ`, `TIMETZ` and `INTERVAL` leave an Arrow function as text. Only the job's connection knows the zone of a time without an
  offset, and Arrow's interval overflows above 292 years.
- Text for a nested type is parsed with `VARCHAR` members, one level at a time, so `'[1.5]'` is no `INTEGER[]`.
- NaN is pandas' marker of a missing value in a scalar result, as in DuckDB, and in a column of a type that is no number.
- A scalar function's text in a layout other than ISO 8601 costs one query for each distinct value.

**Wrong guess: that the three scripts showed all gaps.** Probing DuckDB showed that it also drops a zone name in text for `TIMESTAMP`, stores
invalid `JSON`, and reads NaN inside a `VARIANT` as NULL. `tests/api/test_result_conversion.py` therefore passes 51 values as each of 32 types
in three forms, and requires that DuckDB reads each accepted one as a value.

**What a tester (a model) then found.** Four regressions: a float for `DECIMAL` was rounded to 15 digits, NaN inside a pandas cell stayed NaN, a
scalar `TIME` or `TIMESTAMP_MS` ran one query for each row (200 times slower), and four valid values of a schema were refused. The matrix had
checked only that values arrive, and few expected values. Two older faults: PyArrow ends NumPy's bytes at a zero byte, and DuckDB drops the
backslash of a JSON escape in text for a list, which now fails the job.
