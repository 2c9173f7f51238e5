# Takeovers on 64,000 slots

**A new driver still needs about 25 s to dispatch for a job of a million files. The slots now stay busy meanwhile, because the queues
fill before a stage's first commit. A mass reconnect loses no attempt. Whether the slots are full within 15 s is not shown.**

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
further tasks from prefixes, and their late starts extend the interval that the figure covers. The petabyte, without a takeover, cut none.

### The cause of those tasks

The [tail rule](prefixes.md#prefixes) cuts an attempt that needs over 25% of the stage's age, and the new driver counted that age from its first adoption.
The guess of wrong rates was wrong: a late start time only shortens an adopted attempt's projection. The age now starts at the earliest saved record, or at the real
start of an adopted attempt. The second case covers a kill before the stage's first commit.

| Run | Load on 32 cores | Further tasks | Until the slots are full |
|---|---|---|---|
| 3,200 slots, 11 waves, killed at 15%, before | 5 to 110 | 0: the age had grown enough | 25.5 s, by one dip to 93% |
| The same killed at 80%, before; after | 130 to 590 | 122; 0 | 21 s; 17 s, when the stage's tail began |
| 64,000 slots, killed at 15%, after | 44 to 100 | 0 | 81 s |
| The same, twice | 30 to 590 | 0 | 190 s; the other was stopped after its commit |

The runs on 64,000 slots do not test the target. Other programs shared their seven cores, and each synthetic worker process got 30% of one. In the first, the new driver
counted 64,000 busy slots, with assignments queued behind them, while the workers' log shows 38%. The figure needs idle cores.

The figure also covers the stage's tail. In `paused-driver`, on 12,800 slots, at least 95% were busy in every sample of the 85 s after the fault, and the figure was 93 s.
`keys`, without a fault, has the same dip: 95 to 82% in the 11 s before its last task starts. The guess was the limit of 256 recalls in flight.
With 2,048, side by side, the figure was 108.8 s against 107.5, so the limit stays. Both started only about 600 tasks a second there; whether the driver or the synthetic workers bound that was not found.

## 300 jobs on 2,000 workers

| Version | First worker joins | First status | Closed connections | Lost attempts |
|---|---|---|---|---|
| Before, at a load of 110; stopped early | 21 s | 14.4 s | 0 | Not recorded |
| Batched proofs, and a timeout of 60 s for the hello | 8 s | 8.1 s | 110 | 2,217 of 157,000, and 71 failed |
| And waiting for the last reports of any draining worker | 5.5 s | 2.8 s | 3 | 473 of 151,000 |
| The same, traced, at a load of up to 110; stopped early | | 11.3 s | | Over 235 of 140,000 |
| With the two fixes below, at a load of 170 to 410 | | 9.1 s | 1 | 0 of 145,000 |

- A worker that had moved delivered its last reports to its earlier scheduler, and closed. A scheduler that did not yet know the cluster's size did not wait to read them back.
- A hello that waited for 15 s was repeated on a new connection, and the stale one then replaced the live one. A fault test reproduces that.
- A lease that returned to a scheduler replaced the draining connection, and with it the attempts. The balancer avoids such moves, but after a takeover it does not yet know those connections.
  The worker now keeps the connection, and sends a `LeaseNotice`. Opening the new one first would still drop the reports that a busy scheduler has not read.
- A scheduler assigned tasks between a draining worker's hello and its `DrainNotice`. The worker had already ended its sending, and could not return them. The hello now states it.
- With the first fix, the balancer's rule seemed needless. Without it, a worker waited 11 s for a busy scheduler to close an ended connection, so it stays.

## The other scenarios

| Scenario | Busy | What stands in the way |
|---|---|---|
| `keys`, before and after | 84.6 and 85.0% | The key stages take 171 s for 125 s of work. The last stage idles for 12 s, and the commit takes 11.0 and 9.3 s. |
| `petabyte`, after | 61%; the last stage takes 295 s for 247 s of work | The key stages take 263 s for 125 s of work: `stage2` has tasks for half of the slots, and the merges of positions for a quarter. The commit takes 49 s. 80% allows 93 idle seconds in all. |
| `hundred-jobs`, before; after | 52%; 45 and 58% | Slots are nearly idle at 30 s, when the jobs merge their positions together. The last such merge starts after 89 to 133 s. Runs on tmpfs had reached 53 to 73%. |

A petabyte with three worker processes was stopped: they spent a third of their time in creating files, and finished only 700 tasks a second. Six sufficed.

## Where the idle time is

`keys` at a load of 85 to 230 was 84.4% busy. 90% allows 42 idle seconds.

| Phase | Idle s | Design | Result |
|---|---|---|---|
| Snapshots and scan groups | 14.4 | Groups of two waves | [Not built](exchange-groups.md#open) |
| Merge groups | 7.0 | | |
| `stage2`: one wave of 20 s ± 30%, and planning | 10.2 | Twice the tasks | Not run. Each opens 9 files whatever its size, so 114,000 more opens take 9.5 s at the priced 12,000 a second. |
| Two merges of positions on half of the slots | 8.6 | Twice the groups | Not run. The planner rejects it by the same price. |
| The fetch's first and last wave | 14.2 | Batches of prefetched tasks | Built; see below |
| The commit | 14.5 | Tuning the verification | Not kept; see below |

The benchmark's storage charges nothing for an open, so more tasks would raise its figure and slow a real job. That holds for the petabyte too. For 500 TB on its slots,
`stage2` opens 280,000 files in 32,000 tasks: a task for each slot would save 10 s, and cost about 23 s of opens.

**The first wave.** Prefetched tasks started singly, on each worker in turn, so each cost a choice and a socket write. They now start in batches of up to 16.

| The first 25,000 starts, old and new at once on seven shared cores | Seconds | CPU seconds of the event loop |
|---|---|---|
| Before | 7.6, 8.4, 6.9 | 6.5, 6.7, 6.1 |
| After | 4.7, 4.4, 24.2 | 3.7, 3.8, 8.6 |

In the last run the busy slots stood still for over 10 s beside seven simulator processes, probably because workers were silent. On 64,000 slots the wave took 17 s instead of 24, in single runs at different loads.
Refilling the queues in batches was not built: it would spread a stage's last tasks unevenly.

**The commit** has no hot function:

| Step, for 102,400 tasks | Seconds |
|---|---|
| Verifying the last stage, in about 20 passes over the manifests | 6.7, of which 4.2 are CPU time |
| Ordering the files, and planning their compaction | 2.2 |
| Passing 46 MB to the subprocess | 1.5 |
| Naming the files, the manifest, and listing the staged directory | 1.8 |
| Checking each staged file's size, and publishing | 2.4 |

Fast paths for the coverage, the row counts and the geometry columns cut the verification of 51,200 tasks from 1.39, 1.27 and 1.31 CPU seconds to 1.04, 1.10 and 1.16.
That gains 0.4 s at 200 TB for a second path through the checks, so it was dropped. 5 s needs a verification that runs while the stage does.

**`hundred-jobs`** was 23% busy at a load of 130 to 560. In a cell of 12 jobs, the versions before and after these changes reached 16 and 14%, side by side.
The workers' log shows what starvation does. All workers of one process build their results in one queue, and a group passes it at each of its steps.
The copies of a position merge started at 60 s, its merges at 104 s and its commit at 128 s, for 2 s of modelled work. The late merges of the earlier runs may have the same cause.

## Found on the way

- With `--leases`, seed 4300287 left a write probe in an output's lock: a job had failed to read the owner record, and then to remove its probe. No commit could take that lock again.
- Seed 4300171 with `--leases --backlog` leaked a slot: a `LeaseNotice` listed an attempt that the scheduler still held as queued.
- The simulator's seed 83 with `--groups` saved a stall of negative length, because progress followed its last observation. The marker's name then made every driver raise while loading the job.
