# Layouts for a master that syncs each first open

## Problem

A durable MooseFS master fsyncs each change serially, at 450 to 900 a second, and the first open of a file on each mount is one. On 400 workers of 2 cores
the main job's last stage started after 72.7 s, against 26.6 s without those settings. The causes:

- The rate of opens came from the waits of the snapshot tasks, and so from the master's worst seconds. The pages' scan got 27 tasks of 20 s, and equal jobs got different counts.
- Each page file was opened on three machines: for its snapshot, its scan and its fetch.
- Every reader of an exchange had a machine of its own, and the merges of both retained runs repeated the readers' opens at the same time.
- `--buckets 8000` meant 8,000 tasks, whatever each cost the master.

## Decisions

| Question | Options | Why |
|---|---|---|
| The rate | **The driver times `utime` against `statfs` at its start**; the snapshot's waits; a constant for the durable setting | The first job already has it, and a master with fast fsync keeps its ordinary layouts. The difference was 0.65 to 1.05 ms locally, where a burst of first opens ran at 875 to 1,336 a second, and 1.15 ms on a small cluster. It counts as 750 a second from 0.4 ms on, and as 3,000 from 0.15 ms. Powers of two were too fine: six drivers on one real master measured 375 to 1,500. |
| The scan's machine | **That of the snapshot task of its middle file**; cuts that are aligned with the snapshot's | Only a preference, so nothing is stored. With a bundle, the scan also adopts the snapshot's ranges if their count is near the priced one, and a snapshot task covers about 1 GiB. On 200 real workers, 50 unaligned scans shared 40 machines and took 5 s for 2.2 CPU s. |
| The readers' machines | **Filled one after another** | Two readers on a machine share all first opens. The price assumes two, also for larger machines, because groups share none. |
| The run merges | Beside the readers; after the fetch; **on the readers' machines, as those end** | There they open nothing new. After the fetch they [ended last](open-price.md#the-deferred-run-is-removed). |
| Two scans of one join | Each priced alone; **each for its share of the duration** | The blocklist's scan need not end before the pages', and each of its files costs every reader an open. |
| `--buckets` | A task for each; **ordinary task sizes** | A bucketed output, and a stage with Python functions, keep a task for each. |
| The fetch's machine | **Each slot of a snapshot's machine prefetches files of that task**; 400 scan tasks, so that this covers all files | The second was not built. By arithmetic, its 230 further tasks cost more changes than the 1,900 opens that it saves. |

## Results

`benchmarks.full_scale --scenarios durable-master --processes 1`: the real scheduler, synthetic workers, and a master of 700 changes a second that knows each worker's
opened files. **These are a model's figures**, from one run each, before and after these decisions, and without [bundles](#bundles). A task in the model opens all files before it computes.

| 400 workers of 2 slots, first night of a table | Tasks before | Changes before | Tasks after | Changes after | By |
|---|---|---|---|---|---|
| Snapshots | 44 | 4,044 | 87 | 4,087 | |
| Scan of the pages | 197 | 4,903 | 98 | 1,264 | The price; the snapshot's machine |
| Scan of the blocklist | 54 | 1,268 | 18 | 470 | Its share of the duration |
| Prefetch | | 3,293 | | 3,315 | |
| Deduplication | 37 | 9,583 | 50 | 3,300 | Half the files, and half the machines |
| Run merges | 49 | 6,327 | 98 | 784 | The readers' machines |
| Merge of the positions | 70 | 1,855 | 60 | 1,230 | |
| Fetch | 847 | 7,698 | 850 | 7,839 | |

| Case | Changes, thousands | Start of the last stage, s | Its end, s |
|---|---|---|---|
| That job | 39.0; 22.3 | 59; 30 | 75; 48 |
| Its refresh | 12.9; 10.7 | 22; 18 | 28; 24 |
| Five plain jobs on different inputs | 108; 83 | 94; 70 | 183; 148 |
| Whole rows, `--buckets 8000` | 171; 56 | 170; 91 | 342; 146 |

Without the changes of placement, the new price alone gave no gain over a snapshot that happened to measure the same rate: both chose 98, 42 and 51 tasks for a larger blocklist.

With real rows on a local durable MooseFS, without bundles (`benchmarks.storage_latency`, made durable, with 20 mounts of 2 slots), the job made 9,386 and 9,367 changes before, and 7,158 and 7,255 after.
The newer tree also had other savings of changes. Its opens that were changes fell from about 4,400 to 3,100, and all outputs were exact. The machine was too loaded for its times to count.

## Bundles

`mfsappendchunks` lets one file share the chunks of a stage's exchange files, which turns P × C changes into about P + C. A version in which the driver appended
was written and dropped untested: an append takes about ten serial round trips (36 ms at 3 ms), so the driver would need eight bundles, and the last files would miss them.
[The producers append](exchange-bundles.md) instead, and a read from a bundle is priced as an open without a change. Readers of a bundle are spread over the workers,
and the run merges start beside them. Placement by exchange files remains for storage with a quota or without the tool, and for merged files.

| The same job in the model | Tasks: deduplication, run merges, merge of the positions | Start of the fetch, s | Its end, s |
|---|---|---|---|
| No bundles | 50, 98, 60 | 30 | 48 |
| Bundles, each read modelled as an open | 134, 200, 57 | 29 | 46 |
| A task priced at twelve changes, a run merge at an eighth of its duration, and a read modelled as a third of an open | 96, 75, none | 20 | 42 |

With bundles, the five jobs made 71,000 changes and ended after 130 s, and whole rows with `--buckets 8000` made 28,000 and ended after 106 s, without a merge level.

**Wrong guess: that cheap reads call for many tasks.** Each task's own file and record then bound the master, and the run merges alone made 1,800 changes. The last row also has a changed model, so its gain is not
the price's alone. Its fetch starts by reading 96 files in each task, which takes back part of the saved level.

## What stands in the way

- The snapshot opens every input file, and the fetch most pages again. Prefetching on the snapshot's machines saved only 660 changes in the model, because half of the hints were not sent before the fetch.
- The aligned scan has 169 tasks and opens nothing new, but gains nothing in the model, which has no contention for cores and undercharges a scan. It was chosen for the real machines' task times.
- The rate is fixed for a driver's life. One that starts beside a saturated master plans for 750 a second however fast that master is, and a duration near 0.4 ms can round either way.
- Only a MooseFS without `.accept-data-loss` is timed. On other file systems the [snapshot's waits](open-price.md#measuring-the-storage) still decide, and still vary.
