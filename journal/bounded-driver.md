# A driver whose events are bounded

## Problem

At 200 TB, 600,000 files and 12,800 slots, single events blocked the driver for 7 to 9 s. The driver and its standby replaced
each other 14 times in 420 s, and the job did not finish. With 100 million row groups the driver held 13 GB.

The roofline is far away. The job has 200,000 to 400,000 tasks and runs for hours, so the driver must handle about 30
completions a second, and it can handle thousands. Throughput was never the problem; bursts were. Every stage boundary did
work in proportion to the stage, and then built 12,800 assignments at once.

## Options

| Option | Verdict |
|---|---|
| Make every long function a generator that the scheduler steps | Not built. Each of sizing, merging, checks and compaction would have to yield, and to tolerate changes between steps. |
| Run the whole scheduler in a thread or process | Not built. Status would be quick, but one job's layout would still delay every other job. |
| **A `Compute` command: a function of immutable values, run in a thread** | Chosen. The functions stay plain, the scheduler stays pure, and the simulator delays results at random. |
| Assignments that name a committed file list | Not built. Each task would start with one more serial read, of a file that all workers read at once. Listing the files costs the driver a few minutes of CPU in the largest plan, spread over hours. |
| Dispatch a stage while its layout is being committed | Not built. It would save a few round trips in each stage, but a driver that died in between could lose committed tasks. |

## What each step showed

Single runs of `benchmarks.full_scale` on a machine with twice as many runnable processes as cores. The measure is the longest
delay of a 10 ms timer in the driver's event loop, which also counts garbage collection and waits for the GIL.

| Version | Result | Cause |
|---|---|---|
| Computations, a dispatch budget, packed row groups; workers' messages take turns on a lock | No delay over 0.23 s, but a merge level fell to under 100 tasks a second, with 12,000 failed attempts | Each turn cost two loop iterations, and each iteration dispatched a batch. A round of 400 workers exceeded the heartbeat timeout, so the driver dropped live workers. |
| A time slice for messages; a waiting message counts as a heartbeat; a divided task strides over its files | The job commits in 255 s. Longest delay 0.73 s. | One call encoded or decoded the manifest's 600,000 input files |
| Manifest in pieces of 10,000 files | 0.33 s at 500 TB | After each system call the loop waits for the other thread's current C call. With hundreds of ready sockets, calls of a few milliseconds add up. Pieces now have 256 files. |
| | 0.45 s at 500 TB, in a run without a takeover, with a status after 0.96 s and 2.4 GB. It was not repeated after these three fixes. | Publishing scanned the whole manifest for its commit id. It now reads the first kilobyte. |
| Full garbage collections only while there are few tasks | 0.96 s at 500 TB | The job had ended, but its objects were still being freed |
| Whole rows, 473,000 tasks | 2.1 GB | Partly copies of the manifest during the commit, and repeated paths and key ranges |
| Five jobs at once | 1.2 s while they loaded, 0.8 s while they ran, 4.0 s when four ended together. The run took 1,726 s and 5.7 GB, with a status after 5.6 s and one takeover, whose cause I did not trace. | An iteration read up to 400 sockets, and waited for the GIL after each, behind up to ten busy threads |
| 16 workers' sockets in an iteration; large jobs compute one at a time | 0.44 s, and no single event over 0.23 s, in 4.0 GB. I ended the run after 730 s, early in the last stage, so the commits and a takeover are not measured. | Threads that delete intermediate files |
| A killed driver, before and after that change | 1.46 s, then 0.54 s; status in 1.58 s, then 0.63 s | The rest is probably the freeing of all saved records in one callback. That has changed since, and was not measured again. |

My wrong guess was that moving work to threads is enough. Python hands over the GIL only between bytecodes, so the rule for
code in a driver's threads is that no single C call may be long: no `sorted`, `join` or decode of a million items.

On an otherwise idle machine that ran eight scenarios at once, the seven without a fault had delays of 0.11 to 0.17 s in the
second and third rounds, and 0.25 to 0.51 s in the first, which misses the target of 0.25. The virtual machine touched its
memory for the first time in that round, which may be the cause; I did not isolate it.

