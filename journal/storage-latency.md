# Round trips to storage

**Problem.** On virtual machines with MooseFS and round trips of 3 ms, the main job is 77 and 55% efficient on 8 and 16
machines, because about 14 s do not shrink ([scaling over machines](machine-scaling.md)). No virtual machines were
available for this work, so **every figure here is emulated**, and none replaces those efficiencies.

## The emulation

`benchmarks/storage_latency.py` runs MooseFS on one machine, with a mount for each of 16 workers. The kernel has no netem,
so a TUN relay delays every packet. The input has the real job's files and row groups and 1/250 of its rows, and the
driver's size thresholds shrink by the same factor. The job then makes 60,000 metadata requests, against 68,000 on the
virtual machines, and spends about 9 s outside its last stage, against 14 s.

It omits bandwidth, almost all compute and uneven machines. Its exchange files are small enough to be read whole, and its
output files are read back, because they are under 1 MiB. So it favours any change that trades compute for round trips.

On six cores of a busy machine the same job took 37 to 43 s, mostly waiting for a core. Only request counts are usable there.

## What a call costs

With a round trip of 20 ms, 32 threads and 64 files in one directory, through one mount:

| Call | Milliseconds per file | Meaning |
|---|---|---|
| `link` into one directory | 44 to 50 | A lookup and the link, both under the kernel's lock of the directory |
| The same with a directory descriptor, or with the source already looked up | 44, 46 | No gain |
| `link`, then read the footer by the new name or by the old one | 50, 44 | Only the new name proves that the link exists, so it stays |
| First `stat` of a name | 22 | First lookups in one directory are serial, whatever the thread count |
| Repeated `stat` | 2.4 | Revalidations run in parallel |

## Each change

32 idle cores, three rounds. Each tree is commit e9ab07c plus changes that act on different phases. The unchanged tree ran
first in each round and is the slowest even in phases that no change touches, so C is the fairer control for the stages.

| Tree | Wall seconds | Submission | Snapshot and key stages | Last stage | Requests |
|---|---|---|---|---|---|
| Unchanged | 12.57, 11.95, 11.42 | 2.17, 2.12, 2.00 | 4.36, 4.02, 3.80 | 3.40, 3.15, 3.01 | 60,500 |
| A: fewer requests per open; size estimates | 10.93, 10.32, 10.55 | 1.72, 1.73, 1.72 | 3.62, 3.39, 3.52 | 2.93, 2.68, 2.74 | 48,000 |
| B: sizing for free slots; concurrent submission | 11.41, 11.45, 10.96 | 2.06, 2.05, 1.91 | 3.68, 3.75, 3.54 | 3.07, 3.05, 2.92 | 56,800 |
| C: one merge wave; concurrent load | 11.69, 11.37, 11.39 | 2.10, 2.05, 2.00 | 3.87, 3.79, 3.81 | 3.10, 2.93, 3.01 | 60,300 |
| D: fewer requests per open; opening in advance | 10.95, 11.14, 10.92 | 2.15, 2.14, 2.04 | 3.46, 3.54, 3.48 | 2.74, 2.82, 2.78 | 48,600 |

The commit took 2.5 to 2.7 s in every run.

### Kept

| Commit | Change | Gain by itself | Cost |
|---|---|---|---|
| dfa9650 | Input files are opened as descriptors, since each file object calls `fstat`. Buffered reads stop at the end of the file, beyond which FUSE asks for the size. | 0.55 s in the stages; 4,000 `getattr` requests instead of 15,600 | None found. `os.open` accepts a directory, which `FileIO` refused, so the snapshot of a text file now checks that. |
| 9cb1c0a | The planner reads its sample of footers on threads, and calls `stat` relative to their directory | 0.4 s of submission | Changing DuckDB's thread count takes up to 5 ms per source, also on a local disk |
| 906f5f3 | DuckDB reads ahead in filtered scans of a network mount. The main job has none. | Below | A scan of 18 MB row groups peaked at 337 MB instead of 201 |

