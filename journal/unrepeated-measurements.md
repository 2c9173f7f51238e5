# Measurements that were not repeated on the final 0.5.0

They are of 0.4.0, or of commits between it and 0.5.0. A hand-written MERGE with deltalake
(`benchmarks.refresh_changes crawl merge`) wrote 3,809 MB in 42.5 s, where a refresh wrote 60 MB in 1.8 s.

## Recipes

The default input of the [recipes](../docs/guide/recipes.md) has 1.2 million pages in 2.1 GB.
These are single runs, start-up included, on 8 cores of an AMD
EPYC virtual machine whose other cores and disk were busy. Where DuckDB finished, the outputs were equal.

| Recipe | Partita seconds | DuckDB seconds | Note |
|---|---|---|---|
| Blocklists | 7.8 | 13.8 | |
| Kept and rejected rows | 10.0 | 17.9 | |
| Model filter | 126 | 646 | On 3 busy cores. DuckDB calls Python on one core at a time. |
| Exact duplicates | 10.7 | 12.2 | |
| Repeated lines | 50.4 | 26.8 | Partita writes 11.7 GB of exchange files. |
| Near-duplicates | 127 | Over 150 | Partita had 3 busy cores. DuckDB had 8, and was stopped. |
| Decontamination | 43.5 | 44.3 | Both with the slice written as a list comprehension, as the planner rewrites it. DuckDB's own slice is over 100 times slower. |
| Shards | 26.4 | 12.1 | DuckDB uses `ntile`. |

| Recipe | Input | Partita seconds | Peer seconds |
|---|---|---|---|
| Model filter | 2.1 GB | 44.5, 46.3 | `multiprocessing`: 47.7, 41.6 |
| Near-duplicates | 120,000 pages | 8.5 | datatrove 0.10.1: 34.0 |

Partita kept 108,240 of those pages and datatrove, whose hash functions differ, 108,232.

```sh
python -m benchmarks.sql_jobs DATA examples/recipes/blocklists.sql --duckdb-settings parallel-output
python -m benchmarks.recipes DATA model_filter --peer multiprocessing
```

## Changed thresholds and scattered added rows

`python -m benchmarks.refresh_changes crawl thresholds` on 16 files (1,458 MB) gives a table of 1,180 MB. Each threshold
becomes stricter, is reverted, and becomes looser. No unchanged row is rewritten. Rows; MB of input read; MB written:

| Threshold on | Stricter | Reverted | Looser |
|---|---|---|---|
| `quality` | -7,194; 6; 0.0 | +7,194; 0; 0.0 | +4,066; 1,482; 7.4 |
| `strlen(text)` | -8,415; 1,492; 0.1 | +8,415; 0.2; 0.1 | +4,068; 1,485; 0.5 |
| A versioned function of the text | -6,104; 1,492; 0.1 | +6,104; 0.1; 0.0 | +2,898; 1,473; 0.4 |

`scattered` removes 0.1% of the blocklist, which adds 43 rows from pages of 1 MiB. The table has the input bytes that a disk
delivered to a cold cache, over those of the rows' pages in all columns, with the value check on:

| Rows per row group | Offset index | No index |
|---|---|---|
| 10,000 | 1.10 | 1.38 |
| 50,000 | 1.10 | 1.64 |

## The log of a large table

`python -m benchmarks.table_log` writes the log of 250,000 files, with 120,000 new deletion vectors and 5,000 replaced files a
night. One run of each length on a busy AMD EPYC machine, with a local disk; each step but the first in a new process:

| Seconds (peak GB) | Night 9 | Night 60 |
|---|---|---|
| Encoding the entry of 94 MB; longest pause of another thread | 1.2; 0.02 | 2.4; 0.03 |
| Replay in the client | 2.2 (0.45) | 3.4 (0.46) |
| Looking up a job id | 0.5 (0.23) | 1.1 (0.23) |
| Checkpoint, after the commit | 8.2 (0.63) | 12.8 (0.66) |
| Vacuum, without deleting files | 10.9 (0.53) | 26.6 (0.55) |

The shorter run had 8 cores to itself, and the longer one shared its cores.

## Retained runs

`examples/clean.sql` to plain Parquet, on 5.9 GB and a running cluster with 8 cores of a busy machine. Seconds in the reports
of alternating runs:

| `--no-state` | First run, which leaves 106 MB of state | Unchanged input |
|---|---|---|
| 10.8, 11.1, 11.2 | 11.5, 11.0, 11.7 | 9.7 |

## Lost files and preemption

| Command | Result on a busy machine |
|---|---|
| `python -m benchmarks.lost_files`, on MooseFS with the driver killed every 10 to 30 s | One file is replaced after 43, 44, 51 and 58 s, and four after 43, 43, 45 and 60 s |
| `python -m benchmarks.preemption` | On a full cluster, a job of higher priority starts after 0.19 to 0.25 s |

## Bad input files

With 3 corrupt files among 3,000 (1.8 GB), one of them only in its text column, `examples/clean.sql` takes 9.7 to 10.8 s on
8 cores, against 7.3 to 7.7 s on the intact files
(`python -m benchmarks.bad_files CRAWL WORK_DIRECTORY --corrupt-text-index 2950`).

## Planning with union_by_name

`partita explain` over 20,000 local files of 14 columns and 8 rows, on 8 busy cores, one run each. Without the option it takes 1.5 s.

| Format | Seconds | Client memory |
|---|---|---|
| Parquet | 9.0 | 185 MB |
| CSV | 23.0 | 141 MB |
| JSON | 11.0 | 514 MB, which grows by 21 kB per file |

## Requests of a commit

`python -m benchmarks.commit_costs DIRECTORY` counts the requests at a MooseFS master, with client caches off:

| Step | Requests |
|---|---|
| Commit a task | 15 |
| Read a task record during recovery, without a checkpoint | 4 |
| Complete the staging directory of 40,000 linked files | 348 |
| Decide and publish | 55 |

## Figures of earlier versions

**These have not been measured on 0.4.0.** Each is the result of `python -m benchmarks.NAME` on an AMD EPYC virtual machine.
The [journal](earlier-measurements.md) has their methods and all runs.

| Benchmark | Version | Workload | Result |
|---|---|---|---|
| `sql_jobs` | 0.3.0 | The 14 jobs of `benchmarks/queries`, on 2.5 GB and 8 cores | 0.77 to 1.26 times the time of one DuckDB process; the shortest jobs lose |
| `tiny_job` | 0.3.0 | The main job on 19 MB | 0.54 s on a running cluster, and 0.68 s as a local run |
| `failure_cost` | 0.3.0 | One of 10 workers is killed, or ten times slower | 1.12 and 1.15 times the time without a fault |
| `tpch` | 0.2.0 | All 22 TPC-H queries at scale factor 10, on 8 cores | 25.4 s, against 132.5 s for Spark and 10.4 s for one DuckDB process |
| `skew` | 0.2.0 | One bucket has 40 times the mean size | At most 0.98 times the time on uniform data; 1.22 times for a hot key that can be neither reduced nor divided |
| `scale_shuffle` | 0.2.0 | 8,000 producers and 8,000 buckets on MooseFS | 82,340 opens |
| `scale_files` | 0.2.0 | 600,000 files of 20 rows on MooseFS, on 8 cores | 1,251 s |
| `scale_data` | 0.2.0 | Ten times the input | 6 to 7% more peak task memory |
| `interface_cost` | 0.2.0 | The main job through the Python API | 2.4% longer than through the command |
