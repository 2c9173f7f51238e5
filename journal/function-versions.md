# Which version of a Python function a job runs

## Problem

A program that was repeated after its model file had been fixed resumed the failed job, and committed rows of both models.
The code was part of the job's identity, but a function can read anything. A function also kept the globals that it had
at registration.

## Options

| Option | Verdict |
|---|---|
| Record the files that a function opens | Misses native libraries, services and the environment |
| Resume implicitly if the function declares `files` | It may still read others |
| Resume only with `resume=True` | Chosen. A repeated `job_id` is not enough, because schedulers repeat it unasked. |

Declared files go into the job directory, not the plan, which the driver and every executor read and which is never removed.

Functions are captured at submission, so they see what they would see in plain DuckDB. That changes programs that register
closures over a loop variable.

## Order after `map_batches`

A batch's result cannot be traced to single rows, so it has no sort keys. Refusing would break `DISTINCT ON ... ORDER BY`
before a model. Numbering the rows and grouping them into batches would exchange the text three times. An ordered input
is instead passed one row at a time, which is correct for any function that keeps the contract, but gives up batching.
