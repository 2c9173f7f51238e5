# A hundred jobs on 64,000 slots: several schedulers

**Each job belongs to one of up to 16 scheduler processes, and whole workers are leased to them. `hundred-jobs` went from 23% to
53 to 73% busy slots, depending on the machine's load, against a target of 80%. Idle time in the jobs' key stages stands in the way.**

All figures are single runs of `benchmarks.full_scale` on tmpfs, with up to 24 cores of a machine that eight others used. Its load
average is given, because the result follows it. The jobs need 67 s of all slots, so 80% means an end within 84 s.

## One scheduler first

`py-spy record --gil` showed that results and starts took only 0.45 ms of the 1.2 ms that a task cost.

| Cost | Share of the GIL | Change | Afterwards |
|---|---|---|---|
| Statuses, polled ten times a second | 14% | A large one is cached for 1 s | 5% |
| Unpacking every file's row groups, in each stage | 11% | A sample of 256 files decides whether they are equal | 1% |
| Choosing a job and a worker for each task, and one write for each | 13% | Batches of up to 16 tasks; one write for a worker's orders | 7% |
| No thread held the GIL | 33% of the time | The event loop blocks for up to 30 ms while a computation runs | Not isolated |

| Version | Load | Busy | End | Driver's CPU |
|---|---|---|---|---|
| Before | 5 to 38 | About 32%; stopped just before the end | About 210 s | 238 s |
| The first three changes, the oldest job's computations first, and long tasks first while slots are free | 37 | 38% | 175 s | 195 s |
| And the blocking event loop | 25 | 51% | 132 s | 162 s |

The second row had a hole of 20 s. Its computations starved: each NumPy or zlib call gave the GIL to the event loop, and waited to get it back.

## Options beyond that

| Option | Result |
|---|---|
| Far fewer tasks | Already nearly so. Stage 2's 519 tasks are bounded by their sort buffers, and the fetch's 1,616 by 5 GiB to at least 900. One wave of 50 s tasks would idle for 15 s at its end. |
| Fetches as groups | Not built. The driver would still spend 25 µs for each of 600,000 files before the first scans, and a group commits no prefix, so a drain would lose the work of the longest stage. |
| Leases of single slots, as [dispatch](dispatch.md) designed | Not built. Each worker would need a connection and heartbeats for each scheduler, and groups need whole workers. |
| **Leases of whole workers** | Built. One scheduler with 6 jobs and 60 workers ended in 88 s, which bounded the gain beforehand. |

A move needed no new state in the scheduler. To the earlier scheduler the worker drains. To the new one it joins with attempts of jobs
that are not loaded, as after a takeover. A dead process is a takeover of its jobs, and no guarantee depends on a placement.
A port for each process would have broken firewall rules, so the driver passes the authenticated socket.

| Version | Load | Busy | End | Slowest status | Lost attempts |
|---|---|---|---|---|---|
| First | 22 | 66% | 103 s | 1.0 s | 0 |
| Moving workers count in the cluster's size | 23 to 35 | 73% | 93 s | 1.65 s | 6 |
| The other two fixes below, and staggered jobs, which were dropped | 55 to 60 | 55% | 126 s | 1.2 s | 0 |
| Final, with larger last tasks | 75 to 90 | 53% | 126 s | 1.5 s | 0 |
| Final | 57 to 61 | 68% | 99 s | 0.46 s | 0 |

- While 900 workers moved, no scheduler listed them. Scheduler 0 planned its scans as one group each, which took 75 s.
- A worker closed its earlier connection while that scheduler still read its first report back. The scheduler now finishes that first.
- A client waited behind the moving workers, of which the driver accepted 16 in each iteration. It now accepts 128.

The price is CPU, memory and files: 550 CPU seconds instead of 162, 2.6 GB instead of 1.3, and 358,000 tasks instead of 225,000, because schedulers with time to spare plan shorter ones.
Priorities hold across schedulers only as tasks end, and the shortest job comes first only within one.

## What stands in the way of 80%

One scheduler with 7 jobs and 70 workers, sized like the whole cluster, also reaches 74%, so the leases cost nothing. From 30 s on, 95% of the slots are busy. Before, 55% are:
a group idles at the ends of both its phases, and then all jobs reach their merge of positions together, which is one group for 6 s.

| Experiment on that cell, at a load of 50 to 60 | End |
|---|---|
| Unchanged | 92.4 s |
| The oldest job plans its key stages for more slots, to stagger the jobs | 92.5 s |
| All key stages are planned for twice the share, and the last tasks are 1.5 times as large | 92.4 s |
| Only the larger last tasks. One job started 3 s before the others. | 89.0 s |
| Those, and two scan groups on each worker | 93.5 s |

