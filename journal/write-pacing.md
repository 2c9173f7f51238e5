# Pacing a wave of writes

**Pacing won in a model and on one machine, and [lost on 200 workers](#on-200-workers), so it was removed.** It is in aff10fb5, and ran as 24fa74cb.

## Problem

On 400 workers with a durable MooseFS, the last stage took 45.7 s for 21 s of writing. Its 800 tasks started at once, and had their input in the read cache.

| Seconds of the stage | What the traces show |
|---|---|
| 0 to 3 | Nearly all tasks wait for the master. They advance in step, so none writes. |
| 3 to 9 | All compute, and the mounts' buffers take their output |
| 3 to 25 | About 5 GB/s, with about 50 of the 60 chunkservers' disks busy |
| 25 to 46 | 15 busy disks at 29 s, and 7 at 35 s. 148 tasks are unfinished at 30 s, and 53 at 35 s. |

The first duplicate started at 32 s, and one needs 4 to 5 s. MooseFS gives each server the same number of chunks, so the slowest decides.

## Options, in a model

`benchmarks.write_tails`, which had both variants at 24fa74cb, runs the real scheduler against 60 servers of 200 MB/s, of which some are slower. The column with 15 slow servers is fitted to the run above.
Seconds of the stage and extra bytes, as the mean of two seeds:

| Master's load ratio | Paced | Equal | Two at 59 MB/s | One at 20 | 15 at 85 to 160 | All at 59 to 213 |
|---|---|---|---|---|---|---|
| Default settings | No | 20 | 62, +15% | 40, +8% | 45, +2% | 64, +15% |
| | Yes | 22 | 64, +16% | 38, +8% | 49, +15% | 69, +29% |
| 3 | No | 20 | 30, +13% | 29, +8% | 45, +2% | 60, +17% |
| | Yes | 22 | 31, +6% | 34, +4% | 38, +8% | 53, +12% |
| 2 | No | 20 | 30, +13% | 29, +8% | 45, +2% | 60, +17% |
| | **Yes** | 22 | 33, +6% | 29, +4% | **29, +2%** | 40, +6% |

**Wrong guess: that earlier or more duplicates would remove the tail.** A file of 136 MB has six chunk copies, so a new one rarely avoids 15 slow servers. Six
settings of the budget and the delay gave 42 to 46 s for that column, with up to 34% more bytes. The [earlier model](slow-writes.md) had files of one or two chunks.

Three things were combined:

1. **The master's settings.** It places no new chunk on a server whose load exceeds a threshold and a multiple of the mean, unless over a fifth of the servers do. The default
   threshold of 150 jobs is never reached. With 4, a backlogged local server got none of 112 new copies, instead of an eighth. That alone helps only duplicates, because all first chunks exist before the loads differ.
2. **Pacing.** Half of the wave starts, and then one task for each that ends. By then the slow servers have a backlog, and the master avoids them.
3. **A stalled tail is repeated at once** ([the rule](speculation.md#rules-and-limits)). With a ratio of 3 and no pacing, it cut the stage with one or two slow servers from 44 and 48 s to about 33. It gains nothing with many slow servers.

Pacing costs 2 s on equal servers, and up to 5 s without the master's settings. The model omits the first 3 s, which half as many tasks should halve.

| Rule of the pacing | Reason |
|---|---|
| Only a prefetched set of one wave | Reads or earlier waves already spread the chunks of other sets over time. Over many waves, a wrong limit could halve a job's rate. |
| Only under a master that syncs each change, and from 128 tasks | Such a master needs seconds to start them all anyway |
| The limit ends once fewer than a third of the attempts have waited for 4 s | The tasks are bound by their processors |
| It also ends after 60 s | Blocked attempts must not hold the others back |

| Not built | Why |
|---|---|
| A lower `WORKERS_MAX` on the chunkservers, so that the master delays new chunks | By reasoning only: reads count as load too, so a prefetch would block the key stages' writes |
| A worker starts its second task when its first has ended | That would survive a takeover, but a first task on a slow server would delay the second |

## On a local MooseFS

`benchmarks.slow_writes --workers 12 --slots 4 --chunkservers 10 --rate 2500` on 0.33 GB, with a load ratio of 2, `changes_per_second` set, and `min_paced_task_count` at 8 or 9,999.
All processes shared four cores of a loaded machine. The runs alternated, and every output equalled DuckDB's.

| Last stage, seconds | Paced | All at once |
|---|---|---|
| Two servers at a quarter of the rate | 42.0, 42.7, 33.5 | 59.4, 59.4, 70.3 |
| Equal servers, one run | 21.9 | 23.6 |
| The same, and a quarter of the workers and the driver are killed after 6 s; fall silent | 24.4; 26.0 | Not run |

## On 200 workers

30 chunkservers, a durable master with a load ratio of 2, and noisy hosts. Every output was exact.

| | Last stage, seconds | GB/s of writes |
|---|---|---|
| Paced | 42.5, 37.4 | 2.5 at first, 1.2 to 1.3 after about 11 s, then 1.8 to 2.0 |
| All at once | 35.2 | 2.5 to 2.8 until the tail |

**Wrong guess: that half of a wave saturates the servers.** A task keeps its place until its slowest chunk is written, and the first half ended together, so the servers drained while the second half computed.
The tail was no shorter either: the last tasks waited 10 to 18 s in fsync. The master's log has only 115 reports of a loaded server for the three runs, so these servers' loads rarely differed twofold.
The model's servers have constant rates, and the local test's slow ones a quarter of the others'. A larger share of the wave was not tried.

The master's settings stay, because a duplicate needs them to avoid a server that is much slower. Their gain on separate machines is unmeasured.

## The prefetch

On 400 workers, the first opens of 800 prefetches queued ahead of the scan's at the master. On 100, the scan waited in fsync for as long as it computed while the prefetch read 5 to 6 GB/s.

| From 128 slots, under a master that syncs each change | Result |
|---|---|
| Hints leave at a sixteenth of the master's rate, and half of them after the scan | On 200 workers the prefetch still read 4 to 6 GB/s during the scan, whose last files of 20 MB waited 6 to 9 s in fsync |
| **The same rate, but all hints follow the scan, and each waits until its worker is idle** | Chosen, and not measured by itself. Less is prefetched, but the last stage wrote 2.5 GB/s with or without reads beside it. |

Each worker gets one hint before any gets two. `max_prefetched_task_count` limits them, or turns the prefetch off.

A task's range can differ from the predicted one. In the scheduler's test, one further slot left 78% of the input on the worker that ran its task. Matching a task by its middle row group gives 88%, and
planning for the predicted slot count, if the real one is within an eighth, gives 100%.

Prefetching on the workers that scanned the same files was not built. The scan runs on about 60 workers, so it would save about 500 of 4,000 opens.

## Losing a quarter of the workers and the driver

In the model, the fault comes after 10 s, and the new driver dispatches 8 s later. With a ratio of 2:

| Seconds | Equal | Two at 59 MB/s | One at 20 | 15 at 85 to 160 | All at 59 to 213 |
|---|---|---|---|---|---|
| All at once | 25 | 35 | 34 | 44 | 59 |
| Paced | 30 | 31 | 37 | 38 | 44 |

So the fault costs an unpaced stage at most 5 s, because the survivors' writes keep storage busy, and cost a paced one up to 9 s.

On a local MooseFS whose master takes 15 ms for a change (`benchmarks.slow_writes --workers 8 --slots 2 --chunkservers 8 --rate 3000 --change-ms 15 --fault-delay 8`), single runs before pacing existed:

| Seconds | Takeover | All workers have joined | Last stage | Tasks of that stage |
|---|---|---|---|---|
| No fault, before; after | | | 27.2; 27.1 | 16 |
| Killed, before; after | 2.2; 2.3 | 2.8; 3.8 | 29.2; 28.9 | 26; 16 |
| Silent, before; after | 6.8; 6.2 | 7.7; 7.2 | 29.6; 29.4 | 20; 16 |

No surviving worker's attempt was repeated. The changes between the two versions matter only with many workers, so the differences are noise.

At b556dd67, with the 48 slots and 10 equal servers above and a fault after 6 s, in single runs:

| Seconds | Takeover | All workers have joined | Last stage | Job |
|---|---|---|---|---|
| No fault | | | 25.6 | 37.4 |
| Killed | 4.2 | 6.1 | 28.5 | 42.0 |
| Silent | 8.4 | 8.7 | 26.8 | 40.6 |

| Change | Reason |
|---|---|
| A worker joins a new driver before it proves its storage | 300 workers would each create, open and remove a file before their hello, beside the driver's load of the job |
| Under a durable master, the tail rule cuts only an attempt with a measured rate, and only to gain more than the master needs for all cuts | A retry was expected to take as long as the tasks that had waited in fsync, and so was cut into further tasks |
| An adopted attempt counts as old | Its write was repeated 1.5 task durations after the takeover, instead of after its start |

| Not built | Why |
|---|---|
| The epoch record as a symbolic link | The claim's write probably explains 1 to 4 s of the takeovers above. But it also proves that the standby can write data. |
| A takeover after 3 s of silence | It gains 2 s. The driver's sign of activity comes every 2 s and takes six changes, and an open took a median of 0.2 s on the saturated master. |
