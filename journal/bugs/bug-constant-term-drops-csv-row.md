# With ignore_errors, a term that constants make true dropped a row that DuckDB keeps

**Found by** a model, while it replaced [the guard of variables](../variable-check.md).

**Symptom.** `WHERE 4 IN (4, a)` and `WHERE 4 NOT BETWEEN 5 AND a` lost the rows in which `a` is invalid. A placeholder of `--var` can produce such a
term.

**Cause.** DuckDB's `statistics_propagation` removes the term, and then no longer reads `a`. The planner finds the read columns over empty tables,
whose statistics are false, so it disables that optimizer. So do tasks.

**Fix.** The planner also explains the query with a text reader in place of each table, which has no statistics, and takes the columns from there. In
the filters of the scan, NULL stands for a column that DuckDB does not read. If the plan does not show which of several scans lost a column, the query
is refused. This costs one more `EXPLAIN` for a query with `ignore_errors`.

**Test.** `test_invalid_row_is_dropped_as_in_duckdb`.
