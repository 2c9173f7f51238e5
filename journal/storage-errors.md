# Storage errors that looked like a user's mistake

## Problem

A storage fault may stall a job or give exit code 5. It must not refuse or fail a valid job, because a workflow scheduler
does not retry those. The [history check](earlier-history-checks.md) found one such failure in 89 jobs, and one failure without
its cause. Faults on real machines hit few of the several hundred calls of a job, so more were likely.

## The two findings on separate machines

**An intact input "had no Parquet footer".** The guess was a short `pread`. On a local MooseFS with its chunkservers killed,
a `pread` of 65,536 bytes whose first two pages were cached returned 8,192 bytes and no error.

| Option | Verdict |
|---|---|
| Continue short reads | Done in 67e1d0c. It covers this cause only. |
| Treat every input error as a storage error | A missing file would be reported after the stall timeout of an hour |
| **Fail at a task's third input error, on other workers if there are any** | Chosen in addition. A real error costs two more attempts and 0.3 s of backoff. SQL errors still fail at once. |

**The loser of a race reported "the path is not available".** The cause was kept in the memory of the call that aborted
the publication, and a repeated call found only the aborted directory. Looking at the path again would give a wrong
cause if the output had been removed since, so the cause is stored before the abort.

## Failing each call in turn

An `LD_PRELOAD` library made the Nth file system call below one directory fail with `EIO`. Unlike a patch of Python's `os`,
it also reaches DuckDB and PyArrow. The command was repeated after exit code 5, and the output of `run` was compared with DuckDB's.

| Process | Failed calls | Result |
|---|---|---|
| `run` on a cluster | Each of 136; three in a row from each of the first 110 | One refusal |
| A local `run` | Each of about 200; three in a row from each of the first 200 | Two refusals and one usage error |
| `status`, `wait`, `cancel`, `resume`, `verify`, `gc` and a repeated `run` | One, and three in a row, from each of the first 45 | Nothing |
| DuckDB alone, on a list of three Parquet, CSV, JSON or gzip files, two with glob characters in their names | Each call, alone and with the next two | An error or all rows. Unlike in a glob, no file was skipped. |
| Driver and workers | 1.2% of all calls in 32 jobs, 470 in all | All committed with exact rows |

The findings came from single failures among a cluster run's calls and a local run's first 60. The other sweeps followed the fixes.

| Finding | Fix |
|---|---|
| `os.access` returns False for `EIO`: "no write permission" | A denial must recur after a successful `stat` |
| `os.makedirs(exist_ok=True)` raises `EEXIST` if its `stat` fails: "File exists" | `create_directories` raises the real error |
| Any error in creating a local run's directory refused the job | Not for the error numbers of an outage |
| `os.path.lexists` returns False for `EIO`, so a local run chose another storage directory and missed its saved work (by reading) | The error is raised |
| An interrupted removal of that directory could leave task records without their job, which a later job with the same id would have used (by reading) | The directories are renamed away first |
| A job that an earlier command had submitted could commit while the repeated one planned, which then found the path taken (by reading) | It looks for the job again |
| A driver that started on a dead mount created its directory on the local disk while the mount was replaced, and took epoch 1 there (rehearsal of the history check) | It waits for the mount that it first saw |

The first four come from library functions that turn an error into an answer. `tests/cli/test_storage_errors.py` repeats the sweep
for Python's calls; the library was not kept.

A driver that starts while nothing is mounted still creates its directory, as a first start must. The systemd units
prevent that with `RequiresMountsFor`.

## A hung mount in the Python API

A library cannot exit its host, as the command's watchdog does. The call now runs in a thread, which is abandoned with
`OutcomeUnknownError` once the threads that it started have used no CPU time for the timeout. The earlier objection was that
an abandoned thread could submit the job later. It gets an exception as soon as its system call returns, and what that call
did is what an unknown outcome means.
