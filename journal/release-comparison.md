# Version 0.4.0 beside 0.3.0

The main job once took 13.1, 13.8 and 12.6 s on an idle machine, while a nearly identical shape took 8.8 s there and 0.3.0
had taken 10.3 s on another machine. Only alternating runs on one machine could show whether that was a regression.

## The main job

`examples/clean.sql` ran on `generate_crawl.py --seed 1214`, on 8 cores of an otherwise idle virtual machine with 32 AMD EPYC
cores. Each version had its own `make install`. `benchmarks.measurement.measure_command` timed each command after a `sync`,
without a warm-up round. All twelve outputs had the same types, 2,048,650 rows and sum of row hashes.

| System | Wall seconds | Median | CPU seconds |
|---|---|---|---|
| 0.3.0 (408e014) | 9.23, 8.93, 9.88, 8.69 | 9.08 | 67.7, 65.8, 72.4, 63.6 |
| 0.4.0 (0865028) | 9.47, 8.68, 9.29, 8.69 | 8.99 | 69.9, 63.1, 68.2, 64.0 |
| DuckDB 2.0.1, defaults and 8 threads | 19.85, 14.93, 15.04, 13.57 | 14.99 | 134.6, 93.2, 91.3, 86.9 |

The versions are level. The 13.1 s did not recur, and its cause is unknown. DuckDB's tuned settings were not run again.

## Four other jobs

These ran on `generate_crawl.py --uneven --files 32 --seed 331`, on 8 reserved cores of a busy machine with a shared disk.
0.3.0 ran first in each pair, and a `sync` preceded each run. The two versions' outputs were equal. DuckDB did not run.

| Job | 0.3.0 | 0.4.0 | Ratio of medians |
|---|---|---|---|
| `global_shuffle` | 10.54, 12.02, 10.09 | 12.57, 13.26, 11.63 | 1.19 |
| `host_cap` | 4.51, 5.00, 4.51 | 5.00, 4.90, 4.71 | 1.09 |
| `token_budget` | 5.34, 6.18, 5.61 | 5.61, 5.95, 6.05 | 1.06 |
| `two_keys` | 8.30, 8.83, 8.34 | 9.11, 8.27, 8.16 | 0.99 |

`global_shuffle` was slower in every pair, by 10 to 19%, so it has probably regressed. It has not been profiled. The other
three differ by less than their runs vary.
