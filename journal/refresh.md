# Refreshing a Delta table

A full run of the main job reads all text and writes two thirds of it again, although a night changes about 2% of the
rows. The key stages already yield the surviving positions, so only their difference from last night's needs the text.

## Where last night's positions live

| Option | Outcome |
|---|---|
| A bitmap per source file and a map to table rows, read by the fetch task | Not built. It needs tasks with two outputs, has no task for a removed source file, and the map becomes many-to-many under `PARTITION_BY` and merging. |
| Stable file numbers, allocated at planning | Not built. The planner has no footer hashes, so a rewrite with equal size and time would be reused. |
| **Two origin columns in the data files** | The sink, partitioning, compaction and rewriting carry them like any column, and the comparison is ordinary stages over position exchanges. They take 11 MB of 3,750. |

Early versions of the Delta protocol forbade columns that the schema lacks; the current text only requires equal types for
those that it has. Polars, deltalake and DuckDB's extension ignore them.

The comparison is a multiset difference, so a join or `unnest` that repeats a row needs no proof of uniqueness. It runs
twice, once for each side, because a stage has one output exchange. One exchange for both sides would have hidden which
row groups have added rows, and the fetch is sized by exactly that.

## Rows that fail a filter after the fetch

`strlen(text) >= 200` rejects 15,142 of 2,063,669 selected rows, in every row group. Compared with the table alone they
would look new each night, and the refresh would decode all text again. Writing them as deleted rows would give even a new
table deletion vectors. They go into `rejected-*` files instead, which are treated as data files but are not in the log.
This makes the filter part of the row signature: changing it rewrites the table.

## Own division of the query

Using the optimizer's fetch would have tied reuse to a cost estimate that can flip between nights, and a job without an
exchange, such as a Python classifier, has no fetch. The table planner divides the logical plan itself and gives the
optimizer only the selection. At first it did so before all size-dependent rules, which hid deduplications written with
`arg_max`; after `select_rows`, all five scripts of `benchmarks/phrasings` are refreshed.

## Keys of unchanged files

| Option | Outcome |
|---|---|
| Keep the exchange files in the table | Not built. They hold blocked URLs, the blocklist and columns that the query excludes, and tables get copied to other people. |
| Recompute only the keys that changed rows have | Not built. It would also save the deduplication, but needs a proof that the selection is local to one key. |
| **A cache of scan results in the storage directory** | Addressed by a hash of the stage and its splits, so a wrong guess of the scheduler costs only time. A local run has no storage directory to keep it in. |

The first version reused a file only if its routing keys were unchanged, so one new file at the start of the listing
defeated it. Now the planner proves that a stage only passes its position on, and readers add the distance that the file
moved. Alone, the cache cut the exchange bytes that a refresh writes from 473 to 72 MB, and the input from 193 to 93 MB.

A wrong guess: `split_part` is printed as a `CASE` that repeats its argument four times, which looked like the cost of the
key scan. Without the repetition it took 0.51 and 0.60 CPU seconds instead of 0.54 and 0.63.

## The commit

The first protocol linked the log entry, and if it then found none, removed the link's source and looked again. It passed
10,000 simulated schedules without client caches. With caches, 11 of 3,000 recorded a failure for a version that was in
the log, because both lookups were answered by a cached negative entry. Now the drivers first agree in a record on whether
to link at all, and afterwards only the entry's content decides. A removed table is proved by taking the name of the
version's directory, which is why vacuum leaves emptied directories.

## Figures that fall short

- **A local refresh is 4.1 to 4.5 times as fast as a full run, not 5.** It cannot retain keys. On a busy machine its tasks
  used these CPU seconds: key scans 6.1, deduplication 2.7, fetch 1.4, all table steps together 1.0. With retained keys
  the scans take 0.15, and the ratio is 6.1.
- **A new table cost 0.98, 1.08, 1.07 and 0.98 times plain Parquet** in four series, so the noise exceeds the margin of 5%.
- **deltalake read the table after 30 nights 1.29 times as long** with rewrite limits of 10% to 30%, and 1.24 to 1.26
  times with 5% to 25%. Its size fell only from 4,167 to 4,115 MB, so lower limits would mostly add rewriting.
- **Reuse stops paying at about 70% new bytes**, interpolated between single runs: a refresh took 0.73 of a full run with
  50% new files and 1.18 with 84%, where it also rewrote most old files. The first limit, 15% unchanged, was too low.
- **At 200 TB the refresh exceeds the limits of the plain job** (modelled tasks, no retained keys, changes spread over all
  files): 22.9 million opens for 15, 2.29 GB for 2, and an event of 0.89 s for 0.25 on an overloaded machine. The event was
  not profiled. Each comparison merges the selected positions for itself, and the update stage gets 65,747 tasks for
  little work. Sharing those merge levels is the next step.

## Surprises

- **Polars 2.2 returned deleted rows without an error** when a test put the table at `clean 100%#é`: 1,845 rows for 1,800.
  A space is enough. It joins the vectors to the files by paths that are escaped differently. Such tables are now purged.
- Delta reads an empty partition value as NULL, so such a value fails the job.
- DuckDB casts INT96 to `TIMESTAMPTZ` in the session's zone, 9 hours off in Tokyo, and has no option for UTC.
- deltalake 1.8 rewrites files for a `DELETE` even with deletion vectors enabled, so it cannot write ours. It replays the
  log and builds checkpoints. Its vacuum skips unlogged files whose names start with an underscore.
  Ours needs no clock for safety, because a directory's name has its version.
- A planted bug that omits the log's fsync was never caught by the simulator: its file system has one ordered journal, so
  the outcome record's fsync covers the link.

## Campaigns

| Check | Result |
|---|---|
| `python -m tests.delta.nights 1000 2000`: random queries, changes and interrupted commits | All 12,055 versions equal DuckDB's result in Polars and deltalake |
| `python -m tests.simulation --table --count 10000`: racing writers, vacuum, client caches and storage faults | No violation |
| `python -m benchmarks.full_scale --scenarios refresh`: 200 TB with modelled tasks, on a busy machine | Commits after 395,000 tasks and 23 million opens. The driver uses 2.3 GB, and its longest event takes 0.9 s. |
