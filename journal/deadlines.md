# Every wait and its deadline

The list comes from a search of the client, driver and worker for loops, joins, locks and child processes. "New" marks a deadline
that was missing. T is the job's stall timeout. The watchdog ends a call after 60 s in which no thread has run.

| Client | Deadline |
|---|---|
| Planning and submission | The watchdog, with T if that is longer. A sample has 5 s. |
| `status`, `cancel`, `resume`, `logs`, `gc`, `vacuum`, `verify`, `doctor`, `explain`, and their API calls | The watchdog |
| `cluster start` and `stop`, with their lock; the write of `--report`; the cleanup after `Job.wait`; recording that a local cluster failed | New: the watchdog |
| Finding the first driver; opening a job in `wait` | 5 s; 60 s |
| A request to the driver | 5 s beyond the requested wait |
| Reading the job's history in `wait` | T |
| A job that is stalled, or that no driver holds | New: T + 45 s |
| The write of a cancellation | New: 20 s, then the reserved record |
| The exit of a local node | 5 s, then SIGKILL. New: 5 s after that. |
| Restarts of local nodes | Three for each node |
| The locks of a submitter and of a local run | Never awaited |

| Driver | Deadline |
|---|---|
| A failing storage command of a job | T. New: also before the job is loaded. |
| A blocked storage command | T for a history read. New: T for any command while the test write fails or blocks, and an hour more for a load or a commit otherwise. |
| No worker, too few slots, attempts that fail on storage or make no progress | T |
| A migration's child process | New: T, but from 10 minutes to a day |
| A publication, or the record of a failure | None, because the job has no other outcome. It shows as stalled, which ends the client's wait. |
| A handshake; an idle client; a silent worker; shutdown | 5 s; 600 s; 10 s; 10 s |
| Storage at the start, and standing by | None: a service waits for work |
| A table checkpoint's child process | None: no job waits for it |

| Worker | Deadline |
|---|---|
| Connecting; the driver's answers | 5 s; 15 s. It then reconnects without a limit, as a service. New: it tells standbys. |
| A read of the epoch; the test write | 10 s; 20 s, then it is unhealthy |
| An attempt | Reported as stalled after 30 s without progress, so T. A function has its own timeout. |
| Draining | That of its attempts. Without a driver, only a second signal ends a hung one. |
| The fork server's exit | It kills its executors and does not wait for them |

A driver that restarts more often than T restarts each stall, and a job that uses CPU outside a function counts as progressing.
Neither has a deadline. `tests/cli/test_blocked_files.py`, `tests/faults/test_client_deadlines.py` and
`tests/scheduler/test_unloadable_jobs.py` cover the new ones.

## Hangs that were seen once

| Hang | Attempt | Result |
|---|---|---|
| The retry of a local run that was killed in a chunkserver outage never returned | The same sequence on MooseFS, with T of 10 s, after the fixes | The retry exited with 5 after 52 s, and the next one committed. Three missing deadlines above fit it: an unloaded job, a blocked failure and a killed node. Which one it met is unknown. |
| `run` returned 55 s after its commit | Reading only | A local run waited for a node that SIGKILL could not end, which has taken 58 s on MooseFS. That wait is now bounded; the link is unproven. |
| 65 attempts were lost in the synthetic five jobs | The log is gone. [One rerun](restored-checks.md) on an overloaded machine lost none. | Unexplained |
| A test that forks hung | 15 runs of `tests/storage/test_mount.py` under load | All passed. On a full MooseFS, starting a child process appeared to block while another thread's write did. |
| Three nested subqueries crashed or timed out | 100 seeds of the `nesting` generator, from 7700000. Two larger campaigns were stopped for lack of time. | No crash, timeout or wrong row. The original seed was not recorded. |

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

| Event | Action | The job fails |
|---|---|---|
| SQL error | | At once |
| Missing, changed or corrupt input file | Retry on other workers, because one mount may be at fault | At the task's 3rd such failure |
| Executor crash, a local disk error or a changed package | Retry on another worker, with a backoff from 0.1 to 5 s. A task whose DuckDB spill files fill a disk again is also split or given more memory. | At the task's 6th failure |
| Worker lost: connection closed, or no data at its socket for 10 s | Retry at once, in [prefixes](../docs/internals/scheduling.md#prefixes). The old attempt may still commit. | Once a task has killed its workers |
| Storage error, or an unknown commit outcome | Retry with backoff | After the stall timeout |
| Worker reports a hung mount | Its tasks also run elsewhere. The first commit wins. | After the stall timeout |
| Three consecutive failures on one worker | Quarantine for 2 s, doubling up to 5 min. The last active worker is exempt. | |
| Out of memory | Split into about four tasks, twice. Then double the task's slots, and so its memory, up to a whole worker. Then split three more times. Then use all slots of the active worker with the most memory. If splitting does not help most tasks of a stage, all get more slots. | When nothing is left to try |
| Intermediate file [confirmed as lost](../docs/internals/scheduling.md#lost-intermediate-files) | Its producer runs again under a new generation. | At a task's 7th loss |

A job is `stalled` while the driver cannot use storage, attempts keep failing on storage or only wait for reads, or no
healthy worker can run its tasks. Its status gives the reason. While a read of an unfinished task has blocked for 10 s, the
status names up to eight such files and gives no remaining time. A read of a Parquet input that times out is repeated up to
eleven times within its attempt, which keeps the attempt's work.
After `--stall-timeout` without a committed task it fails, and can be resumed. A
[task that hangs](../docs/reference/python-api.md#errors-and-hangs) also stalls its job.

The stall timeout also applies to a job that the driver cannot load, and to the driver's check of a bad input file. A storage command that returns no error counts as a stall
while the driver's [test write](../docs/operations/deployment.md#drivers) fails or blocks, and a load or a commit also after an hour.
A new driver continues a stall of the workers or their tasks, unless it sees none for 15 s, and observes it for at least 10 s itself.
A job whose commit is decided cannot fail, so it stays stalled. A waiting client gives up 45 s after the stall timeout if the
same stall continues, or if no driver holds the job. If it cannot reach the driver, the driver's activity on storage keeps it waiting.
