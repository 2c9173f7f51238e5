# The exchange file

## Problem

One file per producer (F1), readable by any key range, verified, written in bounded memory, and cheap enough that the
payload shuffle of `clean.sql` (12.4 GB) stays at half the time of Spark.

## Format

- **Sorted by a 32-bit routing key, not grouped by bucket.** A consumer can cut anywhere, so splitting a large bucket
  needs no repartition stage. It costs 4 bytes per row, and boundary blocks are read by both neighbours.
- **IPC record batch messages without a schema.** The plan has the schema. ENUM travels as text, so there are no
  dictionary messages.
- **Block size `sqrt(1024 × size)`.** I estimated that a block costs 60 µs of Python to write and read, and a needless byte about
  1 ns. The optimum is the geometric mean of 60 KB and a consumer's slice; I assumed 64 consumers. Measured read
  amplification with 16 consumers of the key exchanges: 418 MB read for 362 MB written.
- **Deterministic bytes.** Stable sorts, block cuts by cumulative row size, and one `take` per block. Slicing a larger
  `take` was rejected without trying: the IPC writer pads a slice with its neighbours' bytes.
- **Sorting** packs (key, index) into 64-bit words for NumPy's vectorized sort: 0.04 s for 3.2 million rows.
- **Merge tasks decode.** Concatenating blocks without decoding, as first designed, would not give a sorted file.
- **Dividing a range by size** first charged each block to its first key. With many files of one block each, that sees
  nothing to cut. It now spreads a block over its key span.

## Speed, each change by itself

`clean.sql` with `--late-materialization off`, 8 cores of an otherwise idle VM whose disk writes about 1.5 GB/s, start-up
and cleanup included. Three rounds, each running all variants in turn, at 7b0d525 with one change undone at a time.
These runs checked only that the job committed. CPU is the sum over the tasks of a stage.

| Variant | Wall s | Producers' CPU s | Consumers' CPU s | Peak MB |
|---|---|---|---|---|
| Baseline e8b799e | 36.4, 25.4, 20.7 | 48, 48, 43 | 79, 74, 69 | 1,253-1,561 |
| All changes, uncompressed | 25.1, 23.1, 22.0 | 54, 43, 40 | 71, 60, 60 | 1,069-1,342 |
| Reads through the page cache | 21.7, 19.6, 20.5 | 55, 45, 46 | 76, 70, 71 | 1,074-1,329 |
| Concatenate text before sorting | 23.5, 23.8, 23.3 | 53, 47, 46 | 67, 68, 57 | 1,868-1,875 |
| DuckDB scans the text | 19.8, 23.5, 22.6 | 52, 50, 44 | 66, 67, 63 | 1,004-1,104 |
| Window instead of row selection | 23.7, 21.3, 21.4 | 47, 52, 44 | 74, 72, 69 | 1,255-1,428 |
| Plus malloc thresholds | 23.1, 24.3, 22.3 | 45, 47, 43 | 66, 67, 59 | 1,317-1,329 |
| zstd level 1 | 22.6, 23.6, 21.3 | 94, 97, 85 | 71, 72, 70 | 1,062-1,075 |

**My wrong guess:** I spent most of an hour on copies and page faults, from profiles of one process. Together they saved
2 to 18 of 120 CPU-seconds and no wall time, because with eight processes the job waits for the disk: 12.4 GB must be
fsynced and then read. Direct reads even lost 3 s, although they save 10 CPU-seconds. The changes stay for their memory
bounds (`wide-rows.md`), and they count once the disk no longer binds.

## Codec

Roofline on that disk: uncompressed, the producers need 8 s for the write and leave a third of their cores idle. zstd
level 1 halves the bytes but needs 11 s of CPU. Something between them should win. One core of the loaded development
machine, 450 KB blocks:

