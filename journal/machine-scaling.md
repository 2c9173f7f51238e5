# Scaling over machines

**Problem.** All tuning was done on one machine's local disk. The figures are at the end of this file; the rest
is what was tried around them.

## First series

Commit 09de754 took 164, 104 to 131, 72 and 51 s on 2, 4, 8 and 16 machines (70, 56 and 41% efficient), and moved 1.28 times
the minimum bytes. Its raw results, with runs on 104 machines of one core, are in commit dd1cbf7.

**Read-ahead.** On the virtual machines, one `pread` of 700 KB or less fetched 1.0 times its size, 1 MiB fetched 3.0
times, 4 MiB 1.5 times and 17 MiB 1.1 times. `posix_fadvise(RANDOM)` removed the excess up to 4 MiB and halved the time
of a 1 MiB read (48 to 26 ms). The exchange reader uses it. One stream read 95 MB/s and four read 220.

**Prefetching the next row group** (version `noprefetch` in the results turns it off). Traffic was the same: 54.5 GB read
with it and 54.6 GB without. Those two runs, on 15 machines, took 43.2 and 46.6 s. On 16 machines it took 51.6 and 46.8 s with prefetching and 48.9 and 47.2 s without: no measurable gain here.

**Wrong first count.** The chunkservers' disk counters gave 1.39 times the minimum traffic. MooseFS was also rebalancing
about 2.3 GB a minute, which the tool now reports apart. The corrected 1.28 scales the replication of 47 servers to 48,
because one server was lost before I asked for it.

**Wrong guess: the chunkservers' CPU would be the limit.** They were about 40% busy on 16 machines. With no Partita involved, a client
read only 150 to 170 MB/s, and 8 or 16 clients together wrote 1.5 GB/s. The last stage runs at about those rates.

**Leads for the second series.**

1. Speculation starts about 10% extra attempts without any fault, because the machines are uneven. Where storage is the
   limit, a duplicate takes bandwidth from the task that it should overtake.
2. Merge levels took 3 to 5 s of 51 on 16 machines, for 2.5 GB of keys. Their pricing has changed since the timed commit.
3. The tasks' CPU time for the same bytes grows from 393 s on 2 machines to 922 s on 16. More and smaller tasks explain
   some of it, and slower or shared processors may explain the rest. I did not separate the two.

**The model.** The last stage's times (136, 79, 52 and 33 s on 8 to 64 cores) fall smoothly, with no knee, so I chose a sum
of compute and storage time over the usual maximum. I chose that form after seeing all first runs, so only the
coefficients are validated on held-out runs, not the form. With one run of each size its held-out errors were 9 to 29%; the repeats, one of them a slow 131 s on 4
machines, made them 19 to 41%. I did not refit the form. `slot_count` was added to the recorded results afterwards.

## Second series

### Where the time went

`strace` of one executor, the client and the driver, the attempt timeline, and `vmstat` on every machine. 16 machines:

| Part | Seconds of 49 | Cause |
|---|---|---|
| Submission and snapshot | 2.7 | Cold imports, then about 130 serial calls of several round trips each |
| Key scan | 5.8 | DuckDB opened each file three times, with four `readlink` and two `fstat` calls each, and read its chunks one by one. A task computed for 0.3 s and took 1.6. |
| Two merge levels and the deduplication | 7.8 | An open of an exchange file took 30 to 150 ms while all tasks opened theirs. Each costs a lookup per path component. |
| Last stage | 30.5 | The one prefetching stream was busy for 4.5 s of a 6.5 s task and stopped at each file's end. Duplicates added to the load. |
| Commit | 2.5 | Links into one directory are serial in the kernel, about 4 ms each, whatever the thread count |

Every task also spent 0.1 to 1 s in the fsync of its file and 0.1 s on its manifest. Tasks of 8 MiB, which balance well on
a local disk, were mostly this fixed cost.

### Ways to read

Four streams on each of three machines. "Fetched" is network bytes per byte asked for.

| Pattern | Method | MB/s | Fetched |
|---|---|---|---|
| The first two of five row groups | `sendfile` into the page cache (the old prefetch) | 146 to 195 | 1.67 to 1.69 |
| | One direct read per row group | 241 to 349 | 1.00 |
| The key columns, 220 KB per row group | `pread` | 55 to 96 | 2.4 |
| | With `POSIX_FADV_RANDOM` | 67 to 104 | 1.5 |
| | Also with `POSIX_FADV_WILLNEED` | 71 to 115 | 1.6 to 1.9 |
| | Direct, five threads per file | 106 to 181 | 1.1 to 1.3 |

### Each change

16 machines. Each row adds to the one above. Runs of one commit differ by up to 5 s, so the stage times and bytes say more
than the wall times. Network GB are those of the compute machines; the minimum is 66.5.

