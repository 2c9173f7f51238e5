# Takeovers on 64,000 slots

**A new driver still needs about 25 s to dispatch for a job of a million files. The slots now stay busy meanwhile, because the queues
fill before a stage's first commit. A mass reconnect still loses 0.3% of the attempts.**

All figures are single runs of `benchmarks.full_scale` on ext4. One job ran on eight cores, usually beside another run, and many jobs on 24 shared
cores at a load of 45 to 60. Old and new did not run alternately, and the changes landed together, so no row isolates one.

## Was 60 s a regression from 23 s?

Mostly not. The 23 s came from a kill at 50% of the last stage, with full queues. At 15% the queues were nearly empty, as in
[the earlier run](dispatch.md) at 15%. That code was not run again.

| Seconds after the claim, with 256,000 tasks, by `py-spy` | Step | Its CPU seconds without workers, for 104,000 records |
|---|---|---|
| 0 to 6 | Listings, checkpoints and snapshot records | 3.3 |
| 5 to 11 | 1,000 workers join with their attempts and queues | |
| 6 to 19 | Task objects, and the saved records | 5.5 |
| 19 to 20 | Adoption | |
| 20 to 28 | Verifying the finished sets, and resolving the next | 2.7 |
| 28 to 30 | Popping the adopted tasks from the heap, in one event | 1.7 |

Detection is immediate, because the dead driver's port refuses connections. Heartbeats and passing the GIL take the rest.

**Loading only the unfinished stages was not built.** The finished sets hold 12% of the tasks, and the lineage needs their digests. The cost is spread over
all steps, so only a standby that follows the checkpoints would dispatch within 15 s.

## Changes

| Change | Evidence |
|---|---|
| Tasks are queued once 15 s of progress have shown that their size is right | 6,400 slots had full queues at 20 s, before the first commit |
| The heap is rebuilt after the adoption | 0.35 s of the GIL instead of 2 s. The longest event fell from 2.1 to 0.9 s. |
| Tasks double in size from 32,000 to 64,000 slots of one scheduler | A petabyte has 256,000 fetches instead of 448,000 |
| The prefetcher predicts the tasks with the same sizes, and a worker with prefetched tasks gets no batch | The second row below |
| The storage proofs of one loop iteration share a thread | The last of 1,000 workers joined after 5.4 s instead of 10.7 s |

| Killed at 15% | Busy % every 5 s from the kill |
|---|---|
| Before, beside two other runs, with tasks of 62 s. The synthetic workers were starved. | 52 52 52 56 63 66 66 73 80 84 89 96 100 |
| Without the change to the prefetcher | 99 88 76 61 49 45 63 85 98 100 99 95 87 |
| All changes, beside the petabyte | 100 94 98 95 88 86 86 93 98 100 100 100 88 |
| All changes, beside the end of `keys` | 97 91 97 95 95 96 96 98 100 99 92 89 78 |

The second row was a surprise. The hints assumed other tasks, batches filled the workers with uncached ones, and a fifth of the first wave was short tasks.
A cached task at the head of the heap also stops the queueing, which probably emptied the queues.

The benchmark's own figure, "Until the slots are full", is 117 and 106 s for the last two rows. In the stage's tail the new driver cuts 25,000 to 31,000
further tasks from prefixes, and their late starts extend the interval that the figure covers. The petabyte, without a takeover, cut none. The cause was not found.

## 300 jobs on 2,000 workers

| Version | First worker joins | First status | Closed connections | Lost attempts |
|---|---|---|---|---|
| Before, at a load of 110; stopped early | 21 s | 14.4 s | 0 | Not recorded |
| Batched proofs, and a timeout of 60 s for the hello | 8 s | 8.1 s | 110 | 2,217 of 157,000, and 71 failed |
| And waiting for the last reports of any draining worker | 5.5 s | 2.8 s | 3 | 473 of 151,000 |

- A worker that had moved delivered its last reports to its earlier scheduler, and closed. A scheduler that did not yet know the cluster's size did not wait to read them back.
- A hello that waited for 15 s was repeated on a new connection, and the stale one then replaced the live one. A fault test reproduces that.
- **The remaining 473 are unexplained.** A lease that returns to a scheduler replaces the draining connection, which counts its attempts as lost. That is a guess.

## The other scenarios

| Scenario | Busy | What stands in the way |
|---|---|---|
| `keys`, before and after | 84.6 and 85.0% | The key stages take 171 s for 125 s of work. The last stage idles for 12 s, and the commit takes 11.0 and 9.3 s. |
| `petabyte`, after | 61%; the last stage takes 295 s for 247 s of work | The key stages take 263 s for 125 s of work: `stage2` has tasks for half of the slots, and the merges of positions for a quarter. The commit takes 49 s. 80% allows 93 idle seconds in all. |
| `hundred-jobs`, before; after | 52%; 45 and 58% | Slots are nearly idle at 30 s, when the jobs merge their positions together. The last such merge starts after 89 to 133 s. Runs on tmpfs had reached 53 to 73%. |

A petabyte with three worker processes was stopped: they spent a third of their time in creating files, and finished only 700 tasks a second. Six sufficed.

## Found on the way

The simulator's seed 83 with `--groups` saved a stall of negative length, because progress followed its last observation. The marker's name then made every driver raise while loading the job.
