# Keeping 64,000 slots busy with one scheduler

**Workers queue assignments, commits run in subprocesses, and tasks grow with the cluster. That removed the stalls, but not
the limit of about 1,200 to 2,000 tasks a second, so a petabyte and a hundred jobs miss 80% busy slots.**

All figures are single runs of `benchmarks.full_scale` on tmpfs, on four cores of a machine with a load of 30 to 80. Tasks last
their modelled CPU time. *Busy* is the seconds of the winning attempts, logged by the workers, over the slots' seconds from the
first task to the commit. Groups and the new price of opens landed at the same time, so the columns do not isolate one change.

| Scenario | Before | After | Target |
|---|---|---|---|
| `keys`: busy | 65% | 77% without groups, 83% with them | 90% |
| `petabyte`: busy | Stopped at 668 s, 47% into the last stage | 49%; commits in 780 s, no lost attempt | 80% |
| `hundred-jobs` | Under 600 slots busy after 30 s, with 25,692 tasks in each first stage | 18% busy; all commit in 380 s; slowest status 3.0 s | 80%; 1 s |
| `commit-beside`: the other job's task rate | 3 to 20% in an earlier run of five jobs | 101% over 25 s | 90% |
| `killed-driver` at half of the last stage | By `status`, no slot busy after 45 s, and 90% after 85 s | Under 95% at 23 s, as the last tasks start; 94% by `status` at 45 s | 15 s |
| The same at 15% of the stage, by `status` | | Full at 45 and 55 s, 40% at 85 s | 15 s |
| `failure_cost`, `frozen-driver` | 1.44x | 1.16x by the medians of three 40 s runs; 1.02, 1.06 and 1.16x by pairs | 1.15x |

## The queue

The last stage of `keys` fell from 292 s to 259 s, for 247 s of work. Three designs were considered, and one built.

| Design | Why not |
|---|---|
| One FIFO queue per worker | A 1 s task would wait behind another job's 60 s tasks, and slots would flow to whichever job has a queue. |
| A successor for each attempt | A straggler holds back its successor, so even one worker would no longer run the largest tasks first. |
| **A FIFO queue per job and worker** | Built. Slots change jobs only through the driver, and one worker runs tasks in the same order as before. |

The driver predicts each start from the order of the reports, which spares a message per task. An order states how many slots
the job holds, which resolves the race with a report in flight. Batching reports was rejected by arithmetic: a worker of 64
slots sends two or three a second.

Two mistakes showed only at scale. Stale queues were recalled during a takeover, when no task could start elsewhere. And with
queues a driver can be 40 s behind, so `status` showed 64,000 busy slots after the last task had ended. Heartbeats now carry a time,
and the status gives their age. Showing 0 instead was tried, and misled for minutes.

A third showed with the early release of slots. The driver still held an assignment as queued that had started during its predecessor's
commit. If the mount then hung, the recall missed it and its task never ran elsewhere. A heartbeat that lists a recalled assignment now starts it.

## The driver's time

| Cost | Share of the GIL | Change |
|---|---|---|
| Summing all sockets' send buffers for each batch | 19% while slots fill | Only backlogged sockets are summed |
| Polling 1,000 ready sockets to serve 16 | 21% | One poll serves 20 ms; 10% remains |
| Heartbeats | 15% | A driver that is behind drops two of three |
| Advancing 100 jobs in each event | 14% | Only the changed jobs advance |
| Asking 100 jobs for their snapshots in each start | 13% | Cached |
| Size profiles of 100 sources | 23% of their start | NumPy; 10% remains, in unpacking row groups |

What remains is flat: `perf` shows 29% in the interpreter's loop and no other symbol above 5%.

Commits and deletions go to spawned subprocesses. A fork would need no copy of the command, but the driver has threads and
sockets. The copy costs memory: 24 GB in all at a petabyte, where the driver itself has 10.7 GB. Loading and verifying stay
in threads, because their results are the scheduler's own objects, and decoding them would cost as much as building them.

## Where the idle time is

| Seconds | `keys` (75 idle of 446) | `petabyte` (385 idle of 754) |
|---|---|---|
| Until the pages' scan starts: 5 µs a file for results, 3 µs for indexes | About 3; the blocklist fills the rest | About 65 |
| Ends of key stages, and merges of positions on few slots | About 50 | About 115 |
| Last stage: its first wave, its tail and the driver's rate | 12 | 76 |
| Reading the backlog, verifying and committing | 10 | 129 |

## A driver that is behind

`py-spy record --gil` and counters of the scheduler's events explain the 350 to 550 tasks a second of `hundred-jobs`. No function
is hot. The driver handled 800 to 1,900 messages a second, the workers sent 1,000 heartbeats a second, and its lag grew to 83 s.
The lag then made further work. The guesses of prefetch hints and `find_cached_task` were wrong: each is about 2% or less.

One run each, on two different loads of 50 to 105, with all changes together. Only the counts isolate a change.

| Change | Figure | Before | After |
|---|---|---|---|
| Routine heartbeats get no turn in a backlog | Heartbeats handled | 295,000 | 136,000 |
| No prefix of a tail on a worker whose messages wait | Prefix requests | 45,750 | Under 100 in each 10 s |
| The lag is added to an attempt's expected duration | Duplicates | 847 | 88 |
| A queue of one slot is not stale after half of a wave | Recalled assignments | 43,700 | 26,800 |
| The discovery of 100 jobs shares one dispatch, in time slices | Longest event | 1.2 s | 0.42 s |
| All | Longest lag; slowest status | 83 s; 1.4 s | 37 s; 1.3 s |
| All | Driver's CPU; busy slots | 313 s; 20% | 267 s; 23% |

Synthetic workers cut only scans and fetches, so real ones would have answered more of the prefix requests with new tasks.

