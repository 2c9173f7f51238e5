# Night 30 at 200 TB

**Problem.** On nights 2 and 30, a refresh should make at most 2 million opens, with no takeover, no failed attempt and status
within 1 s. The model should give at most 15 minutes on disks and 4 on NVMe. Only six synthetic nights had been run, and their
invented results never rewrote a table file. The first run to night 30 missed the opens and both times.

| Night 30 | First run | Two runs after the changes below |
|---|---|---|
| Opens, millions | 3.23 | 1.69, 1.71 |
| Exchange TB | 12.1 | 9.5 |
| Table files | 610,000, and 12,000 more each night | 229,000 and 227,000, level from night 26 |
| Client's planning, s | 41 | 7, 16 |
| Driver GB | 2.8 | 1.35, 1.37 |
| Model, minutes on disks; on NVMe | 19.1; 6.6 | 14.5, 14.6; 3.7, 3.8 |

Night 2 made 1.60 million opens in both, and the model gives it 15.0 and 14.9 minutes on disks, and 3.4 on NVMe. The runs are of
8a746d2 and 44f550d. [The earlier figures](earlier-measurements.md#capacity-model) have the second. [Compaction nights still miss](#what-still-misses).

## Reaching night 30

| Option | Result |
|---|---|
| Thirty jobs | Two to three minutes each; not run |
| Invented run records and log entries | Not built: they could differ from what jobs write |
| **Eleven real jobs, three of which apply several nights' changes** | 35 minutes at first, now 20. The steps put the compaction of the largest runs on night 27, where a quarter of masked rows would put it in thirty jobs. The small runs differ, and the log has 11 versions. |

Night 25 still scans the files of a four-night step, so the model omits it. The runs use tmpfs, because cleaning up after
night 1 took over three minutes on the disk.

## Opens

| First run, thousands | Night 27 | Night 30 |
|---|---|---|
| Snapshots and scans | 47 | 45 |
| Merging the scans' files | 414 | 412 |
| Compacting runs | 55 | |
| Comparison | 73 | 139 |
| Two stages that divide the difference into added and stale rows, each with its own merge level | 1,104 | 1,105 |
| Added rows: two merge levels and the fetch | 243 | 243 |
| Stale rows: one merge level | 340 | 331 |
| Table update, which opens each of about 600,000 deletion vectors | 940 | 957 |

Before that run, a compaction was made to merge the scan's files first. Night 27 had 15,700 compaction tasks. By the task counts,
opening 512 or 625 scan files in each would have cost 8.9 million opens, or a merge level over 6 TB; the old code was not run on that
night. With this path forced for every compaction, 120 simulated schedules and 8 sequences of random nights found no violation.

**The wrong guess** was that compactions cause the excess. The difference did: it holds every deleted row that a table file
still has. That levels off at a quarter of the live rows, twelve times a night's deletions, and all of it passed through
three merge levels. The changes were measured only together, at 1.54 million fewer opens; the gains below follow from the profile.

| Option | Gain | Decision |
|---|---|---|
| One merge level for both readers of the difference | 0.3 million | Superseded by the next |
| **The comparison writes both position exchanges** (78a9544) | 1.1 million, less the opens of 8,192 producers' files instead of 3,000; 2.6 TB | Built |
| **Fetch and update tasks sized by the table's files** (78a9544) | Each slot had left one file of 200 MB a night | Built |
| **One descriptor for each file of deletion vectors; the client lists them instead of a `stat` for each** (e0f9c8d) | Up to 0.6 million, and planning time | Built |
| A difference without earlier deletions | The update would return from 5,000 tasks towards night 2's 64 | Not built: the comparison would need the deletion vectors by key, to restore rows |

## The driver under load

The first disk-bound job made 1,040,494 attempts for 591,292 tasks, with no failure, 264 duplicates and 99,672 splits. Five jobs with
shared reads made 195,000 attempts for 22,800 commits, and committed almost nothing for 80 s. Heartbeats that had waited in the
driver's queue made running attempts look absent; their results were dropped, and the new attempts lengthened the queue.
Commit 4299ce2 ended that. The benchmark now reports such attempts as lost.

| Cause of delay or memory | Change |
|---|---|
| At the end of a shared scan, each event searched all free workers for each pair of jobs | The search is bounded, and goes by key (2b503c9, 8f1db8a, 46662d1) |
| A split converted a size profile six times. Queued reports made tasks look slow, which caused more splits. | 2b503c9 |
| A commit kept its manifest's objects, and each thread's malloc arena kept its largest arrays | 9b8404b. With the above, the disk-bound job's peak fell from 2.9 to 2.2 GB. |
| The results of 32 concurrent splits ran in one iteration of the event loop, and a status request needs several iterations | Storage results get time slices, like worker messages (0d23e9e) |
| Five listings were decoded at once: compression had put them below the size that takes the lock | A lower threshold (0d23e9e) |

These runs shared 14 cores with other work, at load averages of 76 to 119. The varying load may explain part of
each difference, and no run was made on an idle machine.

| Slowest status, s | Before 0d23e9e | After |
|---|---|---|
| `night-30`, all nights | 0.91 | 0.74 |
| `disk-bound` | 1.55; the benchmark's timeout of 30 minutes, now 60, ended it during its commit | 1.14 in a run stopped after 7 minutes to raise that timeout; 0.99 |
| `five-jobs`, while the jobs load | 1.21 | 0.74 |
| `five-jobs`, whole run | 1.29 | 1.46 |

`faulthandler.dump_traceback_later` as a probe for slow iterations crashed the driver, probably because it reads frames without
the GIL. A thread that samples `sys._current_frames` worked.

## The model

No parameter was adjusted after seeing a prediction. Key CPU is fitted per exchange byte, because that fits both the first
refresh, which scans the table's identities, and later ones. The synthetic exchanges may be too large: night 30 reads 4.4% of the
input's bytes from them, and the later refreshes on 50 workers read 3.6%. The model adds opens to reads and writes, although they overlap.

The rewritten share comes from `benchmarks.refresh` with a window of 50 days: 1.3% of the live rows over nights 10 to 34, 0.9% over
nights 10 to 57, and 3.0% at most, without the purge. The synthetic nights, with their scattered deletions, rewrote 2.3% to 2.6%.

## What still misses

| Miss | Profile | Options, and why it stays |
|---|---|---|
| Nights that compact runs: 15.7 to 23.9 minutes on disks, up to 4.2 on NVMe. Nights 26 to 30 average 17.3 on disks. | Night 27 writes 6.5 TB of exchanges and runs instead of 0.6, at a quarter of the read rate | Compacting after the commit would return the table at about night 30's time, but a job would own tasks after its end. Compacting a few key ranges each night would level the peak, but needs runs that cover a file for only some keys. Neither was built. |
| Night 30 on disks takes 17.1 minutes with the synthetic nights' own rewritten share of 2.3% | Each percent costs 2.6 minutes | Tolerating more deleted rows slows every reader ([table ageing](table-ageing.md)) |
| The second `five-jobs` run lost at least 65 of 1,055,755 attempts; the count was 0 in the first, and in every other run | None: the benchmark had deleted the driver's log. The count is a lower bound, because it subtracts all duplicates and splits. | Not diagnosed. Late heartbeats on the overloaded machine could cause it, but 0d23e9e is not ruled out. All five jobs committed. |
| `five-jobs` exceeds 1 s for status | It was slowest while threads planned or committed some jobs beside a saturated loop. Of the loop's samples, dispatch has 39%, results 15%, the timer 10% and status 5%; no line has over 2%. | The driver handles over 600 tasks a second here, and tasks of a minute need 213. Answering status from another process would add a process and a copy of the state. |
| `disk-bound` needs 2.16 GB of driver memory, against 2 | 1.82 GB for 592,000 tasks; planning the concatenation and committing add the rest in 50 s | Fewer, longer tasks would lose more work in a failure. Dropping the manifests of committed tasks would make the commit read them again. |
| Every night has a read above 1.3 decoded bytes per needed byte | Night 1: 1.34, in the fetch. Night 2: 1.55, merging the new files' keys. Night 30: 9 and 15, merging stale positions. | Night 28 gave 15.5 and 1.7 in the two runs, so the figure depends on the sampled task; those of rewritten files have narrow key ranges. The exchange has about 0.08 TB, so even a factor of 15 throughout would add under half a minute on disks, which the model omits. Smaller blocks for it were not tried. |

The last four made the benchmark exit with 1. This page once said that its limits were unchanged, which was wrong: 0c571ce had
raised the limit on the event loop's delay from 0.25 to 1 s, and with 44f550d the timeout per job from 900 to 3,600 s. Both are
restored, except for the timeout of `disk-bound`, which is new and whose fetch alone is scaled to 793 s. So every run above also
misses the limit on the delay. In the second run, planning grew from 5 to 16 s over
nights 25 to 30. The probable cause, not confirmed, is that the benchmark kills the driver 5 s after each job, while it may still be writing a checkpoint.

The scenarios for whole rows, bucketed output, 100 million row groups, 500 TB and a killed driver were not repeated. Earlier, three runs
of the first three had delays of at most 0.51 s, status within 0.69 s and at most 1.82 GB, and whole rows made 62.5 million opens.
[The bounded driver](bounded-driver.md) has the other two.
