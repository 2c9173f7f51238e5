# Pricing an exchange by what is read

## Problem

The merge planner of 408e014 priced only opens. For 200 TB of whole rows in 8,000 buckets it chose no merge level: 621
million opens, and a reader decoded 85 times what it needed. A task larger than its memory reads its key range in
sub-ranges, and every sub-range decodes one block too many of every file. For a short job the planner erred the other way:
on 400 workers it merged the keys, so exchanges wrote 6.6% of the input.

## Roofline

100 virtual machines of one core and 15 MooseFS chunkservers, client caches off. Each reader opens 400 files and reads
32 KiB of the tail and one slice of 64 KiB. One run each.

| Readers | Threads | File order | Median s | Slowest s |
|---|---|---|---|---|
| 100 | 8 | the same | 3.29 | 4.00 |
| 100 | 8 | shuffled | 2.88 | 3.69 |
| 100 | 32 | shuffled | 2.68 | 3.55 |
| 25 | 8 | shuffled | 1.71 | 2.09 |
| 25 | 32 | shuffled | 1.66 | 2.25 |

So the master sustains about 12,000 opens a second, and one client needs about 4 ms for each. 400 producers read by 400
consumers would take 13 s for 0.5 s of computation each.

## Options

| Option | Result |
|---|---|
| Merge the keys of a short job | Few opens, but one more wave and a second copy of the keys. Not retimed. |
| **Fewer consumers**, the square root of CPU seconds × opens per second / files | 71 consumers of 533 files on 400 workers. Exchanges write 2.8% of the input. |
| Fewer producers too | 100 producers took 8.2 s against 5.2 s for 400. Their consumers took 7.0 s against 15.6 s. Chosen: on storage with high latency, producers are combined up to 96 MiB. |
| 32 read threads instead of 8 | No gain, 17.8 s; see [storage congestion](storage-congestion.md) |
| Blocks aligned with the consumers' cuts | No excess at all, but cuts on a grid unbalance 100 consumers by up to a quarter. Not built. |
| Keep each file's boundary block between sub-ranges | Memory grows with the files of a task, and the opens stay. Not built. |
| **Blocks of at most 256 KiB, four for each expected reader, with the excess priced** | 1.21 to 1.23 decoded bytes per needed byte at 200 TB |
| Positions as deltas or bitmaps | Not built. Once `url_key` had left that exchange, the total was under 3.5% with zstd alone. |

**Wrong guess: an open costs the same on busy storage.** The probe ran on idle servers. While idle workers prefetch, 533
files took 16 to 18 s, not 3. I first blamed the small number of producers, then the read threads; both were wrong.

Opens fall with the task size to the power of 1.5. Whole rows in tasks of 4 GiB needed 98 million opens, and 62.5 million
in tasks of 5 GiB.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

P producers and C consumers need P × C opens. Once those take 0.8 s, the scheduler prices zero to three merge levels and
takes the fastest. Each level adds the latency of a stage, and reads and writes every decoded byte once more. An open costs the bytes
that all slots would process meanwhile, and at least 512 KiB. The job's earlier tasks measure these figures:

| Figure | Nominal | Measured by |
|---|---|---|
| Opens a second | At most 12,000 | On a network mount, the snapshot's waits beyond its round trips, from 1,000 files on |
| Latency of a stage | At least 0.8 s | On a network mount, 12 times the commit of a snapshot task, up to 5 s |
| Bytes a second of a slot | At most 64 MiB | The waits of scans, beyond one such latency for each written file |

A task that exceeds its memory reads its key range in sub-ranges, and decodes one extra block of every file for each of
them, so those blocks are priced too. Small slices are therefore merged, and large ones are read in place. A broadcast input is merged by the same rule.

A stage with that many opens gets fewer, larger tasks, until its opens take as long as its computation, unless more tasks are 3 s faster
despite their merges. More than 100 small producers are combined too. On a network mount, a scan that writes a hash exchange gets the
task count with which it and its consumers end first.
