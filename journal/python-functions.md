# Python functions as models

## Problem

A filter on two fields of a function's result called the function more than twice per row, and also on rows that a cheap
filter removed. Errors had no traceback and no row. One page that hung a function hung the job, with no message.

## One call per row

Both Partita's filter pushdown and DuckDB's substitute a definition into each predicate that reads it.

| Option | Outcome |
|---|---|
| Register the function as volatile | Not built: `TRY` rejects volatile functions, and two written calls would stay two. |
| Cache results by argument | Not built: it hashes and retains every text, and does not reorder filters. |
| One projection per call, with `OFFSET 0` above it | Chosen: 1.00 calls per row, and none on removed rows. |

A call in a conditional branch is hoisted under the branch's condition, so it sees no more rows than before. A cheap
predicate that can fail moves below the call only as a `TRY` copy.

A call that is written below a join still runs before the join: 500 calls for 50 surviving rows in a trial.

## The file and row of a failure

Repeating the task on fewer files, as for SQL errors, cannot work after a segmentation fault or a hang, and repeats the
model's work. Searching the input for the argument fails for `f(lower(text))`. So the planner passes the row's position as
a hidden argument, and each call stores it in a page that the supervisor also maps. The supervisor reads that page after a
crash, and while native code holds the GIL, when no thread of the executor could report. `faulthandler` appends the stack
to the same file.

For `len(url)` on 1.2 million rows, on a loaded machine, the job took 1.42, 1.23 and 1.37 CPU seconds in the release, and
2.01, 2.28 and 2.46 now: about 0.8 µs more per call. The language model below takes about 300 µs.

## Timeouts and NULLs

A timer per call would cost two system calls. The supervisor already wakes every 50 ms, so it signals a call whose number
has not changed. It does not count time during which it was itself paused, so a frozen worker produces no NULL. A crash
and errors of the environment are never turned into NULL, because they say nothing about the row.

Wrong guess: a test that blocked the timeout signal was interrupted anyway. It now deadlocks on a mutex with the GIL held.

## A real model

py3langid on the first 200 characters of 1.1 million pages (2.1 GB), 8 cores, alternating, with equal outputs:
Partita 44.5 and 46.3 s, `multiprocessing` 47.7 and 41.6 s. The ratio of the means is 1.02; the worse pair has 1.11.
