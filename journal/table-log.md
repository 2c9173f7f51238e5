# The log of a large table

## Problem

With 250,000 files, a night that changes 120,000 deletion vectors writes an entry of 94 MB. The client replayed up to nine of
them, and every tenth night the driver built a checkpoint before it reported the commit.

## Measurements

Nine such nights of `benchmarks.table_log`, three alternating runs on 8 cores of a busy machine. All readers return the same files.

| Replay | Seconds | Peak memory |
|---|---|---|
| deltalake, entries only (0.4.0) | 14.2, 13.9, 16.7 | 1.0 GB |
| msgspec, entries only | 14.0, 14.9, 15.5 | 0.5 GB, reading one entry at a time |
| deltalake, checkpoint | 1.9, 3.1, 2.2 | 0.6 GB |
| **PyArrow, checkpoint** | 1.1, 1.6, 2.0 | 0.45 GB |

The guess that the reader was the bottleneck was wrong: nearly all of the gain comes from a checkpoint after every large entry.
The own reader stays for other reasons. It lists all `txn` actions, keeps partition values and metadata as written, and goes
through `Storage`, so the simulator runs it. Its remaining second builds and sorts one Python object per file, which the
planner's listing needs anyway.

deltalake still writes the checkpoints, because they must carry every field of other writers. It takes 8 to 14 s with a week of
tombstones, in a child process after the outcome is recorded. A local run waits for it.

The entry is encoded in a thread of the driver, one action at a time: 1 to 2.5 s, during which another thread waits at most 40 ms.
A version's manifest no longer lists the input files, which nothing read.

## Left

- A checkpoint is read whole, including its tombstones: once to plan, and once more to look up a `--job-id`.
- A table with a checkpoint makes the client import PyArrow.
