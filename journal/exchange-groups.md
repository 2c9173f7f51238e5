# Exchanging by machine

## Problem

With [opens repriced](open-price.md) (a641af26), the first night of 200 TB on 400 × 32 slots still made 4.7 million opens, and paid for
that with 64 TB of exchange traffic: 12,800 tasks on each side of an exchange need several merge levels. On disks that was slower than before.

## Decision

A group is one task for all slots of a worker. Its subtasks write to local disk, then merge key ranges into files on storage.
An exchange then has 400 tasks on each side. The file format, the ledger and the lineage are unchanged.

`benchmarks.full_scale --scenarios refresh`, one run each on a shared machine. The minutes are the roofline model's, which charges
no CPU for local files. The durations of the synthetic subtasks do.

| 200 TB on 400 × 32 slots | Opens, millions | Exchange TB | NVMe, min | Disks, min |
|---|---|---|---|---|
| First night, before repricing | 13.8 | 46.1 | 20.5 | 234 |
| First night, repriced levels | 4.7 | 63.7 | 13.0 | 246 |
| First night, groups | 2.7 | 33.5 | 10.3 | 225 |
| Second night, before repricing | 1.29 | 11.8 | 2.5 | 10.3 |
| Second night, groups | 0.65 | 13.0 | 1.7 | 10.7 |

With modelled durations, 85.5% of the slots were busy on the first night, against a target of 90%. Of 464 s, 67 were idle, mainly:

| Cause | Idle s | Tried |
|---|---|---|
| The commit | 14 | |
| The barriers of four sets of groups, with the snapshot | 14 | Giving a group's idle slots to the next group: 21 before |
| The last wave of the fetch | 12 | |
| The deduplication's two waves, and the planning around it | 12 | A third wave would add 40,000 opens or more. Not timed. |
| Two levels of groups for the positions | 8 | A second wave of merges doubles their files. |

## Real rows

`benchmarks.exchange_layouts DATA --layouts groups levels --slots 4 4 4 4 4 4 8 1`: 400,000 rows, eight workers on four cores of a loaded
machine, one run each. Opens are priced so high that both layouts take up to three levels. Every output equalled DuckDB's.

| Case | Opens: levels; groups | Exchange MB | CPU s | Wall s |
|---|---|---|---|---|
| A URL with 10% of the pages | 1,325; 857 | 228; 150 | 21; 30 | 9; 11 |
| `--buckets 8000` | 24,106; 24,798 | 1,287; 699 | 225; 207 | 95; 71 |
| Whole rows | 1,693; 1,043 | 5,658; 5,606 | 81; 94 | 29; 31 |
| Whole rows in 220 MiB | 1,690; 1,043 | 5,751; 5,615 | 109; 136 | 35; 42 |
| A bucket of 40 times the mean | 730; 663 | 327; 261 | 19; 22 | 8; 8 |
| One join key with 40% of the rows | 1,140; 788 | 318; 246 | 23; 33 | 10; 12 |

Groups of four slots save up to 38% of the opens, and cost up to 43% more CPU for their local pass. On one disk they lose,
so they are formed only on a network mount, and by price.

## Options

| Question | Options | Why |
|---|---|---|
| How a merge group reads | **Copy each slice to local disk**; read in place; merge a dozen slices locally first | In place, each of 64 merges opens all 400 files. A first merge needs no copy code, but decodes and sorts every row twice. |
| How to move the keys fewer times | **Scan groups**; one large scan task for each slot; runs whose files overlap 25 deep | By arithmetic, the second leaves 5 million opens for each source. The third costs every refresh a million opens. |
| Who decides a group's slots | **The worker: subtasks take what no other attempt needs**; orders that resize a group | The driver only lowers its own reservation, and assigns the slot. No message was added, and a takeover has nothing to recover. |
| Unequal workers | **One width, which workers with 90% of the slots have**; one group for each worker, of its size | A layout outlives its workers, and a small worker that frees first would take the largest group. |
| Too little memory or disk | **Split the group into ordinary tasks**; more memory for single subtasks; workers that report their disks | The split record, and every remedy for ordinary tasks, already exist. The consumers only make more opens. |
| Boundaries of a scan group's merges | **Equal hash ranges from the layout, cut further at reported hot keys**; from the local histogram | Hashes are even except for hot keys. Range and position exchanges are not, so they get no scan groups. |
| Blocks of a group's files | **256 KiB, as for other files**; 128 KiB | A merge of a retained run needs about 725 KB of each local file, so it decodes 1.36 bytes for each needed one, above the benchmark's limit of 1.3. With 128 KiB it decodes 1.18, but is no faster: for 2 million rows of keys, in three alternating runs, the reads took 0.36 to 0.39 CPU s against 0.33 to 0.37, and the file grew by 0.3%. |
| Local files | **Compressed like the exchange**; uncompressed | A third of the disk, for some CPU. Not timed. |

