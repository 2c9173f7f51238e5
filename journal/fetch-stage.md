# Which library runs the fetch stage

## Problem

The fetch stage is 85% of the main job, and took 1.45 times the codec floor. A DuckDB query that was rewritten by hand
into two passes was level with Partita, which suggested that DuckDB's own scan and `COPY` copy less than PyArrow. The
estimate for splicing Parquet pages ourselves was 10 CPU-s saved of 71. Both guesses were wrong.

## Options

Prototypes on the text column, with 64.5% of the rows surviving. Eight processes ran all options in random order on each
of 120 row groups, so that every option met the same load. CPU seconds, scaled to the whole input, two runs:

| Option | Read, select and validate | With the write | Over the floor |
|---|---|---|---|
| Codec floor | 14.9, 17.3 | 51.6, 58.3 | 1 |
| **PyArrow's reader and writer** | 23.1, 24.8 | 63.0, 69.5 | 1.22, 1.19 |
| Our page parser, python-zstandard, and views into the pages; PyArrow's writer | 21.8, 24.4 | 61.7, 69.1 | 1.20, 1.19 |
| The same, and surviving values spliced into new pages without a writer | | 61.2, 66.6 | 1.19, 1.14 |
| Polars's reader, without the selection; PyArrow's writer | 28.5, 31.7 | 68.4, 76.4 | 1.33, 1.31 |
| DuckDB from scan to `COPY`, which alone also writes to the page cache | | 74.4, 81.9 | 1.44, 1.40 |

PyArrow stays. A Parquet implementation of our own would gain 3 to 4%: walking the length prefixes in Python costs about
as much as the copy that it avoids. No prototype was committed.

python-zstandard decompressed 13% faster than PyArrow's build in a finely interleaved test, and compressed 5% more
slowly. backports.zstd and cramjam were no faster than PyArrow at compression.

## What was kept

If the bare loop takes 1.2 times the floor, the rest is ours. A sampling profile of the Python frames put 15.6% of the
stage outside PyArrow's decoder and writer, spread over 4,300 batches that were each cast, filtered twice and sliced,
column by column, with a cache that zstd had just emptied.

| Change | Gain by itself |
|---|---|
| Decode small batches as before, but join them as string views, up to 64 MiB, before any other step | Stage CPU 2.20 and 2.22 to 2.08 and 2.12 reference units (below) |
| Output buffers from PyArrow's pool instead of a new mapping for each file | Page faults that were 0.8% of the profile; not timed |
| Filter groups of up to 64 MiB instead of 32 | Halves queries that were 2.1% of the stage; not timed |
| A read buffer of 64 KiB instead of 4 MiB on local disks | Decoding 14.1 against 15.1 CPU-s |

Together, on an idle machine, in six alternating runs of the whole job: 9.2 to 10.7 s before (median 9.40) and 8.9 to
9.5 s after (9.18). The two-pass DuckDB query took 9.6 to 10.5 s between them. The final series did not repeat that lead:
its medians were 9.6 s for Partita and 9.7 s for the two-pass query.

## A misleading measure

[Earlier changes](main-job-speed.md) were judged by all profile samples over the samples inside zstd. By that ratio, output
pages of 384 KiB, which fit a core's cache, and the changes above improved the job by 9%. The idle machine showed no gain
at all. Small pages make zstd itself slower, which *improves* the ratio: 29.3 CPU-s for pages of 400 KiB, 27.8 for 1 MiB
and 26.8 for 8 MB. With the writer's copies, 1 MiB and 4 MiB were equal (29.8, 29.9) and 64 MiB was worse (30.7).

The *reference unit* that replaced the ratio is the time to compress 8.1 GB in pages of 1 MiB, sampled in the same
process after every row group.

## What did not work

Stage CPU in reference units, two runs on a busy machine, against 2.08 and 2.12:

| Attempt | Result |
|---|---|
| Validating UTF-8 while a batch is still in the cache, before the selection | 2.14, 2.10 |
| Pages of 2.5 MB | 2.13, 2.12 |
| Version 2 data pages | 2.15, 2.15 |
| glibc's allocator, or jemalloc, instead of mimalloc | 2.15, 2.24; 2.25, 2.35 |
| Huge pages for glibc's allocator, which holds zstd's tables | 2.18, 2.11 |
| Huge pages for mimalloc | 2.16, 2.04. On the idle machine they gained 2% on average over 12 pairs, within the noise, and they cost 10 CPU-s on a machine that returns free memory to its host. |

Decoding straight into string views avoids a reallocation and a cast, 4% of the profile. PyArrow does that only if the
footer's stored Arrow schema is hidden from it, and its view builder, with a buffer for every 32 KiB, used up the gain.

## Inputs that the stage was not tuned to

One million pages, a busy machine, wall seconds of two runs:

| Input | Partita | DuckDB in two passes | Profile |
|---|---|---|---|
| Written by DuckDB, with row groups of up to 122,880 pages | 7.5, 6.0 | 5.7, 6.2 | As usual, but only 14 tasks for 8 slots |
| Snappy, with Cyrillic or Chinese letters in most words | 7.9, 7.9 | 8.4, 6.9 | UTF-8 validation rises from 2.4% to 11% |
| 2,000 files of 0.9 MB | 7.3, 7.0 | 5.3, 5.0 | 25% outside the decoder and writer: batches are joined only within a row group |

PyArrow's validator is fast only on ASCII. A vectorized one would need another dependency, and was not tried.
[Small files and row groups](small-inputs.md) were improved later.

## Why the targets stay missed

The floor is about 42 CPU-s, so 1.35 times it is 57. The bare loop needs 50, and normalizing, exchanging and
deduplicating the keys 7 more, before narrow columns, filters, checksums, file writes and start-up. Three times Polars's
speed would be about 6 s, of which the codec alone takes 5.3 and the key stages, which must finish first, 1.1.
