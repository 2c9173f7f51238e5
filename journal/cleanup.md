# Cleanup on a full or saturated MooseFS

**Problem.** On 48 workers with a durable master and 14 to 28 jobs, the trash shrank by 5 files a second, removed files kept 14 to 33 GB, the storage
filled up twice, and 25,000 `RELEASE` changes made the mounts time out for 100 s.

All figures below are from one machine, three cores of which ran the whole instance while other work kept the load average between 45 and 130.

## Removal beside jobs

A saturated master serves each mount in turn, and Linux locks a directory for each unlink. `benchmarks/trash_removal.py --files 2000` has 12 worker mounts with
8 threads of changes each, and 6 directories with 600 exchange files in all. It counts for 30 s, from 35 s after they enter the trash.

| | Files a second | Exchange files left after 65 s | Other changes a second |
|---|---|---|---|
| One unlink at a time | 17, 23, 20 | 554, 552, 556 | 1,744, 2,085, 1,966 |
| Four directories at a time, exchange files first (one run) | 31 | 0 | 1,682 |
| And the workers take part | 98, 175, 146 | 0, 0, 0 | 1,669, 2,456, 2,068 |

The other changes vary as much with an empty trash (896 to 2,554), so the runs show no starvation, and not its exact cost. By construction the workers add at most 250
changes a second, at random times. More removers in the driver would occupy the ten threads of its mount, which also writes its activity record.
Workers that poll the trash themselves were rejected without a run: each would list directories of up to a million entries.

## Space of removed files

A mount holds a file for 11 reports after its last close, 61 s apart. A truncation frees the chunks at once: a job's 240 MB were free at the first check, 61 s after
its cleanup, instead of after 11 to 16 minutes. It costs three more changes for each file.

The order is open, unlink, a forced `stat`, and a truncation only at a link count of 0. MooseFS refuses a link to such a file, so no later name can appear.
Only exchange files qualify, because their readers verify every byte. A task's output file may once have been published, and another program may still read it.
Output files that [provably were not](bugs/bug-unpublished-output-keeps-space.md) are renamed to qualify. Other file systems get no truncation, because their link counts are unchecked.

Consumed exchange files are now also deleted when a compaction of several tasks starts. They had filled a cluster's storage at that step.

## Blocked writes

On full storage, a write occupies one of a mount's ten threads for 122 s.

| Option | Result of 24 slots that share the driver's mount |
|---|---|
| A limit in each process, with one trial write after `ENOSPC` | No file removed in 50 s, on the damaged disk described below. It cannot limit the executors. |
| Refusing writes when `statvfs` reports no space | Not built: by its source, a full master still reports up to 64 MiB for each chunkserver |
| Slots for the whole machine, below 2% of free space | No file removed in 50 s: the writes had started before the storage became full |
| **The same, and always on the mount of a cluster's driver** | 500 files removed within 14 s, including the wait for the poll |

A worker on the driver's mount therefore has six concurrent writes instead of up to ten. That cost was not measured.

**Wrong guess.** Shrinking a tmpfs does not make a chunkserver full. It marks the disk as damaged, so reads block too, and no limit on writes keeps a shared mount usable.
The test fills the disk with `fallocate`.

## Bursts of releases

The master logs the releases of all reports that it has received before it answers again, and clients disconnect after 10 s.

**The first guess was that the compactions' mounts caused the outage**, but a compaction task reads at most 256 files. More probably it was the restart of all nodes,
because a mount's reports follow its start. The outage itself was not reproduced. With `benchmarks/release_bursts.py`, 16 mounts open 1,000 files each (one run each, about 0.4 ms a change):

| Start of the mounts | Longest request, 11 minutes later |
|---|---|
| Together | 4.3 s, and 2.0 s directly afterwards |
| Spread over 61 s | 0.9 s |

Partita cannot shift a mount's reports, and a limit for the whole cluster would be 75 opens a second. The manual therefore asks operators to spread the starts.

For one mount, these places can close thousands of files in a minute:

| Place | Bound for each minute |
|---|---|
| Truncation | 2,000 for each process, and the driver uses one process. Further files are only unlinked. |
| The checks of output footers, of a table's kept files and of lost files | 2,000 for each process. Up to 30,000 further files stay open until a later minute, so no job waits. |
| Compaction | 2,000 divided by the machine's cores for each executor, in the same way |
| `verify` without a cluster | 4,000. It waits, because its exit would close the held files together. |
| Inputs and exchange files of tasks; the web UI's and `status`'s records of thousands of jobs; a local run, which exits | **None** |

The bounds are tested by counts, and their effect on a master was not measured. Delaying the opens instead would add a minute to a commit of 8,000 files.
