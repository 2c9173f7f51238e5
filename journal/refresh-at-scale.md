# Night 30 at 200 TB

**Problem.** A refresh should make at most 2 million opens, and take 15 minutes on disks and 4 on NVMe. Only six synthetic
nights had been run, and their invented results never rewrote a table file. [Performance](../docs/performance.md#capacity-model)
has the figures. An aged table misses all three goals.

## Reaching night 30

| Option | Result |
|---|---|
| Thirty jobs | Two to three minutes each; not run |
| Invented run records and log entries | Not built: they could differ from what jobs write |
| **Eleven real jobs, three of which apply several nights' changes** | 35 minutes. The steps put the compaction of the largest runs on night 27, where a quarter of masked rows would put it in thirty jobs. The small runs differ, and the log has 11 versions. |

Night 25 still scans the files of a four-night step, and made 3.92 million opens. Nights 2 to 30 ran on tmpfs, because cleaning
up after night 1 took over three minutes on the disk.

## Opens

| Thousands | Night 27 | Night 30 |
|---|---|---|
| Snapshots and scans | 47 | 45 |
| Merging the scans' files | 414 | 412 |
| Compacting runs | 55 | |
| Comparison | 73 | 139 |
| Two stages that divide the difference into added and stale rows, each with its own merge level | 1,104 | 1,105 |
| Added rows: two merge levels and the fetch | 243 | 243 |
| Stale rows: one merge level | 340 | 331 |
| Table update, which opens each of about 600,000 deletion vectors | 940 | 957 |

**Built:** a compaction now merges the scan's files first. Night 27 had 15,700 compaction tasks. By the task counts, opening
512 or 625 scan files in each would have cost 8.9 million opens, or a merge level over 6 TB; the old code was not run on that
night. Now a compaction night has about as many opens as any other. With this path forced for every compaction, 120 simulated
schedules and 8 sequences of random nights found no violation.

**The wrong guess** was that compactions cause the excess. The difference does: it holds every deleted row that a table file
still has. That levels off at a quarter of the live rows, twelve times a night's deletions, and all of it passes through
three merge levels. Not built:

- One merge level for both readers of the difference would save 0.3 million opens.
- Reading all deletion vectors of one file through one descriptor would save up to 0.6 million.
- A difference without earlier deletions would return those stages from 3,000 tasks to night 2's 400 to 600. But the
  comparison would need the deletion vectors by key, to restore rows.

The table also gains 12,000 files a night, because each slot writes one of 200 MB. Night 30 has not levelled off.

## Attempts that no counter showed

The disk-bound job made 1,040,494 attempts for 591,292 tasks, with no failure, 264 duplicates and 99,672 splits. Five jobs with
shared reads made 195,000 attempts for 22,800 commits, and committed almost nothing for 80 s. Heartbeats that had waited in the
driver's queue made running attempts look absent; their results were dropped, and the new attempts lengthened the queue.
Commit 4299ce2 ended that for the five jobs. The disk-bound job was not repeated, so its cause is inferred. The benchmark now
reports such attempts as lost.

## The model

No parameter was adjusted after seeing a prediction. Key CPU is fitted per exchange byte, because that fits both the first
refresh, which scans the table's identities, and later ones. On disks, night 30 would still take 14.6 minutes without any open:
it reads 10 TB of exchanges and state, and writes 2.6 TB of new rows at a quarter of the read rate. The synthetic exchanges may be
too large: night 30 reads 5.2% of the input's bytes from them, and the later refreshes on 50 workers read 3.6%.

The rewritten share comes from `benchmarks.refresh` with a window of 50 days: 1.3% of the live rows over nights 10 to 34, 0.9% over
nights 10 to 57, and 3.0% at most, without the purge. The synthetic nights, with their scattered deletions, rewrote 2.3% to 2.6%.
