# The main job on 400 machines with durable storage

## Questions, written before the runs

1. Where does the main job's time go on 400 workers and 60 chunkservers when MooseFS has the durable settings that the manual requires,
   and what do those settings cost? One machine cannot answer: the number of opens grows with the square of the machines, and
   [a quarter of the size](time-breakdown.md#second-measurement) did not show the problems of the full size.
2. What breaks first with five such jobs, with 8,000 buckets and a full shuffle, and when a quarter of the workers and the driver are lost? A quarter of the machines should suffice.

Expected: the durable master applies 450 to 900 changes a second, and the job makes about 100,000, so it takes at least two minutes,
most of them in the key stages.

## Method

| | |
|---|---|
| Machines | Virtual: 400 workers of 2 cores, 60 chunkservers of 4, and a master and a driver of 8. Traffic passes through tunnels that use those cores, with round trips of 2 ms or more. Processor speeds vary by up to a factor of two, and the hosts took 8 to 18% of the cores' time. |
| Storage | MooseFS with two copies and default client caches. Before each run the page caches are dropped and every mount is restarted, so no run inherits open files. |
| Durable | The settings of `tools.moosefs --durable`. The master's log is on a disk that syncs in 1 ms, which gives 800 to 1,400 changes a second. The chunks are on a larger one that syncs in 0.2 ms. |
| Input | `generate:3200:30000`: 96 million pages of 176 GB in 800 directories, 5% with one URL, and 800 blocklist files. The job writes 109 GB. Twice as much would fit the disks for one run, but not for alternating runs, because MooseFS frees space slowly. |
| Check, limit, slots and commands | As in [the first measurement](time-breakdown.md#method). The master's change log gives the changes. |
| Noise | The previous run's chunks are deleted meanwhile, which adds up to 3,600 changes. |

## Before: commit d6eccb12

**The durable settings doubled the job's time, from 63.2 to 119.7 s.** That is 5.7 times the limit of 21.0 s, and 2.9 times a durable plain copy (41.0 s).
One run each, with seed 52901. Both outputs were exact.

| Phase, durable | Tasks | Machines | Start | 50% | 90% | Last | Not durable: tasks, start, last |
|---|---|---|---|---|---|---|---|
| Submission (listing 5.5) | | 1 | 0.0 | | | 7.9 | 0.0, 3.6 |
| Snapshot of the pages | 29 | 29 | 8.3 | 23.0 | 23.3 | 23.4 | 29, 3.7, 4.7 |
| stage1: the blocklist's keys | 17 | 17 | 19.7 | 32.1 | 33.4 | 33.7 | 50, 4.7, 9.4 |
| stage0: the pages' keys | 27 | 27 | 24.2 | 44.6 | 48.5 | 51.7 | 188, 4.9, 13.2 |
| stage2: selects the rows | 63 | 63 | 51.8 | 65.0 | 67.4 | 68.0 | 100, 13.2, 23.5 |
| The two retained runs | 84 | 84 | 52.0 | 61.8 | 63.6 | 66.5 | 191, 13.4, 23.9 |
| Merge of the positions | 81 | 81 | 68.1 | 71.9 | 72.2 | 72.6 | 60, 23.6, 26.6 |
| stage3: fetches and writes | 800 | 400 | 72.7 | 102.0 | 109.7 | 118.4 | 1,600, 26.6, 61.1 |
| Last check and commit | | 1 | 118.4 | | | 119.5 | 61.7, 63.0 |

| % of all slots, up to the 90% point | Computing or runnable | Reading | fsync | Metadata and checksum queries | Lost attempts | Idle |
|---|---|---|---|---|---|---|
| Durable | 5 | 0 | 11 | 8 | 1 | 75 |
| Not durable | 9 | 7 | 21 | 3 | 2 | 58 |

An open took 229 ms at the median and 2.8 s at p99, a create 420 ms and 2.9 s, and an fsync 9.5 s and 29 s. The master's disk was busy 71% of the time,
and it answers no request during a sync. The last tenth of the machines ended stage3 10.7 s late, in fsync: 15 of the 60 chunkservers wrote at half speed.
Workers sent 5 GB/s for 22 s, and then 0.3 GB/s for 20 s.

| 54,300 changes of the durable run | |
|---|---|
| Output files, 15 each | 12,400 |
| Write probes of workers whose tasks waited | 12,300 |
| Opens of inputs: a snapshot, a scan and a fetch on three mounts | 11,500 |
| Exchange files, of which 8,200 are opens | 9,700 |
| Chunks of the previous run | 3,700 |
| A permit for each link | 1,600 |
| Task records | 1,700 |
| The job's specification and plan, opened by every mount | 800 |

**Wrong guesses.** I expected 100,000 changes, mostly opens of exchange files. The run without durability had them (52,600 of 108,500), but the durable
one's scheduler saw slow opens, and avoided them by scanning on 27 of 800 slots. Nobody had thought of the probes: a slow master made tasks wait, and each waiting worker then added to its load.

### Pushed until it broke

100 workers and 15 chunkservers, durable, with a quarter of the input (seed 7741). One run each. A plain copy took 27.7 s, and the limit was 17.5 s.

| Run | Seconds | Changes | Outcome |
|---|---|---|---|
| The job | 43.5 | 22,400 | Exact |
| A quarter of the workers and the driver paused, 3 s into the last stage | 58.7 | 21,300 | Exact. The last stage took 31.9 s instead of 24.9, and the submission 6 s more for another reason, before the fault. |
| Five variants at once, which write twice as much in all | 74.6 | 41,600 | Exact. Four reused the first one's keys. |
| `--buckets 8000 --late-materialization off` | Not finished in 240 | 169,100 | **It filled the storage** during the compaction. The shuffle, its merge level and 8,003 small output files were all still held. Those files cost 91,000 of the changes. |

## Half the size, with the first changes

**Question, written before the run.** Bundles make each fetch task read a slice of every producer's chunk, and pacing relies on the master to avoid slow
chunkservers. Both have only run in models, and their cost grows with the machines. Do they gain on 200 workers and 30 chunkservers?

**Answer.** The changes fell to a quarter of the full size's, but the job still took 70 to 78 s (commit 24fa74cb, seed 3319, all exact). The run ended before its plain copy, so it has no limit.
The driver's host took a quarter of its cores, which probably explains a submission of 6 to 8 s.

| Seconds | Job | Snapshots | Scan: median machine, last | Selection | Last stage | Changes |
|---|---|---|---|---|---|---|
| With [paced writes](write-pacing.md) | 77.7, 70.4 | 4.4, 4.4 | 6, 12; 8, 14 | 8.2, 5.9 | 42.5, 37.4 | 13,100, 14,700 |
| Without | 69.9 | 3.4 | 5, 13 | 7.3 | 35.2 | 13,600 |

- Bundles worked: the master now binds only during the snapshots.
- Pacing lost, and was removed.
- The scan's files of 20 MB waited 5 to 9 s in fsync while the prefetch read 5 GB/s, and their duplicates started late. The prefetch now waits for the scan.
- The scan used 40 of the 200 machines, and now has more tasks. One master's rate was measured as 375, 750 and 1,500 changes a second, so the price now has only two values.

## After

**Question, written before the run.** What do all changes gain at the full size, does the prefetch pay for itself there, and what does the loss of a quarter of the workers and the driver cost?

**Question, written before the run.** Does the full shuffle with 8,000 buckets, which filled the storage of 100 workers, finish now?
