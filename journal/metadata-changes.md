# The changes that a file and a task cost a durable master

**Problem.** With `CHANGELOG_SAVE_MODE = 2`, MooseFS's master fsyncs each line of its change log, and serves no request meanwhile. It
applied 450 to 1,400 changes a second on separate machines. The [earlier work](metadata-operations.md) counted requests, and some cheap requests are changes.

**Method.** The change log of a local durable MooseFS 3.0.117 with nine mounts, and that of the main job on 400 workers, with each line attributed to
its file's name. All figures are counts from single runs. `benchmarks.metadata_operations` prints them by operation.

## What a task logs

| Step | Before | After | Lines |
|---|---|---|---|
| Create a file | 2 | 2 | `CREATE`, `ACQUIRE` |
| Write a small file | 3 | 3 | `WRITE`, `LENGTH`, `UNLOCK` for each write session |
| Fix an output file's time | 1 | 1 | `ATTR` |
| Commit the record | 1, or 7 above 4 KB | 1, or 7 above 4 KB after compression | `SYMLINK`, or a file with `LINK` and `UNLINK` |
| Pass the link permit | 2 | 0 | |
| Link an output file | 1 | 1 | `LINK` |
| **A task with one small output file** | **10** | **8** | |
| A task with one exchange file | 6 | 6, or 8 with a [bundle](exchange-bundles.md) | |
| A stage's layout or selection of runs | 7 | 1, if it fits | As a task record |
| A job, on each worker's mount | 2 | 1 | `ACQUIRE` of the plan, and formerly of the specification |

These omit the first open of each input on each mount, and what follows the job: two `UNLINK`, and one `RELEASE` for each `ACQUIRE`. **So 8 holds only for a
task's own small file.** A file of 136 MB has three chunks, and costs its task 13 or more.

## Write sessions

A mount ends a chunk's write session after about 0.1 s without data. A file of 70 MiB, produced in pieces of 1 MiB:

| Pause after each piece, ms | 0 | 20 | 50 | 100 |
|---|---|---|---|---|
| Changes, with a write for each 4 MiB | 8 | 9 | 48 | 63 |
| With a write for each chunk | 8 | 8 | 8 | 9 |

A task now holds full buffers until they complete a chunk. All its files share a thirteenth of its usable memory for that, and at most 128 MiB.

**Wrong guess.** From this table I predicted 80,000 changes for the main job. On 400 workers, the old code logged 3.2 sessions for a file of 136 MB, and 2.4 for one of 68 MB.
The chunkservers were saturated, so data was always waiting in the mount. On 100 workers, whole chunks left the count at 1.4 for a file. The change
therefore helps only where a task produces bytes more slowly than storage takes them, and it would have left saturated storage idle while the first chunks fill. An
output file's first 8 MiB are written at once for that reason, which can cost one more session. With both, files of 136 MB had 3.4 sessions on 200 workers,
so **holding chunks gained nothing for the main job.** Each such file cost 13 changes, against 15 on 400 workers before.

## Modification times

A mount reports the time of a file's latest write once a second, and the master logs `AMTIME` if it is later than the stored one. That was 3.4 lines for each output file on
400 workers. A file that is written in several steps now gets a time one day ahead after its first write, and the current time before its fsync.

| | `AMTIME` | `ATTR` |
|---|---|---|
| Four files of 130 MiB over a link of 600 Mbit/s, before and after | 30, 0 | 4, 8 |
| The 600 output files of the main job on 100 workers, before and after | 353, 5 | 600, 798 |

The last `ATTR` stays. Without it the mount reports the time after the file is committed, and a job that reads the file sees it change.

## The link permit

An attempt must [ask the server](late-links.md) whether it may still link its files. It did so with `mkdir` and `rmdir` inside the permit. Now the permit has
an entry, and the attempt tries to remove the permit itself: `ENOTEMPTY` means that it exists. No cache answers an `rmdir`, and a failed one is not logged. If the
call succeeds, the driver was removing the permit, and the attempt links nothing. That is one request instead of three.

## Records

Records of scan tasks had 4.2 KB at the median on 400 workers, just above what a symbolic link holds. With zlib and Base85 they fit: on 100 workers all 60 did,
against 41 of 61. That also removes a chunk's write and fsync from the end of the task. A snapshot of many files, and the layout of a stage with hundreds of tasks, are still files.

A worker no longer opens the specification, of which it only compared the result version. Its hello now carries that version.

## Not changed

| Candidate | Why |
|---|---|
| Sending the plan to the workers | 400 changes, or half a second of the master, for a new message with whole function bundles |
| Not linking files that may be compacted | It now costs 2 changes, and the driver would have to link serially those that stay |
| A record in several symbolic links | A snapshot's 48 KB would take more changes than a file |
| The checksum query | It logs nothing. Its 648 ms on 400 workers were waits for the blocked master; without durability it took 229 ms. |
| A worker's start | 26 changes, of which 21 are the probe of its mount. 400 workers that start together occupy the master for about 10 s. |
| Settings | `ATIME_MODE = 4` was already set, so reads log nothing. No setting avoids `ACQUIRE`. |