The read-ahead was timed on the busy machine with one worker of four slots, as seconds of the scan stage:

| Filtered scan | Without | With | Network MB without, with |
|---|---|---|---|
| Narrow columns of 448 small files | 23.6, 20.2, 15.8 | 13.0, 8.8, 9.2 | 218, 217 |
| Narrow columns of 6 files of 90 MB | 3.5, 3.7, 6.7 | 3.4, 5.0, 4.6 | 10.2, 9.5 |
| The text of those 6 files, one row group per task | 12.0, 9.8, 21.0 | 9.9, 14.0, 12.3 | 552, 552 |

**Wrong guess: a filtered scan waits for its column chunks.** It waits for opens. DuckDB opens a file up to four times and
calls `readlink` on each component of its path every time, so the read-ahead gains only where a task has several files.

### Dropped

Commit 3bac56d holds all five.

| Trial | Result |
|---|---|
| Size a stage for the slots that the job leaves free: 48 key scan tasks beside the blocklist's 16, instead of 64 | 0.15 s, from fewer exchange files; the scan itself took 1.19 s as in C. The tasks are a third larger, which costs nothing only because they hardly compute here. |
| Write a new job's three records concurrently | 0.07 s, within the spread. A test that forks hung with it; I did not find out why. |
| Read a job's records concurrently in the driver | At most 0.07 s |
| Round a merge level's task count down to the slots | Untested in effect: the level had 70 tasks for 64 slots on the busy machine, but 64 with or without it in the timed runs |
| Open a task's next two input files on threads | None: the key scan took 1.11 s in both A and D. Probably because first lookups are serial. |

## All changes together

32 idle cores, three rounds of alternating runs. 427a74b also has every other change since 0.2.0.

| Job | 0.2.0 (bfb83f3), seconds | 427a74b, seconds | Requests |
|---|---|---|---|
| The main job | 11.44, 11.10, 11.50 | 10.27, 10.58, 10.57 | 60,200 to 48,100 |
| A filtered scan | 5.65, 5.88, 5.77 | 4.88, 5.09, 5.28 | 27,200 to 22,900 |
| Its scan stage | 2.08, 2.15, 2.15 | 1.53, 1.70, 1.67 | |

Each round of the main job began with a warm-up run of 427a74b: 11.03, 10.44 and 10.54 s. The filtered scan had none, and
0.2.0 ran first. It is `SELECT status, count(*), max(url) FROM '{data}/pages/*.parquet' WHERE quality >= 0.3 GROUP BY ALL`,
passed with `--script`. Its tasks' CPU time rose from 5.0 to 5.9 s. With seven files per task, its stage gains 22%, not
the half that 22 files per task gained above.

## What still binds

| Part | Seconds of 10.5 | Cause | What could remove it |
|---|---|---|---|
| Commit | 2.6 | 256 links of two serial round trips each. It grows with the cluster, as the file count does. | Linking during the last stage, or from several mounts. Names depend on the complete file list, and footers must still be checked at the end, so the protocol would change. Not tried. |
| Snapshot and key stages | 3.5 | Four steps of one wave each. A task waits for first lookups, two fsyncs and its manifest, and a stage 0.1 s for its layout. | Fewer barriers |
| Last stage | 2.7 | Four waves of the same task costs | Nothing needed: real tasks compute for seconds |
| Submission | 1.7 | Imports, up to 256 first lookups for the size estimate, and many serial calls of which no group takes more than about 0.2 s | A smaller sample, which would estimate uneven files worse. Not tried. |

Verifying an output file of 60 MiB against MooseFS's checksums takes 0.10 to 0.12 s, about 3% of a real task. I did not
overlap it with compute: a task usually has one file, which it verifies after its last row, and
[more slots than cores gained nothing](machine-scaling.md#what-did-not-work).

85% on 16 machines needs about 13 s less. These changes save about 1 s, so **the target is still missed**.
