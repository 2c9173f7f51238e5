# Recovering from lost intermediate files

## Problem

MooseFS can confirm `fsync` for [an unreadable file](read-back.md) if its chunkservers restart during the write. Exchange
files are verified only by their consumers, so a power loss destroys a few at once. The [history check](earlier-history-checks.md)
lost four, and found them in two rounds of 90 s or more.

A lost file and an outage give the same `EIO` after the mount's timeout. Waiting for a lost file never ends, and
recomputing an intact one discards saved work, and every consumer's too if the new file differs.

## Options

| Option | Commit | Verdict |
|---|---|---|
| Infer a loss from attempts: three failures on workers that commit in between, or failures for 90 s | bfb83f3 | One file per round. It never decided in the measurement below, probably because failures more than 60 s apart restarted its clock. A resumed job with a 10 s stall timeout recomputed after two failures 2.5 s apart. |
| After a failure, the driver samples all needed files, 64 at a time. One timed-out read and a fast write mean a loss. The first rule stays for damage between the samples. | d96b24e | One round, but the four defects below |
| **Only the driver decides. It reads failed files in full and samples the others, six at a time, and needs two timed-out reads.** | 2dd480e to c0d408f | Chosen. The first rule and its per-worker counts are gone. |
| Verify each exchange file after its write, as for output files | | Not built. It would add a round trip or a process to every task, against a rare delay. |
| Mount with `mfserroronlostchunk` | | An operator's choice that needs no code, and by far the fastest |

## What was wrong with the first check

