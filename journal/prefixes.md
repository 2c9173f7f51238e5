# Prefixes: what a lost, drained or preempted attempt keeps

## Problem

With workers that live 10 to 20 s and tasks of 30 s, the main job failed at a task's sixth lost worker, and no task of its last
stage had committed. A drain waited for whole tasks, and so did a `LIMIT 5` beside them.

## The record

A prefix is an ordinary manifest under the task's name, with one more field: the remaining key range. A record type of its own
would have needed a branch in early staging, checkpoints, the read-back of a worker's first commit and the saved times.

- The prefix becomes a task whose first generation has no record. If its file is lost, generation 1 has one, and recovery prefers it.
- Its lineage is that of the whole task, because a new driver applies records before it has resolved the inputs. A bad file in the remainder therefore recomputes the prefix too.
- Remainders nest. Recovery was recursive, with several frames for each, so it is now a loop. A test follows 1,099 prefixes.

## Where a task can end

| Option | Result |
|---|---|
| Run slices as separate tasks in one attempt | Not built: one file for each slice, also without a fault. |
| Cut the stream of source rows | Not built: it misses DuckDB's own scans and exchanges, and skips the checks at the end of a stream. |
| Queries of about 2 s over key ranges, into one sink | Chosen. A stage's SQL is valid on any range, and each query closes its own checks. |

Two wrong guesses passed all unit tests, and only the real job showed them:

1. A query had to be 32 times as large as the broadcast inputs. At 2 GB the main job joins a 33 MB blocklist in its fetch, so it committed no prefix
   in five minutes. Now a broadcast lengthens the queries by time, and not at all under a column bypass, which repeats it for each group of batches anyway.
2. A query could be twice as large as all before it. The sink buffers 32 MiB before it compresses, so the first query looked fast, and prefixes
   came 6 to 12 s after the start. Now a query is at most as large as all before it, and the request is sent one query early: 2 to 5 s.

## When to ask

The scheduler asks, so that attempts that started before a loss are covered too. The interval is Young's, from the workers'
measured lifetime. The largest burst of losses is left out of that estimate: otherwise one outage would cut every running task.

The first rule for a stage's tail (over 4 s and 5% of the stage's time left) added 2,490 tasks to a fault-free synthetic stage of 40,000.
That is routine, so an ordinary attempt now needs 25%. That run was not repeated. Seconds in the scheduler's model, with 8 slots and tasks of 32 s:

| Tasks, and the fault of one worker | Without the tail rule | With it |
|---|---|---|
| 16, ten times slower from the start | 96.5 | 80 |
| 21, the same | 96.5 | 96.5 |
| 24, ten times slower after 70 s | 128.5 | 102.5 |
| 24, paused after 70 s | 107 | 102.5 |

Duplicating a slow attempt after 5 s instead of its expected duration gained 2.5 s in one of five cases, and was removed.

## Evidence against a task

A driver cannot see why a machine died. It can compare: the product of each lost attempt's duration over the lifetime of the
*other* workers is about the chance that the losses are a coincidence. Without other losses a task still fails at the sixth.
Workers lost in quick succession under one task first counted as others, and a task that killed each of them took 27 losses to fail.

Tasks that all kill their workers explain each other's losses. In the scheduler's model, such a job took 4,680 workers from a cluster of 40
before it failed. With a limit on a stage's losses since its latest commit it took 840, or 1,317 if prefixes could commit the rows before the fatal one
(measured with a limit of 100; it is 200, so that five short-lived workers still give a task 30 attempts). The price: six outages of a large cluster without a commit between them fail the job.

## A slot for a small query

A prefix takes 2 to 5 s, and a stop discards up to a whole task, so neither gives a slot within a second for free. A small job
instead runs one task beyond a worker's slots, and the lender commits a prefix only if that lasts. The price is the memory of one small task.
The first rule missed the fetch of `LIMIT 5`, whose tasks are sized by their row groups and not by their five rows: it waited 5.6 s.
Borrowing ends after 3 slot-seconds, so that a large job of small tasks does not overload workers for long. In the scheduler's model, a job of ten
tasks of 0.5 s then takes 12.5 s, until a long task ends. With a limit of 30 it takes under 8 s, but any limit has this step (see "Small jobs").

## Measurements

`benchmarks.failure_cost` on 2.1 GB, with four workers of one slot on four cores of a shared machine whose load was 25 to 95 on 32 cores. Every output equalled DuckDB's.

| Scenario | Fault-free, s | With the fault, s |
|---|---|---|
| Workers live 10 to 20 s, zstd level 12 | 86.9, 86.7 | 157.1, 113.6 |
| The same at level 10 | 61.1, 53.6 | 68.4, 59.8 |
| The same at level 1 | 7.7, 10.7, 7.7 | 12.8, 9.6, 9.4 |
| Level 10, all first workers new, before the tail rule | 52.0 | 85.4 |
| One worker ten times slower; paused | 55.8 | 68.6; 56.4 |
| One worker drained | 55.8 | 56.8, and it exited after 2.5 s |

At level 12 one row group of 40 MB takes over 2 s, which no prefix can divide. If all workers are new, nothing is saved before the first two losses.
`LIMIT 5` beside the job committed 1.1 to 1.4 s after its submission in five runs, and 3.0 s in one. The whole command took up to 4.9 s on the busy cores.

`benchmarks.full_scale --scenarios lost-workers --set slot_count=4 file_count=100000` lost 257 of 1,000 workers. The job committed in 364 s against
345 s, and the live slots were 61% busy against 60%. This preceded groups.

Dividing tasks has no measurable cost without faults. The main job on 1.4 GB with two slots, alternately and on loaded cores:

