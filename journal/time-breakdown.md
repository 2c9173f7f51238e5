# Where the main job's time goes

The first measurement had 400 workers. [The second](#second-measurement) compares its commit with the later fixes on 100.

## Question

Speed work so far followed stage times and models. On 400 compute and 60 storage machines, are the machines busy, is the
time in the tail, or do they wait, and for what? Do [groups or merge levels](exchange-on-machines.md) win there?

Expected beforehand: the last stage runs near a plain copy, the key stages wait for the metadata server, and the tail is a fifth of the job.

## Answer

**They wait.** The job took 137.5 s, 6.8 times the limit and 1.5 times a plain copy. Up to the 90% point, slots computed 3% of the
time, waited for storage 29%, and were idle 67%. The last stage, which waits in fsync for the slowest chunkservers, is 39% of the job,
and another 30% is the listing and the commit, on one machine. The scheduler is no limit.

## Method

| | |
|---|---|
| Machines | Virtual: 400 workers of 4 cores, 60 chunkservers of 6, and a master and a driver of 8. Traffic passes through tunnels, with round trips of 3 ms or more. The hosts took 7 to 31% of the cores' time ("stolen"). |
| Storage | MooseFS with two copies, default client caches, and cold page caches |
| Input | `generate:3200:30000 --seed 4817`: 96 million pages of 176 GB, 5% with one URL. That is a thousandth of 200 TB, so fixed costs weigh far more. The generator writes 1,600 directories of two files, and 1,600 blocklist files. |
| Job | `examples/clean.sql` at 2ac55e4e, traced. It writes 109 GB. One run of each kind. |
| Check | The row count and the sum of row hashes equal those that plain DuckDB computed from the generator's rows. |
| Limit | **20.3 s:** the bytes that a plain copy wrote, at the rate of its best five seconds (6.0 GB/s). The copy itself took 90.2 s, and its median machine 37.0 s, so the servers may not sustain that rate. The codecs alone need 1.0 s. |
| Slots | Each executor's threads are sampled 20 times a second, and a blocked one is classified by its system call and file. The mount buffers writes, so sending shows as fsync. |
| Commands | `benchmarks.machine_scaling --trace-directory` on every machine, then `benchmarks.time_breakdown --results`. Alone, the second runs the job on one machine. |

## The default job

Seconds since the submission at which that share of the phase's machines had finished. stage0 and stage1 scan the keys of the pages and the
blocklist, stage2 selects the rows, and stage3 fetches and writes them. The clean-up had not ended when the driver was stopped, after the output check.

| Phase | Tasks | Machines | Start | 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Submission (imports 0.4, other 0.2, storage calls 0.6, listing 14.9, planning 1.0) |  | 1 | 0.0 |  |  | 17.1 |
| snapshot0 | 29 | 29 | 17.4 | 18.6 | 19.1 | 20.4 |
| snapshot1 | 20 | 20 | 17.5 | 18.4 | 18.8 | 18.9 |
| stage1 | 100 | 100 | 19.2 | 21.5 | 22.2 | 24.8 |
| stage0 | 400 | 377 | 21.0 | 24.7 | 33.3 | 36.4 |
| stage0-run-merge0-1 | 1235 | 394 | 36.5 | 42.1 | 42.7 | 43.4 |
| stage0-run | 400 | 400 | 43.4 | 47.6 | 48.2 | 50.5 |
| stage2 | 120 | 120 | 50.7 | 53.5 | 54.3 | 56.4 |
| stage1-run | 200 | 200 | 51.2 | 53.5 | 54.1 | 55.0 |
| stage3-merge0-1 | 50 | 50 | 57.4 | 58.2 | 59.2 | 59.9 |
| stage3 | 1603 | 400 | 59.9 | 94.1 | 104.5 | 113.1 |
| Commit |  | 1 | 113.3 |  |  | 137.3 |
| Clean-up |  | 1 | 137.3 |  |  | not seen |
| The client has exited |  | 1 |  |  |  | 137.5 |

An idle slot waits for the driver while no task runs, or while a task of a begun stage has not started. Otherwise it waits at a barrier.

| % of all slots, up to the 90% point | Job | stage0 | stage0-run-merge0-1 | stage0-run | stage2 | stage3 |
|---|---|---|---|---|---|---|
| computing | 3 | 3 | 2 | 3 | 5 | 5 |
| run queue | 1 | 1 | 1 | 1 | 1 | 1 |
| input read | 2 | 1 | 0 | 0 | 0 | 5 |
| exchange read | 1 | 0 | 4 | 3 | 4 | 0 |
| write | 1 | 2 | 0 | 0 | 0 | 2 |
| fsync | 17 | 8 | 10 | 13 | 4 | 35 |
| metadata | 7 | 6 | 43 | 47 | 15 | 1 |
| checksum query | 1 | 1 | 4 | 7 | 0 | 1 |
| local disk | 0 | 0 | 0 | 0 | 0 | 0 |
| other | 0 | 0 | 1 | 0 | 0 | 0 |
| lost attempt | 1 | 4 | 0 | 0 | 0 | 0 |
| idle: submission | 17 | 0 | 0 | 0 | 0 | 0 |
| idle: driver | 2 | 1 | 1 | 1 | 1 | 1 |
| idle: barrier | 48 | 73 | 34 | 24 | 69 | 49 |

| Machines, up to the 90% point | Count | Cores | Busy, % | MooseFS, % | Supervisor or driver, % | Stolen, % | Disk busy, % | GB/s in | GB/s out |
|---|---|---|---|---|---|---|---|---|---|
| compute | 400 | 1603 | 9.4 | 1.3 | 0.5 | 8.1 | 0.3 | 2.0 | 1.2 |
| storage | 60 | 361 | 24.0 | 12.6 | 0.0 | 17.7 | 5.3 | 2.5 | 3.4 |
| master | 1 | 8 | 15.2 | 4.8 | 0.0 | 22.1 | 0.0 | 0.0 | 0.0 |
| client | 1 | 8 | 11.9 | 1.4 | 2.7 | 12.2 | 0.0 | 0.0 | 0.0 |

The trace counted the groups' local files among the opens and reads, which is now corrected. The first two rows therefore omit calls that took less than a round trip.

| Request | Count | Median, ms | p99, ms | Slowest, ms |
|---|---|---|---|---|
| open, of those over 1 ms | 113630 | 210.0 | 3080.0 | 6730.0 |
| read, of those over 1 ms | 273736 | 18.6 | 1300.0 | 10400.0 |
| create | 8034 | 44.2 | 2180.0 | 3080.0 |
| write | 33596 | 4.6 | 1000.0 | 4360.0 |
| fsync | 8033 | 648.0 | 34900.0 | 49400.0 |
| checksum query | 6855 | 210.0 | 917.0 | 4360.0 |
| link | 2052 | 26.3 | 201.3 | 459.0 |
| dispatch round trip | 3007 | 9.9 | 40.7 | 97.0 |
| scheduler event | 5488 | 0.3 | 10.6 | 46.2 |
| task of stage0 | 400 | 3440.1 | 14697.3 | 15386.3 |
| task of stage0-run-merge0-1 | 1235 | 5209.0 | 6447.5 | 6793.5 |
| task of stage0-run | 400 | 4193.9 | 6636.4 | 7083.0 |
| task of stage2 | 120 | 2768.4 | 5206.1 | 5744.6 |
| task of stage3 | 1603 | 19609.9 | 47335.9 | 53112.8 |

Why the last were last: their last tasks against those of the middle machines. No machine failed, and neither more work nor a slower processor explains a tail.

| Machines | Seconds late | Later start | More bytes | Slower CPU | Longer waits | Mostly for | Repeated tasks |
|---|---|---|---|---|---|---|---|
| stage0, last tenth | 10.0 | 1.8 | 0.0 | -0.1 | 8.2 | metadata | 13 of 38 |
| stage0, last | 11.6 | -0.2 | 0.0 | 0.0 | 11.7 | metadata | 0 of 1 |
| stage0-run-merge0-1, last tenth | 0.9 | -0.0 | 0.0 | 0.0 | 0.9 | metadata | 0 of 40 |
| stage0-run-merge0-1, last | 1.3 | -0.0 | -0.0 | 0.1 | 1.3 | metadata | 0 of 1 |
| stage0-run, last tenth | 1.6 | 0.0 | 0.0 | 0.0 | 1.6 | metadata | 0 of 40 |
| stage0-run, last | 2.8 | -0.0 | -0.0 | -0.0 | 2.8 | metadata | 0 of 1 |
| stage2, last tenth | 1.3 | 0.0 | -0.0 | 0.4 | 0.9 | exchange read | 3 of 12 |
| stage2, last | 2.9 | -0.0 | -0.0 | 0.8 | 2.2 | exchange read | 1 of 1 |
| stage3, last tenth | 13.7 | 0.0 | 0.1 | 0.0 | 13.5 | fsync | 0 of 40 |
| stage3, last | 19.5 | -0.1 | 0.4 | 0.1 | 19.1 | fsync | 0 of 1 |

## Groups and levels

| Options as in [the small comparison](exchange-on-machines.md) | Wall seconds | Submission | Key stages | Last stage, 50%, 90% and all | Commit | Opens | The pages' keys |
|---|---|---|---|---|---|---|---|
| Default | 137.5 | 17.1 | 39.5 | 34, 45, 53 | 24.0 | 83,818 | 400 scan groups, a level of 1,235 tasks, 400 groups |
| Groups | 148.6 | 41.4 | 26.3 | 29, 42, 65 | 13.7 | 23,950 | 200 scan groups, a level of 98 groups, 100 groups |
| No groups | Over 170 | 33.9 | 56.0 | 26, 44, 65 | Over 14 | 26,529 | 26 scan tasks, 6 merge tasks |

The options do not affect the submission or the commit, so those columns show the noise. **This does not decide between groups and levels.** The
third run formed no level for the pages: `limit_retained_scan_count` left it 26 tasks on 1,600 slots, 98% of which idled for 45 s. My timeout then
ended it during the commit, which I was slowing with `strace`, so it has no checked output. The defect in item 4 below
accounts for about 10 of the 13 s between the first two runs' key stages.

Not run, because each run took three times as long as on the small cluster: a second default run, the refresh, and the loss of workers.

## What to fix, by seconds of the default job

1. **The last stage waits for single chunkservers (33 s above the limit, 19 after the median machine).** It is one wave of 1,600 tasks, each of which
   writes one file of one or two chunks. In the two later runs each server received 3.6 to 4.9 GB, at 59 to 213 MB/s. The slow ones differed between the runs (correlation 0.03),
   and their disks were under 10% busy, so this may be the hosts' doing. The plain copy has the same tail. Half of the slots idled meanwhile, yet no task
   of the last tenth was repeated in any run: a task in fsync reports full progress, so it is slow only after three times the median duration, or about 55 s.
   Such tasks are now [repeated](slow-writes.md).
2. **The commit (24 s).** With 3 ms round trips on one machine, its check for late writes took 9.1 to 9.7 s for these 1,600 directories and 0.4 s for one.
   Two thirds of that is a serial `resolve` of each directory. e3eccdf1 has since removed the check from the commit. I did not explain the other 4 to 15 s.
3. **The listing (15 to 37 s, with every slot idle).** The client lists each directory and reads its files' metadata twice. On one machine one such pass took 4.7 s for
   1,600 directories and 0.4 s for one. Input under 30 s old adds a sleep of 2 s.
4. **Reporting a hot key's value (10 s of stage0's tail). Fixed.** Every task that finished before the first had left its marker appended the value to one file, and MooseFS
   serializes those appends. 163 subtasks on 75 machines were blocked in writes and metadata calls for 3 to 12 s, and a group's load writes no other shared file. Now the creator of the marker appends. With 96 callers on 24 local mounts and 3 ms round trips,
   the last returned after 1.96, 1.85 and 1.64 s before, and 0.07, 0.06 and 0.06 s after. A task that is killed between the two steps leaves the report without that value.