| Defect | Found by | Fix |
|---|---|---|
| Of 1,500 intact files, it reported 6 to 8 as lost while the chunkservers came back one by one. A write needs any server, and a read a particular one. | Checks in a loop on a local MooseFS | A second read |
| A slow check reported files that the driver had released meanwhile, and 12 committed tasks ran again | A second reader, and my own reading | Results count only for files that are still needed |
| Ten blocked reads occupy every thread of `mfsmount` (libfuse's default limit). With 14 readers, a directory listing waited 30 s. The check could thus hang the driver's mount, and cause a takeover. | The same loop: reads failed in groups of ten | Six threads for the whole process, without read-ahead |
| Workers hang their mounts in the same way and become unhealthy, and the failures of their attempts were ignored | Reading, after the previous finding | Such a failure starts a check |

Three more changes keep a short stall timeout from ending every run before its check: the time of a check does not count,
a job that keeps failing starts no task during it, and a resumed job checks first. They were not timed separately.

Wrong guesses: that the loop's 15 s outages lasted 15 s. The script restarted the servers from the process whose reads
were blocked, and `Popen` blocks while its child closes those descriptors, so they came back up to two minutes later. I
also briefly let two timeouts condemn a task record, which left a few seconds of slack in a 45 s partition. Records need three.

## Measurements

The crawl job on 16 small files with 24 buckets, a local MooseFS with `mfstimeout=30`, and two workers with two slots and a
mount each. Both copies of the chosen files' chunks were overwritten before the consumers started. Each time runs from then
to the commit. Every committed output was exact, and only the damaged files' tasks ran again. The machine was overloaded,
but nearly all of the time is timeouts.

| Version | Lost files | Stall timeout | Seconds |
|---|---|---|---|
| 0.2.0 | 4 | 1 h | Stopped after 14 minutes and 56 failed attempts, without a recomputation |
| 7b4b1dc and later | 4 | 1 h | 126, 126 |
| | 4 | 10 s | 123 |
| | 12 | 1 h | 189 |
| | 12 | 10 s | 190 |
| With `mfserroronlostchunk` | 4 | 1 h | 2 |

Of the 126 s, the first attempts took 60 s to fail, twice the mount's timeout. The
check takes 60 s for every six lost files.

## What that design left

- **The time is still two minutes**, and hundreds of lost files take half an hour. Starting the check when a worker turns
  unhealthy would save about 45 s, but would start more checks just as a partition begins.
- **Frequent faults postpone the recovery.** In the [history check](earlier-history-checks.md) of 427a74b, no lost file was replaced until
  the faults ended, up to 457 s later: each takeover restarts the check, and a confirmed loss is not stored. A record of the
  loss would help only after one check has ended. Verifying exchange files at their write would prevent this kind of loss,
  so that option deserves a measurement.
- **The check is slow at the design's scale.** Six threads made about 1,100 reads a second, so by computation a resumed or failing job
  with 100 TB of exchange files waits 23 minutes. Tasks on the workers could share the reads.
- A partition that cuts off all copies of a file for two timeouts causes a recomputation. Only time tells it from a loss.
- `mfserroronlostchunk` was not tested under faults. A restarted chunkserver registers before it has scanned its disks,
  so the master may briefly call an intact chunk lost.

## Second design: evidence per file

Two more defects decided it. A worker whose mount showed an old copy of the storage reported intact files as missing, and
each report caused a recomputation: 31 in one job, which then failed. And at 200 TB, one lost file stopped all 12,800
running attempts, of which 218 read it.

| Question | Options | Choice |
|---|---|---|
| Who confirms a loss? | A second worker: several stale workers agree with each other. The driver: one fresh read, but it verifies no checksums. | The driver for missing and unreadable files, a second worker for corrupt ones |
| When is a blocked read a loss? | After the mount's errors: two timeouts at least, 60 s to several minutes. After a time of our own. | 41 s. The history check accepts a recomputation after 40 s, and the target is 60. |
| How does evidence survive a takeover? | A record on storage: only after a verdict. In the workers' heartbeats. | Heartbeats carry each blocked read's age, for 60 s beyond a failed attempt |
| Files lost together | Check all files and hold the job: 23 minutes at 100 TB. Sample while samples find losses. | 256 samples after each loss, four at a time |
| A worker that writes to its stale copy | A marker file at each join: needs a lifetime and a new handshake step. The driver reads back the first commit. | Read-back: one read per worker and epoch, and again after a loss |
| Verify exchange files | Always: about 14 ms and a query of every server, in each of three serial waves. Only slow writes. | From 0.25 s between open and fsync. The damage needs all servers to restart in that time. That bound is reasoned, not measured; a miss costs a recomputation. |

Wrong guesses:

- A worker was confirmed by any record that the driver could also read. A stale copy holds other workers' records too, so
  only the worker's own commit counts. A unit test found this.
- Samples first ran in one sequential batch after a verdict. On a mount that blocks, the batch hung on its first lost file.
  With two slots, four lost files were still not all replaced after four minutes. Samples now start when a check is slow,
  and expire like reported files.
- The driver first had to try a read for 10 s, and the limit was 42 s. Five runs took 44 to 62 s, two of them over 60.
- The benchmark's first damage had no effect. The files had one block, which a chunkserver apparently keeps in memory.
- The benchmark waited for each killed driver to exit. Its blocked reads delayed that by 30 s, so there was almost never a
  driver, and replacement took 143 s. A restarted driver shares its mount with those reads, which is why samples use four
  threads: twice four stays under the ten of a FUSE mount.

`python -m benchmarks.lost_files`, on a busy machine: `mfstimeout=30`, the driver killed every 10 to 30 s and a worker at
every second kill. All outputs were exact.

| Lost files | Seconds until all were replaced |
|---|---|
| 1 | 43, 44, 51, 58 |
| 4 | 43, 43, 45, 60 |

Left: with one copy, a server that is frozen for over 41 s causes recomputations that its return would have made needless. A
driver that never lives for 8 s reaches no verdict on a blocked file.

## Checks that wait in a queue

[With a saturated metadata server](exchange-on-machines.md#why-707dfd4-did-not-finish), 707dfd4 recomputed 1,500 tasks in 400 s, although no file was lost. Workers report every read that
takes 5 s, and the driver queues up to 128 checks for six threads. The 41 s and the 7 s both ran while a check only waited for its thread. Each verdict then
stopped the readers, which began their opens again.

The runs below use a local MooseFS behind `tools.metadata_rate_limit` at 124 requests a second, and 16 tasks that read 300 files directly. A full queue took about 100 s there.
Each option ran once, on an overloaded machine, and was stopped after 330 s.

| Option | Verdict |
|---|---|
| As before | 457 recomputations, and no reader finished. None if the driver's mount bypassed the limit. |
| Count the 7 s from the start of the read | Six blocked checks would postpone all others by the mount's timeouts. Not built. |
| Fewer suspects | Jobs share the threads, and files that are lost together would be found in several rounds. Not built. |
| **No verdict while an earlier check, of any job, has found its file intact in the last 7 s** | 19 recomputations, probably because checks also overtake each other. A check that blocks expires as before. |
| **That, and eight times the duration of a recent write probe if it exceeds 7 s** | No recomputation, and all readers finished. Probes took 3 to 5 s. Not run by itself. |

On a saturated server, the verdict on a file that is really lost now waits for the queue, and then for up to 40 s instead of 7.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

One worker's report never causes a recomputation while others can be asked, because its mount may be stale or hung.
Workers report each read that fails or has blocked for 5 s, and the driver repeats that read.

| The file is lost if | Time |
|---|---|
| The driver finds it missing, or of another size | At once |
| The driver's read gives an I/O error three times, each followed by a successful write | Three of the mount's timeouts |
| The read has not succeeded for 41 s, including 7 s in which the driver tried it, could write, and finished no earlier check. Slow writes extend the 7 s. | Under a minute unless the server is saturated, whatever the mount's timeout |
| Two workers find a wrong checksum, or one finds it twice and no other can run the task | One retry |

Workers keep the age of a blocked read, so a takeover restarts only the last 7 s. An outage causes no recomputation, but a
file whose servers alone stay unreachable for 41 s counts as lost.

Only the running attempts whose key ranges overlap a lost file are stopped, and other tasks keep starting. After each loss
the driver samples 256 further files in the background, until a sample finds none lost. No job waits for a check.

Two checks prevent losses. An exchange file whose write took 0.25 s or more is [verified](../docs/operations/file-systems.md#moosefs-3-tested) like an output
file. The driver reads back the first commit of each worker, and again after a loss, so a worker that writes to a stale copy
of the storage is quarantined.
