# The figures of 0.5.0 against their targets

[Performance](../docs/performance.md) has the runs, all of 89de69d. Later commits fix the audits' findings in CSV and JSON inputs,
variables, retries, migration and `list_zip`.

## Beside earlier versions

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

## Thirty jobs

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

## 50 workers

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

## Campaigns

All on 21eac86, from seed 80,000,000 in steps of 100,000; one sixteenth of the nights and schedules ran on 371dd7e.

| Campaign | Result |
|---|---|
| 50,000 fuzzed queries | No wrong row. 48,173 matched, 1,663 were refused, and 28 were DuckDB's faults. One failed its value check, which exposed [the padding of `list_zip`](catalog-fuzzing.md). |
| 2,000 sequences of nights | No wrong row. Seed 80200102 failed on [the note of a rewrite](stale-rows.md). |
| 56,000 job, 38,400 table and 5,600 state schedules | No violation |
