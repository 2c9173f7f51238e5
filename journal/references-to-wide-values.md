# One mechanism for wide values in sorts, joins and aggregates

## Problem

DuckDB's operators hold a fixed number of rows of any width. Each form that failed had got a patch of its own: ranks for
sort keys, `arg_max` in place of `max`, lists of references for `arg_max(x, key, n)`. Still failing were `string_agg`, `list`,
`max(x, n)`, `median`, a wide default of `lag`, a limit by `INTERVAL`, and a full join of buckets with wide NULL-key rows.

The main job at 250 MB had 59 failed attempts. I expected the resident memory limit. All were DuckDB's own error in the anti
join: the blocklist's hash table did not fit in 64 MiB, so the join spilled its probe side, the pages. Tasks of 38 MB passed
and tasks of 75 MB failed, which fits a spill that pins a vector of rows per partition. I did not confirm that in DuckDB's source.

## Options

| Option | Result |
|---|---|
| `operator_memory_limit` of 32 or 44 MiB, with and without the small-sort pragma | The same error |
| A hash of the row as a further key of the bucketed full join, without an exchange | Still out of memory |
| Uncompressed sizes in manifests | Not tried: it would cover one form, and no older output |
| **Every operator that holds rows gets references** | Chosen |

## Design

- A `DividedStep` has one stored input or two, so a join is a step like a window. So are a final aggregate and an
  `ORDER BY` whose key the executor's merge sort does not accept.
- A column that is compared is stored sorted and without duplicates. Its references then have the order and ties of the
  values, so `min`, `max(x, n)`, `median`, `mode`, `DISTINCT` and sort keys run unchanged. That replaced ranks and three rewrites.
  One table says which arguments a function returns and compares. `string_agg` is a `list` that the next query concatenates.
- An attempt whose SQL runs out of DuckDB's memory starts again with the divided SQL. That needs no estimate of a key's size, so it
  covers bucketed inputs, and computed values in a large limit. Before, the scheduler first tried up to five splits and more slots.

I first gave joins references for all text, whatever its estimate. Short columns then passed through Python for nothing, so
only a join of buckets ignores the estimate. I also wrote code to compute a call's arguments below the window. The planner already does.

## Figures

`examples/clean.sql` over 2.2 GB with a 5% hot URL, four one-slot workers on four cores of a busy machine, one run each.

| Version, at 250 MB | Failed attempts | Seconds | CPU seconds |
|---|---|---|---|
| The release 707dfd4 | 59 | 26.0 | 100 |
| With the restart, all text as references | 0 | 31.6 | 122 |
| Only wide columns, and divided at once if a broadcast exceeds half of DuckDB's memory | 0 | 21.1 | 80 |

At 1 GB the job takes 9 to 10 s and uses none of this.

## The smallest limits

At 200 MB the main job committed after 73 attempts had exceeded the resident limit. A forked executor starts with about 105 MiB.

| Change, cumulative | Failed attempts of the main job | `lag` over one key of 500,000 rows of 160 bytes | Of 3 million |
|---|---|---|---|
| None | 73 | Fails | |
| Above 80% of the limit, each result batch releases what PyArrow and `malloc` retain | 6 | Fails | |
| The smallest budget falls from 96 to 48 MiB between 250 and 200 MB, and DuckDB's from 64 | 0 | Commits | Fails |

Three more changes did not save the last case, and were undone: smaller output row groups in retries, a release for each extent of
an exchange, and a retry with five eighths of DuckDB's limit. Its sort takes about 80 MiB under a limit of 48. It commits at 250 MB.

## Snappy pages

A Snappy block is a sequence of literals and copies. Python finds the elements' boundaries, and the library decompresses each run
after a literal with the previous 64 KiB. Only a page above a sixth of the task's memory takes this path. A file-backed mapping would
have covered LZ4 too, but counts as resident memory and has no checksum.

## Without estimates

The restart needs no estimate, but the divided SQL did: a window or an aggregate over text that was estimated as narrow had none. A worker cannot plan, so each
stage now carries a second divided SQL in which every value of variable width is a reference. It runs from the second memory failure that splits and slots did not help.
Planning time did not change measurably (0.23 to 0.33 s for five jobs, with or without it), and their plans grew by 0 to 29%.

| Case, on one slot | Before | Now |
|---|---|---|
| `lag` or `median` over 30,000 results of `repeat` of 8 KB, 400 MB | Fails | Commits after two failed attempts |
| `approx_count_distinct(text)` in a window | Fails | Commits at once. DuckDB's hash of an integer is a bijection, so the window gets the integer that has the text's hash, and the estimate is DuckDB's own. |
| `histogram(text)` in a window | Fails | Commits at once, over ordered references whose keys are loaded like a list |
| `lag` over 3 million rows of 160 bytes, 200 MB | Fails | Fails with references alone: DuckDB took 80 MiB under a limit of 48. With 32 it commits at 186 MB, so the first such attempt has two thirds of the limit. |

That peak of 184 to 188 MB left 6% of the limit, and had three causes, which hid each other: lowering DuckDB's limit alone gave 184 MB. Single traced runs:

| Cause | Change | Peak of that phase, MB |
|---|---|---|
| A sort reads all its input before its first batch, and only a batch released freed memory | Its input releases it too | 185 to 167 |
| DuckDB's sort allocates beside its limit | The limit is at least 24 MiB lower, so 24 instead of 32 | 180 to 171 |
| PyArrow took 28 to 40 MB to encode a row group of 5.9 MB | That attempt's row groups have an eighth of DuckDB's limit | 185 to at most 172 |

The job now peaks at 172 MB. DuckDB's allocator flush thresholds changed nothing, and nor did a release before each row group.

Rejected on paper: `list_aggregate(list(reference) OVER w, name)` would serve every function, but is quadratic for an unbounded frame. A heap that is backed by a
file would serve every case, but needs native code: allocators assume that a page is zero after `madvise`, so remapping theirs could give wrong rows.

## Open

`tests/known_issues/test_task_memory.py`: `approx_top_k`, whose result depends on hashes and values; histograms with bins; comparisons of nested values; LZ4 and nested pages.
A narrow query is an input of both divided forms, so it gets no references for a column that is estimated as narrow. That was not tested.

## Rules and limits

The details behind [exchange.md](../docs/internals/exchange.md), for format version 5.

DuckDB's operators hold a fixed number of rows of any width. `Stage.divided_sql` runs each such operator as a query of its own,
over references to values that wait on local disk. The next query gets the values, in batches that are bounded in bytes.
A column that the operator compares, as a sort key or in `max` or `median`, is stored in sorted order, so its references compare like its values.

A task uses it for a window or limit over an oversized key of wide rows, and for wide rows that join a broadcast input above
half of DuckDB's memory. Otherwise an attempt starts again with it when DuckDB runs out of memory.
If splits and more slots do not help, `Stage.fallback_sql` replaces every value of variable width, whatever its estimate.
