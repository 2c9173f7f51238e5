# Writes that wait for slow servers

## Problem

On 400 workers, [the last stage](time-breakdown.md) was one wave of 1,600 tasks that waited in fsync. MooseFS gives each chunkserver the same number of
chunks whatever its speed, and the servers received 59 to 213 MB/s. Half of the tasks ended within 16 to 20 s, nine tenths within 33 to 37 s, and the last after 53 to 65 s.

## Options, in a model

A fluid model, which was not kept: 1,600 files of 40 to 98 MB, with two copies of each chunk, on 60 servers that share their bandwidth equally among
their chunks. A healthy server receives 200 MB/s. A repeated task needs 3 s before it writes, and a repeated file 0.2 s. A loser keeps writing, as a mount does after
its process is killed. Seconds and extra bytes, as the mean of three seeds:

| Policy | Equal servers | Two at 59 MB/s | One at 20 MB/s | 14 at 70 to 150 MB/s |
|---|---|---|---|---|
| None | 24 | 62 | 177 | 52 |
| One duplicate for each of the last 25% | 25, +27% | 74, +27% | 203, +26% | 59, +26% |
| The same for the last 5% | 24, +5% | 63, +5% | 188, +5% | 52, +5% |
| Up to seven for each of the last 50% | 27, +62% | 41, +97% | 40, +89% | 78, +203% |
| The same for the last 25% | 25, +28% | 34, +40% | 32, +34% | 52, +57% |
| The same for the last 5% | 24, +5% | 53, +7% | 34, +6% | 51, +6% |
| The last 50%, from a budget of 1% to which a win adds 2 | 24, +1% | 47, +10% | 44, +6% | 52, +11% |
| **The same, and a win adds 4** | 24, +1% | 38, +11% | 37, +6% | 50, +31% |
| The same, and a win adds 8 | 24, +1% | 39, +12% | 34, +6% | 53, +53% |
| Only the file, for the last 25%, and a win adds 4 | 24, +5% | 29, +20% | 28, +12% | 45, +48% |

**Wrong guess: one duplicate for each overdue task would remove the tail.** It is worse than none. Some duplicates land on a slow server again, the stage
waits for those tasks, and their servers now have more to do. So a task may have eight attempts. No fixed share of the tasks suits all cases, whereas
a budget that only wins enlarge measures whether storage has spare capacity.

| Not built | Why |
|---|---|
| Writing only the file again | It gains another 5 to 9 s in the model. But a read of the blocked file waits for its writes, so every task would have to keep its output in memory or on local disk, also in the many waves that need no repeat. |
| Fewer bytes in flight, or smaller files in several waves | By reasoning only: each server still gets the same bytes, so the slowest still needs as long. |

With many moderately slow servers nothing gains much, because a new file rarely avoids them all. The first of the three real runs looks like that column, and the other two like the second.

The executor reports the wait as a progress of exactly 1, so no message changed. Such a loser no longer marks its worker as slow: a tail of 160 tasks
would have excluded a third of the workers from the next job.

## Measurements

`benchmarks.slow_writes --workers 8 --rate 3000` on 0.56 GB: one wave of 32 tasks, two copies, and 20 local chunkservers that `tc` limits to 3 MB/s each.
Each change alternated with 06066c55, and every output equalled DuckDB's. All processes shared four cores of a machine with a load of about 100.
With one slow server, every other task had ended after about 20 s.

| Scenario | Version | Last stage, s | Before, s | Extra attempts | Before |
|---|---|---|---|---|---|
| One server ten times slower | Repeated writes alone | 50.6, 36.9, 50.6 | 55.4, 60.8, 65.5 | 5, 3, 3 | 3, 3, 3 |
| | With the two changes below | **33.5, 32.3, 36.3** | 56.3, 55.8, 57.3 | 3, 3, 3 | 3, 3, 3 |
| All share a third of their rates | Repeated writes alone | 44.9, 47.0, 49.1 | 51.5, 49.7 | 4, 10, 7 | 10, 5 |
| | With the two changes below | **45.5, 45.7, 45.3** | 49.7, 49.7, 49.7 | **0, 0, 0** | 5, 6, 6 |

1. **Saturated storage already caused duplicates, outside every budget.** It delayed the workers' write probe beyond its 20 s, so they reported hung mounts, and all
   their tasks were retried. An attempt in fsync now stays attached. One that was blocked in a write before its fsync was [still retried](#blocked-writes).
2. **The wait for the task's record counts too.** I suspected it in a task that took 51 s without a repeat, but did not confirm that.

The two were not timed apart, and the first series had more competing load, so its worse runs do not show their gain with one slow server.

## Blocked writes

A heartbeat now says whether an overdue write probe is the worker's only problem. Such a worker gets no new task, but its attempts stay attached, and their duplicates
come from the same budget. A failed probe still has all of them retried. In the scheduler's test, 8 blocked workers of 4 slots cause 4 duplicates instead of 32 retries.

| Option | Why not |
|---|---|
| Report a progress of 1 during a long `write` | The worker's other attempts, which read or compute at that moment, would still be retried. |
| The budget of 1% alone | One worker that is cut off from the chunkservers would need several rounds of duplicates. So the budget is at least that worker's slots. |

## Key stages

In [the second measurement](time-breakdown.md#second-measurement), four tasks of a key stage were duplicated only after 10 s. **Wrong guess: that they had used up this budget.**
They never came under it, because only the writer of output files reported its fsync, and that of exchange files did not. By the code, the ordinary budget of two duplicates applied, which three
losers had exhausted, and then the rule that needs no budget for the last 5% of a stage after 10 s. The run's trace was not read again.

The exchange writer now reports its fsync. That alone is too little: in the scheduler's test of that stage (100 tasks of 2 s, 300 idle slots, three losers, four blocked tasks) the stage still took 10 s.
With a budget of 1% of the idle slots it takes at most 7 s.

## The write probe

On 400 workers with a durable master, probes made 10,500 of the job's 54,000 changes. A worker probed every 3 s while an attempt used no CPU, which in the last
stage is true of all workers, and a probe is six changes and a later release.

| Option | Verdict |
|---|---|
| No probe during an fsync | Attempts that queue at the master would still probe, and so lengthen that queue |
| A longer interval everywhere | Small clusters would report an outage later, and gain nothing |
| **The interval follows the number of workers** | Chosen: 3 s for each 12 workers, up to 30 s. An attempt must be idle for that long, so a healthy stage causes almost none. |

The cost is that a large cluster reports a hung write after up to 56 s instead of 26. A storage error still causes a probe at once.

One source remains: a read of an intermediate file that blocks for 5 s makes the driver [sample 256 others](lost-files.md), each with a probe. That was 1,800 changes, four
at a time. Sampling later would delay the recovery from lost files, so it stays.

## What stands in the way

[Pacing](write-pacing.md) has the later work on files of several chunks, which a duplicate rarely keeps off all slow servers.

The first duplicates start at 24 s, or 1.5 times the mean task. Each takes 4 to 8 s, and a wave of 32 has a budget of only two, so the third task waits for a win.
Two duplicates took 13 and 18 s, perhaps because they read their input from the slow server. Writing only the file would avoid that read. Nothing was run on separate machines.
