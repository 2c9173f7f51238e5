# Measurements of earlier versions

None of these figures is current: [performance](../docs/performance.md) has those, and [final-figures](final-figures.md) their runs.

## The performance page before 0.7.0

Figures that name no commit are of version 0.5.0. Except for the synthetic tasks, they were measured at commit 89de69d. Version 0.6.0
takes [1.25 times as long for the main job](cost-of-fixes.md) on a local disk, and 1.13 times for its refresh.
It also reads the size and time of every input file at submission. That took 6 s more for
60,000 files on MooseFS, and is missing from the figures and the model for more than 5,000 files.

Runs on one machine used 8 of the 32 AMD EPYC cores of a virtual machine with 128 GiB, a local disk and a warm page cache.
Times are wall seconds, including start-up. The machine's speed drifts by up to 30%, so compare only runs that alternated.
Every job's output had the row count and the sum of row hashes of plain DuckDB's.

```sh
python examples/generate_crawl.py crawl --seed 5507 --files 50 --rows-per-file 64000
python -m examples.generate_web_corpus web --seed 5507
```

The crawl has 3.2 million pages in 5.9 GB. The web corpus has 5.2 GB in 24 columns with maps, lists and structs, mostly
non-ASCII text, and uneven files from several writers.

### The main job

`examples/clean.sql` reads the crawl and writes 3.8 GB at zstd level 1. `python -m benchmarks.crawl crawl` runs the systems
in turn, each at the faster of its default and tuned settings. Only Partita fsyncs its output.

| System | Seconds | Median, relative to Partita | CPU seconds |
|---|---|---|---|
| **`partita run`** | 13.3, 13.2, 12.5 | 1 | 91, 89, 85 |
| Partita's Python API | 12.7, 14.2, 12.1 | 0.97 | 85, 94, 81 |
| DuckDB 2.0.1 | 16.4, 17.3, 16.4 | 1.25 | 114, 119, 113 |
| Polars 2.2.0 | 22.0, 23.2, 21.9 | 1.7 | 147, 155, 145 |
| Spark 4.3.0 | 40.3, 50.1, 45.0 | 3.4 | 212, 261, 231 |
| smallpond 0.15.0 | 49.0, 49.7, 44.5 | 3.7 | 257, 292, 258 |
| Only decompressing the input and compressing the output | | | 56, 62, 49 |