| Share of the GIL, before these changes | `hundred-jobs`, fetches | 4 million files of 250 MB, fetches |
|---|---|---|
| Choosing tasks and building assignments | 27 to 36% | 28% |
| Encoding and sending orders | 4 to 5% | 11% |
| Decoding and handling reports and heartbeats | 10 to 13% | 17% |
| Selector | 8 to 10% | 10% |
| Timer | 6 to 8% | 8% |
| Status, which the benchmark polls | 4 to 6% | Under 2% |

Between stages, `hundred-jobs` spends 10 to 16% in unpacking each file's row groups, once for each stage that reads the source. The jobs'
computations share one lock, so jobs that start together also wait together: no stage ran from 5 to 20 s in the second run.
A single job's first two waves of queues delay its reports by 37 s, because an iteration starts 64 tasks and reads about 24 reports.
That job kept 46% of the slots busy. Its first scan of pages started after 68 s, its two merge levels of keys ran one after the other until 334 s, its
fetches took 308 s for 247 s of work, and its commit took 78 s.

A task costs the driver about 1.2 ms in all. The fetches of `hundred-jobs` are 161,600 tasks of 20 s, so 80% of the slots need
2,600 tasks a second, and its stage 2 needs 9,800. Tuning one interpreter cannot reach that.

## Not built

- **A scheduler process for each group of jobs.** It does nothing for one job. [A variant](scheduler-processes.md) was built later.
  - The driver keeps the election, the workers' health and the clients. It starts up to 16 scheduler processes, and gives each new job to the
    one with the fewest tasks. Each runs today's `Scheduler` for its jobs, with its own prefix of attempt ids.
  - A worker opens one connection to each process that holds some of its slots, so orders and reports bypass the driver. Its queue is already per job.
    Each connection's heartbeat lists only that process's attempts.
  - The driver leases slots: five times a second each process states its jobs' demand, and gets a slot count for each worker. A process
    treats the lease as the worker's size, and returns slots as attempts end. Whole workers are preferred, which groups need and which bounds the heartbeats.
  - Jobs that share reads or retained stages go to one process. Preemption becomes a lease that shrinks at once.
  - A dead process is a takeover of its jobs: the successor loads them and adopts the attempts. Processes exit with the driver.
  - Each process caches its statuses once a second, and the driver concatenates them.
  - With 16 processes, the 267 CPU seconds would be 17 s each, against 67 s of work. That is arithmetic, not a measurement.
- **Fetch tasks of 10 GiB** on the largest clusters, which would halve their task rate.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

### Sharing

A free slot goes to the job with the fewest busy slots relative to its weight, 2 to the power of `--priority`. A task goes to
the worker with the most free slots. Workers may join or leave at any time; a stage's layout reflects the slots that were
present when it was decided.

Among jobs of one priority, the one with the least estimated remaining work comes first, with those that share its reads.
The others keep a quarter of their shares, and together at most those of 1.5 jobs. A share under one slot is given over time. A job without an estimate, such as a new one, keeps its whole share.
On more than 256 slots, [all jobs keep their shares](idle-slots.md) once they have under 120 s of work left.

A small job does not wait for a full cluster. While it has no slot and has used under 3 slot-seconds, it *borrows* one for
each task of up to 64 MiB, under a `LIMIT`, or in a fetch of up to 10,000 rows. The task runs beside an attempt of equal or lower priority that has run for 0.5 s,
as the worker's only attempt beyond its slots. After 1 s the lender commits a [prefix](../docs/internals/scheduling.md#prefixes), and after 8 s it is stopped.
A job that would wait for a slot of equal priority for over 4 s, and for longer than it has run, borrows again or has an attempt commit a prefix.
One that has used its share does not borrow while three others have less remaining work.

A job also preempts the newest attempts of jobs of lower priority. They are stopped within 0.2 s, except that one of over 5 s
has 5 s to commit a prefix. The job takes no more than its share, and at most a sixteenth of the slots or 16, whichever is more. It gets the rest of
its share as tasks end, as does a job of equal priority. If its tasks need several slots each, it preempts for only one.

### Assignments ahead of time

A worker queues one assignment for each slot that a job holds on it, or two for a job of over 50,000 files. When an attempt
ends, the same job's oldest queued assignment starts, so slots stay busy while the driver is behind, paused or replaced.
Only the driver moves slots between jobs. A queued assignment is no attempt and no busy slot, and its loss costs nothing.

Tasks are queued once their set has a committed task, or a rate from 15 s of progress. Retries, groups, tasks of several slots and shared reads never are.

| The driver recalls queued assignments when | Which |
|---|---|
| A slot is idle, and the job has no other task | Those that would start last |
| The job exceeds its share while another waits, or a retry or an urgent duplicate needs a slot | Whole queues, 256 to 2,048 assignments every 0.2 s |
| A queue has stood still while half of the job's slots advanced (longer if it has under five slots), or its worker is slow, silent or unhealthy | That queue |
| The job is cancelled, fails or loses a file | All, before any attempt is stopped |

A worker returns its queues by itself when it drains or an attempt fails. A recalled assignment that a heartbeat lists has started
during its predecessor's commit, and becomes an attempt. After two losses of a worker, the task that was next in its queue is no longer
queued, and nothing is queued behind one that was running, so the right task is blamed.

On more than 256 slots, tasks grow so that the driver keeps up. A stage is planned for 1.5 times its job's share of the
slots, its smallest tasks grow with the cluster to at most 2.5 GiB, and a wave has no more tasks than the driver can start
while one of them runs. From 32,000 to 64,000 slots of one scheduler, the smallest and largest sizes double. Stages with Python functions are exempt. From 80 slots for each job, a worker gets up to 16 tasks at once.
