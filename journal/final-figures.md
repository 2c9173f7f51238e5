# The figures of 0.7.0 against their targets

Every run on one machine behind [the performance page](../docs/performance.md), except for the pipeline's. The figures of 0.5.0 are [elsewhere](earlier-measurements.md).

## Targets

**Only the target for JSONL.gz is met.** Speedups are ratios of medians.

| Speedup over tuned DuckDB, unless stated | Target | Result | Commit |
|---|---|---|---|
| Main job, 8 cores | 1.7 | 1.24 | 4d9fb5fa |
| The same over two passes | 1.1 | 0.96 | 4d9fb5fa |
| 88% of the rows survive | 1.5 | 1.28 | 157ad1aa |
| Main job, 32 cores | 1.6, or 90% of the disk's rate | 1.38; 0.89 on a busy host. The disk's rate was not measured. | 4d9fb5fa; f9969d65 |
| 30 nightly jobs: median; worst | 1.6; 1.0 | 1.19; 0.72 | d636595e |
| JSONL.gz | 1.2 | 1.23 | f9969d65 |
| 2,000 partitions | 1.0 | 0.65 | f9969d65 |
| 1,500 columns | 0.8 | 0.40 | f9969d65 |
| TPC-H | 0.6 | 0.25 | f9969d65 |
| 42 MB: cold; on a running cluster | Half of 0.6.0's time | 0.89; 0.93 of it | f9969d65 |

## Method

Each series ran on a fresh virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else, although its host had other tenants.
The systems of a series alternated, each after a `sync`, on pinned cores and with a warm page cache. All wrote zstd level 1, and every output had
DuckDB's row count and sum of row hashes, or for TPC-H its rows. Each version of Partita had its own `make install`. 707dfd4 is 0.6.0, and e8b799e the baseline.

The crawl is `generate_crawl.py --files 50 --rows-per-file 54000 --hot-fraction 0.02`, of 4.9 GB, with a new seed for each machine.

## The final series: 4d9fb5fa

Three later commits change only the handling of excluded files and lost blocks, and were not timed. The 32 cores read `--files 100 --rows-per-file 64000`.

| Series | System | Wall seconds | CPU seconds | Final `sync`, s |
|---|---|---|---|---|
| 8 cores, seed 7113 | 4d9fb5fa | 10.61, 7.78, 8.19 | 69, 55, 58 | 0 |
| | 707dfd4 | 8.79, 9.48, 8.91 | 58, 62, 58 | 0 |
| | DuckDB | 10.62, 10.15, 9.98 | 76, 72, 71 | 0 |
| | Two passes | 7.90, 8.39, 7.78 | 56, 60, 56 | 0 |
| | Sail | 15.54, 13.85, 11.76 | 110, 97, 81 | 0.63, 0.61, 0.59 |
| | Polars | 13.87, 14.20, 13.63 | 97, 99, 94 | 0 |
| | zstd alone | | 39, 36, 35 | |
| 32 cores, 11.7 GB, seed 7114 | 4d9fb5fa | 8.85, 8.99, 8.70 | 207, 196, 203 | 0 |
| | 707dfd4 | 11.86, 11.22, 10.76 | 202, 204, 200 | 0 |
| | DuckDB | 12.58, 12.18, 12.07 | 294, 277, 280 | 0 |
| | Two passes | 8.67, 8.40, 8.36 | 200, 190, 190 | 0 |
| | Sail | 20.99, 15.92, 15.38 | 453, 360, 347 | 1.53, 1.63, 1.86 |
| | Polars | 17.21, 16.69, 16.64 | 351, 344, 342 | 0 |
| | zstd alone | | 120, 117, 117 | |
| 8 cores, seed 7111 | c80f99b9, whose source is the same | 9.52, 10.69, 8.28 | 64, 76, 59 | 0 |
| | e8b799e, which has no refresh | 31.10, 29.43, 18.22 | 131, 130, 98 | 0 |
| 32 cores, the same 4.9 GB | c80f99b9 | 3.92, 3.94, 4.03 | 83, 81, 81 | 0 |
| | e8b799e | 22.61, 22.40, 22.36 | 171, 167, 165 | 0 |

