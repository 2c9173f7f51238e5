# Rewriting the files of an ageing table

**Problem.** With a limit of 5% to 25% deleted rows for each file, 6.5% of the rows were rewritten each night for 1.1%
deleted. The goal is a tenth of a full run's bytes a night, with reads at most 1.4 times as long as a new table's.

## Options

A NumPy model: 1,000 files that each mix three of 50 days, 2% new rows and 1.1% scattered deletions a night. It gives the
bytes of rewriting as a share of a full run's, and the largest size over that of the live rows.

| Rewrite when | Window: nights 10-60 | 61-300 | Size | No window: 10-60 | 61-300 | Size |
|---|---|---|---|---|---|---|
| A file exceeds 5% to 25% | 0.091 | 0.085 | 1.09 | 0.045 | 0.048 | 1.10 |
| 20% to 45% | 0.032 | 0.024 | 1.20 | 0.015 | 0.020 | 1.23 |
| 40% to 60% | 0.014 | 0.002 | 1.29 | 0.004 | 0.012 | 1.42 |
| The table exceeds 0.2 deleted rows per live row | 0.023 | 0.016 | 1.22 | 0.014 | 0.020 | 1.21 |
| **0.25** | 0.019 | 0.015 | 1.27 | 0.010 | 0.016 | 1.26 |
| 0.3 | 0.011 | 0 | 1.31 | 0.007 | 0.014 | 1.31 |

A limit for the table bounds the readers' cost under both workloads. The planner also knows the files in advance, so tasks
are sized by the rows that they copy, and the modelled files per live row are level from night 60 to 300. Readers already take
1.15 to 1.44 times as long at 0.25, which rules out 0.3. A marked file is kept if the night restores its rows, as a reverted
threshold does. The two policies were not compared on equal real runs.

Not built: skipping the wholly deleted row groups of a rewritten file would save 0.005 in the model.

## Figures that fall short

[The earlier figures](earlier-measurements.md#sixty-nights) have the measurements.

- **My first workload removed a random 2% of the blocklist every fourth night, and averaged 0.163** (0.4 GB, limits of 20% to
  45%). About 160 added rows then read half of the input, because the generator's pages have 1,024 rows. The default became
  0.1% and a reverted addition. No rewrite policy changes that cost.
- **The night after `--purge-deleted` read 40% of the input.** It reverts a blocklist addition, whose rows the purge has
  removed from the table. The purge and that night are about a third of the mean.
- **A small table has 2.3 times the files of a new one** on night 60. Each slot writes a file of about 10 MB, and only those
  under 4 MiB are merged. Merging all would read and write each new row again.
- **Scattered rows without an offset index read 1.38 and 1.64 times their pages**, not 1.3; with an index, 1.10. The difference
  is the walk over the page headers. Stopping at the last requested row would halve it, but loses the
  [check of the row counts](page-selection.md).
- **A stricter threshold on the text reads all text**, although it only deletes rows. This was not profiled; probably the
  newly rejected rows are fetched for their `rejected-*` entries.
