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

**Answer.** The job took 85 to 100 s instead of 100 to 161 s. **That is 4.1 to 4.9 times the limit, so the goal of 2 is missed.** The gain lies before the last stage, which
now starts after 33 to 37 s instead of 59 to 104 s. All outputs were exact.

The cluster was a new one, with seed 68113, and the master had the `CS_HEAVY_LOAD_*` settings in every run. The runs are in their order, and 60cb3c34 ran before its rebase onto unrelated fixes. A plain copy took 47.6 s
(its median machine 32.0 s; new code was being copied to the machines meanwhile), which gives a limit of 20.6 s.

| Run | Seconds | Over the limit | Last stage starts | It takes | Idle slots, % | Changes, without chunk deletions |
|---|---|---|---|---|---|---|
| 1e0abd6e | 99.0 | 4.8 | 36.5 | 60.3 | 60 | 29,600 |
| The same without the prefetch | 100.2 | 4.9 | 33.8 | 64.4 | 60 | 31,200 |
| d6eccb12 | 127.2 | 6.2 | 58.5 | 66.5 | 71 | 65,900 |
| 60cb3c34, which [repeats the tail sooner](#the-tail) | **85.2** | 4.1 | 32.8 | 49.2 | 55 | 27,500 |
| d6eccb12 | 99.6 | 4.8 | 59.8 | 37.8 | 70 | 61,900 |
| 60cb3c34, with a quarter of the workers and the driver paused at 50 s | 112.3 | 5.4 | 57.8 | 52.6 | 65 | 32,600 |
| d6eccb12 | 160.6 | 7.8 | 104.0 | 53.8 | 73 | 58,200 |

The three new runs differ in code or settings, and the old commit's own runs differ by 61 s, so only the gain before the last stage exceeds the noise.
The prefetch gained nothing here. It stays, because one pair of runs cannot show a difference of a few seconds.

**The fault missed the peak.** That run's scan started at 29 s instead of 11 s, before any fault, so the pause came as the positions were merged.
The whole last stage then ran on 300 machines, and the job took 64 s from the selection's end, against 55 s. The ratio of the whole jobs, 1.32, is therefore not the fault's cost.

The run of 85.2 s:

| Phase | Tasks | Machines | Start | 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Submission (listing 3.0) | | 1 | 0.0 | | | 4.6 |
| Snapshot of the pages | 169 | 169 | 4.6 | 10.2 | 10.5 | 10.8 |
| stage1: the blocklist's keys | 29 | 29 | 11.2 | 17.3 | 19.8 | 20.6 |
| stage0: the pages' keys | 169 | 169 | 11.2 | 16.0 | 18.6 | 20.5 |
| stage2: selects the rows | 86 | 86 | 20.7 | 26.5 | 26.9 | 30.2 |
| The pages' retained run | 50 | 50 | 20.7 | 38.6 | 41.3 | 42.3 |
| Merge of the positions | 71 | 71 | 30.3 | 31.8 | 32.3 | 32.8 |
| stage3: fetches and writes | 800 | 399 | 32.8 | 62.3 | 72.7 | 82.0 |
| Commit | | 1 | 82.0 | | | 85.1 |

Up to the 90% point, 8% of the slots computed or were runnable, 5% read, 21% waited in fsync, 8% for metadata or checksums, 3% ran lost attempts, and 55% idled.
An open took 81 ms at the median and 1.4 s at p99, and an fsync 8.7 s and 27 s. The last tenth of the machines ended stage3 14 s late, and 39 of their 40 tasks had been repeated.

### The tail

In the first run, a fifth of the last stage's tasks waited in fsync for 28 s while the storage wrote a tenth of its rate. Their duplicates took 5 to 9 s, but nearly all started
8 s or more into that tail: the scheduler expected a duplicate to take as long as the mean task, which had shared the storage with 799 others.
In a wave of 128 tasks or more it now expects twice a task's CPU time.

| `benchmarks.write_tails` (a model), with the load settings | Equal servers | Two slow | One very slow | 15 slower | All unequal |
|---|---|---|---|---|---|
| Before | 20 s | 31 s | 30 s | 45 s, +2% bytes | 60 s, +16% |
| After | 20 s | 29 s | 28 s | 44 s, +16% | 57 s, +22% |

In the one real run, 33 of 47 duplicates won, against 18 of 57. But fewer tasks were slow in it, and the old commit had the shortest last stage of all, so **the gain is not shown**.

### The full shuffle

On 100 workers, `--buckets 8000 --late-materialization off` now commits exact rows after 153.7 s (430abb9f, one run), with 174 last tasks, no merge level and 53,300 changes.
Although all 425 files were appended to bundles, the master logged 39,000 first opens, and the job was reported as `stalled` several times while they waited.
[The cause](bugs/bug-large-exchange-files-bypass-bundles.md) was found later, and [a later run](sustained-load.md) took 102.5 s.

### One machine

Nothing was lost on one machine with a local disk. The commits alternated on 8 cores of an idle machine, with 4.9 GB and checked outputs (`benchmarks.crawl` and `refresh_versions`).

| Seconds | d6eccb12 | 2edb16a8 |
|---|---|---|
| The main job | 8.94, 8.47, 8.33 | 8.58, 8.16, 7.70 |
| A table's first night | 9.68, 8.75, 8.61 | 9.34, 8.74, 8.57 |
| Its refresh | 1.83, 1.67, 1.73 | 1.99, 1.69, 1.58 |

## What stands in the way

Of the 64.6 s between the best run and the limit:

| Seconds | Where | Measurement | What would remove it |
|---|---|---|---|
| 4.6 | Submission | One client lists 800 directories in 3 s. | [More mounts](submission-round-trips.md#what-stands-in-the-way) |
| 6.6 | Snapshots | 4,000 first opens at the master's rate, with a median task of 5.5 s | Larger input files. Each must be opened once. |
| 21.6 | Three serial key stages | Their median tasks take 4.3, 5.7 and 1.4 s, and the rest are tails. Four fifths of the slots idle. | Fewer barriers. No row can be written before all keys are compared. |
| 8 | The last stage's start | Writes reach 4 GB/s only after 8 s, while the master applies the opens and creates of 800 tasks. They then hold 4.2 to 5.2 GB/s. | Fetching where the scan ran, which needs a scan on every machine |
| 20 | Its tail | The hosts took 0.2 to 2.5 of a chunkserver's 4 cores. The last server to finish lost the most, and wrote 3.2 GB against a median of 4.7. The copy's tail was 16 s. | Control over the placement of chunks, which a MooseFS client lacks |
| 3.2 | Commit | It reads 64 footers, and makes three serial writes. | Decisions as symbolic links, which changes a format |

A plain copy itself needs 2.0 to 2.3 times the limit on these machines, so no job could meet the goal here without beating the copy. The job takes 1.8 to 2.1 times the copy, against a goal of 1.1.
The first 33 s should grow little with the input for each machine, except for the opens. That was not measured.

| Other goals | Goal | Result |
|---|---|---|
| Idle slots up to the 90% point | 30% | 55%. The key stages write only 6.7 GB in 22 s, and a wider scan did not remove their tails. |
| Loss of a quarter of the workers and the driver at the peak | 1.3 times | Not shown at this size, as explained above. [100 workers](sustained-load.md) gave 0.99, as the ratio of three runs' means. |
| Changes of a task | 8 | [8 with one small file](metadata-changes.md), and 13 for an output file of three chunks. The whole job made 19 for each task, against 52, with the opens of its inputs. |
| Space of large intermediate files | Free within two minutes | 61 and 147 s on [one idle machine](cleanup.md#space-of-removed-files). Not shown [beside jobs](sustained-load.md), where the disks freed 1.5 GB a second at best. |
| Mounts that time out | Never | None of 100 did in [14 minutes](sustained-load.md). Not shown for 400. [Bursts remain possible](bugs/bug-release-bursts.md). |
| Synthetic busy slots, for 100 jobs and for 64,000 slots | 80% | [64% and 62%](idle-slots.md#what-stands-in-the-way) |
| Synthetic commit of 200 TB | 5 s | [11 s on a loaded machine](submission-round-trips.md#what-stands-in-the-way) |

**Wrong guesses.** I expected the job's time to follow its changes. They fell by more than half, and the model of [the layouts](first-opens.md#results) predicted 41 to 44 s,
but it has neither slow chunkservers nor stolen cores, and those now make the tails of every stage.