On 8 cores the gain over 707dfd4 is within the noise: the first run was the slowest of both, and an earlier series was level. On 32 cores the
CPU time is equal, so the gain is that of fewer idle cores.

| Delta table, seed 7113 | First night | Refresh | Byte ratio |
|---|---|---|---|
| 8 cores, 4d9fb5fa | 8.70, 8.64, 8.79 | 1.69, 1.58, 1.66 | 23.7 |
| 8 cores, 707dfd4 | 8.99, 9.06, 9.24 | 1.66, 1.75, 1.74 | 23.1 |
| 32 cores, 4d9fb5fa | 4.58, 4.69, 4.55 | 1.46, 1.59, 1.47 | 16.4 |
| 32 cores, 707dfd4 | 6.03, 6.12, 6.11 | 1.65, 1.53, 1.62 | 15.8 |

### Time breakdown

Three runs of c80f99b9 on 8 cores, from `--report`. The job reads 5.1 GB, exchanges 0.46 GB and writes 3.1 GB. zstd alone needs about 36 CPU s, so **the limit is 4.5 s**, and the job takes 1.8 times that.

| Phase | Tasks | Ends after, s | Tasks' CPU seconds | Their seconds off the CPU |
|---|---|---|---|---|
| Start-up and planning | | 0.68, 0.77, 0.68 | | |
| Snapshots | 5 | 0.73, 0.82, 0.72 | 0.1 | 0 |
| Keys of the blocklist and the pages | 24 | 1.40, 1.68, 1.50 | 4.7, 5.4, 5.0 | 0.1 to 0.2 |
| Deduplication and join | 24 | 1.80, 2.13, 1.95 | 2.3, 2.8, 2.7 | 0.4 |
| Fetch and write | 48 | 7.91, 7.95, 8.16 | 47.3, 45.1, 47.3 | 0.9 to 1.0 |
| Commit | | 7.93, 7.97, 8.18 | | |
| Exit | | 8.06, 8.10, 8.32 | | |

The fetch is three quarters of the time, keeps 95 to 97% of the cores computing, and has no tail to remove. 1.7 times DuckDB allows 6.0 s, and
the limit with the 2 s before the fetch already exceeds that. [The profile](one-machine-breakdown.md) divides the CPU time further.

## Other jobs: f9969d65

The host became busy during the TPC-H, 42 MB and 32-core series: the virtual CPUs waited 32, 12 and 276 s for it, against 1 to 2 s in most series.

| 8 cores, unless stated | f9969d65 | DuckDB | 707dfd4 |
|---|---|---|---|
| 2,000 partitions, seed 7107; 4.2 GB exchanged | 18.10, 17.14, 17.68 | 12.68, 11.00, 11.48 | |
| 1,500 columns, 8 files of 20,000 rows | 6.36, 6.21, 6.12 | 2.40, 2.48, 2.56 | |
| 32 JSONL.gz files of 16,000 pages | 6.34, 6.66, 6.39 | 7.85, 8.15, 7.87 | |
| TPC-H at scale 5, all queries | 31.14, 37.20, 50.61 | 7.29, 9.48, 12.14 | |
| 42 MB, cold; each figure is a median of three | 2.32, 1.50, 1.56 | | 1.82, 1.76, 1.70 |
| The same on a running cluster | 1.98, 1.37, 1.33 | | 1.54, 1.37, 1.47 |
| Main job, 32 cores, 11.7 GB, seed 7108 | 17.69, 15.84, 11.61 | 19.10, 12.32, 14.15; two passes 10.42, 10.03, 9.46 | 21.50, 15.44, 13.87 |
| Delta table: first night | 9.10, 9.34, 9.35 | | 10.38, 9.84, 9.85 |
| Its refresh | 1.69, 1.73, 2.01 | | 2.10, 1.92, 1.88 |

