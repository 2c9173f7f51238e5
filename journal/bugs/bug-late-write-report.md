# A task committed the rows of an input that was being overwritten

**Status: fixed, unless the writer's mount never reports the write.**

**Symptom.** On MooseFS, another machine overwrote half of a CSV file without truncating it, as `rsync --inplace` and `dd conv=notrunc` do,
just before its task ran. 4 of 6 jobs committed 500 old and 500 new rows, and 3 of 5 in release 0.6.0.

**Cause.** A task checks the version after its last read. But a MooseFS mount sends the times of its writes to the master once a second, also
after `fsync` and `close`, while other mounts read the new bytes at once. In 12 writes the version changed 0.05 to 0.92 s later.
A truncation, a new size, a rename and a removal show at once.

**Wrong guess: that the check through the open descriptor caused it.** The lookup by path saw each change within 20 ms of the descriptor.

| Option | Outcome |
|---|---|
| Each task that reads text waits 1.5 s before its check | Built (89aeaf95), and removed. **Wrong guess: that the slot's next task would hide the wait.** Only one slot in eight has the memory for that. A scan of 100 CSV files in 16 tasks on 4 slots took 10.3, 9.8 and 13.5 s instead of 7.0, 3.5 and 7.7 s, on a loaded machine. |
| The commit waits once, beside its staging, and reads the versions of the text files again | Built, and removed: 0 of 6 jobs commit, but it had to accept a file that was removed or replaced, or that the driver may not look up. It costs up to 1.5 s for each job, and a lookup of each file in the driver. A file that is written in place after its last read now fails the job too, because a later write hides the time of an earlier one. `resume` reads it again. |
| The same for Parquet | Built as well, because a wrong row outweighs the cost, which was not timed. It adds the wait to every job on MooseFS, and 600,000 lookups to the commit of the main job. Each open already compares the footer's hash, so only an overwrite with the same sizes and statistics, or one that has not reached the footer and still decodes, had escaped. |
| A last set of snapshot tasks, as for the files that a table keeps | Not built. It looks up every file on the critical path, and fails a job whose early inputs were removed hours after their read. |
| The supervisor holds the result for 1.5 s, checks and commits, while the executor runs the next task | Not built. Every stage that reads a source would end 1.5 s later, and short tasks would be limited by the depth of the queue. |
| The same through the open descriptor, which would survive a removal | Not built. Nothing documents that the master applies a late report to an unlinked inode. |
| **The manifest commits at once, and lists the files that were read in the last 1.5 s** | Chosen. The task's own check proves all earlier reads. A later task of the executor runs the pending check, and a set of check tasks runs those of the last wave. The scheduler delays that set, so no slot sleeps, and later stages do not wait for it. Only the last stage's delay is on the critical path, and the driver looks up nothing. A file that is removed or replaced before its check cannot be proved, and fails the job by name. |

A pending check first came on top of the task's own, which raised the metadata operations of a small task from 15.6 to 17.1. It now replaces
that check, unless the version is weak. **Wrong guess: that this would restore the count.** It was 16.9 to 18.8, against 15.9, because a check by path
takes two lookups and those of expired parents, where a descriptor takes one request. An executor therefore collects 64 files, or waits 10 s, and one
listing answers for them. That gave 15.8 and 16.2, in overloaded runs of 85 and 105 s, where idle nodes add about one.

The files of an output have weak versions. One that was restored with its modification time after a failed check passed that check in the resumed job,
which committed the overwritten rows. On such a store, `resume` therefore reads a file again if its change time differs from the snapshot's.

The check set first waited for the longest pending delay from the end of its stage, although that task had usually ended long before. On 100 workers, whose last tasks
wait in fsync for seconds, it started 1.0 to 1.4 s after them. Each delay now starts when its record arrives, and again under a new driver. In the scheduler's test that saves all 1.5 s; it was not timed on machines.

A retained run is published only after the check set, because a job that reuses it reads no file and so would check none.
That caused a regression: a job that failed within 1.5 s of its scan retained nothing, and the jobs that waited for it scanned again.

| Option | Outcome |
|---|---|
| Publish the run with its pending checks, for its readers to run | Not built. The state would hold unchecked rows. |
| The consumers wait for the check | Not built. Every job would take 1.5 s longer. |
| **A task's failure waits for the publication** | Chosen. The job stops its query tasks, runs only checks and merges, and fails once the runs of its complete scans are published, or 10 s after the checks were due. A failed check or merge ends it at once. The first version let a merge await consumers that could never start, and so always took the 10 s. The delay is not stored, so after a takeover the task fails again. |

No wait covers a writer's mount that is paused or killed within that second. That breaks a
[requirement](../../docs/operations/file-systems.md) of the file system.

That case was tried again. With the writer's mount paused, in 4 of 4 writes, neither the times nor the chunk's version changed, but the signature of
`mfsfileinfo -s` did. As part of the version, it would have to be read for every input at the listing and after the last read, also for the files
whose results a job reuses. A trial on 300 files of one chunk took 0.54, 0.64 and 0.55 s, against 0.10, 0.13 and 0.08 s for `stat`. With one of a file's two
chunkservers paused, it blocked for 20 s. It also needs MooseFS's tools on every node and client. It was not built, and the case is a known issue:
`tests/known_issues/test_changing_inputs.py`.

A third attempt read the signatures in batches, on 600 files of one chunk with a round trip of 1 ms. None of these adds a line to the master's changelog.

| Source | Seconds, three runs | Saw the paused write |
|---|---|---|
| One listing with attributes, as versions are read today | 0.09, 0.08, 0.07 | 0 of 3 |
| `stat`, 8 threads | 0.15, 0.14, 0.16 | 0 of 3 |
| The master's chunk table (`mfsfileinfo`), 8 processes | 0.54, 0.52, 0.62 | 0 of 3 |
| `mfsfileinfo -s`, 8 processes | 1.51, 1.39, 1.69 | 3 of 3 |

**Wrong guess: that the master holds the signature.** It logs only `WRITE` and `UNLOCK`, and neither changes a time or the chunk's version. The signature comes from the
chunkservers, and costs 19 times a listing. The earlier value must be read at the submission, where 600,000 files would take 25 minutes at that rate. Reading it in
the snapshot tasks would spread that over the workers, but would miss a write between the submission and those tasks, and a paused chunkserver would block every job.

**Test.** `tests/moosefs/test_overwritten_inputs.py` and `tests/sources/test_late_writes.py`.
