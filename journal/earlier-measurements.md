# Measurements of 0.2.0 and 0.3.0

All runs behind the summary in [another entry](unrepeated-measurements.md#figures-of-earlier-versions), with the targets of the
time. Unless stated otherwise, they used one virtual machine with 32 AMD EPYC cores and a local disk.

## Other jobs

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

## The optimizer's choice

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

## A tiny job

```sh
python examples/generate_crawl.py tiny --files 4 --rows-per-file 2500 --seed 331
python -m benchmarks.tiny_job tiny
```

`examples/clean.sql` on 19 MB, from the start of the command to its exit, on the idle machine at commit 427a74b:

| Cluster | Wall seconds | Target |
|---|---|---|
| Already running | 0.55, 0.47, 0.52, 0.55, 0.54 | Under 1 |
| Started by the command | 0.70, 0.63, 0.68, 0.60, 0.70 | Under 2 |

## The main job with other settings

At commit 427a74b.

Wall seconds:

| Setting | Partita | DuckDB in two passes | Polars | Partita's CPU time over the floor |
|---|---|---|---|---|
| `--zstd-level 3` | 15.1, 14.3, 14.9 | 15.3, 15.8, 16.3 | 22.8, 23.9, 26.5 | 1.25 to 1.45 |
| `--codec snappy` | 9.1, 9.5, 10.2 | 9.7, 10.1, 11.3 | 18.8, 19.7, 20.6 | 1.70 to 1.75 |
| `--cores 32` | 5.5, 5.8, 6.0 | 5.4, 5.4, 5.4 | 9.8, 9.7, 9.8 | 1.91 to 1.98 |

## TPC-H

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

## Real jobs

These runs checked their output. They used commit e613af0 and one virtual machine with 32 AMD EPYC cores and a local disk,
while other work ran on it, so times are rough. Counts are not affected.

### 8,000 producers × 8,000 buckets

`python -m benchmarks.scale_shuffle [--size N] [--without-merges]` deduplicates 2,000 rows per producer on a local MooseFS,
with eight slots on four mounts. The counts are the master's and include input, manifests, output and cleanup.

| Producers × buckets | Merge tasks | Files created | Opens | All operations | Seconds |
|---|---|---|---|---|---|
| 8,000 × 8,000 | 32, then 45 | 32,348 | 82,340 | 653,837 | 149 |
| 500 × 500 | 8, then 22 | 2,085 | 5,349 | 42,361 | 14 |
| 500 × 500 | none | 2,041 | 253,646 | 786,764 | 46 |

The data is small, so few merge tasks suffice. More data needs more merge tasks, and therefore more opens.

### Skew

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

### 600,000 files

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

### Ten times the data

`python -m benchmarks.scale_data SMALL LARGE` runs `examples/clean.sql` with the payload shuffle on 2 cores, with
`--task-memory 512MiB`.

| Input MB | Seconds, with start-up | Peak task MiB |
|---|---|---|
| 182 | 4.1, 4.1, 4.2 | 297, 301, 295 |
| 1,833 (10.1 times) | 30.8, 27.8, 28.1 (6.9 times) | 318, 319, 317 (+7%) |
| 550 | 9.2, 9.3, 9.1 | 324, 320, 319 |
| 5,854 (10.6 times) | 92.1, 96.2, 99.6 (10.5 times) | 328, 341, 338 (+6%) |

The peak stays a third below the limit, but **misses the target of no growth**.

## Cost of a failure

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

## Driver throughput

`python -m benchmarks.driver_load` connects 1,000 stand-in workers with 4 slots each to a real driver, and runs 5 jobs of
30,000 tasks whose manifests carry 8,000-bucket histograms. The stand-ins execute and store nothing. Dispatch latency
runs from a worker's report to its next assignment. Other work kept the machine's load average above its 32 cores.

| Offered load, tasks a second | Completions a second | Median latency, ms | p99 latency of each run, ms | Seconds until a new small job runs |
|---|---|---|---|---|
| 2,500, for 20 s | 2,463 to 2,471 | 4.7 to 13.9 | 78, 79, 81, 99, **102, 157** | 0.03 to 0.33 |
| 10,000, for 5 s (`--task-seconds 0.4`) | 3,879 to 4,957 | 387 to 564 | 804, 1,246, 1,634 | 1.4 to 4.1 |

Two runs of the first row miss the p99 target of 100 ms. The driver uses one core and stays below 460 MiB. Give it a machine
that runs no worker.

## Memory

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

## The Python API

`python -m benchmarks.interface_cost api DATA` alternates `examples/clean.py` with `partita run examples/clean.sql` and checks
each output. On the generator's 5.8 GB, start-up included, the API took 2.4% longer in the median of five pairs, and 7.2% in the
worst. The load on these 8 cores of an AMD EPYC virtual machine rose during the series, at commit ed6b76e:

| Seconds | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Command | 9.88 | 10.96 | 18.21 | 23.11 | 23.51 |
| Python API | 9.99 | 10.89 | 19.52 | 23.66 | 24.07 |

## The web UI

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
