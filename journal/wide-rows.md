# Keeping wide columns out of DuckDB

## Problem

Memory must not grow with the input, with megabyte pages, or with one hot key. `benchmarks/memory.py` showed three places
where DuckDB 2.0.1 works in units of rows, whatever their size.

| Unit | Symptom | Fix |
|---|---|---|
| The Parquet reader decodes 2,048 rows | 2 GB for megabyte pages (expected from the vector size, so never run) | Stream through the PyArrow reader of late materialization, with all positions |
| The external sort holds over 100,000 rows | 300,000 rows of 4 KB fail under limits of 131 and 400 MB, for `ORDER BY`, `row_number` and `lag`. Hash joins, `DISTINCT` and `count(*) OVER` spill correctly. | Sort only narrow columns |
| Filters and joins collect small outputs into a full vector | An aggregate over megabyte pages peaked at 175 MB on small files and 426 MB on larger ones, with no error: the copy is outside `memory_limit` | `enable_caching_operators = false` for such rows: 116 MB on one 2.5 GB row group |

The third was found only by comparing two input sizes; both runs were under the limit.

Doubling the input again exposed the allocator. One row group peaked at 304, 386 and 484 MB for 0.25, 2.5 and 5 GB, with
under 170 MB of live Arrow buffers: mimalloc keeps freed pages for 10 s, and a hundred sorted runs freed them faster than
they were reused. Releasing them above 60% of the limit gave 304, 323 and 378 MB. A hot-key window varied between 300 and
453 MB, depending on what the executor's previous task had left; releasing at the start of a task gave 298-335 MB.

Another mechanism needs no help from the planner. Exchange files are sorted and a stage's SQL is valid on any key range,
so a large task runs as several queries, and DuckDB spills only for a single key.

## Top k per key

CPU-seconds per 3.2 million narrow rows, in one partition of a million rows:

| Form | s |
|---|---|
| `QUALIFY row_number() <= 1` | 1.72-1.88 |
| The same with `top_n_window_elimination` | 1.75 |
| `DISTINCT ON` | 2.62 |
| `arg_min` of a struct by `create_sort_key` | 1.08 |
| `arg_min` of the row index, then a semi join | 1.21 |
| The window on narrow columns, then a semi join | 2.57 |

The semi join failed for two reasons. DuckDB turned it into a right semi join, which puts the payload in the hash table.
It also pushed the later filter below it, where a failing cast would see rows that the query drops. So the executor runs
the index query and applies it to the Arrow stream (`ExchangeInput.selection_sql`).

`create_sort_key` orders `INTERVAL 1 MONTH` after 31 days, unlike `ORDER BY`, so `arg_min` takes listed types only.

Gain by itself in the whole job: 4 to 12 CPU-seconds of 70 for the payload consumers. **None for the key shuffle**
(2.7-2.9 s against 2.8 s), against my estimate of 0.7 s: the second pass and the `take` use up what the sort saved.

## Other windows

The first form was `input POSITIONAL JOIN (narrow window ORDER BY row index)`. One key of 2.5 GB under 512 MB went from an
out-of-memory error to a peak of 300 MB. But DuckDB estimates that join at one row, so any join above it built its hash
table on the pages, and failed on a hot key. `OFFSET 0` and a materialized CTE did not change the estimate. The executor now
runs the narrow query, writes its result to a local file and attaches it to the Arrow stream (`ExchangeInput.window_sql`).

## Sorting one key range

DuckDB's source shows two units of rows. The merge works on 122,880 rows at a time, and `PRAGMA verify_parallelism` lowers
that to 2,048. Each sorted run also seems to keep 2,048 rows pinned; no setting removed that failure.

| Rows, total, DuckDB's limit | Default | `operator_memory_limit` | The pragma | Both |
|---|---|---|---|---|
| 4 KB, 3.7 GB, 1 GiB | works | works | works | works |
| 16 KB, 3.7 GB, 1 GiB | fails | fails | works | works |
| 1 to 64 KB, 0.6 GB, 96 MiB | fails | | | fails |

