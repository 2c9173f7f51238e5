# Errors that become NULL are limited by their share

**Problem.** Under `on_error="null"` or `TRY`, one value other than NULL counted as proof that a function works. A function that returns 0 for an
empty text therefore hid its missing model: 999 of 1,000 rows became NULL with exit code 0. An executor that alone lacked the model was hidden by
the other executors of its worker.

No exception shows its cause. `sqlite3`, `json` and model libraries raise the same types for a bad row and for a bad model file.

| Option | Why not, or its limit |
|---|---|
| Analyze the bytecode | Tried for 0.6.0 ([the bug](bugs/bug-missing-model-becomes-null.md)). Repeated fixes left it open. |
| Require a list of exception types | Breaks every program that uses the option, and `TRY` has no place for it. `ValueError` would be in most lists, and loaders raise it. `except` in the function already does this. |
| Repeat each task with an error on another machine | Doubles a job whose tasks each have one bad row, and misses a model that all machines lack |
| Limit the share in the job | One faulty machine of 50 stays below it |
| **Limit the share in each task, on each worker and in the job** | A file of only invalid rows needs `except` or a larger share |

The limit is 10 calls plus `max_error_share`, by default 0.1. Neither number was fitted to data. The 10 keeps a task of three rows with a bad one
valid. Many such tasks could add up to any share, hence the totals. The earlier rule, no value in the whole job, stays only as a further refusal,
for a trial on a few rows.

An attempt over the limit fails like a crash, so it is repeated in a new executor on another worker, and a worker that keeps failing is quarantined.
No new kind of failure was needed. A limit for each task had been rejected twice, because it cannot tell a damaged file from a missing model. It need
not: the retry does that for a faulty machine, and the user for the file.

**What the rule admits.** If only 5% of the rows need the missing model, they become counted NULLs, as the documented limit allows.
`max_error_share=0` leaves 10 in the job. Under `TRY`, DuckDB repeats a failed vector row by row, and both passes count as calls.

**An error that would not repeat** also becomes NULL within the limit (`tests/known_issues/test_transient_errors.py`). Only a second call on
another machine could show that, at the cost in the table above, and a fault of all machines would still pass.
