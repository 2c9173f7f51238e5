# The figures of 0.7.0 against their targets

Every run behind [the performance page](../docs/performance.md). The figures of 0.5.0 are [elsewhere](earlier-measurements.md).

## Method

Each series ran on a fresh virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else, although its host had other tenants.
The systems of a series alternated, each after a `sync`, on pinned cores and with a warm page cache. All wrote zstd level 1, and every output had
DuckDB's row count and sum of row hashes. Each version of Partita had its own `make install`. 707dfd4 is 0.6.0, and e8b799e the baseline.

The crawl is `generate_crawl.py --files 50 --rows-per-file 54000 --hot-fraction 0.02`, of 4.9 GB, with a new seed for each machine.

## Before the last changes: 157ad1aa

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