| Version | CPU seconds of the tasks | Output files |
|---|---|---|
| c422b928, before prefixes | 17.0, 17.9, 17.8 | 8 |
| With prefixes | 18.6, 16.7, 18.4 | 12 |
| The same, with no task divided | 16.4, 17.8, 19.2 | 12 |

## Where the lost time went

The same benchmark, with each attempt's start and end from the workers' logs. The machine's load was 25 to 100 on 32 cores, and moved wall times by more than the
faults did, so the last column divides the wall time by that of the committed attempts. That hides the prefixes' own cost. Without a fault it is 1.02 at level 12, and 1.12 at level 1.

At level 12, every prefix had two row groups of 3 s although the interval was 3.5 s: the sink buffers the first without compressing it, so the second query began
before any request. An assignment now states its prefix, as a share from the stage's rate. I first also delayed the request for such attempts, which only lost time in the model.

| Workers live 10 to 20 s | Wall seconds | Slot-seconds lost with each attempt | Normalized |
|---|---|---|---|
| Level 12, before | 151.8, 105.8, 134.1 | 3.9, 3.1, 3.5 | 1.47, 1.33, 1.46 |
| Level 12, after | 114.8, 132.7 | 2.4, 2.2 | 1.29, 1.31 |
| Level 1, before | 11.6, 12.6, 15.2 | | 1.30, 1.35, 1.47 |
| Level 1, after | 11.8, 11.2, 12.6 | | 1.32, 1.26, 1.28 |

At level 1 no task outlasts the interval, so the difference is probably the number of kills: the worst run had five. What remains is half a row group and about a second
of start-up for each kill, and the attempts that run before the second separate loss. Counting the first loss would cut tasks after every outage.

## A slow worker

One run took 1.81x. A source's only snapshot task had waited 5.7 s on the slow worker, because a set without timings was duplicated only after 60 s, and the worker's
mark had expired in time for a task of the tail. Now such a snapshot is duplicated after 2 s, and the mark lasts as long as the slow attempt ran. Tests show both.
One further run of each version met neither case, and both gave 1.40, normalized. A slot that is lost outright gives 1.33 on four workers, so 1.15 needs eight or more. That was not run.

## Small jobs

`LIMIT 5` had 24 fetch tasks, of which 23 were empty, because only a refresh's fetch was sized by its rows. Now every fetch with fewer rows than half its row groups is.
The job fell from 0.8-1.8 s to 0.6-0.9 s in six runs each. The slowest command of each three took 4.1 s twice before, and 3.4 and 5.1 s after: the client needs about 1 s of
CPU time to import and plan, and had a fraction of a core. It was not timed on a free core.

The step at 3 slot-seconds of borrowing is gone: a job that would wait for longer than it has run borrows again, or has one attempt commit a prefix.

| 30 equal jobs of 0.2 GB | The median ends at |
|---|---|
| Before | 68%, 63% |
| A job that gets an estimate is charged for the slots that it has used | 68%. The first jobs end after 3 s instead of 11, but all return once 0.1 s is paid off. |
| The same, with at least 1 s | 67%, 65% |
| And no borrowing behind three other jobs | 57%, 55% |

The scheduler's model had hidden the cause, because a borrowed slot costs no CPU time there. The last rule was not measured without the charge.

## A queued task that kills its worker

It starts during its predecessor's commit, so the driver charged the predecessor, and queued the task again behind the next one. After two such losses it is no longer
queued, and nothing is queued behind a task with two losses of its own. One loss is not enough, because a task that cannot be queued makes its job recall queues.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

### Prefixes

A running attempt can be asked to commit the keys that it has finished. Its manifest then names the *remainder*, and
competes for the task's name like any other. If it wins, the prefix and the remainder replace the task, as the parts of a
split do. Each prefix adds a file, so one is requested only in these cases:

| Cause | When |
|---|---|
| The worker gets SIGTERM | At once. Attempts that still run after 8 s are stopped. |
| The task has lost a worker | So that the attempt ends within half of the time that the lost one had |
| A job [needs the slot](../docs/internals/scheduling.md#sharing) | If the attempt has run for 5 s, or has lent its slot for 1 s |
| A stage waits for its last tasks | If half of its tasks are done, the others have an idle slot each, and the attempt needs over 4 s and 25% of the stage's time; 5% if it is slow or a retry |
| Workers are lost repeatedly | So that attempts end within √(0.8 s × their lifetime): 3.5 s if they live 15 s, and 3 minutes at 10% per hour. Once the stage has a rate, the assignment states the prefix. |

If slots are idle, the remainder is split into up to eight pieces of at least 1.5 s.

A prefix ends between two queries, so its ledger balances. A task therefore runs as queries of about 2 s, each over whole row
groups, text files or routing keys. Each but the first covers about 1/64 of the task or more. Only a stage with Python functions divides a file
whose footer exceeds 1 MiB. These tasks run undivided, and commit no prefix:

- Those that the stage's measured rate puts under 3 s. Before the stage has a rate, or an attempt of 3 s: all but those that call Python functions or stream a source.
- Fixed tasks, stages of one task, readers of a bucketed input, and snapshot, merge and compaction tasks.
- A recomputed task, until it has lost two workers: other boundaries would make all its consumers run again.

### Lost workers

The driver estimates the workers' mean lifetime from the losses of the last five minutes, without their largest burst. A
task fails the job once it has lost six workers and the lifetime of the *other* workers gives that a probability under 10⁻⁹,
once it has lost six and its stage 200 since the latest commit, or once it has lost 30. A retry that has committed nothing within a third of that lifetime is split. A prefix or a split resets the count. A further loss within 2.5 s does not count, and delays the retry by 2.5 s.