Here and below, DuckDB has no `memory_limit`, and writes row groups of 10,240 rows, from each thread unless the output is
ordered. The [journal](#the-figures-of-050-against-their-targets) compares earlier versions of Partita.

#### What binds

| Resource | Need of this job | Binds |
|---|---|---|
| CPU | The codec alone takes three fifths of it | On one machine |
| Storage bandwidth | 1.65 bytes per input byte at least | [On many machines](#many-machines), and at 200 TB on disks according to [the model](#capacity-model) |
| Metadata | Two creates per task, and one open per file that it reads | With thousands of producers and consumers, unless [slices are merged](../docs/internals/scheduling.md#merge-levels) |

The journal has [the profile](main-job-speed.md) and [an analysis of the fetch stage](fetch-stage.md).

#### The row ledger

The [checks](../docs/internals/ledger.md) add 4.5% to the CPU time of the main job's tasks
(`python -m benchmarks.check_cost crawl examples/clean.sql --repeats 5 --concurrent`). Jobs of narrow rows pay more.

#### Variations

`python -m benchmarks.shapes crawl --repeats 1 --duckdb-settings parallel-output` changes one thing at a time. These are single
runs, while other cores and the disk were busy.

| The main job with | Partita | DuckDB | Speedup | Exchanged MB |
|---|---|---|---|---|
| Nothing changed | 10.6 | 13.9 | 1.31 | 554 |
| A MAP column | 11.0 | 13.6 | 1.24 | 554 |
| Nanosecond timestamps | 10.2 | 11.8 | 1.16 | 554 |
| A UUID column | 12.8 | 15.3 | 1.20 | 554 |
| Hive directories | 12.0 | 14.6 | 1.21 | 554 |
| Row groups of 1,000 rows | 15.3 | 17.4 | 1.14 | 554 |
| `PARTITION_BY (language)` | 21.6 | 31.2 | 1.44 | 554 |
| 2,000 output partitions | 42.1 | 19.7 | 0.47 | 5,075 |
| `DISTINCT ON ... ORDER BY` | 15.3 | 28.2 | 1.84 | 554 |
| `arg_max(struct_pack(...))` | 16.8 | 28.6 | 1.70 | 554 |
| A blocklist of prefixes | 16.8 | 22.1 | 1.32 | 713 |

`python -m benchmarks.input_layouts crawl` converts the crawl to 1,500 columns, tiny row groups, JSONL and CSV, and times one job on each.

#### Failures

`python -m benchmarks.failure_cost crawl --workers 4` on 2.1 GB, with four cores of a heavily loaded machine. The load varies, so a figure is the wall time
over the time of the committed attempts, relative to the same ratio without a fault.

| Fault | Each run |
|---|---|
| Workers live 10 to 20 s, `--zstd-level 1` | 1.12, 1.14, 1.18. By wall time alone: 1.12, 1.20, 1.23. |
| The same at level 12, where a row group takes 3 s | 1.26, 1.28 |
| One of the four workers is ten times slower | 1.37. Its lost capacity alone costs 1.29. |

A drained worker exits after 2.5 s. Beside the job, `LIMIT 5` commits 0.6 to 0.9 s after its submission; on those busy cores the whole command takes up to 5.1 s.
Of 30 equal jobs (`benchmarks.equal_jobs`, 0.2 GB), the median ends at 55 and 57% of the total time. With 28,000 finished jobs (`benchmarks.old_jobs`), `status` works for 5 ms and `gc` for 2 ms.

### Nightly jobs

```sh
OPTIONS="--repeats 1 --duckdb-settings parallel-output"
python -m benchmarks.refresh_forms crawl examples/clean.sql benchmarks/forms/*.sql $OPTIONS
python -m benchmarks.refresh_forms web benchmarks/web_forms/*.sql benchmarks/held_out_forms/*.sql $OPTIONS
```

`clean` is the median of three rounds. The other rows are single runs. The three tables were measured at the same time, each
on its own cores, and shared the disk. That disturbs the times, but not the bytes.

| Column | Meaning |
|---|---|
| Local, Speedup | `partita run` to Parquet without a cluster or exchange compression; DuckDB's time over it |
| Cluster | The same on a running cluster, with `--no-state`. All cluster runs have `--shuffle-compression=zstd`. |
| First night | A new Delta table, from an input that lacks about 2% of the pages and 1% of the blocklist |
| Refresh | The next night, which adds them |
| Refresh speedup, Byte ratio | Cluster over Refresh, in seconds and in bytes of input, output, exchanges and retained state |
| Estimated; exchanged | The plan's estimate for all exchanges, and what Local wrote |

| Crawl | DuckDB | Local | Speedup | Cluster | First night | Refresh | Refresh speedup | Byte ratio | Estimated; exchanged MB |
|---|---|---|---|---|---|---|---|---|---|
| `clean` | 14.5 | 11.8 | 1.23 | 9.7 | 10.7 | 1.8 | 5.4 | 22.8 | 550; 554 |
| `capture_count` | 28.9 | 23.6 | 1.23 | 21.2 | 22.7 | 6.1 | 3.5 | 11.7 | 567; 559 |
| `host_cap` | 21.6 | 21.1 | 1.02 | 16.5 | 16.6 | 4.8 | 3.5 | 19.4 | 867; 728 |
| `join_back` | 18.9 | 20.5 | 0.92 | 20.2 | 18.3 | 3.7 | 5.5 | 15.7 | 819; 783 |
| `joined_weight` | 23.3 | 18.0 | 1.29 | 16.9 | 18.8 | 3.5 | 4.9 | 22.3 | 573; 583 |
| `longest_text` | 31.0 | 25.3 | 1.23 | 27.1 | 28.9 | 3.3 | 8.1 | 29.4 | 541; 542 |
| `ordered_distinct_on` | 32.8 | 38.2 | 0.86 | 33.8 | 19.3 | 2.2 | 15.3 | 44.5 | 4,285; 4,524 |
| `text_rules_first` | 38.6 | 27.2 | 1.42 | 26.3 | 23.0 | 2.1 | 12.6 | 30.0 | 449; 470 |
| `two_crawls` | 22.6 | 18.1 | 1.25 | 17.9 | 16.2 | 2.4 | 7.5 | 23.3 | 769; 723 |
| `url_then_content` | 32.0 | 25.9 | 1.24 | 26.0 | 26.5 | 2.7 | 9.8 | 20.9 | 1,022; 958 |
| **Median** | | | **1.23** | | | | **6.5** | **22.6** | |

| Web corpus | DuckDB | Local | Speedup | Cluster | First night | Refresh | Refresh speedup | Byte ratio | Estimated; exchanged MB |
|---|---|---|---|---|---|---|---|---|---|
| `best_tenth` | 19.8 | 13.2 | 1.51 | 11.5 | 9.3 | 2.6 | 4.4 | 14.3 | 781; 1,028 |
| `good_hosts` | 21.7 | 18.7 | 1.16 | 20.0 | 17.6 | 8.4 | 2.4 | 1.7 | 35; 36 |
| `heuristic_filters` | 29.9 | 15.5 | 1.92 | 14.8 | 25.8 | 3.5 | 4.2 | 17.7 | 0; 0 |
| `host_cap` | 16.8 | 14.7 | 1.15 | 15.7 | 16.3 | 2.7 | 5.9 | 21.4 | 172; 206 |
| `host_statistics` | 7.5 | 10.2 | 0.73 | 7.3 | 8.0 | 3.5 | 2.1 | 16.3 | 199; 297 |
| `near_duplicates` | 24.9 | 20.5 | 1.21 | 22.5 | 25.6 | 4.5 | 5.0 | 11.4 | 476; 549 |
| `several_blocklists` | 25.0 | 16.2 | 1.54 | 20.1 | 19.7 | 3.7 | 5.4 | 17.8 | 396; 390 |
| `short_documents` | 15.5 | 10.5 | 1.48 | 5.9 | 8.9 | 2.0 | 3.0 | 16.5 | 78; 135 |
| `url_history` | 31.4 | 23.6 | 1.33 | 19.6 | 18.7 | 7.8 | 2.5 | 10.9 | 808; 910 |
| `url_then_content` | 54.2 | 27.8 | 1.95 | 26.7 | 28.8 | 5.3 | 5.0 | 6.7 | 664; 754 |
| **Median** | | | **1.41** | | | | **4.3** | **15.3** | |

A language model wrote the next ten jobs without knowledge of Partita, which was not tuned to them.

| Web corpus, held out | DuckDB | Local | Speedup | Cluster | First night | Refresh | Refresh speedup | Byte ratio | Estimated; exchanged MB |
|---|---|---|---|---|---|---|---|---|---|
| `annealing_top_decile` | 18.5 | 12.2 | 1.51 | 10.9 | 9.4 | 6.6 | 1.6 | 2.9 | 275; 349 |
| `digest_dedup_provenance` | 32.5 | 27.9 | 1.17 | 22.0 | 27.4 | 6.5 | 3.4 | 5.3 | 1,101; 1,288 |
| `host_reputation` | 24.4 | 26.9 | 0.91 | 24.7 | 24.0 | 4.7 | 5.2 | 6.5 | 404; 496 |
| `language_mixture` | 15.7 | 17.2 | 0.91 | 16.3 | 17.6 | 4.4 | 3.7 | 13.7 | 231; 306 |
| `latest_capture` | 28.3 | 22.5 | 1.26 | 20.4 | 22.9 | 6.4 | 3.2 | 8.1 | 521; 557 |
| `minhash_band_dedup` | 20.5 | 30.0 | 0.68 | 25.6 | 27.2 | 7.2 | 3.5 | 5.0 | 907; 1,398 |
| `recent_span_quality` | 18.4 | 14.6 | 1.27 | 17.7 | 9.5 | 2.6 | 6.8 | 21.3 | 724; 1,079 |
| `redact_contacts` | 21.1 | 20.6 | 1.02 | 17.7 | 16.6 | 3.3 | 5.4 | 23.5 | 156; 189 |
| `short_documents` | 10.2 | 11.0 | 0.93 | 9.7 | 11.4 | 3.1 | 3.1 | 16.4 | 231; 280 |
| `word_heuristics` | 28.4 | 14.1 | 2.02 | 12.9 | 15.5 | 2.6 | 5.0 | 22.9 | 142; 169 |
| **Median** | | | **1.09** | | | | **3.6** | **10.9** | |

A refresh saves little if it adds old rows from all over an input with large pages (`good_hosts`), or if an output column
depends on all rows (the percentile of `annealing_top_decile`). The journal has profiles of
[full runs](full-run-speed.md) and [refreshes](refresh-speed.md).

#### Sixty nights

`python -m benchmarks.refresh --rows-per-file 5000` starts with 50 days of pages (0.9 GB). Each night adds a day
under random file names, and removes the oldest. The blocklist grows by 1% on three nights of four; the fourth reverts the last
addition and removes 0.1% of the rest. Night 35 is a takedown with `--purge-deleted`. One run on a busy machine; means of ten nights:

| Nights | 1-10 | 11-20 | 21-30 | 31-40 | 41-50 | 51-60 |
|---|---|---|---|---|---|---|
| MB moved; a full run moves 1,640 | 99 | 140 | 133 | 285 | 122 | 135 |
| Files; a new table has 36 | 49 | 67 | 79 | 53 | 45 | 64 |
| State bytes per live row | 111 | 110 | 108 | 99 | 122 | 109 |
| Seconds to the first query task | 1.2 | 1.3 | 1.3 | 1.5 | 1.3 | 1.2 |

Nights 10 to 60 average 9.9% of a full run's bytes. After night 60, the table is 1.26 times as large as a new one. Polars reads
it in 1.03 times the time, and deltalake in 1.33 (medians of three).

#### Scattered rows

`python -m benchmarks.sparse_fetch crawl/pages/part-00000.parquet` fetches random rows from one row group with pages of 1 MiB.
The table has the bytes that storage delivered for the text, over those of the pages that hold the rows. It gives the worse
of two writers; caches are cold.

| Rows | Offset index (PyArrow, Polars): disk | MooseFS | No index (PyArrow, DuckDB): disk | MooseFS |
|---|---|---|---|---|
| 3 | 1.27 | 1.39 | 2.06 | 2.23 |
| 20 | 1.09 | 1.12 | 1.15 | 1.19 |
| 100 | 1.08 | 1.14 | 1.09 | 1.16 |

The value check additionally reads its sample. Without an index, the page headers cost about 1% of the column chunk.
DuckDB writes pages of 100 MB unless `COPY` has `DATA_PAGE_SIZE_LIMIT`.

### A whole pipeline

[`examples/pipeline.sql`](../docs/guide/pipeline.md) with 16 shards, on 1.28 million pages (5.0 GB of text, 2.2 GB of Parquet), at commit
fed1005. Other benchmarks ran on the machine's other cores.

```sh
python -m examples.recipes.generate_data data --files 80 --rows-per-file 16000
python -m benchmarks.pipeline data duckdb    # or datatrove, later_runs
```

| | Partita | Peer |
|---|---|---|
| Beside DuckDB, which does not shuffle | 68, 71, 73 | 240, 247, 266 |
| The same, in CPU seconds | 473, 493, 514 | 645, 660, 743 |
| Near-duplicates of 20 files, beside datatrove 0.10.1 | 11.2, 11.2, 12.5 | 86, 91, 99 |

The job exchanged 4.1 GB, and no task exceeded 610 MB. On a cluster, a run after an edit of the `COPY` took 54% of the first
run's CPU time, in one run. With 1 GB on a loaded machine it took 75%, and 78% after 2% new files. An iteration with one change over 36 million edges takes 0.25 to 0.28 s on 4 cores.

### Many machines

`python -m benchmarks.machine_scaling` ran the main job at commit 12122f37 on virtual machines: 100 workers of four cores and 15 MooseFS
chunkservers of six, with two copies, default client caches and cold page caches. It reads 45 GB in 800 files, where one URL has 5% of
the pages, and writes 27 GB. Traffic passed through tunnels, and processor speeds vary by up to a factor of two.

| Run | Seconds | GB received |
|---|---|---|
| Plain copy of as many bytes | 20.1, 26.8 | |
| **Parquet output, first night** | **27.1, 48.4, 27.6, 32.7, 29.0** | 49 to 51 |
| The same with [groups](../docs/internals/scheduling.md#groups), which the scheduler did not choose | 34.8, 34.2, 40.5 | 52 to 55 |
| 2% more input, with 25 workers cut off at peak load | 35.4 | 58 |
| Delta table, first night | 28.5 | 49 |
| **Its refresh** after 2% new files | **15.8** | 3.9 |

The last stage takes 16 to 21 s, and writes at about the copy's rate. In the 48 s run, four tasks of a key stage waited 9 s in fsync before they were duplicated.
The journal has the [time by phase](time-breakdown.md#second-measurement), and older runs with
[600,000 files and concurrent jobs](machine-scaling.md#version-050-on-50-workers).

In two runs with [durable settings](../docs/operations/file-systems.md#moosefs-3-tested), all storage machines lost power for about 8 s during the commit.
The jobs took 11 and 19 s longer from their last task, and their rows were exact.

#### Metadata operations

`python -m benchmarks.metadata_operations` counts what MooseFS's master receives, including the cleanup. These are single runs on four busy cores, without added latency.

| Job | Operations | Note |
|---|---|---|
| 1,344 small tasks | 37,434 | 16.2 for each task, beyond two for each read |
| 150 tasks over 14 files of 92 MB | 5,725 | `benchmarks/metadata_model.py`, which was not fitted to it, predicts 5,579 |
| Submitting 600,000 files (`--listed-files`) | 3,291 | The first task starts after 14.8 s |

A client submits 10 million files in 167 s, with 6.6 GB of memory.

#### Capacity model

`python -m benchmarks.capacity_model` computes `fixed + listing + serial + max(key CPU, key metadata) + max(fetch CPU, reads + writes, fetch metadata)`.
It is fitted to eight full runs and three refreshes of [110 GB on 50 workers](machine-scaling.md#version-050-on-50-workers). Two thirds of such a refresh is fixed cost, so these
runs hardly test the terms that dominate at 200 TB.

| Error of the model | Full runs | Refreshes |
|---|---|---|
| Fitted | -9% to +8% | -11%, +26%, 0% |
| Held out, except for the listing term: 600,000 files | +14%, +13%, +16% | -36%, -24%, -23% |

**The model** gives these minutes for 200 TB on 12,800 cores and 60 storage machines:

| Night | Disks | Of those: reads, writes | NVMe | Of both: key metadata, serial | TB read, written |
|---|---|---|---|---|---|
| 1, a new table | 236 | 62, 166 | 16.3 | 7.6, 0.3 | 224, 149 |
| 2 | 12.4 | 4.3, 6.2 | 2.2 | 1.3, 0.3 | 15.5, 5.6 |
| 26, which compacts the inputs' small runs | 16.3 | 6.1, 7.9 | 2.9 | 1.3, 0.8 | 21.9, 7.1 |
| 27, which compacts their largest runs | 22.0 | 7.5, 12.2 | 3.1 | 1.4, 0.7 | 27.1, 11.0 |
| 28, which compacts the table's runs | 14.1 | 5.5, 6.3 | 2.8 | 1.2, 0.8 | 19.6, 5.7 |
| 30 | 13.3 | 5.2, 5.6 | 2.9 | 1.3, 0.9 | 18.8, 5.1 |

It assumes:

- A storage machine reads 1 GB/s and writes 0.25 GB/s with disks, and 20 and 8 GB/s with NVMe. The metadata server sustains
  24,000 [operations](#metadata-operations) a second, which is 12,000 opens. The cleanup follows the commit, and takes 0.2 minutes.
- Opens, exchange bytes and serial time (planning, snapshots, gaps between stages and the commit) are those of the
  [synthetic nights](#200-tb-with-synthetic-tasks), whose storage has no latency.
- All added rows are in the new files. From night 26, 1.3% of the rows are rewritten, as in nights 10 to 34 of
  [sixty](#sixty-nights). `--rewritten-share` changes that.

### 200 TB with synthetic tasks

`python -m benchmarks.full_scale --scenarios NAME` runs `examples/clean.sql` for 600,000 files on a real driver and standby, with
400 workers of 32 slots. Tasks wait for their modelled CPU time and commit invented results. *Busy* is those seconds over the
slots' seconds from the first task to the commit. The runs used ext4 and eight cores, or 24 shared ones for many jobs.
**Every job committed, but one job's scheduler sustains only about 1,500 tasks a second.**

| Scenario | Slots | Result | Limit |
|---|---|---|---|
| `keys`, two runs | 12,800 | 2.39 million opens; 27.5 TB of exchanges | 2.7 million; 35 TB |
| | | By the roofline, 9.9 min on NVMe and 221 on disks; by the capacity model, 15.6 and 231 | 11; 226 |
| | | 85% busy: slots idle between the key stages. The commit checks each file in Python, for 9 to 11 s. | 90%; 5 s |
| `petabyte`: 10 million files | 64,000 | No lost attempt, 8.1 GB, and 61% busy. Of 235 idle seconds, 138 precede the last stage, 48 are in it, and the commit takes 49. | 80% |
| `hundred-jobs` of 6,000 files each, three runs | 64,000 | 45 to 58% busy: slots idle while the jobs' key stages end. The slowest status takes 0.5 to 0.9 s. | 80%; 1 s |
| `commit-beside` | 12,800 | Another job keeps 101% of its task rate during a commit and cleanup | 90% |
| `killed-driver` at 15% of the last stage, two runs | 64,000 | Queued tasks keep the slots busy while the job loads for 25 s. The better run has 95% from 10 s to the stage's tail. The other falls to 86%, and has 95% from 40 s. | 95% from 15 s |
| The driver is killed under 300 small jobs | 32,000 | The first status takes 2.8 s, slots idle for about 10 s, and 0.3% of the attempts are lost. | No loss |

`disk-bound` and `five-jobs` used tasks of 4 s and an earlier scheduler, which lost at least 65 attempts in `five-jobs`.

- `night-30`, with `--task-seconds 0.5` on three overloaded cores, refreshes a table whose input gains and loses 12,000 files a night. Each night deletes 2%
  of the rows of every table file. Eleven jobs reach night 30, because three of them apply several nights' changes.
- `disk-bound` makes fetch tasks as slow as the model's disks do, at 15 times real speed, so that the scheduler splits them.
- `five-jobs` runs five full jobs at once, with shared reads and without retained state.

| | Night 1 | 2 | 26 | 27 | 28 | 30 | `disk-bound` | `five-jobs` |
|---|---|---|---|---|---|---|---|---|
| Tasks, thousands | 131 | 19 | 24 | 24 | 23 | 22 | 592 | 1,054 |
| Opens per job, millions | 2.70 | 0.64 | 0.65 | 0.62 | 0.58 | 0.71 | 11.8 | 9.3 |
| Exchange TB, read and written | 33.5 | 13.0 | 14.4 | 22.9 | 11.0 | 9.6 | 27.5 | 138 |
| [State](../docs/internals/state.md), TB | 7.1 | 8.1 | 10.0 | 8.4 | 8.3 | 8.7 | |  |
| Table files before the night, thousands | | 179 | 226 | 226 | 226 | 227 | |  |
| Client's planning, s | | 6 | 28 | 26 | 35 | 38 | |  |
| Longest delay of the event loop, s | 0.23 | 0.18 | 0.24 | 0.48 | 0.37 | 0.18 | 0.42 | 0.95 |
| Slowest status, s | 0.70 | 0.46 | 0.54 | 0.62 | 0.94 | 0.46 | 0.99 | 1.46 |
| Driver GB | 1.6 | 1.8 | 2.2 | 2.2 | 2.2 | 2.2 | 2.2 | 5.1 |

The benchmark repeats one task's exchange reads for each stage. The worst read of night 1 decodes 1.4 bytes per byte needed, and that of night 30 6.5.
The [journal](refresh-at-scale.md) has the other runs, and the limits for which the benchmark exits with 1.

## The figures of 0.5.0 against their targets

[The section above](#the-performance-page-before-070) has the runs, all of 89de69d. Later commits fix the audits' findings in CSV and JSON inputs,
variables, retries, migration and `list_zip`.

### Beside earlier versions

| The main job, in the same three rounds as the peers | Seconds | CPU seconds |
|---|---|---|
| 89de69d | 13.3, 13.2, 12.5 | 91, 89, 85 |
| 1604760 | 10.4, 12.6, 11.2 | 72, 85, 76 |
| 408e014 | 11.4, 12.1, 9.6 | 76, 85, 64 |
| e8b799e | 36.4, 42.2, 30.4 | 153, 177, 123 |

That looked like a regression of 17%, but minutes lay between the versions' runs, and the codec alone varied by 25%. Back to back
on a busy machine, 89de69d took 11.3, 13.3 and 11.9 s, and 1604760 took 11.4, 13.7 and 15.1. Ten pairs on a machine that ran nothing
else gave medians of 9.54 s (8.89 to 10.29) for 21eac86 and 9.24 s (8.48 to 9.79) for 408e014. The new version was slower in eight
pairs, so **"no slower than 408e014" is missed by about 3%.** About 0.25 s of it lies outside the job's own duration, and was not profiled.

### Thirty jobs

Each cell has the jobs that meet the target, of ten, and then the median. Three series shared the disk, which costs only Partita
an fsync. Two held-out jobs ran again later, with speedups of 1.45 and 1.34 instead of 1.51 and 1.17.

| Jobs | 1.25 times DuckDB; median 1.6 | Refresh 6 times as fast | 10 times fewer bytes | First night within 1.1 | Estimate within 2 |
|---|---|---|---|---|---|
| Crawl | 3; 1.23 | 5; 6.5 | 10; 22.6 | 8; 1.01 | 10 |
| Web | 6; 1.41 | 0; 4.3 | 8; 15.3 | 7; 1.06 | 10 |
| Held out | 4; 1.09 | 1; 3.6 | 5; 10.9 | 6; 1.07 | 10 |

The held-out jobs first ran after the last commit for speed. They do worse than the
jobs that we had seen, and were not profiled. [Full runs](full-run-speed.md) and [refreshes](refresh-speed.md) have the profiles and
options for the others. Five of the eleven shapes reach 1.25, with a median of 1.24. The checks cost 4.5% against a limit of 3% ([profile](row-ledger.md)).

### 50 workers

| Target | Measured | |
|---|---|---|
| A refresh is 7 times as fast | 5.0, 7.4, 5.8 | **Missed** |
| At most 10 s more with kills | 11.8 s against a median of 13.7; one run | Met |
| A refresh of 600,000 files in 40 s | 34.3, 27.9, 28.2 | Met |
| The next full run within 1.1 times the copy | 1.05; without state 1.06 | Met |
| A first run within 1.1 times the copy | 1.17 to Parquet and 1.22 to a table, which both write state; one run each | **Missed** |
| Five jobs in 1.9 times one | 1.97, on 8% more input than that one job | **Missed** as measured |
| They read 1.5 times the input; 2 if 15 s apart | 1.43 and 1.49; 1.35 | Met |
| A slow chunkserver costs 1.3 times | 1.17, 1.08; the copy 1.16 | Met |
| 600,000 files in half of 409 s; first task in 15 s | 219 s, on machines whose copy is a third slower than for the 409; 5.2 s | **Missed**; met |
| 3 opens per file, and 1.2 on the next night | 3.06, including exchanges; 1.05 | Just **missed**; met |

The refresh of 10.8 s spent 2.0 s before its first task, 2.0 on snapshots and scans, 3.2 in the core, 3.0 in the fetch and 0.6 on
the commit. Its tasks used 170 CPU seconds of 2,160, so round trips still bind. The two slower nights started their first tasks after
5.2 and 3.1 s. The first run of 600,000 files opens each in three stages, of 50, 60 and 83 s. Five jobs move 343 GB through the
workers' interfaces at 1.9 GB/s, where the copy moves 2.4 GB/s.

**My mistake:** the series kept last night's table, and MooseFS frees truncated chunks at only about 1.4 GB/s. Storage filled up
during the first run of five jobs. Four of them waited, and committed exact outputs once I had freed space. The second run came within
12 GB of that. The budget then allowed no third run of either five jobs or the slow chunkserver, and no second of the staggered jobs.

The refitted model gives night 30 14.0 minutes on disks instead of 14.6. It underestimates the held-out refreshes by 25 to 37%, which
is more than its margin to 15 minutes. Nights 26 to 30 average 16.7.

### Campaigns

All on 21eac86, from seed 80,000,000 in steps of 100,000; one sixteenth of the nights and schedules ran on 371dd7e.

| Campaign | Result |
|---|---|
| 50,000 fuzzed queries | No wrong row. 48,173 matched, 1,663 were refused, and 28 were DuckDB's faults. One failed its value check, which exposed [the padding of `list_zip`](catalog-fuzzing.md). |
| 2,000 sequences of nights | No wrong row. Seed 80200102 failed on [the note of a rewrite](stale-rows.md). |
| 56,000 job, 38,400 table and 5,600 state schedules | No violation |

## Measurements of 0.2.0 and 0.3.0

All runs behind the summary in [another entry](unrepeated-measurements.md#figures-of-earlier-versions), with the targets of the
time. Unless stated otherwise, they used one virtual machine with 32 AMD EPYC cores and a local disk.

### Other jobs

```sh
python examples/generate_crawl.py uneven --uneven --files 32 --seed 331
python -m benchmarks.sql_jobs uneven benchmarks/queries
```

The scripts in `benchmarks/queries` ran on 2.5 GB in files of very different sizes, on 8 cores of an otherwise idle
virtual machine with 32 AMD EPYC cores, at commit 427a74b. Cells have the wall seconds of three alternating runs, with
start-up. Every output had DuckDB's types, row count and sum of row hashes.

| Job | Partita | One DuckDB process | Ratio of medians |
|---|---|---|---|
| `chunks` | 6.25, 6.14, 5.95 | 7.32, 7.12, 6.49 | 0.86 |
| `content_hash` | 7.54, 7.05, 7.24 | 8.82, 8.88, 8.90 | 0.82 |
| `exact_text` | 6.10, 5.97, 5.93 | 5.83, 5.77, 5.64 | **1.03** |
| `global_shuffle` | 7.76, 8.35, 8.77 | 9.01, 9.61, 9.86 | 0.87 |
| `host_cap` | 3.84, 3.68, 4.19 | 4.90, 5.01, 5.43 | 0.77 |
| `host_quality` | 3.42, 3.16, 2.94 | 4.03, 3.68, 3.78 | 0.84 |
| `host_statistics` | 1.79, 1.87, 1.90 | 1.55, 1.58, 1.55 | **1.21** |
| `incremental` | 4.78, 4.76, 5.10 | 5.45, 5.95, 5.38 | 0.88 |
| `narrow_rows` | 1.29, 1.15, 1.10 | 0.91, 0.97, 0.89 | **1.26** |
| `newest_text` | 6.32, 6.52, 6.12 | 8.07, 7.26, 6.87 | 0.87 |
| `quality_filter` | 3.47, 3.93, 3.77 | 3.76, 3.97, 3.74 | 1.00 |
| `token_budget` | 5.13, 4.71, 4.75 | 5.95, 6.24, 5.89 | 0.80 |
| `two_keys` | 7.03, 6.26, 6.39 | 8.09, 7.82, 7.95 | 0.80 |
| `vocabulary` | 2.14, 2.18, 2.14 | 1.85, 1.92, 1.87 | **1.14** |

Four of the 14 miss the target of being no slower than DuckDB, each by 0.2 to 0.3 s, and `quality_filter` is level.

- `host_statistics`, `narrow_rows` and `vocabulary` are too short to recover the 0.5 s that a local run spends before
  its first scan and after its commit.
- `exact_text` also decodes the text twice. No text repeats in this input, which is its best case.

Small files and row groups cost Partita more than DuckDB. On 0.9 GB in row groups of 200 rows, `narrow_rows` takes 1.8
times as long as DuckDB, and the main job 1.3 times as long as DuckDB in two passes. In files of 500 rows, the main job
takes 1.1 times as long. The journal has [those runs](small-inputs.md) and [the profiles](other-jobs.md).

### The optimizer's choice

The benchmark also takes [`--late-materialization`](../docs/internals/optimizer.md#late-materialization). At the
same commit, the default has the lower median in all ten jobs that have two plans. The three close ones ran on the idle
machine and the same input. The others ran on 2.6 GB (seed 332) on a busy machine, so compare them only within a row.

| Job | Machine | Default | Other plan |
|---|---|---|---|
| `host_quality` | Idle | 2.90, 3.12, 2.92 | `on`: 3.36, 3.26, 3.52 |
| `incremental` | Idle | 5.33, 5.21, 5.19 | `on`: 6.13, 5.63, 5.70 |
| `narrow_rows` | Idle | 1.33, 1.38, 1.32 | `on`: 2.00, 1.89, 1.96 |
| `chunks` | Busy | 6.2, 6.9, 7.3 | `off`: 9.9, 10.6, 11.0 |
| `content_hash` | Busy | 9.9, 9.2, 9.0 | `off`: 13.3, 12.7, 13.7 |
| `exact_text` | Busy | 14.1, 12.6, 12.6 | `off`: 17.6, 15.9, 23.7 |
| `host_cap` | Busy | 4.9, 5.2, 4.9 | `off`: 11.4, 12.0, 10.7 |
| `newest_text` | Busy | 8.8, 8.3, 8.7 | `off`: 13.0, 14.7, 14.7 |
| `token_budget` | Busy | 5.8, 6.4, 6.5 | `off`: 20.5, 20.3, 28.7 |
| `two_keys` | Busy | 21.7, 21.0, 17.2 | `off`: 32.5, 21.4, 33.5 |

The planner cannot tell how many texts repeat. On two copies of the first 16 files, the default for `exact_text` took 9.46,
10.33 and 8.99 s on the idle machine, and `off` took 9.46, 8.57 and 7.59 s. That is 1.10 times in the median and 1.21 in the
worst round, which misses the target of 10%.

### A tiny job

```sh
python examples/generate_crawl.py tiny --files 4 --rows-per-file 2500 --seed 331
python -m benchmarks.tiny_job tiny
```

`examples/clean.sql` on 19 MB, from the start of the command to its exit, on the idle machine at commit 427a74b:

| Cluster | Wall seconds | Target |
|---|---|---|
| Already running | 0.55, 0.47, 0.52, 0.55, 0.54 | Under 1 |
| Started by the command | 0.70, 0.63, 0.68, 0.60, 0.70 | Under 2 |

### The main job with other settings

At commit 427a74b.

Wall seconds:

| Setting | Partita | DuckDB in two passes | Polars | Partita's CPU time over the floor |
|---|---|---|---|---|
| `--zstd-level 3` | 15.1, 14.3, 14.9 | 15.3, 15.8, 16.3 | 22.8, 23.9, 26.5 | 1.25 to 1.45 |
| `--codec snappy` | 9.1, 9.5, 10.2 | 9.7, 10.1, 11.3 | 18.8, 19.7, 20.6 | 1.70 to 1.75 |
| `--cores 32` | 5.5, 5.8, 6.0 | 5.4, 5.4, 5.4 | 9.8, 9.7, 9.8 | 1.91 to 1.98 |

### TPC-H

All 22 queries match DuckDB with exchanges forced (`tests/planner/test_tpch.py`). At scale factor 10, Partita is 5.2 times as fast
as Spark in total, and 1.9 times on its worst query. It takes 2.4 times as long as a single DuckDB process, which writes no
intermediate result to storage, and up to 4.7 times as long on one query.

| Seconds | Total of each run |
|---|---|
| Partita | 25.0, 25.4, 28.1 |
| Partita 0.1.0 | 27.7, 29.4, 33.1 |
| Spark 4.3 | 125.7, 132.5, 141.2 |
| DuckDB, one process | 10.0, 10.4, 12.2 |

| Median seconds | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Q9 | Q10 | Q11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Partita | 1.1 | 0.7 | 0.9 | 1.1 | 1.3 | 0.5 | 1.4 | 1.2 | 2.9 | 1.8 | 0.4 |
| Spark 4.3 | 13.3 | 4.1 | 5.3 | 5.9 | 8.0 | 1.1 | 8.2 | 3.8 | 9.5 | 5.8 | 1.6 |
| DuckDB, one process | 0.7 | 0.2 | 0.5 | 0.3 | 0.5 | 0.2 | 0.5 | 0.6 | 1.1 | 0.6 | 0.2 |

| Median seconds | Q12 | Q13 | Q14 | Q15 | Q16 | Q17 | Q18 | Q19 | Q20 | Q21 | Q22 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Partita | 0.7 | 1.2 | 0.7 | 0.8 | 0.9 | 1.0 | 2.3 | 0.8 | 1.3 | 2.4 | 0.5 |
| Spark 4.3 | 3.0 | 6.8 | 2.8 | 3.8 | 2.7 | 11.8 | 12.9 | 2.7 | 2.5 | 13.0 | 2.9 |
| DuckDB, one process | 0.3 | 0.8 | 0.4 | 0.3 | 0.2 | 0.5 | 0.7 | 0.4 | 0.4 | 1.1 | 0.2 |

Method: `python -m benchmarks.tpch DIRECTORY`, at commit 6b28f55. Three alternating runs on 8 cores of an idle AMD EPYC virtual
machine, with 3.7 GB of Parquet from `tpchgen-cli` on a local disk and in the page cache. Each engine is already
started and has run one query; a time includes planning and writing the result as Parquet. Spark runs in local mode with
adaptive execution, a 24 GB heap and a 64 MB broadcast threshold, without table statistics. Every result was checked against
DuckDB's.

### Real jobs

These runs checked their output. They used commit e613af0 and one virtual machine with 32 AMD EPYC cores and a local disk,
while other work ran on it, so times are rough. Counts are not affected.

#### 8,000 producers × 8,000 buckets

`python -m benchmarks.scale_shuffle [--size N] [--without-merges]` deduplicates 2,000 rows per producer on a local MooseFS,
with eight slots on four mounts. The counts are the master's and include input, manifests, output and cleanup.

| Producers × buckets | Merge tasks | Files created | Opens | All operations | Seconds |
|---|---|---|---|---|---|
| 8,000 × 8,000 | 32, then 45 | 32,348 | 82,340 | 653,837 | 149 |
| 500 × 500 | 8, then 22 | 2,085 | 5,349 | 42,361 | 14 |
| 500 × 500 | none | 2,041 | 253,646 | 786,764 | 46 |

The data is small, so few merge tasks suffice. More data needs more merge tasks, and therefore more opens.

#### Skew

`python -m benchmarks.skew DIRECTORY` shuffles 4.4 GB of 1 KB rows into 100 buckets on 8 cores, with `--task-memory 400MiB`.
The skewed bucket holds 1.76 GB: 40 times the mean and four times the limit. The table gives the seconds of three
alternating runs with start-up, and the median relative to uniform data.

| Job | Uniform | Bucket of many keys | One hot key | Peak task MiB |
|---|---|---|---|---|
| Deduplication | 7.0, 6.7, 7.2 | 7.2, 6.5, 6.9 (0.98) | 5.0, 5.4, 5.2 (0.74) | 266 |
| Left join | 7.3, 7.1, 8.0 | 7.2, 6.9, 7.6 (0.98) | 7.0, 7.1, 6.8 (0.96) | 257 |
| Aggregation | 13.1, 13.2, 12.1 | 13.4, 12.6, 11.7 (0.96) | 7.4, 7.7, 7.7 (0.59) | 267 |
| Numbering all rows of each key | 7.7, 7.7, 7.4 | 7.4, 7.5, 7.4 (0.96) | 9.4, 9.6, 9.4 (**1.22**) | 397 |

- A hot key makes deduplication and aggregation faster because their output is smaller.
- The last job's hot key can be neither reduced nor divided, and **misses the target of 1.15**. One task processes it, so
  more slots would raise that ratio. That task also comes within 1% of its memory limit.
- No attempt failed.

#### 600,000 files

`python -m benchmarks.scale_files DIRECTORY [--files-per-task 5 --restart-at 100000]` aggregates files of 20 rows on 8 slots.
One run each. MooseFS had one mount without metadata caches and one copy of each file, and its servers shared the job's 8
cores. That run used commit 3b3f0df.

| | MooseFS, default task sizes | Local disk, five files per task, driver killed at 100,284 committed tasks |
|---|---|---|
| Tasks, and tasks executed | 1,592 and 1,592 | 121,702 and 121,702 |
| Submission to the first task, with listing and planning | 4.6 s | 4.6 s |
| Kill to the new driver's first dispatch | | 5.5 s |
| Peak memory of the driver | 788 MB | 784 MB, and 1,111 MB after the restart |
| Whole job | 1,251 s | 629 s |

#### Ten times the data

`python -m benchmarks.scale_data SMALL LARGE` runs `examples/clean.sql` with the payload shuffle on 2 cores, with
`--task-memory 512MiB`.

| Input MB | Seconds, with start-up | Peak task MiB |
|---|---|---|
| 182 | 4.1, 4.1, 4.2 | 297, 301, 295 |
| 1,833 (10.1 times) | 30.8, 27.8, 28.1 (6.9 times) | 318, 319, 317 (+7%) |
| 550 | 9.2, 9.3, 9.1 | 324, 320, 319 |
| 5,854 (10.6 times) | 92.1, 96.2, 99.6 (10.5 times) | 328, 341, 338 (+6%) |

The peak stays a third below the limit, but **misses the target of no growth**.

### Cost of a failure

`python -m benchmarks.failure_cost DATA` runs `examples/clean.sql` over 5.8 GB at zstd level 10, on 10 workers that are
each pinned to one core, and checks every output against DuckDB's. In each of three rounds, the scenarios ran at the same
time on separate cores of an otherwise idle machine, at commit 11ba975. The last column corrects each time by the CPU time of
the committed attempts, because the machine sped up from round to round.

| Scenario | Wall seconds by round | Median, relative | Worst round | Lost capacity alone would give | Median, corrected |
|---|---|---|---|---|---|
| No fault | 61.4, 55.9, 51.7 | 1.00 | | | 1.00 |
| One worker killed midway | 68.2, 62.7, 59.8 | 1.12 | 1.16 | 1.06 | 1.05 |
| One worker ten times slower throughout | 67.2, 64.3, 62.3 | 1.15 | **1.21** | 1.10 | 1.12 |

The targets are 1.25 and 1.2, so the slow worker's worst round misses.

The same script times a standby, here with `--workers 4 --zstd-level 1` on 1.4 GB and a busy machine. The times include the
wait for a free slot, which reached 6.4 s with longer tasks.

| The active driver | Seconds until the standby dispatches a task |
|---|---|
| Is killed | 0.38, 0.65, 0.74 |
| Falls silent, like a machine without power | 5.2, 5.3, 5.4 |

### Driver throughput

`python -m benchmarks.driver_load` connects 1,000 stand-in workers with 4 slots each to a real driver, and runs 5 jobs of
30,000 tasks whose manifests carry 8,000-bucket histograms. The stand-ins execute and store nothing. Dispatch latency
runs from a worker's report to its next assignment. Other work kept the machine's load average above its 32 cores.

| Offered load, tasks a second | Completions a second | Median latency, ms | p99 latency of each run, ms | Seconds until a new small job runs |
|---|---|---|---|---|
| 2,500, for 20 s | 2,463 to 2,471 | 4.7 to 13.9 | 78, 79, 81, 99, **102, 157** | 0.03 to 0.33 |
| 10,000, for 5 s (`--task-seconds 0.4`) | 3,879 to 4,957 | 387 to 564 | 804, 1,246, 1,634 | 1.4 to 4.1 |

Two runs of the first row miss the p99 target of 100 ms. The driver uses one core and stays below 460 MiB. Give it a machine
that runs no worker.

### Memory

Peak resident memory in MB under `--task-memory 512MB` with one slot, by decoded input size. Each cell is one run of
`python -m benchmarks.memory --text-size SIZE`, which checks the output against DuckDB. No task was retried. The
smaller size does not fill all buffers. Decoding a row group also holds a few integers for each of its rows.

| Case | 250 MB | 2.5 GB |
|---|---|---|
| 1 MiB pages, deduplication with the payload shuffle | 224 | 271 |
| 1 MiB pages, deduplication with late materialization | 184 | 181 |
| 1 MiB pages, window | 225 | 276 |
| 1 MiB pages in one row group, aggregate | 116 | 122 |
| 1 MiB pages in one sort range | 254 | 247 |
| All input in one row group, deduplication | 301 | 334 |
| All input in one bucket, window | 301 | 318 |
| All input in one bucket, self-join | 311 | 316 |
| All input in one bucket, 64-byte texts, deduplication | 318 | 344 |
| All input in one sort range | 405 | 338 |
| One key, deduplication | 214 | 271 |
| One key, window | 339 | 345 |
| One key, window and then a join | 299 | 382 |
| One key, `lag(text)` | 280 | 388 |
| One key, `lag(text)` of 1 MiB pages | 198 | 219 |
| One key, join and then a window on 1 MiB pages | 203 | 191 |
| One key, window, written by `COPY` | 346 | 292 |

### The Python API

`python -m benchmarks.interface_cost api DATA` alternates `examples/clean.py` with `partita run examples/clean.sql` and checks
each output. On the generator's 5.8 GB, start-up included, the API took 2.4% longer in the median of five pairs, and 7.2% in the
worst. The load on these 8 cores of an AMD EPYC virtual machine rose during the series, at commit ed6b76e:

| Seconds | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Command | 9.88 | 10.96 | 18.21 | 23.11 | 23.51 |
| Python API | 9.99 | 10.89 | 19.52 | 23.66 | 24.07 |

### The web UI

`python -m benchmarks.web_load` runs one job of 100,000 tasks on 1,000 stand-in workers. With the driver, the stand-ins and
Chromium sharing 8 cores of a busy AMD EPYC virtual machine:

| Request | Size | Median and maximum of 20 | Page visible after |
|---|---|---|---|
| Jobs and workers | 196 kB | 7 and 12 ms | 0.23 s (jobs), 0.49 s (workers) |
| One job | 460 kB | 21 and 63 ms | 0.39 s |
| `/metrics` | 155 kB | 56 and 94 ms | |

`python -m benchmarks.interface_cost web DATA` alternates the crawl job without the UI and with all three requests sent twice a
second. On the same cores, the UI added 0.08 CPU seconds to the driver, which is 0.1% of the job's CPU time. Its effect on wall
time was below the noise: six pairs ranged from 7% faster to 1% slower.
