# A window over a hot key of wide rows exhausted the task's memory

**Found by** the memory benchmark, and left open in [wide-rows](wide-rows.md). One URL had 800 MB of captures, and
`QUALIFY text IS DISTINCT FROM lag(text) OVER (PARTITION BY url ORDER BY id)` failed under `--task-memory 512MB`.

**Cause.** DuckDB's external sort holds a fixed number of rows of any width. References replaced a wide column only if it was
text and the whole stage never inspected it. A comparison after the window, a default for `lag`, a list or a struct, or a
result that is aggregated, all made DuckDB sort the values.

**Fix.** Such a stage also gets `divided_sql`: one query for each window's input, one for the window, and one for the rest.
A task uses it only for a key range that exceeds its budget and has wide rows. The input and the result wait on local disk,
the window sorts references, and the next query reads the values in batches that are bounded in bytes. The ledger's probes
are the same. The job above now commits DuckDB's rows under 512 MB.

A bucketed input has no index of its key sizes, so its tasks use the divided SQL only in the last-resort retries. My first test
of that passed while the real job failed, because the scheduler gave those retries to no bucketed input.

**Rejected.** An exchange after the window would make every job pay for a hot key. A function that loads a reference inside
the query would load 2,048 values at once.

**Cost.** A window with a compared `lag(text)` is no longer a narrow query, so within memory DuckDB also sorts the other wide
columns. That was not timed. `examples/clean.sql` has no such stage.

**Order by wide text.** The window's input gets a sort key for each such column. The executor's merge sort replaces it by its
dense rank, and the text becomes a reference. That costs one sort on local disk per key, only in an oversized range; it was not
timed. My first version also turned the sort keys into references, and the tests against DuckDB showed the wrong order.
A tester of that fix (a model) found that it missed a call's own `ORDER BY`, to which the planner appends the window's keys.

**Still open** (`tests/known_issues/test_task_memory.py`).

| Case | Finding |
|---|---|
| A window aggregates wide text | It needs the values themselves. |
| It orders by wide text beside another exchanged wide column | It runs as a narrow query, which has no divided form. Giving that up would slow jobs without a hot key. |
| A filter on a rank by wide text | It is a top-k operator, and so a narrow query too. Not attempted. |
| A compressed CSV file of 8 KB rows, under 400 MiB | It commits under 1 GB. DuckDB's sniffer holds its sample: under 96 MiB, plain DuckDB succeeds with a smaller `buffer_size` or `sample_size`, or without detection. None was adopted, because a task must detect what the planner did. |
| A dictionary page above the limit | It needs a decoder that spills. Not attempted. |

**Tests.** `tests/execution/test_wide_sorts.py`.
