# Small files and small row groups

## Problem

Every path was tuned on row groups of 10,000 pages. On 2,000 files of 0.9 MB, the main job took 1.4 times as long as
DuckDB in two passes ([the fetch stage](fetch-stage.md)). Profiles of the executors showed costs per file and per row
group that DuckDB pays in C++, or once per query.

The inputs here are 532,000 pages (0.9 GB), as 1,073 *files* of 500 rows, or in 16 files with *row groups* of 200 rows.

## Each change by itself

Each commit ran alternately with its parent. The cells are the tasks' CPU seconds on a loaded machine: the median, and
the quartiles of 7 runs for `clean.sql` and of 15 for `narrow_rows`.

| Change | Job and input | Before | After |
|---|---|---|---|
| No threads for file checks on a local disk, where they only contend for the GIL (70ca624) | `clean.sql`, files | 24.6 (24.4-26.3) | 23.8 (22.7-24.3) |
| | Its snapshot and key scan alone | 3.3 | 1.8 |
| Decoded batches are joined across row groups and files (ff66507) | `clean.sql`, files | 23.5 (23.1-24.3) | 22.8 (21.9-23.4) |
| | `clean.sql`, row groups | 27.9 (26.8-28.3) | 26.1 (24.6-26.3) |
| A query is bound once instead of twice (e43d51c) | `narrow_rows`, row groups | 6.9 (6.6-7.1) | 6.1 (5.9-6.4) |
| Positions by division; a fetch finds its columns once per file (12506a5) | `narrow_rows`, row groups | 6.1 (5.9-6.4) | 4.8 (4.6-4.9) |
| | `clean.sql`, row groups | 25.6 (24.0-26.5) | 24.2 (23.7-24.9) |
| | `clean.sql`, files | 22.7 (22.5-23.6) | 22.6 (21.9-23.2) |
| Views are created without binding (d282752) | `narrow_rows`, row groups | 4.7 (4.5-4.9) | 4.3 (4.3-4.5) |

- **Three binds.** `CREATE VIEW`, `connection.sql` and the execution each parsed a footer for every branch of the scan.
  `connection.execute` binds once but does not stream: it took 3 GB and 2.3 s to return a first batch that a relation
  returned in 0.02 s. So tasks call the private `_submit`, which relations use themselves.
- **Positions.** A row's position came from a binary search over its file's row groups, written as nested `CASE`, and
  only files with the same list of row counts shared a reader. Files whose row groups are all full, except the last,
  now need one division and one reader. Others keep the search.

**12506a5 gave wrong results for several CSV or JSON files**, until fb31929. Their snapshots record a row count of 0, so
the divisor was 1 and positions collided between files. The new test covered only Parquet, and the fuzzer, which
has such inputs, had not been run.

## Wall time

On 8 cores of an idle machine, with every result checked, the spread between runs exceeds most single gains.

| Commit | `clean.sql`, files | `clean.sql`, row groups | `narrow_rows`, row groups (median of six) |
|---|---|---|---|
| 957a340 | 2.97, 2.98, 2.93 | | |
| 70ca624 | 2.85, 3.10, 2.79 | 3.40, 3.18, 2.78 | |
| ff66507 | 2.59, 2.98, 3.00 | 3.34, 3.06, 2.88 | |
| e43d51c | 2.88, 3.07, 2.87 | 3.28, 2.99, 2.61 | 1.26 |
| 12506a5 | 2.67, 2.82, 3.00 | 3.21, 2.69, 2.65 | 1.20 |
| d282752 | | | 1.12 |
| c617c61 | 3.13, 2.56, 2.70 | 3.24, 2.99, 3.00 | |
| DuckDB (`clean.sql` in two passes) | 2.68, 2.50, 2.30 | 2.50, 2.13, 2.24 | 0.62 |

With row groups of 10,000 pages none of the changes is measurable. ff66507 gave 4.81, 4.76 and 5.24 s on 2.6 GB against
4.51, 4.92 and 5.12, and `narrow_rows` stayed between 1.23 and 1.30 s in the median through the later ones.

## What remains

DuckDB stays ahead by 0.2 to 0.8 s, of which start-up and shutdown are about 0.4. On small files, opening a file and
checking its footer against the snapshot is 7% of the fetch stage, and sorting each row group's positions 4%. Sorting a
whole batch of positions at once would remove the latter, but hold another copy of the batch, and was not built.
