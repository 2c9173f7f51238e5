# Verifying output files

## Problem

The [history check](earlier-history-checks.md) on separate machines found two jobs that exited with 0 although some of their output
files were unreadable. One was the 41 GB main job. MooseFS ran with all its durability settings.

A chunkserver acknowledges each block, but keeps the blocks' CRCs in memory until the write session ends. When the servers
of all copies lost power during a write, the client resumed after their restart without resending the acknowledged blocks.
`fsync` succeeded, and the earlier blocks had a CRC of 0 on both copies. The chunk files and MooseFS's source confirmed it.

Our wrong assumption was that a successful `fsync` means a readable file. The [code audit](code-audit.md) had weighed a
full read-back and settled for the footer, to save traffic. The footer is written last, so it was intact. Exchange files
were never at risk, because their consumers verify them.

## Options

| Option | Verdict |
|---|---|
| Document that MooseFS does not meet our requirement | No fix: it is the one file service that we test |
| Read back a sample, such as the first block of each chunk | Unsound: a write session can start anywhere in a chunk |
| Read back only after a slow write | Unsound: the mount buffers writes, so a restart need not delay any call |
| Read back in the driver, at the job commit | All output would pass through one machine |
| **Read back in the task, before its manifest is committed** | Chosen first, and still the fallback. It is parallel, and a failure is an ordinary retry. |

The read uses direct I/O, so that the page cache cannot answer it. Local file systems are not read back.

## Avoiding the read

Reading the output once more raised the main job's storage traffic from 1.09 to 1.45 times the minimum, against a target
of 1.1. It also checked only the copy that answered. But the defect is in the stored CRCs, and MooseFS can report those
without sending data.

| Option | Verdict |
|---|---|
| Read one byte of each 64 KiB block | The chunkserver reads and checks the whole block, so its disks gain nothing |
| Speak the chunkserver protocol ourselves | A second MooseFS client to maintain |
| **Run `mfsfileinfo -c`** | Chosen. It prints an MD5 of the CRC table of every copy of every chunk, which the writer computes from its own buffers. |

From MooseFS 3.0.117's source: a chunkserver writes a block before its CRC, and the query ends with `hdd_io_end`, which
saves the table. A matching table therefore means that the copy has every block, provided that writes are synchronous
(`chattr +S`). Without that setting a power loss could keep the table's page and drop a data page, which a read would
have noticed; but without it, MooseFS can also lose a file after it has been read back.

The query takes about 14 ms for a 100 MB file, and `zlib.crc32` runs at 2.9 GB/s. Files under 1 MiB are cheaper to read.
The program waits forever for a paused chunkserver, so after 5 s, or on any output that we do not recognize, the task reads
the file back.

| `benchmarks.storage_traffic`, 5.9 GB, idle machine | Times the minimum | Wall seconds |
|---|---|---|
| No verification (f8c263f, which also lacks the aligned reads) | 1.092, 1.091, 1.094 | 14.1, 14.7, 14.7 |
| Read-back (e9ab07c) | 1.454, 1.456, 1.454 | 14.8, 15.9, 16.5 |
| Stored checksums (e9ab07c) | 1.069, 1.068, 1.070 | 14.9, 13.9, 15.1 |

One more round on d226d53 (seed 604) counted 1.069 and 1.452, but took 16.4 s with the checksums and 14.8 s with the
read-back, so the differences in time are within the noise.

The chunkservers had idle cores and no network between them, so this understates the read-back's cost on a cluster. The
timings on separate machines were not repeated.

## Reproducing the damage

Our first test restarted the chunkservers from the writing process and hung, probably because starting a process closes
its copy of the open file, which waits for the dead servers. Another trial, which only killed them, did no damage,
probably because a server ends its own write session when its peer's connection closes.
`tests/moosefs/test_written_files.py` now pauses all three and then kills them.
That damaged the file in one of the first two trials, the master still listed the copies as `VALID`, and both methods
reject the file.

## Records

A record can be damaged in the same way, and only `_manifest.json` was read back. Now every record is, before its link.
A read on the writer's descriptor comes from the page cache, so the pages are dropped first.

## Not covered

Exchange files are not verified, because their consumers check them and they can be recomputed. A copy on a disconnected
server, or one that is marked for removal, is not compared. Damage after the verification is found only by `partita verify`.
