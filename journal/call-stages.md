# A stage of its own for a call that needs a resource

## Problem

A function could not ask for a GPU. With routing by packages alone, a stage's scan, joins and compression would also run on
the few workers that have one, and hold the device meanwhile.

## How results find their rows

The options were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Pass all columns through the call's stage | Three stages, but JSON and joined columns, and the rows that a `CASE` skips, would pass through the GPU workers. |
| Join by a row id | A row has an id only in the logical plan. A refresh places its own exchanges, so it would need a second rule. |
| Join by SHA-256 of the arguments | Chosen. It works on any finished plan, calls the function once for equal arguments, and is the key of the cache. |

The price is up to six stages, and a Parquet text that is decoded three times: for the digest, the argument and the output.
For 100,000 pages of 2.9 kB, all other stages took 1.6 to 2.0 s of the job on four cores.

The rule runs after the exchanges are placed, and restores the distribution if a later operator of the stage relies on it.
A row that fails a `CASE` condition gets a short key instead of a digest, so its arguments are never evaluated. NULL as that key
would have sent all such rows to one task. A row without a result fails the job, so a lost result cannot become NULL.

With about a third of all built-in calls forced into such stages, 400 queries of the fuzzer gave no wrong result. That patch was not committed.

A call stays in its stage in a join condition, in a recursion's step, below a `LIMIT` that ends a scan early (a stage of its own
would score the whole input), and in a retained scan, whose results would otherwise no longer be reused.

## Units

The scheduler counts units, and the worker chooses their indexes. A group of workers indexes the lesser of free slots and free units, so
dispatch, duplicates and task sizes needed no other change. A task with resources is never assigned ahead of time, because the slot that starts it
may have held no unit. A process chooses its devices once, so an executor keeps its units, and is ended when another needs them.

## Measurement

`python -m benchmarks.function_stages`: 100,000 pages, a function that sleeps 1 ms a row in batches of 64, four units, four cores of a shared machine.
The units were inside the function for 97.8%, 97.5% and 97.3% of the stage's 26 s, against a target of 90%. Each output equalled DuckDB's.
With [growing batches](slow-functions.md), on a busier machine, they were for 96.8%, 96.3% and 96.8%.
So no second task per unit and no further prefetch were built. No GPU was tested.

## Rules and limits

The details behind [optimizer.md](../docs/internals/optimizer.md), for format version 5.

`physical/call_stages.py` rewrites each call that [needs a resource](../docs/reference/python-api.md#resources) or is [cached](../docs/internals/state.md#cached-results), once the exchanges are
placed. The rows are exchanged by the SHA-256 of their arguments. One stage keeps a row for each digest, the call's stage turns its
arguments into a result, and a left join returns that to the rows. Wide Parquet columns are fetched by position, before the call and after the join.