| Codec | Crawl text: ratio | s/GB in, out | Python sources: ratio | s/GB in, out |
|---|---|---|---|---|
| LZ4 | 1.27 | 2.88, 0.40 | 3.05 | 1.85, 0.30 |
| zstd -5 | 1.22 | 1.80, 0.53 | 2.93 | 2.22, 0.62 |
| zstd 1 | 2.13 | 3.95, 1.21 | 4.33 | 2.54, 0.70 |
| zstd, 64-entry hash table, minimum match 7 | 1.87 | 1.24, 0.53 | 2.49 | 2.35, 0.89 |
| The same with 256 entries | 1.89 | 1.95, 0.59 | 3.12 | 2.31, 0.78 |

The fast levels drop the Huffman stage, which is the part that works on prose. Crippling the match search keeps it. That
is `fast`; it needs the `zstandard` package, because PyArrow exposes only levels. **The gain depends on the data:** on
repetitive text such as source code or HTML it is no faster than level 1 and compresses less, so `zstd` is the better
choice there. It still moves less than half the bytes of `none`.

Alternating runs on the development machine at load 38, so all are slow: `fast` 21.9 and 20.7 s (6.7 GB), `none` 27.2 and
26.3 s (12.4 GB). Narrow rows are left uncompressed: compressing the 0.5 GB of the key shuffle would add about one
CPU-second to a job that does not wait for the disk.

On a network mount the default is level 1. That choice rests on the file service's figures (90-125 MB/s per client, 8-11
CPU-s per GB written), not on a run of this code. Compressing only while the writer is behind would adapt by itself, but
the bytes would then depend on timing, and a recomputed file would invalidate its consumers.

## Reads

- Decoding in the read threads put 10% of all samples in futex wake-ups. The threads now only call `preadv`.
- Direct against buffered reads on a one-machine MooseFS, 500 MB, three runs: 0.31-0.35 s against 0.33-0.37 s with 8 MB
  slices, 0.86-1.09 s against 0.80-0.97 s with 1.3 MB slices, at half the reader's CPU in both cases.
- Smaller tasks, to touch less fresh memory, did not help: 26.8 and 26.3 s at `--task-memory 1400MB`, 23.6 s at 2400MB,
  23.8 and 23.0 s at 12GB (load 38). Each sub-range reads the boundary blocks of every file again.
- Running the SQL on cache-sized ranges did not help either: 3.15 s per eighth of the data at 500 MB, 3.4 s at 32 MB,
  6.0 s at 8 MB.

## Rules and limits

The details behind [exchange.md](../docs/internals/exchange.md), for format version 5.

### Writing and reading

A producer sorts in memory. Rows beyond its sort buffer go to sorted runs in the local spill directory and are merged.
It fsyncs the file and reports the size of each bucket, and up to 16 keys that each hold at least 1/512 of its bytes.

A consumer opens each file once, or for each read if the files exceed three quarters of its descriptor limit.
One read fetches the index, or all of a file of up to 128 KiB; the executor
keeps both for its next tasks. The blocks of the task's key range are fetched in reads of up to 4 MiB, up to 32 at a time,
ahead of DuckDB. Large transfers bypass the page cache where the file system has direct I/O. A merge task reads one key
range of many files in the same way and writes one file. The merges of a [group](../docs/internals/scheduling.md#groups) read local files of the
same format, which are checksummed but not fsynced.

If DuckDB stops a scan early or never starts it, the task reads the rest for the [ledger](../docs/internals/ledger.md).

### Compression

| `--shuffle-compression` | Effect | Use it when |
|---|---|---|
| `auto` | `fast` if the output is on a local file system, otherwise `zstd` | Default |
| `none` | Blocks are stored as they are | Storage keeps up with all cores, as a parallel file system on RDMA may |
| `fast` | zstd with almost no match search, only for blocks whose rows average 512 bytes or more | Storage is as fast as a local SSD. On very repetitive text, `zstd` is as fast and smaller. |
| `zstd` | zstd level 1 for every block | The network or the storage servers limit the job |

Under `auto`, a [retained](../docs/internals/state.md) exchange always uses `zstd`. That mode splits each top-level column of numbers, in a
block of 1,024 rows or more, into *byte planes*: it omits the constant bytes, and gives each other byte position its own
entropy tables. Routing keys and string offsets are stored as differences.