## Wrong guesses

- **A group's files are free.** A task with 64 files costs 64 creates and deletions. Without that price, small exchanges got 400
  groups; with a task's whole price for each file, large ones left half of the workers idle.
- **Groups win by price only at scale.** A group's files cost an eighth of a task each, and its second phase had no fixed cost. So
  on a network mount, a scan of 100 MB on one worker of 32 slots got scan groups, and the retained run of a few MB a merge group. A group
  now costs a level's latency. In the price model, no scan or run of up to 1 GB on up to 128 slots gets one.
- **Round a level's shape up**, as for ordinary tasks. 402 groups on 400 workers take two waves. Rounding both factors down gave
  268 groups. Now the product fits the wave.
- **Files stay in task order.** A divided task takes every nth file, so with 64 files for each group, one part got all files of a key
  range. They are now sorted by key.
- **Size subtasks like a stage's last tasks.** Those grow with the driver's load, which left the merges one wave, and its slowest subtask.
- **One file for a hot key in each scan group is enough.** A join could then divide that key among only as many tasks as there are
  workers, and one subtask merged all of it.
- **Groups doubled the driver's memory.** The driver has 1.1 GB until the commit. The benchmark's 2.5 to 2.7 GB include the commit's
  subprocess, which holds a second copy of the 606,000 snapshots and 102,400 output files for about 8 s.

## Open

- Whether groups of 32 slots beat levels on 400 machines. [On 12 machines of 8](exchange-on-machines.md), they lost, or tied if opens were slow. On 24 with a saturated metadata server, they won by a fifth. A stage of one wave waits for its slowest worker, and
  a lost worker costs one group's duration, about 40 s. Levels alone are a641af26, or `min_group_slot_count` above any worker's slots.
- Groups of two waves would let one group's copies fill the slots of another's last merges, for twice the local disk.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

A *group* is one task, with one manifest, whose one-thread *subtasks* share the slots and the local disk of one worker. It writes
one or two files for each slot, with disjoint key ranges. So 400 workers exchange through 400 × 400 opens, whatever their slots.

| Kind | First subtasks, which write to local disk | Then |
|---|---|---|
| Merge group, in a merge level or a retained run | Copy the blocks of the group's key range from each file | Each merges one key range into a file on storage |
| Scan group | Run the stage's SQL on some row groups | The same |

The scheduler prices groups beside ordinary tasks and levels, and commits their boundaries in the layout, so any worker writes the
same files. It forms them only on a network mount, and never for [fixed tasks](../docs/internals/scheduling.md#fixed-tasks). A scan group needs a stage with one input, no
Python function and no `LIMIT`, that writes one hash exchange. `--task-size` prevents scan groups. A set of groups must save the latency
of a stage, so small jobs get none.

| Rule | Value |
|---|---|
| Slots of a group | The most that workers with nine tenths of all slots have, and at least 4. Smaller workers run no group. |
| Local disk | At most 2 GiB of decoded rows for each slot, compressed like the exchange |
| Start | On any free slot. The group grows as the worker's other tasks end. A second group needs a quarter of its slots. |
| End | Once its worker reports that all its merges have started, its idle slots go to other tasks. |
| Another job below its share | It gets single slots of the group within 0.2 s. The newest subtasks are stopped, and run again. The group [grows back](idle-slots.md) once its own job is below its share. |
| A key larger than a slot's share | Several tasks or subtasks divide its files, so its readers can be divided too. |
| A subtask crashes, or has a storage error | It runs once more before the group fails. |
| Out of memory, a full local disk, a bad input file, a second failure by crash or lost worker, or a scan of over 16 minutes | The group is split into ordinary tasks. |

A group commits no prefix. After any outcome it removes its local files, and after a failure also those on storage.
