# Costs that grow with the number of input files

**The driver and the commit no longer hold an object for an input file. At ten million files the driver needs half the memory, and the commit
gets 1,741 compressed blocks in place of ten million records. No complete run of the petabyte has measured its busy slots or its commit since.**

## Problem

[The petabyte](dispatch.md) waited 68 s for its first scan and 78 s for its commit. For each file the driver decoded a listing entry, encoded it
three times for the lineage, decoded a snapshot, copied it, hashed it for the index, and built and encoded a split for the scan and for the fetch. The commit
encoded it, decoded it in a subprocess, and wrote it to a manifest of 1 GB.

## Designs

| Design | Outcome |
|---|---|
| **Blocks of encoded records, with columns** | Built. A snapshot task returns its files' MessagePack, their offsets, and the seven columns that the scheduler needs. The listing is stored in the same way. A task gets a slice of those bytes, which only its executor decodes. |
| **The workers encode the manifest's `inputs`** | Built. Above 100,000 files the blocks stay compressed, because the commit writes, syncs and reads back every byte, and each later reader parses it. |
| Every field as a column | Not built. Paths, tokens and row groups are only forwarded, and building a split from columns is the cost to avoid. |
| Snapshots stay on storage, and tasks get a reference | Not built. It would spare the driver 250 bytes a file, but adds an open to every task, and a kind of file whose loss needs recovery. |
| Scans that start before all snapshots end | Not built. A routing key is an index among all row groups, so a scan needs every earlier file, and its size needs the total. The [third open](metadata-operations.md#three-opens-of-an-input-file) stays for the same reason. |
| A size profile of at most a million segments | Built. The exact one took 1.3 s and 240 MB for each stage that reads the source. |

The check that a snapshot describes the listed files now compares hashes of the paths.

**A surprise in the commit's profile:** the driver polls the history every 5 s. When it saw its own intent, it abandoned the running commit and published again in
a thread, which checked every staged file once more: 2.3 s of the GIL for the 200 TB job. It now leaves that to the commit for a millisecond for each output file.

## Figures

Microseconds of CPU time for each file, with 200,000 files in one process. Old and new ran alternately.

| Step | Before | After |
|---|---|---|
| Accept the snapshots, and build the index | 2.98, 2.26, 3.15 | 0.25, 0.26, 0.27 |
| Build and encode the splits of one stage | 1.10, 0.83, 1.28 | 0.25, 0.34, 0.35 |
| Pass the inputs to the commit, and encode them for the manifest | 2.32, 1.73, 2.00 | 0.10, 0.13, 0.13 |
| Bytes in the manifest | 133 | 41 |

These are single runs of `benchmarks.full_scale` on a machine with a load of 20 to 80. The new side includes other changes of the same hour.

| | Before | After | Target |
|---|---|---|---|
| `keys` with tasks of 0.5 s, both at once: the driver's peak; the commit | 2.35 GB; 9.7 s | 1.31 GB; 7.9 s | 2 GB; 5 s |
| `petabyte` on three cores: the driver up to the last stage's end; the first scan; the end of stage2 | 11.1 GB; 73 to 83 s; 365 s | 5.8 GB; 30 to 41 s; 313 s | |
| `refresh`, by the roofline on NVMe | 1.7 min | 1.49 and 1.56 min; 2.0 to 2.3 from night 26 | 1.5 min |
| 20 million files with tasks of 1 s, stopped in the first stage | | 9.1 GB; the scan of pages starts after 76 s | |

The new petabyte run filled its 8 GB of tmpfs at 88% of the last stage. Two further runs were stopped, because the synthetic workers got under half a core each.

## What stands in the way

- **Bytes, in place of objects.** A snapshot has about 250 bytes a file, which the driver authenticates on the way in and for each stage on the way out. It also reads
  each worker's first record back, which is a snapshot. With 20 million files that is the first minute, and a status takes 3 s. References to snapshots on storage would remove it.
- **Output files and tasks.** Of the commit of `keys`, verifying the last stage takes about 2 s, staging 1.4 s, and the check of the staged sizes 1.7 s. Each is a pass in Python.
- **Idle time that no file causes.** At a petabyte the second merge level of keys uses half of the slots for 40 s, and the merges of positions a quarter for 20 s.
- **The client.** Planning a refresh took 6 s on night 2 and 38 s on night 30, on overloaded cores. It was not profiled there.
