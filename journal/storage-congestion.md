# Scheduling storage

**Problem.** On 400 workers and 60 chunkservers the main job took at least three times as long as a plain copy. Storage
idled until the last stage, and then duplicates of waiting attempts added to its load. The target is 1.3 times the copy.

All runs below used virtual machines, one-core workers, two-core chunkservers and cold caches, and every output was exact.
Machines and networks differ between clusters, so only rows of one table compare. Most rows are single runs.

## Roofline

The chunkservers' CPU is the limit: one of them was 4% idle during the last stage, while a worker was 78% idle. So every
extra byte costs time, whichever attempt moves it. The job's floor is 1.04 times the copy, plus the time that storage idles.

One request of 1 MiB per client already saturates the servers. 100 clients read 80 MiB each from 15 servers:

| Requests in flight × MiB | 1 × 1 | 1 × 4 | 2 × 4 | 8 × 4 | 1 × 16 | 4 × 16 |
|---|---|---|---|---|---|---|
| Median seconds | 2.37 | 2.84 | 2.54 | 2.71 | 2.65 | 2.28 |

## Each change

100 + 15 machines and 55 GB. The copy took 60.5 s.

| Variant | Seconds | Extra attempts | GB that the servers sent |
|---|---|---|---|
| Prefetch, congestion window and the old speculation | 89.7 | 66 | 76.7 |
| Speculation off (and a few later commits) | 63.4 | 0 | 63.3 |
| Speculation and prefetch off | 68.8 | 0 | 62.7 |

On another cluster of that size, 408e014 took 83.9 s against a copy of 48.1 s.

- **Duplicates** cost the most, so they now have [a budget](speculation.md).
- **Prefetch** gains 5 s, although it delays the key stages by 3 s. The fetch stage's layout depends only on the snapshot, so
  the driver can tell each slot its first task early, and an idle executor copies that input to local disk. The page cache
  was not used because direct reads bypass it, nor the executor's memory because that counts against the task's limit.
- **The congestion window** gains nothing without a fault: 73.7 s with it and 74.8 s with its limit at the maximum, at full
  size. It bounds the servers' queues. No chunkserver froze in any of our runs, those of 408e014 included, so I cannot say
  that it prevents a freeze. A limit set by the driver was rejected: it needs reports and reacts a heartbeat later. Writes
  have no window, since a file has one buffer of 4 MiB in flight.

## Full size

400 + 60 machines and 223 GB, on two clusters.

| Cluster | Variant | Job s | Copy s | Key scan | Deduplication | Last stage starts at |
|---|---|---|---|---|---|---|
| 1 | 200 producers | 77.8 | 56.0 | 8.2 | 7.0 | 25.0 |
| 1 | 533 producers | 73.7 | | 5.2 | 15.6 | 26.7 |
| 2 | 533 producers, 32 read threads | 88.0 | 58.7 | 6.2 | 17.8 | 32.1 |
| 2 | **218 producers** (8612710 with 4625995) | 78.2, 79.6, 82.9 | 60.5, 59.2, 57.3 | 8.2 to 8.7 | 9.1 to 9.9 | 25.0 to 26.5 |
| 2 | 408e014, which merges its keys | 95.0 | | 6.6 | 4.5 + 4.6 | 23.1 |

**The median of 1.35 misses the target of 1.3.** The worst run, 1.40 times the median copy, meets its 1.5.

**Wrong guess: the deduplication waits for its eight read threads.** With 32 it was no faster. Its time follows the number
of files, at about 30 ms each, where idle storage needs 4 ms. I suspect the serial first lookups in one directory, slowed by
the prefetch traffic, but did not isolate it.

What binds, from the traffic of each second on the first cluster: the prefetch ends at about 22 s, when the first wave's input
is copied, and storage then idles until the last stage. The servers move 8% more bytes than for the copy, and 12% on the
second cluster. Untried: prefetching the second wave too, spreading exchange files over several directories, and mounts
with client caches. Merging the keys starts the last stage 2 s sooner, but writes 6.6% of the input.

## Faults

100 + 20 machines and 46 GB, at e84db4c.

| Copies | Fault | Seconds | Relative |
|---|---|---|---|
| 2 | None | 59.1 | |
| 2 | The driver and ten workers killed at 30 s | 60.0 | 1.02 |
| 2 | One chunkserver frozen from 25 s on | 62.0 | 1.05 |
| 2 | One chunkserver stopped for nine tenths of the time | 94.7 | **1.60** (target 1.5) |
| 1 | One chunkserver frozen from 20 to 80 s | 99.6 | **19.6 s** after its return (target 15); the status named no file |

With the slow server, a few tasks ran for 35 s on otherwise idle storage, and the budget allowed only four duplicates. The
last 5% of a stage now need no budget, and timed-out reads are repeated in place and stay named. Neither fix has been timed
on separate machines.

## The congestion window is removed

Commit 1604760 holds `execution/congestion.py`. Its only comparison showed no gain, and with it the slow chunkserver still
cost 1.6 times the healthy run. It was not timed under that fault with the window off. By its design it cannot help there:
one window covers all servers, so one slow read halves the requests to the healthy ones. The read-ahead's 32 MiB and the
exchange reader's memory budget still bound the bytes in flight.

The prefetch now fills [the read cache](shared-reads.md).
