# Cached results of a function

## Problem

Reuse followed input files. A takedown, an added column or a `CASE` on a joined column made a model score every page again.

## Where the results live

The options were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| A key-value lookup inside the call | One random read per row on shared storage, and GPU workers would receive every text. |
| A Parquet source that the client lists | Only the driver's user can read `state/`, and a missing input fails a job. |
| Tasks list and read the runs themselves | Any partial view would be right, but the scheduler could neither size the tasks nor compact the runs. |
| Retained runs of the [call stage's](call-stages.md) exchange | Chosen. Selection, loss, the ledger, compaction and eviction apply unchanged. |

A stage without rows stands for the cache, and the runs become further producers of its exchange. A run covers *publications* in place of
files, so a compacted run supersedes its parts, also if two jobs compact them at once. Readers keep one entry for each digest.

## Errors

An error that became NULL cannot be told from `None`, so neither counts as a result. The first design only left them out. The second night
would then have passed every old error beside 2% new texts, and exceeded `max_error_share`. A stored NULL therefore marks the call as a retry, whose
errors counted towards no limit. A job that had failed with nothing but NULLs then committed on its second submission, and so did a job with a
smaller `max_error_share` than the one that stored the NULLs. A stage that exceeds a limit now publishes no results, and the job's limit covers the retries, among all
rows that were looked up. Passing the hits through the call's stage would count them exactly, but send every digest to the GPU workers. A call whose error can become another value, as in `coalesce` inside a lambda, is not cached.

## Purge

A purge replaces all runs of its calls by the entries that it looked up. A refresh looks up only added rows, so it would have emptied the cache:
a purge with a cached function therefore rewrites its table. A purge of an upstream table leaves results alone, because erasing them by input directory, as for
other runs, would score everything again.

## Measurement

`python -m benchmarks.function_stages --cases cache --row-seconds 0.0005`, one run on four cores, each output equal to DuckDB's:

| Job | Rows passed | Seconds |
|---|---|---|
| 100,000 pages | 100,000 | 15.0 |
| Rewritten into one file, reordered, with another column and 2% new texts | 2,000 | 3.6 |
| The same again | 0 | 1.4 |

The results took 35 bytes each.

## Limits

- A job reads all runs of the call, unless a task has fewer rows than the runs have blocks. It then skips blocks, as an iteration does.
- Results are published when the call's stage is complete. A job that is cancelled before that leaves none, and a failed one needs `resume`.
- One lost file discards its whole run. Entries of deleted texts stay until a purge, or until no job has used the call for 7 days.

## Rules and limits

The details behind [state.md](../docs/internals/state.md), for format version 5.

The exchange of a cached [call stage](../docs/internals/optimizer.md#call-stages), which holds digests and results, becomes a run too. Its fingerprint
covers the submitter, the function's identity, the call's constants and the `SET` statements. A stage without rows reads all runs of that
fingerprint, which are selected, compacted and replaced after a loss like any others. An anti join removes their digests before the call.
