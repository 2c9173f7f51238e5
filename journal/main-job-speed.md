# Speed of the main job

The target was 3x the fastest peer, and CPU time within 1.35x of the codec floor. Current figures are in
[performance](../docs/performance.md). All runs here are `examples/clean.sql` on 5.8 GB and 8 cores, at zstd level 1.

## Method

The development machine was shared and its load varied between 20 and 60, so its wall times are useless for small
changes. Those were judged by the *ratio*: all samples of a `perf` profile over the samples inside zstd. zstd does the
same work in every variant, so the ratio cancels most of the noise. Each figure is one run.

## Changes, each by itself

| Change | Before | After |
|---|---|---|
| Late materialization (shared machine) | 28.9 s, 165 CPU-s, 13.0 GB shuffled | 10.9 s, 80 CPU-s, 0.55 GB |
| No transparent huge pages in executors | ratio 2.00; 10.9 CPU-s clearing pages | ratio 1.76 |
| String views instead of two copies of each surviving page, and `rtrim` as a regular expression, measured together | ratio 1.76 | ratio 1.69 |
| The copy alone, per 500 rows | `take` 213 µs | view 9 µs, selection 3 µs |
| `rtrim` alone, on 3.2 million URLs | 1.9 CPU-s | 0.6 CPU-s |
| Carrying the computed key with the position instead of computing it again | 2.2 CPU-s to compute | about 0.1 GB more shuffle |

Huge pages matter only on a virtual machine that returns free memory to its host: a fresh huge page then costs 2.7 s per
GB. On a machine that keeps its memory the setting made no difference (9.9, 10.1, 9.9 s with; 10.3, 9.6, 9.7 s without).
[The Parquet path](parquet-sink.md) has the reader, writer and allocator options, which were chosen before the first run.

## What did not work

Three runs each on an idle machine, against 9.9, 10.1 and 9.9 s:

| Attempt | Result |
|---|---|
| Decode batches of 2 MiB instead of 4 | 10.8, 9.7, 9.3 s |
| Batches of 8 MiB | 10.5, 10.4, 10.4 s; 3 MiB was kept |
| Row groups and filter groups of 12 MiB instead of 32, to stay in the cache | 10.2, 10.0, 10.3 s |
| glibc's trim and mmap thresholds raised | 10.2, 9.7, 9.4 s: within the noise |

- **Common subexpressions.** The `split_part` macro expands so that `lower(url)` appears eight times. The guess was that
  this cost a second. Hoisting them gave 2.14 against 1.99 CPU-s; the real cost was `rtrim`.
- **A prepared statement for the row filter:** 0.92 against 1.30 ms per 32 MiB, or 0.15 CPU-s in all. Not kept.
- **Another zstd build.** PyArrow's lacks the assembly Huffman decoder, so python-zstandard was expected to win. It did
  not: 192 against 194 MB/s to compress, and 792 against 779 MB/s to decompress.
- **Committing in the background.** Slots were already 96% on the CPU, with 2 ms between tasks.

## Profile, and why both targets are missed

On an idle machine, with a codec floor of 46.5 CPU-s (5.8 s on 8 cores) and a wall time of 9.9 s:

| Part | CPU seconds |
|---|---|
| zstd | 43 |
| `memmove`: about 5 inside zstd and PyArrow's reader and writer, the rest in our file writer and the exchanges | 8.1 |
| DuckDB: URL normalization, deduplication, the join and the row filter | 4.7 |
| Python, including 1.3 s of imports | 3.8 |
| Kernel | 3.8 |
| Other PyArrow code, including 0.85 s of UTF-8 validation | 6 |
| NumPy and `malloc` | 2.6 |

By stage: 4.2 to scan the keys, 1.0 for the blocklist, 2.6 to deduplicate and join, 62 to fetch and write. Half a second
passes before submission, and a quarter of a second before the first scan.

- A bare PyArrow loop that only decodes, selects and encodes the text has a ratio of 1.24 to 1.28, however it is tuned
  (eight combinations of batch, page and row group size). That is 54 CPU-s, or 1.16x the floor. The three key stages and
  start-up add 9, which already reaches 1.35x, with nothing left for the filter, validation, checksums or writing.
- Polars took 18.2 to 22.0 s in the same setting. A third of that is 6.1 to 7.3 s, against 5.8 s for the codec alone and
  0.75 s for start-up. No program that recompresses the surviving text with this codec can be safely 3x faster here.

[The fetch stage](fetch-stage.md) has the attempts to get below that: other readers, DuckDB for the whole stage, and
splicing pages without PyArrow. It also shows where the ratio used here misleads.

## A regression that was not one

The series of 427a74b gave 11.5, 10.3 and 9.9 s, where that of ed6b76e had given 9.6, 9.4 and 11.0 s with the same floor.
The peers were slower too. Six runs each on another idle machine, alternating in pairs (seed 711), showed no difference:

| Commit | Wall seconds | CPU time over the floor |
|---|---|---|
| bfb83f3 (0.2.0) | 11.0, 9.9, 9.0, 8.8, 9.1, 9.8 | 1.47 to 1.71 |
| 1406764 | 9.2, 8.6, 9.3, 8.5, 9.9, 9.5 | 1.50 to 1.67 |

Machines of the same kind thus differ by about 10%, and only times from one series can be compared. The published
figures remain those of the series with the peers.

## Network mounts

One read stream of MooseFS delivers about 95 MB/s, and one core consumes about 94 MB/s of input, so reading and decoding in
turn would halve the speed. See [machine scaling](machine-scaling.md) for the two designs of prefetching.
