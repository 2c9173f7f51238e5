# The price of an open

## Problem

The merge planner priced an open as 512 KiB, which is what it costs one task. But 12,800 slots share one metadata server, and
process 68 MiB while it handles one open. At 200 TB the planner therefore saved bytes and spent 13.8 million opens: 19 of the
20.5 modelled minutes on NVMe.

The same model sized readers by the number of all files of their inputs, although a reader of a merged run opens two. So the
deduplication had 8,192 tasks, on 12,800 slots as on 64,000.

## Decision

An open costs `slots / (1 / 64 MiB/s + wait per byte) / 12,000`, and at least 512 KiB. The wait per byte is measured: the
run time of the job's finished scan tasks, less their CPU time and their wait for a core, over the bytes that they read and wrote.

| Option | Result |
|---|---|
| A larger constant, 16 MiB | 4.2 million opens and 64 TB. It adds 12 modelled minutes on disks, and needless levels on small clusters. |
| The latency of a lookup, which the driver measures at its start | It says nothing about bandwidth, or about what 12,800 clients get. Not built. |
| The producers' bytes per second of run time | A slow expression or function would make opens look cheap. Not built. |
| The waits of all tasks | Tasks that wait for opens would lower the price of opens, and get more of them. Not built. |
| **The waits of scans without Python functions** | 68 MiB if storage keeps up, and 5.3 MiB at 24 GB/s |

