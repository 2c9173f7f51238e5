# Partitioned output

## Problem

Each task wrote one file per value of `PARTITION_BY`. 2,000 values in 200,000 rows made 8,000 files and 2,000 compaction
tasks, and took 15 to 20 times as long as in DuckDB. All columns also went through `COPY` and a local file.

## Within a task

| Option | Verdict |
|---|---|
| One open file per partition | Not built: a file holds 8 MiB of buffers, and flushing under pressure gives row groups of a few rows. |
| **Sort the task's rows by directory** | Chosen. It reuses the external sort, which became stable, and moves only 16-byte views of the text. Tasks are sized so that it rarely spills. |

Directory names are computed by an SQL expression. Comparing them with `COPY` over all types showed two differences: it
prints TIMESTAMPTZ in UTC whatever the setting, and it escapes a value that equals its name for NULL.

## Across tasks

An exchange by the partition keys cost about 6.5 CPU-s per GB of text on a busy machine. A small file costs about 2 ms of
CPU, and with its fsync and compaction I estimate 5 ms. They meet near 1 MiB per file.

The number of partitions is sampled, from adjacent rows. The footers' estimate for `id % 3` is the range of `id`, which
would double the time of such a job. Adjacent rows also show when the input is already clustered by the key. A hot
partition is a hot key of a stage that only writes, which the scheduler already divides.

Writing large partitions directly and exchanging only the small ones would be better for skewed keys. It needs a stage
with two kinds of output, and was not built.

| 2,000 partitions, 200,000 rows, 2 slots; one run each on a busy disk | Partita, s | DuckDB, s | Files |
|---|---|---|---|
| Sorted within tasks | 21.2 | 1.4 | 10,000 |
| With the exchange | 12.2 | 2.4 | 2,004 |
| After the commit was made faster too | 5.9 | 2.7 | 2,004 |

**Wrong guess:** the files would then be the cost. More than half of the 12.2 s was the commit. On a local disk, 2,000
links and footer reads took 0.65 s on 32 threads and 0.08 s on one; only the directory fsyncs gained from threads.

## Why wide rows miss 1.5 times DuckDB's time

`examples/clean.sql` into 2,000 partitions took 34.3 s on 8 cores of a busy machine, against 19.6 s for DuckDB without a
memory limit: 1.75 times, from one run each. Three eighths of the input on 3 cores gave 48.5 against 25.0 s. DuckDB
partitions in memory. Partita writes 8.4 GB to an exchange: per GB, about 3.5 CPU-s to compress and decompress it, and 2.5
to gather and copy it. An uncompressed exchange on local disks, and an exchange writer that takes string views, were not tried.
