# Slow functions spread by themselves

## Problem

16,384 short rows at 20 ms each ran as one task, because they had less than 1 MiB. The first Arrow batch took 41 s, so the healthy job
was called stalled. Resizing could not help: it needs 15 s of progress, counted rows when they were read, and stopped at 1 MiB and at a row group.

## Below a row group

| Option | Verdict |
|---|---|
| Switch to a plan with a [call stage](call-stages.md) | Not built: a table has no fallback, and the stages before the call would run again. |
| Give a task a range of rows inside a row group | Not built: each reader, and each prediction of the ledger, assumes whole row groups. Text files have no known row count. |
| A filter on the hash of the position, just below the first call | Chosen. Parts are those of a divided task, read the same input, and leave all its checks unchanged. |

Each part decodes the whole task, so a task of over 64 MiB is first cut at row groups. The driver checks that the parts' filters passed on exactly the rows
that one of them received. A stage that must be one task, such as the one after `ORDER BY ... LIMIT`, is not divided; `resources` or `cache` gives its call a stage that is.

## Measuring

Progress comes from the position of the current call, or in an exchange from the count of returned rows. The time before the first
progress is the cost of loading a model, which each piece pays again.

Arrow calls start with four rows and grow to about 4 s. Starting with one row would break `squeeze()`. A fixed target time would
shrink the calls of a remote model with a long latency to single rows, so they grow until twice the rows take nearly twice the time.
A function that needs over 7.5 s a row still looks stalled in its first two calls, unless it has a smaller `batch_size`.

## Measurement

`python -m benchmarks.function_stages --cases slow`: the rows above on six slots, where one task takes 328 s and the ideal is 54.6 s. Each output equalled DuckDB's.

| Version | In 8 files, s | In 1 file, s |
|---|---|---|
| Cut at row groups first | 79.2 | 58.9 |
| Divide a small task only by rows | 59.3 | 60.0 |

One run each, on a busy machine. The first version made eight pieces for six slots, and the last two were split again, which discarded a third of the calls.