On a quiet host, c80f99b9 took 1.05, 0.99, 1.09, 1.10 and 1.09 s for 42 MB, and 0.99, 0.86, 0.89, 0.92 and 0.89 s on a running cluster. 707dfd4 did not run beside it.

## Thirty jobs: d636595e

The three groups ran at once, on seeds 7106 and 7105, and shared the disk. The host was busy in the first round. Their refreshes were not measured again.

| Group | Job | Partita | DuckDB | Speedup |
|---|---|---|---|---|
| Crawl | `clean` | 11.65, 9.75, 8.52 | 24.24, 11.59, 10.68 | 1.19 |
| Crawl | `capture_count` | 18.16, 13.05, 13.11 | 21.89, 17.53, 16.16 | 1.34 |
| Crawl | `host_cap` | 14.24, 11.02, 10.33 | 18.74, 14.61, 14.14 | 1.33 |
| Crawl | `join_back` | 17.31, 13.08, 13.31 | 15.80, 12.82, 12.06 | 0.96 |
| Crawl | `joined_weight` | 13.02, 13.12, 13.92 | 16.49, 15.60, 15.25 | 1.19 |
| Crawl | `longest_text` | 21.02, 24.91, 23.48 | 23.75, 22.98, 21.29 | 0.98 |
| Crawl | `ordered_distinct_on` | 29.14, 26.65, 23.86 | 35.22, 22.55, 20.59 | 0.85 |
| Crawl | `text_rules_first` | 20.72, 17.85, 18.57 | 24.37, 23.99, 21.24 | 1.29 |
| Crawl | `two_crawls` | 16.63, 13.60, 13.42 | 16.68, 15.21, 16.08 | 1.18 |
| Crawl | `url_then_content` | 22.68, 19.22, 19.81 | 27.89, 22.73, 24.94 | 1.26 |
| Web | `best_tenth` | 14.34, 11.64, 10.91 | 27.13, 15.55, 14.49 | 1.34 |
| Web | `good_hosts` | 22.46, 15.86, 16.14 | 23.80, 19.26, 17.56 | 1.19 |
| Web | `heuristic_filters` | 17.57, 14.33, 13.24 | 28.66, 22.73, 22.02 | 1.59 |
| Web | `host_cap` | 13.06, 11.98, 12.35 | 17.78, 13.45, 12.51 | 1.09 |
| Web | `host_statistics` | 6.92, 6.52, 6.72 | 5.30, 5.30, 5.94 | 0.79 |
| Web | `near_duplicates` | 24.11, 26.46, 24.92 | 20.91, 23.16, 21.04 | 0.84 |
| Web | `several_blocklists` | 25.89, 22.55, 20.26 | 31.98, 22.12, 19.30 | 0.98 |
| Web | `short_documents` | 7.68, 6.40, 5.27 | 15.23, 14.90, 12.76 | 2.33 |
| Web | `url_history` | 18.40, 16.28, 16.48 | 24.06, 21.27, 21.53 | 1.31 |
| Web | `url_then_content` | 24.61, 21.38, 21.92 | 56.65, 47.57, 50.98 | 2.33 |
| Held-out | `annealing_top_decile` | 12.50, 10.90, 10.27 | 24.31, 15.44, 13.84 | 1.42 |
| Held-out | `digest_dedup_provenance` | 28.50, 20.98, 20.41 | 35.95, 26.21, 25.28 | 1.25 |
| Held-out | `host_reputation` | 25.34, 19.07, 18.49 | 24.60, 20.65, 17.96 | 1.08 |
| Held-out | `language_mixture` | 15.64, 14.56, 15.45 | 12.86, 12.15, 12.21 | 0.79 |
| Held-out | `latest_capture` | 23.01, 23.15, 19.92 | 27.83, 26.87, 25.78 | 1.17 |
| Held-out | `minhash_band_dedup` | 28.54, 26.65, 24.12 | 24.72, 19.18, 17.82 | 0.72 |
| Held-out | `recent_span_quality` | 14.69, 11.97, 12.95 | 16.75, 16.04, 13.68 | 1.24 |
| Held-out | `redact_contacts` | 16.49, 13.88, 15.11 | 17.49, 15.86, 16.25 | 1.08 |
| Held-out | `short_documents` | 11.07, 8.39, 9.94 | 8.79, 7.75, 7.54 | 0.78 |
| Held-out | `word_heuristics` | 14.56, 10.77, 12.05 | 26.81, 23.42, 25.13 | 2.09 |

