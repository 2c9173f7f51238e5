# Task sizes

## Problem

A stage is a barrier, so its last task decides its time. Equal tasks leave on average half a task of idle time per slot.
Small tasks shorten that, but each costs about 15 ms (dispatch, a manifest, an fsync), makes a small output file, and adds
a file that every consumer must open.

## Options

| Option | Verdict |
|---|---|
| One task per file or bucket | Not built. 600,000 files would be 600,000 tasks, and one 2 GB file one task. |
| Equal tasks of a fixed size | Not built. The crawl job's last stage has about 1.6 GB of decoded rows per slot, so 512 MB tasks would idle about 15% of it (estimate). |
| Guided self-scheduling, each task 1/(2 × slots) of the remainder | Rejected on paper: with a minimum size it gives 10 tasks for 8 slots on a small stage, which takes two waves. |
| **Waves of one task per slot, each taking half of the remainder** | Chosen. The task count is always a multiple of the slots, and the last wave is 3–6% of the stage. |

Measured on the crawl job (5.8 GB, 8 cores, a busy machine): the last stage had 48 tasks and used 78.0 CPU-seconds in
10.13 s and 81.9 in 10.80 s, so 95–96% of the slots' time. Its output files were 16 of about 155 MB, 8 of 80 MB and 24 of
11–47 MB. The small files are the price of the short tail; they hold 17% of the bytes.

Sizes are decoded bytes of the projected columns, not stored bytes. A scan of the keys reads 2% of each file and should
make few exchange files. A file adds 64 KiB for its open and footer, which keeps 600,000 tiny files at 114 tasks.

## What I got wrong

**A producer limit of a third of the task memory.** The exchange writer sorts in a seventh of it, so every large producer
spilled. Forced with `--task-size` on 4.2 GB of 1 KB rows, 8 cores, two runs each:

| Task memory | Producers | Producer stage, s | Consumer stage, s |
|---|---|---|---|
| 1 GiB | 48 of decreasing size, the large ones spilling | 5.6, 5.5 | 2.7, 2.5 |
| 1 GiB | 44 that fit the sort buffer | 4.5, 4.8 | 2.8, 2.4 |
| 400 MiB | 48, spilling | 6.1, 6.0 | 3.5, 3.6 |
| 400 MiB | 171 that fit | 5.4, 5.5 | 4.9, 4.5 |

Fitting gains 15% of the producer stage, until the producers are so many that the consumers lose more. So the limit is 80%
of the sort buffer, and never below 64 MiB.

**Ignoring broadcast inputs.** In TPC-H Q3 at scale factor 10, 40 scan tasks each built the same hash table of 1.5 million
rows, 6 of the query's 10 CPU-seconds. The last tasks are now at least eight times the broadcast bytes. I did not time
this change by itself.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

### Task sets

A job is a graph of task sets. A set starts when all sets that it reads are complete.

| Set | Example name | One task |
|---|---|---|
| Snapshot | `snapshot0` | Reads the versions and footers of some files of one source, and [checks their content](../docs/reference/inputs-and-outputs.md#dirty-input) |
| Stage | `stage1` | Runs the stage's SQL over one range of routing keys |
| Merge level | `stage1-merge0-1` | Combines one key range of up to 256 exchange files into one file |
| [Retained runs](../docs/internals/state.md) | `stage0-retained`, `stage0-compacted`, `stage0-run` | The first two have no tasks. The last merges one key range into the stage's new run. |
| Compaction | `compaction` | Concatenates up to 256 [small output files](../docs/reference/inputs-and-outputs.md#file-sizes). The set exists only if there are any. |

When a stage's inputs are complete, the scheduler chooses its *layout*, which is its tasks and merge levels, from the
exact input sizes. It commits the layout to storage before any task uses it, and uses the record that won. A task id,
such as `stage1-40000000-7fffffff`, states the key range that the task covers. The suffix `-i0p2of4` means that it reads
every fourth file of input 0, starting at file 2.

### Task sizes

Sizes are decoded bytes of the columns that a task reads. Scans are cut at row groups, so tiny files are packed and huge
ones split. Exchanges are cut at any routing key, from the sum of the producers' histograms.

| Rule | Value |
|---|---|
| Order | Largest first. Each wave of one task per slot takes half of the remaining bytes. |
| Largest task | 512 MiB. A task that writes an exchange also fits its sort buffer, about a tenth of `--task-memory`, unless that is under 64 MiB. Any other that sorts or joins is at most a third of `--task-memory`. Tasks grow to 5 GiB rather than exceed 32,768 in a scan, rounded up to whole waves, or 8,192 in a set that reads an exchange. |
| Last tasks | 1/32 to 1/16 of a slot's share of the stage, at least 8 MiB, and at least 8 times the broadcast inputs, which every task reads |
| Storage with high latency | The last tasks are at least 12.8 MiB for each millisecond that a lookup takes when the driver starts, up to half of the largest task |
| Small stages | One task per slot, and at least 1 MiB each |
| A refresh | Each exchange that a task of the core reads or writes counts as 1 MiB of broadcast input. A fetch is cut by its rows and by the pages that scattered rows need. |
| `--task-size SIZE` | As many consecutive row groups as fit in `SIZE` stored bytes, and at least one |
| `--buckets N` | One task per non-empty bucket. A bucket of more than twice the mean, and more than 2 MiB, is still split. |

Bytes do not predict the time of a slow function or of overloaded storage. If the median task of a stage takes over two
minutes, or 15 s of its progress project that, the larger tasks are split into pieces of about one minute. That includes
running tasks with over two minutes left. A task is split once, into at most 64 pieces, each at least 1/524,288 of
its stage. A single row group or key, a stage of one task, and merge tasks are not split this way.

A task with Python functions reports the progress of its calls, and has no minimum size. If slots are idle and it needs over 5 s more, it is split
among them, provided that the pieces would end 1.5 times sooner despite loading the model again. Over a source, the pieces can be *parts*, such as
`-i999p2of6`: each reads the same input, and a filter below the first call keeps its share of the positions.
