# A large `LIMIT` of wide computed text exhausted a task's memory

**Found by** a tester of the memory fixes (a model): 30,000 rows of 35 KB above `GROUP BY` failed with 1 GB. 0.5.0 fails too.

**Cause.** DuckDB holds the rows of an ordered limit in a heap that cannot spill. The first guess blamed the task that merges
the limit, but the partial limit below the exchange failed first.

**Fix.** A stage with an ordered limit of over 2,048 rows gets [divided SQL](bug-hot-key-window.md), in which every
variable-width value is a reference or a rank. The estimate is ignored, since it was 36 bytes for this text. Every last-resort retry
now uses a stage's divided SQL.

**Rejected.** Computing the select list above every limit would not help stored text, and would run a Python function in one task.

**Cost.** Such a job first fails several attempts: the test's jobs take about 22 s under 400 MiB. A task whose input exceeds its
budget writes its rows to local disk.

**Still open** (`tests/known_issues/test_task_memory.py`). With an `ENUM` or a nested sort key, DuckDB sorts the result's wide rows, because
`has_exact_sort_key` does not cover those types. Extending it was not tried: an error there would misorder rows silently. With `COLLATE`,
30,000 rows of 16 KB committed under 400 MiB.

**Test.** `test_large_limit_of_computed_text_spills` in `tests/execution/test_wide_sorts.py`. Unlike the known issue's test, it
runs the real command, because the inline runner has no retries. The memory limit and the sizes are the same.