The last tasks' size was kept: it costs a third fewer tasks and files. The other experiments were dropped.

## Beyond the target

| Run, at a load of 55 to 90 | Result |
|---|---|
| 300 jobs of 2,000 files on 2,000 × 64 slots | Stopped after 90 s with 8 to 76% busy by `status`. The schedulers got a quarter of a core each, so it measured the machine. The first status took 3.9 s. |
| 300 jobs of 250 files on 2,000 × 16 slots, tasks of 4 s, and the driver killed at peak load | The new driver listed 297 jobs as committed, and none as unfinished; the other three were not checked. The first status came after 13.8 s, and the slots were nearly idle for 15 s. 10 connections closed, which lost 199 of 179,000 attempts; their cause was not found. |

A run of 120 jobs showed that a new driver does not list a job whose commit its predecessor decided. The benchmark now reads such jobs from storage.

A takeover passes every worker's storage proof and handshake through the driver's one thread, which also starts the processes and places all jobs.
Planning these runs showed that jobs under 64 GiB all went to one scheduler. One with 16 jobs now gets no more of them.

## Takeovers of one large job

Further schedulers do nothing for one job. These runs had 1 million files on 64,000 slots, short key stages and fetches of 31 s, at a load of 55 to 70.

| Kill at | First status | The job is loaded | Busy slots |
|---|---|---|---|
| 50% of the last stage, with checkpoints decoded in 32 threads | 11 s | After 30 to 40 s | Not recorded |
| 15%, decoded in one thread | 6 s | After about 25 s | 95% at 10 s, 48% at 25 s and 13% at 35 s; full by `status` at about 60 s |

The target of 15 s is missed. At 15% the first driver had not yet filled the queues, which it starts only once a task of the stage has committed.
Of the new driver's time, 28% builds the graph's task objects and 18% reads and decodes records, and no task starts before both end.
A standby that follows the checkpoints would remove both, and was not built.

A standby noticed its timeout only at its next poll. Sleeping until the timeout cut the time from a pause to the worker's reconnection from
5.39 s (5.23 to 5.62) to 4.96 s (4.72 to 5.58), in eight runs each. That is 1% of `failure_cost`'s job, which was not repeated.

## Found on the way

- A job whose work always raised restarted its scheduler for ever (19 times in 40 s), and blocked that scheduler's other jobs. The exiting process now counts
  the crash in the job's directory, and fails the job at the third. A count in the driver would not cover scheduler 0. [The count now covers signals too](job-crashes.md).
- After a takeover, the tasks of a recursion's later iterations appear only once the earlier ones are verified. Nothing adopted their running attempts
  then, so each started a second time. Six runs with groups forced, and a takeover after every attempt or every third, found no other cause.
- The simulator's leases, with 2,800 schedules, found one crash that had nothing to do with them: a prefetch from mostly empty row groups.
- A local run of 20,000 rows took 2.49 and 2.54 s before and after the batches, and 2.75 and 2.62 s before and after the processes, as medians of seven alternating runs.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

From 16,384 slots, the driver spreads its jobs over up to 16 schedulers, one for each 4,000 slots and core. Scheduler 0 runs in the driver's
process, and each other one in a process that starts with its first job. The rules above apply within each scheduler.

| A new job | Goes to |
|---|---|
| Has Python functions | Scheduler 0, which keeps all workers with resources or with other packages than most |
| Has the largest input of an unfinished job | That job's scheduler, so that they share reads |
| Reads under 64 GiB, has a `LIMIT`, or a priority above the median | The scheduler with the most slots for each job, where it can borrow or preempt, unless that has 16 jobs |
| Any other | Scheduler 0 while fewer than four jobs run, and then the one with the fewest jobs |

Each worker is *leased* to one scheduler. Four times a second the driver divides the slots by the jobs' weights, up to what each scheduler has
tasks for, and moves the most idle workers. A moved worker returns its queues, connects to its new scheduler, and still reports its running attempts to the earlier one.
If the lease returns there meanwhile, it keeps that connection.
With fewer workers than schedulers, they take turns.

| Event | Action |
|---|---|
| A process dies, stays paused for 3 s, or is silent for a minute | A new one loads its jobs and adopts their attempts. After three failed starts, scheduler 0 takes them. |
| One job's work keeps ending a scheduler | The next one [fails or stalls that job](job-crashes.md#rules), and runs the others. |
| The driver dies or is replaced | The processes exit. The next driver finds each job's scheduler index in its job directory, and workers remember theirs. |
