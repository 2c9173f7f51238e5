# Suspected and open bugs of the planner

| Item | Attempt | Outcome |
|---|---|---|
| The guard of CSV casts compares only counts | 245 generated unions of one to three scans, with hive filters in views and subqueries and casts under their column's name | 228 equalled DuckDB, 17 were refused, none was wrong |
| Damaged definition levels | 136 single flipped bits in one list page without a checksum | Open. In 6, PyArrow rejects the page and the job commits other values. In 79, both read other values without an error. |
| An invalid cast in a join key whose other side is empty | Reproduced. The two failures in DuckDB's `constant_mark_join.test` appear to be of this kind; the available copy of that file lacks their queries. | Open |
| `constant_or_null_nested.test`, whose text was not available | A field of `constant_or_null({'a': 42}, NULL)` | DuckDB returns 42 for the field of that NULL struct. Partita's NULL is deliberate (`propagate_nulls.py`). |
| `arg_min_max_nulls_last_combine.test`, likewise | Four `arg_min` and `arg_max` variants over 125 combinations of NULL values and keys in three tasks | All equalled DuckDB |

**Levels.** Scans that DuckDB reads would need a second decoder for every column, and most damage would still pass. Only a
page checksum finds it, and Partita verifies those where a file has them.

**Empty side.** DuckDB skips the keys of the probe side if the build side has no row. With the sides exchanged and its join
optimizers off, it raises the same error as the job. Partita computes each side's keys in a stage of its own. Two designs were rejected:

- `TRY` around the key drops rows silently where DuckDB raises an error.
- A broadcast of "the other side has a row" adds a scan and a stage to every join on a key that can fail.

`tests/known_issues/test_sql.py` shows both open bugs.
