# Worker processes

## Problem

A task must be killable (memory, cancellation, speculation), must not take the heartbeat down when the mount hangs, and
must start in milliseconds. Importing DuckDB, PyArrow and NumPy takes 0.32 s with compiled bytecode and one BLAS thread.

## Options

| Option | Verdict |
|---|---|
| Threads in one process | Not tried: a thread cannot be killed and has no resident memory of its own. |
| A fresh interpreter per executor | 0.32 s and its CPU for every slot and every replacement. Rejected on that figure. |
| Fork from the supervisor | The supervisor has storage threads and an event loop, and would import DuckDB before its first heartbeat. |
| `multiprocessing`'s fork server | [Built later, and removed](#multiprocessings-fork-server). |
| **Own fork server, 100 lines** | Chosen. It starts before the supervisor imports asyncio, and a request can be queued before the executor exists. |

The client starts the nodes before it has parsed the script, and sends the storage directory over their standard input
later. The end of that pipe also tells them to exit. A GROUP BY over 30 MB then takes 0.62-0.70 s from cold and 0.47-0.51 s
on a running cluster (8 cores, five runs each). Most of the latter is the client's own imports and planning.

## multiprocessing's fork server

Commit ec0c3ae uses it in place of ours. Its cost would have been acceptable. Nine alternating cold runs of a small `GROUP BY`, on
8 reserved cores of a loaded machine, took a median of 1.42 s (1.25 to 1.84) against 1.37 s (1.29 to 1.52). It passed 62 of the 63
tests of workers and local runs; the other needed only the executors' log to be redirected. It was removed for these reasons:

| Property of the library | Consequence |
|---|---|
| Each start calls `getcwd`, and the child changes to that path | After the worker's working directory was removed, no executor could be replaced, and a job did not finish in 25 s. With ours it committed in 0.4 s. A worker that was started in a directory of the shared mount would depend on that mount too. |
| It listens on a socket file under `$TMPDIR` | With a `$TMPDIR` of 78 characters, the worker did not start: "AF_UNIX path too long". |
| The server lives as long as any child | `PR_SET_PDEATHSIG` no longer ends the executors of a killed supervisor. They needed `F_SETSIG` with SIGKILL on the parent's pipe. |
| It runs none of our code at its exit | A further process had to remove the spill files and the read cache after SIGKILL. The resource tracker is another. |
| `Process.start` blocks, and reads other children's exit codes | The supervisor needed a thread per executor, and a lock. |

The first two can be avoided through paths under `/proc`. That would have made four tricks in place of one plain `fork` loop,
for about the same number of lines.

## Overlapping the commit with the next task: measured, not built

The plan was to hand a slot its next task during the previous task's fsync and commit. The debug log of `clean.sql`
(5.8 GB, 8 slots, local disk) showed what there was to gain:

| Stage | Tasks | Seconds from start to commit | CPU seconds | Seconds between tasks, all slots |
|---|---|---|---|---|
| Key scan | 24 | 5.48 | 5.21 | 0.04 |
| Deduplicate | 24 | 4.26 | 3.91 | 0.05 |
| Fetch and write | 48 | 62.76 | 60.20 | 0.10 |

The round trip through the driver is 2 ms, and all waiting together is 4%. On MooseFS on the same machine (0.9 GB) the last
stage waits 20% of its time, so I tried the upper bound of any overlap, 12 slots on 8 cores: 4.4 and 4.1 s against 4.6 and
3.8 s with 8 slots. No gain outside the noise. A queue at the worker would also hide tasks from speculation and from fair
sharing. Not measured on a network with real latency, where `--slots` above the core count is the thing to try first.

## Memory

`RLIMIT_AS` limits address space, of which the allocators reserve far more than they use, and a cgroup per executor needs
delegation that an ordinary user lacks. So the supervisor polls the resident size every 50 ms, and the executor reads the
exact peak from `VmHWM` after resetting it through `clear_refs`. A burst shorter than the poll can pass the limit, and then
shows in the report. `clean.sql` on 2.1 GB with 6 slots:

| `--task-memory` | Failed attempts, key / payload shuffle | Peak MB, key / payload shuffle |
|---|---|---|
| 600 MB | 0 / 0 | 377 / 409 |
| 400 MB | 0 / 0 | 373 / 297 |
| 250 MB | 9 / 8; both jobs committed | 303 / 285 |

Executors keep freed buffers, because page faults are expensive. Three rules bound that: an executor is replaced if it
keeps over 60% of its limit, if it idles for a minute, or if a task takes over its slot's memory.

## Faults that the first version missed

- **Reads are no health check.** The monitor only read the epoch record. With all chunkservers down MooseFS still answers
  that from its caches, while every write blocks, so the job showed as running for ever. A periodic write from 1,000 workers
  would load the service, so a worker now probes a write only when a task uses no CPU or has failed on storage.
- **An unmounted directory looks like lost data.** Every path gives ENOENT, which would fail the job for a missing input or
  recompute good files. Before it reports such a failure, the executor checks that it can still read the job's record.
- **Nothing compared the plan's DuckDB version with the worker's.** The handshake only compares nodes, so a job that was
  resumed after an upgrade of the whole cluster could have mixed two hash functions. The executor now refuses the plan.

## Rules and limits

The details behind [architecture.md](../docs/internals/architecture.md), for format version 5.

A **worker** supervises one executor process per slot. An executor runs a task on one DuckDB thread, writes its files
to storage and commits its own manifest. In a large last stage, it also links its files into a staging directory.
A [group](../docs/internals/scheduling.md#groups) is one task that scans or merges on all of a worker's slots. An executor that has loaded a job's Python functions serves no other job.
While a task only waits for its fsync, check and commit, a further executor starts the slot's next task.