With the checks, the main job's tasks took 52.6, 54.3, 52.6, 52.9 and 56.0 CPU s. Without them, at the same time, they took 50.1, 51.8, 50.6, 50.4 and 53.6.

## The first series: 157ad1aa

| Series, 8 cores | System | Wall seconds | CPU seconds | Final `sync`, s |
|---|---|---|---|---|
| Seed 7101 | 157ad1aa | 9.57, 9.76, 9.60 | 67, 69, 67 | 0 |
| | 707dfd4 | 9.57, 10.01, 9.49 | 66, 70, 66 | 0 |
| | zstd alone | | 37, 39, 38 | |
| Seed 7102 | 157ad1aa | 8.65, 8.40, 8.61 | 57, 58, 61 | 0 |
| | e8b799e | 24.93, 26.28, 24.00 | 114, 115, 115 | 0 |
| | Spark, tuned | 35.92, 33.27, 36.41 | 188, 175, 191 | 0.47, 0.95, 1.01 |
| | smallpond, tuned | 40.23, 29.45, 41.50 | 181, 163, 167 | 0.43, 0.84, 0.45 |
| Seed 7103, `--url-space-factor 100`: 88% survive | 157ad1aa | 9.80, 9.82, 9.88 | 70, 71, 72 | 0 |
| | DuckDB | 12.13, 12.59, 13.29 | 87, 90, 96 | 0 |
| | Two passes | 10.38, 9.90, 10.48 | 73, 70, 74 | 0 |
| Seed 7104, `--corpus` with 24 MB of Linux's documentation: 4.4 GB | 157ad1aa | 7.93, 8.18, 8.48 | 57, 58, 59 | 0 |
| | DuckDB | 9.82, 10.03, 9.66 | 70, 72, 69 | 0 |
| | Two passes | 7.87, 8.21, 7.56 | 56, 58, 54 | 0 |
| 16 files of seed 7102 as JSONL.gz | 157ad1aa | 8.20, 8.65, 8.92 | | |
| | DuckDB | 16.20, 16.79, 17.94 | | |

The same job on the same machine took 9.6 s in the first series and 8.3 s five minutes later, so only alternating runs compare.

One run of each peer's settings on seed 7101 chose the tuned ones for all later series. Spark's and smallpond's default settings were not tried again.

| Wall seconds | 8 cores: default | Tuned | 32 cores: default | Tuned |
|---|---|---|---|---|
| 157ad1aa | 8.26 | | 4.49 | |
| 707dfd4 | | | 5.18 | |
| DuckDB | Slower; not recorded | 10.01 | 6.06 | 5.17 |
| Two passes | Slower; not recorded | 8.01 | 4.72 | 3.65 |
| Sail | 20.36 | 12.71 | 15.21 | 5.81 |
| Polars | 16.43 | 14.59 | 8.17 | 6.97 |

| Delta table, seed 7101 | First night | Refresh | Byte ratio |
|---|---|---|---|
| 8 cores, 157ad1aa | 8.97, 8.74, 8.60 | 1.54, 1.65, 1.47 | 23.7 |
| 8 cores, 707dfd4 | 9.12, 9.19, 9.01 | 1.61, 1.86, 1.55 | 23.0 |
| 32 cores, 157ad1aa | 4.10, 4.32, 4.56 | 1.36, 1.37, 1.50 | 16.4 |
| 32 cores, 707dfd4 | 4.97, 5.51, 5.63 | 1.41, 1.65, 1.56 | 15.8 |