5. **Opens (14 s in two merge stages, with 43 to 47% of the slots in metadata calls).** An open took 210 ms, against 37 ms in the second run, whose two merge stages took 9 s with a quarter of the machines.
   The master's process used half a core, but its host took 3 to 4 of its 8 cores just then. The price of an open should follow its measured time.
6. **Five serial key stages that each leave a quarter or more of the slots idle.** stage2 ran 120 tasks on 1,600 slots, and started only after the retained run was merged.
7. **Without groups, key stages get almost no tasks (45 s in the third run).** Their size follows `tail_task_bytes`, which is one lookup time at the driver's start, times 6.25 for 1,600 slots.

No limit at this size: the driver (a fifth of a core, and 10 ms for a dispatch round trip), the workers' processors, and the disks.

Items 5 to 7 led to [measuring the storage](open-price.md#measuring-the-storage).

The default run reported 97.6 GB of input, and the others 178.8. A task counted prefetched bytes only if its range equalled the predicted one, and most tasks of that run lacked about 50 MB. Any overlap now counts.

## Smaller clusters

| | Seconds | Copy, and at its peak rate | Computing | Run queue | fsync | Idle at a barrier | Submission and commit, s |
|---|---|---|---|---|---|---|---|
| One machine: 8 workers of 2 cores, 3 GB, one copy | 12.3, 8.8, 10.2 | 1.8, 1.8 | 29 to 42% | 21 to 36% | 1 to 2% | 11 to 16% | 4.4, 2.6, 2.6 |
| 13 virtual workers and 2 chunkservers, 7.6 GB | 32.3 | 22.9, 18.0 | 9% | 2% | 56% | 14% | 5.5 |

The one machine was shared with other work, hence its run queue. It is bound by its processors and the clusters are not, so it is a poor guide to what to speed up.
On the 13 workers a refresh took 8.5 s against 39.1 for the first night, and the job took 34.2 s when 4 workers were stopped after 14 s.

**Wrong guesses.** I expected the small cluster to predict the large one, because it had the same ratio of workers to servers. With two servers
every chunk is on both, so it has no storage tail, and its 52 directories hid the listing. I also expected the metadata server to dominate the key stages; it explains about a third.

## Second measurement

**Question.** Six changes followed the first measurement, and none had run on separate machines. What do they gain by phase against 2ac55e4e, and where does the time go now?

**Answer.** The median fell from 36.2 to 29.0 s, or from 3.2 to 2.5 times the limit. The new commit won four of five pairs, but also had the slowest run, so the
means are 34.8 and 33.0 s. Only the commit's gain exceeds the noise. The last stage is now 58% of the job, and writes at about a plain copy's rate.

**This is a quarter of the first size, so 29 s does not compare with 137.5 s.** The old commit itself took 30 to 39 s here. Its opens took 13 ms instead of 210,
and its listing 2 s instead of 15. Most of what the changes address did not occur, and their gain on 400 workers remains unmeasured.

| | |
|---|---|
| Machines | A quarter in the same shape: 100 virtual workers of 4 cores, 15 chunkservers of 6, and a master and a driver of 8. The hosts took 4 to 8% of the workers' time and 6 to 13% of the chunkservers'. Processor speeds vary by up to a factor of two. |
| Input | A quarter, with a new seed: `generate:800:30000 --seed 60293`, 45 GB. The job writes 27 GB. |
| Commits | Old is 2ac55e4e and new is 12122f37. They alternated. Storage, tracing and the check are as above, and all 17 outputs were exact. |
| Limit | **11.4 s**, at the copy's peak write rate of 2.4 GB/s. The copy took 20.1 s before the runs, and 26.8 s after them. |

| Seconds, a quarter of the size | Old | New | Medians |
|---|---|---|---|
| Submission | 2.6, 2.4, 2.8, 5.5, 5.6 | 1.8, 5.4, 2.2, 2.4, 2.9 | 2.8, 2.4 |
| Of that, the listing | 1.6, 1.5, 1.9, 4.2, 4.2 | 1.0, 4.0, 1.3, 1.4, 1.7 | 1.9, 1.4 |
| Snapshots and key stages | 7.3, 7.2, 7.9, 10.3, 9.6 | 6.4, 19.1, 7.5, 7.7, 7.3 | 7.9, 7.5 |
| Last stage | 17.6, 15.5, 23.1, 19.9, 19.6 | 16.8, 21.4, 15.9, 20.8, 16.2 | 19.6, 16.8 |
| Of that, after the median machine | 3.7, 1.9, 7.3, 6.4, 5.2 | 2.9, 6.1, 2.2, 5.0, 2.9 | 5.2, 2.9 |
| From the last task to the client's exit | 4.1, 4.9, 2.4, 2.9, 2.8 | 2.1, 2.5, 2.0, 1.9, 2.7 | 2.9, 2.1 |
| Of that, the commit | 4.0, 4.6, 2.3, 2.7, 2.7 | 0.6, 0.8, 0.5, 0.7, 1.1 | 2.7, 0.7 |
| **Job** | 31.6, 30.0, 36.2, 38.6, 37.5 | 27.1, 48.4, 27.6, 32.7, 29.0 | **36.2, 29.0** |

The changes were not timed singly. By the phase that each affects:

| Change | Gain here |
|---|---|
| The late-write check on workers | The commit is 2.0 s shorter, but the last check starts 1.0 to 1.4 s after the last task, which leaves 0.8 s. |
| Versions read while listing | 0.5 s. Three listings took 4 s, while the hosts took one to three cores of the driver or the master. |
| The hot-key append | None seen: the old runs had no such tail. |
| Layouts priced by measured storage, and the retained run merged beside the fetch | 0.4 s together, within the noise. The merges end before the fetch does, and form no groups now. |
| Repeats of tasks in fsync | 2.3 s of the tail, within the noise. Of 41, 56, 36, 16 and 19 duplicates in the last stage, 24, 51, 16, 3 and 3 won. Workers sent up to 5% more. In the second run the stage ended 7 s before its abandoned attempts. |

The third new run, of 27.6 s:

| Phase | Tasks | Machines | Start | 50% | 90% | Last | Slots computing, in fsync and idle, % |
|---|---|---|---|---|---|---|---|
| Submission | | 1 | 0.0 | | | 2.2 | |
| Snapshots | 25 | | 2.3 | 2.5 | 2.6 | 3.0 | |
| stage1 | 33 | 33 | 2.7 | 3.9 | 4.4 | 5.1 | 10, 4, 82 |
| stage0 | 70 | 70 | 3.2 | 5.1 | 5.8 | 6.4 | 6, 6, 85 |
| stage2 | 91 | 91 | 6.5 | 7.6 | 8.0 | 8.7 | 7, 1, 83 |
| stage3-merge0-1 | 66 | 66 | 8.8 | 9.1 | 9.2 | 9.7 | |
| stage3 | 800 | 100 | 9.8 | 23.5 | 24.8 | 25.6 | 9, 59, 14 |
| The retained runs | 150 | | 15.8 | 22.5 | 22.9 | 23.4 | |
| stage3-check | 1 | 1 | 26.9 | | | 26.9 | |
| Commit | | 1 | 26.9 | | | 27.5 | |

| Other runs of the new commit | Job | Snapshots and key stages | Last stage | Note |
|---|---|---|---|---|
| Groups off | 41.8 | 9.2 | 27.5 | The default formed no group either, so this shows only noise and item 5 below. |
| Groups forced | 34.8, 34.2, 40.5 | 11.2, 12.4, 12.0 | 17.8, 18.9, 23.2 | 8,000 opens instead of 17,000 to 26,000 |
| Delta table, first night | 28.5 | 8.5 | 14.7 | |
| Its refresh, after 2% new files | 15.8 | | | Submission 3.7, tasks 7.8, the last check 1.8, commit 2.3. Workers received 3.9 GB instead of 49. |
| 25 workers cut off from all others, 3 s into the last stage, with 2% more input | 35.4 | 10.8 | 17.7 | Their tasks started again after 2 to 6 s, before the heartbeat timeout. |

**Groups did not win:** they cost the key stages 4.5 s while an open took about 10 ms, so the scheduler was right to form none. A slow metadata server may reverse that.
The partition ended after the commit. The 24 attempts that then reported failed on the removed work directory, and the output still had exactly its 800 files.

### What stands in the way

Of the 17.6 s between the median and the limit:

1. **Storage is nearly unused for the first 10 s.** The output is written only after the submission and four serial steps. Between the first snapshot and the last stage,
   88 to 94% of the slots idled, and the tasks need about 130 CPU seconds, or 0.3 s on 400 slots. Each step lasts as long as its slowest task's reads and fsync.
   This part should not grow with the input, which I did not measure.
2. **The last stage takes 5.4 s more than the limit.** Its workers send 2.0 to 2.2 GB/s against the copy's 2.4, and 2.9 s are its tail. The copy's own tail was 6 s. Only faster storage or fewer bytes would gain much.
3. **The last check and the commit take 2.1 s,** and 4.3 s of the refresh. Most of the check is its wait for late reports of writes.
4. **A slow fsync in a key stage is repeated late (10 s of the 48 s run).** Four tasks of stage0 entered fsync after 1 s and were duplicated after 10 s. The median task took 1.9 s, the duplicates took 1.7 s, and most slots idled.
   Three earlier duplicates had lost. That probably used up the budget of `slow_writes.py`, which is one duplicate plus one for each doubling in a stage of 94 tasks. I did not confirm it, or find which server was slow.
5. **Equal jobs get different task counts.** stage0 had 47 to 94 tasks, and the last stage 400 or 800. The new commit's two default or groups-off runs with 400 took 20.8 and 27.5 s for that stage, and those with 800 took 14.7 to 21.4.
   Two runs do not prove a loss. The likely cause is `tail_task_bytes`, which still follows the lookup time at the driver's start.

Items [3](bugs/bug-late-write-report.md), [4](slow-writes.md#key-stages) and [5](open-price.md#the-size-of-the-last-tasks) have since led to changes, which have not run on separate machines.

No limit here: the workers' processors (17% busy), the master (a fifth of a core) and the driver (an eighth).

**Wrong guess.** The plan assumed that a quarter of the cluster would show the first run's problems. The old commit ran 3.8 times as fast on it, with the same bytes for each machine,
and the plain copy 3.4 to 4.5 times. These runs cannot tell how much of that is the size, and how much the hosts' load.