So the pragma is set for an oversized range of wide rows. That made a window and a top-k above a join work for one key of
800 MB in 4 KB rows under 512 MB. `ORDER BY` gets a merge sort in Arrow over `create_sort_key`, bounded in bytes: 800 MB in
one range, with the text in the key, peaks at 311 MB for 4 KB rows and 276 MB for megabyte rows. Sorting only the keys in
DuckDB and routing the rows by rank would have reused the exchange writer, but fails if the key itself is wide.

## References in place of values

`lag(text)` on a hot key, and a window after a join on megabyte rows, still made DuckDB sort the wide values. Computing
`lag` of the row index and joining the text back failed under 96 MiB. But such a stage never looks at the text: it copies
it, and tests at most whether it is NULL. The planner lists those columns (`ExchangeInput.opaque_columns`). For a key range
that DuckDB could not sort, the executor writes their values to a local file, passes `"OFFSET LENGTH"` in a column of the
same type, and reads the values back into the result. The stage's SQL is unchanged, and other key ranges pay nothing.

| One key, 512 MB, one slot; one run each | Before, 800 MB | After, 250 MB | After, 2.5 GB |
|---|---|---|---|
| `lag(text)` | The job fails | 280 MB | 388 MB |
| `lag(text)` of 1 MiB pages | The job fails | 198 MB | 219 MB |
| A join and a window on 1 MiB pages | The job fails | 203 MB | 191 MB |

## The writer

A window with `sum` still failed, and I looked for the cause in the window. It was the writer: `sum` returns `HUGEINT`,
which goes through DuckDB's `COPY`, whose row groups had 122,880 rows whatever their width. They now have a byte limit.
`PARTITION_BY` also sorts a task's whole output, so for wide rows it runs once per eighth of the memory. That removed two
failed attempts per job on megabyte pages. It has a price under a low limit: 800 MB into 300 partitions under 512 MB took
55 s instead of 23 s (one run each, a busy machine), since every part writes 300 files for compaction to join. Parts of half
of DuckDB's limit left the stage's own query too little memory.

## Sorting 1,500 columns

`ORDER BY` over 6,000 rows of 1,500 columns was reported to take 93 s with 400 MB, and over 200 s with 1 GB. That data was not kept, and the
report did not reproduce on integers, doubles and short text in equal shares. `partita run --slots 2`, load average 50 to 80 on 32 cores,
one run each. Every output equals DuckDB's, which takes 1.3 s with 400 MB and 1.4 s with 1 GB on one thread.

| Input files | Task memory | Job (s) | CPU of the scan stage (s) | CPU of the sort and write (s) | Failed attempts |
|---|---|---|---|---|---|
| 6 | 400 MB | 29.9 | 35.4 | 17.9 | 0 |
| 6 | 1 GB | 15.8 | 10.7 | 17.6 | 0 |
| 1 | 400 MB | 23.5 | 4.9 | 19.1 | 2 |
| 1 | 1 GB | 18.4 | 8.2 | 17.5 | 0 |

So these jobs neither hang nor retry in a loop, but use 17 to 42 times DuckDB's time in CPU. Each of the six sort tasks takes 3 s for about 1,000 rows. They were not profiled.

## Not done

- `QUALIFY text <> lag(text) OVER (...)` on one key of 800 MB still fails under 512 MB, because the stage compares the
  values. That needs a second query over the loaded values, after the window.
- Within memory, `ORDER BY` still sorts the payload in DuckDB. For `global_shuffle.sql` the sort is 1.1 of 16.5 CPU-seconds; Parquet
  encoding is 5.9.
- The partial aggregate of `exact_text.sql` reduces nothing and costs about 2 of 20 CPU-seconds. It stays, because it is
  also what stops one boilerplate page from becoming a hot key, and the planner cannot know which case it has.
