# What the fixes of 0.7.0's wrong answers cost the main job

`examples/clean.sql` on the 4.9 GB crawl of [the performance page](../docs/performance.md), with 8 cores of an otherwise idle 32-core AMD EPYC
machine. The commits ran alternately, and every output was compared with DuckDB's. Seconds, from
`python -m benchmarks.crawl crawl --systems partita --repeats 1` and `python -m benchmarks.refresh_versions crawl --repeats 1`:

| Commit | Main job | First night of a table | Refresh |
|---|---|---|---|
| 35404bd1 (0.7.0) | 8.16, 7.83, 8.07 | 9.60, 8.42, 8.48 | 1.75, 1.67, 1.66 |
| 3cb75558 | 7.96, 8.13, 8.35 | 8.43, 9.21, 9.02 | 1.58, 1.86, 1.77 |

The main job's median is within the old range. The fixes cost time elsewhere: [variables over files](one-way-to-read.md),
[capturing a function](function-state.md), [S3 commits](revocable-requests.md) and [readers of ordered tables](table-order.md).
