# Suspected and open bugs of the planner

| Item | Attempt | Outcome |
|---|---|---|
| The guard of CSV casts compares only counts | 245 generated unions of one to three scans, with hive filters in views and subqueries and casts under their column's name | 228 equalled DuckDB, 17 were refused, none was wrong |
| Damaged definition levels | 136 single flipped bits in one list page without a checksum | Fixed for the 6 that PyArrow rejects (`bug-contradictory-list-levels.md`) |
| An invalid cast in a join key whose other side is empty | Reproduced. The two failures in DuckDB's `constant_mark_join.test` appear to be of this kind; the available copy of that file lacks their queries. | Fixed with limits (`bug-join-key-with-empty-side.md`) |
| `constant_or_null_nested.test`, whose text was not available | A field of `constant_or_null({'a': 42}, NULL)` | DuckDB returns 42 for the field of that NULL struct. Partita's NULL is deliberate (`propagate_nulls.py`). |
| `arg_min_max_nulls_last_combine.test`, likewise | Four `arg_min` and `arg_max` variants over 125 combinations of NULL values and keys in three tasks | All equalled DuckDB |

`tests/known_issues/test_sql.py` shows what is open.
