# Several outputs in one job

## The problem

Kept rows, rejected rows with their reason, and statistics were three jobs. They read the input three times, and a
failure between them left outputs of different nights side by side.

## Publishing

One rename can publish only one directory, so the targets must be its direct children. The commit protocol did not change:
a member is a subdirectory, like a hive partition, and the top manifest lists every file. Each member also gets a manifest,
so that `verify` and a later job's glob find one where they already look.

`--overwrite` replaces the directory. A second script that wrote other members into the same directory would thereby
delete the first script's outputs, so a directory that holds anything but the script's own targets is refused.

## Sharing: the options

Only the last was built. The others were rejected on paper.

| Option | Why not, or why |
|---|---|
| Treat the view as a materialized CTE | The page text goes to an exchange, and is read back by every output. |
| One `UNION ALL` with a tag, divided by the sink | Shares nothing by itself, and has no place for an `ORDER BY` per output. |
| Plan each output alone, then fuse equal stages | The plans diverge: `rank = 1` becomes a TopK and `rank > 1` stays a window, and a mark join becomes an anti join. |
| Run each output's SQL on each batch | One query per batch and output, and a function that two outputs need runs twice. |
| One query that computes a flag per reader, and a fan-out of its result | All expressions stay visible to the optimizer, and the executor only selects rows. |

A task result already had room for output files and one exchange file. So all readers that are not plain outputs share
one exchange of the columns that they need, and the scheduler needed no new kind of task. The price is that statistics are
aggregated after that exchange, not before: 22 bytes per row below, or 1.2% of the input. Its routing key is constant.
The usual choice, the first reader's group key, would send all rows to as many tasks as there are reasons.

Sharing happens at two times. Joins and windows are matched before any rewrite, while the copies are still equal. Scans
are matched after filter pushdown and partition pruning, so that outputs of different days do not read each other's files.

## Measurements

1.92 GB in 1,050,000 pages, zstd level 1, 8 cores of a busy machine, one run each. The job is
`examples/clean_with_reasons.sql`, with and without its first two reasons. Partita's times are those of the report,
without about 2 s of start-up and cleanup per job. Every output matched DuckDB's by row count and a sum of row hashes.

| View | Run as | Seconds | CPU seconds | Read | Exchanged |
|---|---|---|---|---|---|
| Filters | One job | 5.5 | 35 | 1.90 GB | 23 MB |
| | Three jobs | 7.7 | 52 | 5.67 GB | 0 |
| | DuckDB | 21.2 | 60 | | |
| Deduplication, blocklist, filters | One job | 6.0 | 40 | 1.94 GB | 240 MB |
| | Three jobs | 11.5 | 70 | 5.80 GB | 642 MB |
| | DuckDB | 27.2 | 104 | | |

## What went wrong

- The first rule refused to share a subplan that returns a value that can fail, because one reader's filter may be its
  guard. An innocent `id * 2` below a join then gave five reads of the text. Such values are now lifted above the join.
- The fuzzer found the same for a join key, `CAST(code AS INTEGER)`, that each output guarded by its own filter. The
  disjunction of those filters, in a form that cannot fail, now goes below the join. A guard that calls a Python function
  is not repeated, so such a job fails on the cast.
- The row ledger compared a consumer's rows with all rows that the producer wrote, which now include the output files.
- `count(text)` and a top 10 by length each read the text again, until they too were reduced to narrow values first.
- 40 outputs in 400 MB of task memory ran out of memory 23 times. The job committed after splitting those tasks.

## Not shared

Outputs that each join the view, such as an `ANTI JOIN` for the kept rows and a `SEMI JOIN` for the rejected ones, each
read or exchange the text. So does an ordered output of whole pages.

## Rules and limits

The details behind [optimizer.md](../docs/internals/optimizer.md), for format version 5.

The queries of [several `COPY` statements](../docs/reference/inputs-and-outputs.md#several-outputs) form one plan. Three rules in
`optimizer/members/` share their work.

| Rule | Effect |
|---|---|
| `share_subplans` | Equal joins, windows and aggregates are computed once. |
| `merge_readers` | The filters and projections of all readers of a source or shared subplan run in one pass. Each reader gets a column that marks its rows. An expression that can fail, such as a Python function, runs once for each row that needs it, and for no other. |
| `insert_tees` | That stage writes the unordered outputs itself. Only the columns of the other readers go to an exchange. |
