# Bundles: one open for all exchange files of a stage

**Problem.** MooseFS's master logs `ACQUIRE` when a mount first opens a file, and `RELEASE` 11 minutes later. A durable master [fsyncs each](metadata-changes.md).
N exchange files that M machines read therefore cost N × M changes. On 400 workers the main job made 50,000 such opens without durability. With it, the
scheduler avoided them by scanning on 27 tasks, and still made 7,900.

| Option | Verdict |
|---|---|
| Fewer tasks, merge levels and readers on few machines | Kept, but each leaves slots idle or adds a stage |
| All producers write disjoint regions of one file | Not built. Loss, retention and cleanup work by file, and other file services serialize such writes. |
| The driver appends all files to one with `mfsappendchunks` | The program makes nine serial requests for each file: 12.3 s for 200 files at round trips of 5 ms |
| **Each producer appends its own file** | Chosen. 2N + M changes, and the appends are parallel. |

`mfsappendchunks` copies no data: the bundle refers to the same chunks, and each file starts at a multiple of 64 MiB.

| 200 files of 600 KB, read by three mounts | Changes | Requests to the master | Seconds at 5 ms |
|---|---|---|---|
| Each file is opened | 600 | 1,213 | 1.62 |
| Through the bundle | 3 | 609 | 0.69 |

Those are single runs on one machine, where a change costs a third of what it does on separate ones. Each mount still asks for the location of each chunk, which is not logged.

In three runs of the main job on 200 workers, 159 to 279 exchange files were opened once each, by their producers. The two bundles took 119 to 200 appends and 317 to 368 opens.
Before, 100 workers had made 6,700 opens of 196 files. The runs differ in size and in other changes, so the gain in seconds was not measured by itself.

## Finding the offset

The program does not report where it appended. The producer reads the end of each candidate, from the bundle's end backwards, until the checksum of its own
block index matches. With 16 processes that did nothing but append on four mounts, that took 5 or 6 reads at the median and 22 at most, and the whole step 0.18 s at 5 ms.

**What failed.** At first 0.3 to 2% of the producers found no offset. Their reads ended early, although `fstat` showed the new size: the mount keeps a length of its own,
probably overwritten by a late reply to another process. Another open refreshes it, and with up to three searches all of 1,800 appends were found. The first producers on two mounts also
raced to create the bundle, and MooseFS gave the loser `EEXIST` although it had not passed `O_EXCL`.

## Why it cannot change a result

The entry in the task's record is a hint, and no digest or retained run contains it.

| Fault | Effect |
|---|---|
| The append fails, times out, or the program is missing | The record has no entry |
| The bundle is missing, truncated or unreadable | The reader opens the files |
| Another bundle has taken the name | The index has the wrong checksum, and the reader opens that file |
| Every copy of a chunk is damaged | The bundle's read fails, then the file's, and the producer runs again, [without the bundle](bugs/bug-bundle-blocks-recomputation.md). One trial took 20 s, with a mount timeout of 3 s. |
| A block differs, after a valid index | It fails its checksum, and the reader takes it from the file |
| The file is deleted or overwritten, and the bundle is not | The reader gets the committed rows from the bundle |

## Costs and limits

- **A quota counts 64 MiB for each appended file.** Three files of 1 KB counted as 134 MB. Bundles are therefore [created and kept only without a quota on bytes](bugs/bug-quota-counts-bundles.md).
- The bundle keeps the chunks of losing attempts, and is deleted together with its stage's files.
- The master presumably announces each new length to the mounts that have the bundle open, so stages of over 2,048 tasks have none. That limit was not measured.
- Below 16 tasks, and without durability, the opens were judged cheaper than the producer's 20 or so round trips. Merge tasks and groups append nothing.