| Commit | Change | Wall seconds | Key stages | Last stage | Extra attempts | Network GB |
|---|---|---|---|---|---|---|
| dd1cbf7, 14d0aeb | Before | 49.3, 54.0 | 13.8, 19.6 | 30.5, 29.5 | 81, 130 | 82.5, 83.5 |
| 213b7fd | Direct prefetch across files, also for the key scan | 47.7 | 13.3 | 29.9 | 148 | 86.5 |
| fab68c7 | Last tasks sized by storage latency: 422 tasks instead of 924, and one merge level fewer | 44.9 | 10.9 | 29.6 | 142 | 85.5 |
| 91758d1 | [No duplicate before the expected duration](speculation.md#needless-duplicates) | 41.6, 39.3, 37.7 | 10.2, 10.6, 9.1 | 26.0, 24.7, 24.3 | 50 to 57 | 71.8 |
| 200582e | Together: exchange opens relative to the directory, 60 merge tasks instead of 10, and no projection from old reports | 35.6, 37.3 | 7.9, 8.9 | 23.6, 23.3 | 13, 4 | 71.6 |
| 2f806ad | One pause marks a worker as slow once | 37.3 | 9.2 | 23.8 | 9 | 71.5 |

The second and third runs of 91758d1 included unrelated later commits. The last change gained nothing in its one run, but
two earlier timelines had shown four of 64 slots idle for most of the last stage.

Prefetching seemed useless again in the last stage, while duplicates rose with it. Turned off in the final commit (version
`noprefetch`, one run), the job took 45.1 s instead of 33.8 to 39.0: the key scan 5.4 s instead of 3.1 to 3.9, and the last
stage 28.2 s instead of 22.7 to 23.5. It stays, although PyArrow's key scan costs 70 CPU-seconds against DuckDB's 55.

### What did not work

| Option | Result |
|---|---|
| 8 slots on 4 cores, before the changes | 53.2 s against 49.3. More slots mean more tasks, and opens grow with their square. |
| 6 slots on 4 cores, at 91758d1 | 42.5 s against 41.6. The mount and the tunnel already use the time that tasks wait. |
| Last tasks of half the size, with 24 threads for exchange reads | 36.0 and 40.6 s against 35.6 and 37.3 |

**Wrong guess: larger clusters cost twice the CPU time.** With a different set of machines for each run, tasks took 620 to
708 CPU-seconds on 2 machines and 698 to 714 on 16. The first series probably had two fast machines as its base, which
understated its efficiency; part of the rise from 41% to 55% is this change of method. A fixed compression job took 1.7 to
3.2 s on the 16 machines at one moment.

**Wrong guess: storage saturates from 8 machines on.** That added the times of a read probe and a write probe. A copy
overlaps them, and took 17 s where the sum is 27. In the last stage the compute machines were about 85% busy and the
chunkservers about 70%. To see saturation I had to cap the chunkservers' links.

**Wrong guess: network bytes equal the servers' bytes.** The network showed 1.08 times the minimum and the disks 1.105. A
chunkserver reads whole 64 KiB blocks, and the prefetch started on a 4 KiB boundary, so the kernel's requests shared blocks.
Starting on a 64 KiB boundary gave 1.089 in one run, and 1.061 instead of 1.086 for 0.7 GB on a local MooseFS.

### What remains

85% on 16 machines would be 25 s, of which the measured CPU time alone takes 21. The rest would have to fall from 17 s to 4.

1. The commit's links could run while the last stage does (1 s). File names depend on the complete file list, so the
   protocol would change.
2. The two key scans are sized separately, so 80 tasks run on 64 slots (0.7 s).
3. Each key stage waits about 1 s for its slowest task.
4. A scan with a filter still uses DuckDB's reader, with its round trips, because only that skips row groups.

### Spark

The standalone master and workers always start web servers, so `benchmarks/peers/StaticClusterManager.java` attaches
executors to Spark's scheduler directly. All runs had 70% of the memory as heap, ParallelGC, the version 2 file committer,
no checksum files and `spark.sql.autoBroadcastJoinThreshold=10m`.

| Shuffle codec | Partitions | Other | Seconds |
|---|---|---|---|
| LZ4 | 256 | | 135.7, 131.8, 126.0 |
| None | 256 | | 136.4 |
| zstd | 256 | | 146.7 |
| LZ4 | 512 | 8 tasks on 4 cores | 148.0 |
| zstd | 512 | Speculation, no coalescing | 151.3 |

### The model

With overlapping reads, the sum of compute and storage time became their maximum. I committed that form (c29c6e7) before
the final series, but after development runs on 16 machines. No capped run existed then. Neither the form nor the choice
of fitted runs changed afterwards.

## Figures of version 0.2.0 on 16 machines

### Method

| | |
|---|---|
| Input | 41.0 GB in 456 files; 5% of the pages have one URL (`generate_crawl.py --files 448 --hot-fraction 0.05 --seed 517`) |
| Output | 25.5 GB at zstd level 1. Every run's rows matched plain DuckDB's. |
| Compute | Up to 16 machines of 4 AMD EPYC cores and 16 GiB, and one for the client and driver |
| Storage | MooseFS 3.0.117 with two copies, without metadata caches or the durability settings: a master and 48 chunkservers of 2 cores. One was lost, so the third run of each size, the capped runs and the traffic count had 47. |
| Timing | `partita run` on a running cluster with default settings, after dropping the page cache of every virtual machine |
| Code | Commit f8c263f. `python -m benchmarks.machine_scaling`; the raw results are in `benchmarks/machine_scaling_results.jsonl` of commit 1604760. |

Traffic passes through tunnels with round trips of about 3 ms. The tunnels and the mount take over 40% of the compute
machines' CPU time, and processor speeds differ by up to a factor of two between machines and over time. A real network is faster.

### Beside Spark

| On 16 machines | Wall seconds | Median, relative | CPU seconds of the machines | Shuffle GB |
|---|---|---|---|---|
| Partita | 33.8, 39.0, 38.5 | 1.0 | 1,340 | 1.6 |
| Partita, `--late-materialization off` (commit 2f806ad) | 68.5 | 1.8 | 3,130 | 40.8 |
| Spark 4.3 | 135.7, 131.8, 126.0 | 3.4 | 4,530 | on local disks |
| The baseline commit, e8b799e | 213.0, 205.3 | 5.4 | 5,300 | 91.3 |

Spark ran one executor per machine, started before the timing, with the fastest of
five configurations. The three Partita runs came after the others, not between
them; development runs between them took 36 to 54 s as the code improved.

### Scaling

Each run on fewer than 16 machines used a different set of them. The other columns are medians.

| Machines | Wall seconds | Efficiency against 2 machines | Submission and snapshot | Key stages | Last stage | Commit |
|---|---|---|---|---|---|---|
| 2 | 166.4, 189.2, 169.8 | 100% | 3.5 | 22.6 | 141.3 | 1.5 |
| 4 | 95.8, 93.7, 97.9 | 89% | 2.5 | 12.5 | 79.5 | 1.8 |
| 8 | 50.3, 55.3, 56.6 | **77%** | 2.8 | 8.4 | 41.4 | 2.4 |
| 16 | 33.8, 39.0, 38.5 | **55%** | 3.0 | 8.6 | 23.3 | 2.7 |

**8 and 16 machines miss the target of 85%, and storage is not saturated there.** About 14 s do not shrink: from 8
machines on, each key stage is one wave of tasks that mostly wait for round trips. The last stage alone is 89, 85 and 76%
efficient, and is limited by the compute machines' CPUs.

When storage does saturate, the last stage takes 1.2 times as long as a plain copy of the same bytes through the same mounts:

| Machines | Chunkserver links | Read GB/s | Write GB/s | Seconds of a plain copy | Seconds of the last stage |
|---|---|---|---|---|---|
| 8 | Not capped | 2.2 | 2.2 | 25, scaled from half the input | 38.9, 41.4, 42.4 |
| 16 | Not capped | 3.5 | 2.7 | 17 | 22.7, 23.5, 23.3 |
| 16 | Capped at 400 Mbit/s | 1.8 | 1.1 | 36 | 43.2, 43.6 |

### Fixed costs, emulated

**These figures come from one machine of 32 cores with emulated latency, and do not replace the efficiencies above.**
`python -m benchmarks.storage_latency OLD_CHECKOUT .` delays a local MooseFS by 3 ms per round trip, and gives each of 16
workers of four slots its own mount. The input has the same files and row groups with 1/250 of the rows, so the job makes
similar storage calls and computes little. The versions ran alternately, and every result was checked. Phases are medians.

| Version | Wall seconds | Submission and snapshot | Key stages | Last stage | Commit | Metadata requests |
|---|---|---|---|---|---|---|
| 0.3.0 (427a74b) | 10.3, 10.6, 10.6 | 2.3 | 2.8 | 2.7 | 2.6 | 48,100 |
| 0.2.0 (bfb83f3) | 11.4, 11.1, 11.5 | 2.6 | 3.2 | 3.0 | 2.5 | 60,200 |

The difference of 0.9 s is far from the 13 s that 85% on 16 machines needs. The commit takes two serial round trips for
each of the 256 output files, and each key stage waits for one wave of opens and fsyncs. The
journal has each change's gain, and a filtered scan.

### Traffic at the file service

Traffic is counted at the chunkservers' disks, without MooseFS's own rebalancing. The minimum is to read the input once
and write the output once; the target is 1.1 times that.

`python -m benchmarks.storage_traffic` ran the job on 8 cores of one idle machine with three chunkservers, from cold
caches. The input had 5.9 GB (`--hot-fraction 0.05`, seeds 601 to 603), and the variants ran in turn.

| Output verification | GB read | GB written per copy | Times the minimum | Wall seconds |
|---|---|---|---|---|
| Stored checksums (commit e9ab07c) | 6.3 | 3.8 | 1.07 | 14.9, 13.9, 15.1 |
| Read-back, without `mfsfileinfo` | 10.0 | 3.8 | **1.45** | 14.8, 15.9, 16.5 |
| None (commit f8c263f) | 6.5 | 3.8 | 1.09 | 14.1, 14.7, 14.7 |

One run on 16 machines, without verification and with reads aligned to 64 KiB, counted 1.09 times the minimum:

| | Counted | Minimum | Excess |
|---|---|---|---|
| Read | 45.3 GB | 41.0 GB | 2.3 of exchanges, 0.6 of key columns read twice, and 1.4 that no committed task asked for |
| Written, per copy | 27.1 GB | 25.5 GB | 1.6 of exchanges |

The master counted 68,000 metadata requests in that run, among them 900 creates and 11,800 opens. The compute machines'
network interfaces counted 1.06 times the minimum on 2 to 8 machines, and 1.07 to 1.08 on 16.

## Nights and shared reads on 50 workers

The figures in `docs/performance.md` are of 0c571ce. The machines were slower than those of earlier series: the copy took
82 to 86 s instead of 56. A lost machine ended the series of 600,000 files before its third refresh and its next full run.

**A refresh is 4.7 times as fast as a full run, against a goal of 7.** It moves 22 times fewer bytes, so round trips bind.
Night 3 took 16.5 s:

| Part | Seconds |
|---|---|
| Start-up, listing and planning | 2.7 |
| Snapshots, and the selection of runs | 1.4 |
| Keys of the new files, beside the identities of last night's table files | 1.6 |
| The core, over all retained keys | 3.3 |
| The difference | 1.6 |
| The fetch, beside the deletion vectors | 4.5 |
| Commit | 1.4 |

Night 2 also scans all identities of the table, which took 5.6 s. At a fifth of the size, taking the merge of new runs off
the critical path and giving the fetch more tasks were the changes made after a first series (17.1 and 11.7 s against 81.5).
Not tried: writing the identities' run on the night that writes the rows, and joining the difference with the fetch.

Keeping state costs a full run about 7% here (98.5 against 92 s, in different groups). A plain Parquet job after the table's
nights took 93.4 s: it reused the blocklist's run but not that of the pages, whose derivation differs from the table's.

The plain copy under the slow chunkserver failed with I/O errors on three machines. That ended the second group's series,
which therefore has one or two runs of each kind instead of three.

## Version 0.5.0 on 50 workers

`python -m benchmarks.machine_scaling` ran the main job on virtual machines: 50 workers of four cores and 30 MooseFS
chunkservers of two, with two copies, default client caches and cold page caches. One URL had 5% of the pages. Traffic passed
through tunnels, and processor speeds vary by up to a factor of two. Each night adds 2% of the files and 1% of the blocklist.

| 1,200 files of 110 GB, growing to 119 GB | Seconds | GB received |
|---|---|---|
| Plain copy of as many bytes | 76.7, 74.2 | 110, 115 |
| Parquet output with `--no-state`, nights 2 to 4 | 84.3, 79.9, 79.7 | 122 to 127 |
| Parquet output, first night | 90.1 | 123 |
| Parquet output, nights 2 to 4 | 77.5, 82.1, 79.5 | 118 to 123 |
| Delta table, first night | 93.7 | 124 |
| **Delta table, nights 2 to 4** | **16.7, 10.8, 13.7** | 8.7, 7.1, 7.2 |
| Night 5, with the driver and five workers killed after 4 s | 11.8 | 9.7 |

| 119 GB, starting without state | Seconds | GB received |
|---|---|---|
| Five variants at once. Storage filled up during the first run, and nearly during the second. | 245.1, 177.0 | 177, 170 |
| Five variants, 15 s apart | 179.8 | 160 |
| One job, with one chunkserver stopped for nine tenths of the first 100 s | 105.1, 96.9 | 138, 136 |
| Plain copy under that fault; five files failed with I/O errors | 87.2 | 119 |

| 600,000 files of 58 GB | Seconds | Until the first task | Opens, thousands | GB received |
|---|---|---|---|---|
| Parquet output, first night | 219.3 | 5.2 | 1,835 | 80 |
| Parquet output, night 2 | 129.4 | 6.3 | 645 | 63 |
| Delta table, first night | 221.9 | 6.4 | 1,836 | 81 |
| Delta table, nights 2 to 4 | 34.3, 27.9, 28.2 | 9.7, 5.6, 6.2 | 51, 49, 50 | 5.7, 4.9, 5.0 |