The 12,000 opens a second are from [one MooseFS master](exchange-pricing.md). They were a constant at first, and are now the
limit of a [measured rate](#measuring-the-storage). Fixed tasks use nominal slots and no measurement.

A stage whose opens would leave slots idle now also prices one task per slot, with its merge levels. The producers' limit of
32,768 tasks is rounded up to whole waves of decreasing size.

## Result

Commit **a641af26** (5b71407b with its dependent files) has repriced levels without groups. `benchmarks.full_scale --scenarios refresh
--task-seconds 1`, one run each on a shared machine. The minutes are the roofline model's.

| 200 TB on 400 × 32 slots | Opens, millions | Exchange TB | NVMe, min | Disks, min |
|---|---|---|---|---|
| First night, before | 13.8 | 46.1 | 20.5 | 234 |
| First night, repriced | 4.7 | 63.7 | 13.0 | 246 |
| Second night, before | 1.29 | 11.8 | 2.5 | 10.3 |
| Second night, repriced | 1.17 | 13.8 | 2.4 | 11.8 |

The synthetic tasks hardly wait, so the planner priced fast storage. On real disks it would choose fewer levels than these rows assume.

## Measuring the storage

On a durable MooseFS, [the driver's own measurement](first-opens.md) has replaced the rate and the latency below.

[On 400 machines](time-breakdown.md), 10 GB of keys took 39.5 s in five serial stages. The same work needs about 550 CPU seconds. The causes, from the code and the traces:

- The rate of opens and the latency of a stage (0.8 s) were constants. A stage with almost no work took 3.5 s there.
- The scans' fixed waits for fsync counted as a limit of bandwidth, which made bytes look costly and more tasks look useful.
- Only groups were priced. The count of ordinary scan tasks, and of a run's, followed `tail_task_bytes`, which grows with the latency and the slots.
- The pricing assumed that consumers wait for the retained run.

| Question | Options | Why |
|---|---|---|
| The rate of opens | **The waits of the snapshot tasks beyond their round trips**; a probe by the driver; the first stage that reads an exchange | The snapshot is a burst of opens from many machines before any layout is chosen. One client cannot saturate a server, and the first reader comes too late. Neither was built. |
| The latency of a stage | **12 commits of a snapshot task, of at most 100 lookups each**; the same without that limit | Without it, a driver's backlog counted as latency: the refresh of 200 TB dropped two levels, and made 0.82 million opens instead of 0.64. |
| The tasks of a scan | **The cheapest of the halved slot counts, the default and the groups**, with the consumers' time | A task's own opens count too, so few tasks are not free. |
| The first run | Before the consumers; beside them; **after the tasks of a short fetch**, if the scan leaves slots idle | See below. At 200 TB the consumers need the merge as their level, so they still wait for it. |

`benchmarks.full_scale --scenarios slow-storage`, first night: the real scheduler, 400 synthetic workers of 4 slots, 176 GB, lookups of 4 ms, fsyncs of 0.5 s, and a
metadata server of limited rate. **These are a model's seconds**, on three cores of a machine with a load near 100. Runs of two versions overlapped or alternated.

| Version | Opens a second | Until the fetch starts, s | Until the last task ends, s | Opens, thousands |
|---|---|---|---|---|
| Before | 8,000 | 21.7, 23.6, 24.3, 25.0, 26.0 | 30.7, 33.1, 33.8, 34.5, 36.9 | 75 to 84 |
| Now | 8,000 | 18.5, 18.9, 19.0 | 32.3, 32.7, 33.2 | 75 to 79 |
| Now, with the run beside the consumers | 8,000 | 21.7, 22.5, 23.7 | 31.3, 32.1, 32.1 | 79 |
| Before | 2,000 | 56.5, 57.2, 58.1 | 73.5, 73.2, 74.5 | 84 |
| Now | 2,000 | 25.4, 25.9, 28.3 | 49.5, 49.5, 51.3 | 35 to 36 |
| Now, with the run beside the consumers | 2,000 | 31.1 | 48.0 | 35 |
| Now, with a constant rate | 2,000 | 32.9 | 65.1 | 75 |
| Now, without groups | 2,000 | 26.9, 28.3 | 49.7, 50.3 | 34 to 35 |

- **At 8,000 opens a second the job is no faster in this model.** The earlier version chose 100 scan groups here and did not wait for the run, so the model
  does not reproduce the real run's five stages.
- **Deferring the run costs about 1 s if the fetch takes 8 s**, because the run then ends last. It starts the fetch 3 to 5 s earlier, which is a gain only if the fetch has a longer tail, as the real
  one of 53 s had. With a fetch of 50 s, an intermediate version took 75.2 and 75.7 s against 76.3 and 77.3. It was [removed](#the-deferred-run-is-removed).
- **200 TB has the same layouts**: 2.70 million opens and 33.5 TB, and 0.64 million and 13.0 TB on the second night (at 06066c55). Busy slots were not measured again, because the machine was overloaded.
- With real rows on a local MooseFS with round trips of 5 ms and 24 slots, both versions chose the same task counts and wrote the right rows, in 61 and 65 s (one run each). One run was deferred.

**Wrong guesses.** I first charged a deferred run's opens to the consumers, which then waited for it (23.5 s until the fetch). Then the scan counted on a merge level that its
consumers declined for their margin of 3 s: 394 scan tasks, and 38 s for the job, which was worse than before.

**Scan groups stay, for large clusters only.** They won only [with a saturated metadata server](exchange-on-machines.md#second-comparison-a-saturated-metadata-server), and tie with ordinary tasks in the model above. They are now priced with a wait for the slowest worker,
and were chosen for 10 GB only with the slow server. Their case is 200 TB on workers of 32 slots, where they halve the exchange traffic in [a model](exchange-groups.md). No real run has had such workers or such data.

**What stands in the way.** The three remaining stages each take 3.5 to 10 s, of which about 2.5 s are the slowest task's fsyncs in this model, and a task opens all files before it computes.
A job of under 1,000 files measures no rate, and a server that is faster than 12,000 opens a second gains nothing.

## The deferred run is removed

Commit **a6363504** holds `defers_run`. [Real machines](time-breakdown.md#second-measurement) showed no gain beyond their noise, and nor did these runs:

| Seconds | Deferred | Beside the consumers |
|---|---|---|
| `slow-storage`, first night, **a model**, alternating | 39, 36, 40 | 33, 36, 36 |
| `benchmarks.storage_latency --workers 24`: a local MooseFS, round trips of 3 ms, checked outputs. One alternating pair. | 23.7 | 24.0 |
| Later single runs, whose partners exceeded their timeout | 43.4 | 24.3 |

The machine's load was 50 to 145, so the last row compares nothing. But the merges beside the consumers took only 0.5 to 0.7 s in those runs, which bounds the gain.
In the model the fetch started about 1 s earlier on average, and the merges then ended last.

## The size of the last tasks

Equal jobs got [400 or 800 tasks](time-breakdown.md#what-stands-in-the-way), because `tail_task_bytes` stood for 100 lookups, timed once when the driver starts. On a network mount it now stands for three
measured commits, which is a quarter of the latency of a stage above, and the lookups only bound it. That latency is at least 0.83 s, so the size is a constant 27 MiB while commits take under 70 ms and lookups over 2.1 ms.

- Outside that range it still follows a measurement, and a job near the boundary between two wave counts can get either. Rounding to powers of two would only move the boundary, and was not built.
- Locally the commits were no steadier than the lookups: 0.37 to 0.41 s against 30 to 32 ms, in three runs.
- With 16 local workers the last stage had 320 tasks instead of 256, and took 7.8 and 7.5 s against 7.0 and 6.4. That benchmark is bound by processors and moves few bytes, so it favours few tasks, whereas on real machines the runs with more were the faster. The change has not run there.
