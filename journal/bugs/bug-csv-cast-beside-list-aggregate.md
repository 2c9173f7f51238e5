# A cast of a CSV column was wrong beside a list aggregate of a hive key

**Status: fixed. Found by** a developer (a model), with 300 generated queries over two scans.

**Symptom.** 14 queries gave `1.5` for DuckDB's `1.50`, or rounded the other way. All had a filter such as `list_sum([p]) = 1` on one scan.

**Cause.** The bound aggregate inside `list_aggr` refers to its own first argument, which the planner took for the file's first column. So it assumed
that the filter stops [the cast in the reader](../csv-casts.md). The guard compares totals, and the other scan's casts satisfied it.

**Fix.** A function's own data is not searched for columns. Of 900 further queries with 29 kinds of filter, none was wrong and 98 were refused. The
guard still compares only totals, because DuckDB's plan shows no types; no query is known that passes it wrongly.

**Test.** `tests/sources/test_text_files.py`.
