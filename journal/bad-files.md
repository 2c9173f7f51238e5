# Skipping a bad file, and ending a scan early

## Problem

A corrupt text page shows only in the last stage, after the file's rows have won keys. Without the file, other rows win
those keys, and they are spread over nearly all fetch tasks. With one lineage per stage, the whole job ran again.

## Design

| Option | Outcome |
|---|---|
| Drop the file from the listing | Not built: every later position changes. |
| Verify all pages in the snapshot | Not built: it decodes the text twice in every clean run. |
| Keep a fetch task whose positions are equal | Not built: a few new winners per task are enough to rerun all of them. |
| Lineage per task; the file keeps its routing keys; a fetch task appends the rows that it gained | Chosen. |

A skip needs no new record. It is a generation of the snapshot task, so the manifest's list of skipped files and the
output cannot disagree. 5,600 simulated schedules, 30% of whose jobs could have damaged files, gave no wrong output. The
simulator caught the first version, in which the whole snapshot was still part of every task's lineage.

`python -m benchmarks.bad_files`, 3,000 files of 1.8 GB, 8 cores, two runs each:

| Version | Intact | 3 corrupt files | Ratio |
|---|---|---|---|
| The failed task waits for the skip | 6.5-7.0 s | 10.6-11.1 s | 1.6 |
| It is split around the bad file | 6.9-7.4 s | 10.8-10.9 s | 1.5-1.6 |
| The parts run first | 6.3-6.9 s | 8.9-9.2 s | 1.34-1.41 |
| The same, with the corrupt text in file 2,950 instead of 1,500 (three runs) | 7.1-8.1 s | 10.9-11.7 s | 1.45-1.59 |
| No delay before the first confirming attempt, and the last file read is decoded first | 7.3-7.7 s | 9.7-10.8 s | 1.34-1.46 |

Splitting alone gained nothing: the queue runs large tasks first, so the three confirming attempts of the one-file task
ran after everything else.

## LIMIT

The partial limit sorted by position, so each task read all its rows. One thread already returns them in that order, so
the sort is dropped. Ending the scan alone would leave the footers of 100,000 files to read, so the snapshot advances in
the same rounds. A probe in the planner was considered; it cannot run Python functions, and fails for rare matches.

The first round was two whole files at first. A function that takes 2 s per vector then ran in eight tasks, for 7.0 s; a first
round of one row group takes 2.6 s.

Over 100,000 files of 20 rows, `partita explain` takes 2.1 to 2.9 s on a busy machine. A filtered `LIMIT 5` took 1.2 to 1.4
times that if the first 32 files sufficed (2.2 in one of four runs, which stalled after the job had ended), and 1.46 to 1.63
times if it needed 128. The rest is a chain of small tasks and layouts, each of which is fsynced.

## Many files in one task

Positions needed one UNION ALL branch for each file with other row groups, hive keys or a text format, and DuckDB's cost grows
faster than the number of branches. One reader call now looks up each file's layout in lists.

| CPU seconds of the scan stage | 1,000 files | 3,000 | 9,000 |
|---|---|---|---|
| One branch per file | 4.2 | 22.4 | 134.5 |
| One call | 1.4 | 6.2 | 27.3 |

One task over 2,000 JSON files went from over 30 s to 0.5 s.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

A task's lineage covers only its own input files. Skipping a file, or accepting a replaced one on resume, starts a new
generation of its snapshot task, and only the tasks whose lineage then changes run again. A skipped file keeps its routing
keys, so the positions of all other rows stay valid.

A task that reports a bad file is split around it. Three attempts must agree on the file, and neither the driver
nor the repeated snapshot task may contradict them. It is skipped once the
rest of its set has finished, so that one recomputation covers all bad files of the set. A fetch task whose positions
have only gained rows keeps its output files, and writes one more.

Under a `LIMIT`, the snapshot and the scan advance in rounds, each larger than all before it and with its own layout.
The scan may end early only if its tasks have written at least the limit's number of rows.