What remains under load is the GIL: an event of 30 ms takes 0.23 s beside two busy threads on oversubscribed cores. Moving
loading, the commit and cleanup to another process would end that, at the price of serializing a job's files twice.

## Opens and decoded bytes

| Change | Default plan | Whole rows |
|---|---|---|
| Tasks of up to 5 GiB, 32,768 readers | 22.2 million opens, at most 1.27 bytes decoded per byte needed | 79.2 million, and 5.6 for the blocklist |
| 8,192 readers; an input's merge levels are priced with the sub-ranges of the whole stage | 10.0 million, 1.23 | 62.5 million, 1.21 |

Opens are tasks times files per task, and the excess decoding depends only on files per task, so fewer and larger tasks are
free in that respect. The blocklist was read once for each sub-range of the 480 TB beside it, which its own size did not show.
I changed both together. By the planner's formula, the first accounts for the default plan and the second for whole rows.

## Task duration

A cap in bytes alone cannot bound the time: 5 GiB is 75 s of CPU, but 30 minutes if 12,800 slots share 60 disk servers. Letting a
task stop after two minutes and commit a prefix would work only for row-wise stages. The existing split record works for
every stage, so a stage whose median task is too long is split by its measured rate. The limit of 524,288 tasks protects the
driver's memory, and leaves tasks of about 5 minutes in that disk model. The driver's memory was not measured at that limit.

The first real run split nothing, although every unit test passed: a scan through DuckDB's reader reported no progress at all.
With that fixed, a task of 524 MB that would have taken 8 minutes was cut into nine pieces after 17 s.

## Small jobs

With the plan of a 220 GB job on 400 one-slot workers and tasks that take no time, the time from a stage's last result to the
next stage's first task was 16 to 148 ms, 0.43 s in all over five boundaries, with the layout's commit on a local disk. Up
to 60 ms of each is computation. That is 1% of the job's 50 s, so I left it.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

No event takes time in proportion to a job's files or tasks.

| Work | How it is bounded |
|---|---|
| Loading a job, indexing a set's inputs, choosing a layout, verifying a set, freeing a job | A `Compute` command runs a function of immutable values in a thread, the oldest job's first, and the event loop waits up to 30 ms for it. Jobs of over 50,000 files have a second thread. A result whose inputs have changed meanwhile is discarded. |
| Committing, deleting files | From 256 slots, up to four subprocesses run them. If one dies, or stays paused for 10 to 20 s, its commands are repeated. If it has another version of Partita, the driver runs them itself. |
| Many jobs | An event advances only the jobs that it changes, and a timer event inspects eight. A backlog of reports or storage results shares one dispatch. The status of a large cluster is cached for 1 s. |
| Dispatch | One event builds at most 64 assignments, or 256 for many jobs, and fewer if they list many files. The next follow once the sockets hold under 128 MiB. |
| Workers' messages | Workers take turns: an iteration of the event loop reads up to 16 messages from each of 16 sockets, and handles messages for 5 ms. |
| Speculation | A timer event inspects 1,024 running tasks, in rotation. |
| Completion and loss of a set | Only the sets that changed are visited, 64 in one event. |
| Garbage collection | Full collections wait until the driver holds under 1,000 tasks. |

- A worker is alive while its socket has data, read or not.
- A heartbeat states how many assignments the worker has received, so an old one proves nothing about a later attempt.
- While 32 workers wait for their turn, it handles one heartbeat of each in 3 s, and all that report a problem.
- If it is over 5 s behind a worker, it adds that time to the expected duration of the worker's attempts, and requests no prefix of a stage's tail there.
- The driver sends a keepalive to each worker whose messages wait. After 15 s of silence a worker asks on a second connection
  whether it is still registered, and reconnects only if it is not, or after 2 minutes.

The report's `lost_attempt_count` counts every attempt that the driver gave up without a result.

A thread of its own tells standbys through storage that the driver is alive, even if the event loop is blocked for up to a
minute. The driver holds one entry per task, input file and bucket, about 4 bytes per row group, and nothing per producer
and bucket.
