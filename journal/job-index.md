# The job index

## Problem

`status` read the specification of every job with a chosen id, and `gc` listed the records of every job, or read them within the retention period.
The driver's discovery listed all of `jobs/` every few seconds. Nightly jobs have chosen ids, and records are never removed.

## Options

| Option | Result |
|---|---|
| Sort generated ids by name | The earlier design. It does nothing for chosen ids, and still lists all names. |
| A summary file that `gc` writes | Not built: it hides a job that reuses the id of removed records, and `status` stays slow until `gc` runs. |
| Move old records elsewhere | Not built: the rename into `jobs/` is what takes an id. |
| An entry from the job's cleanup | Not built: a full file system or a job directory that was removed by hand would leave a job without one. |
| **An entry from the submission** | Chosen. It is durable before the job exists, and is written beside the records, in a third thread. |

An entry only selects a job to read, so a stale one costs a lookup. `status` lists days from the newest until it has 20 jobs. `gc` lists a queue, whose names
state when a job can first be due. It visits an overwrite until the replaced output is gone, and any other job once, after the retention period.
Open jobs come from the listing of the storage directory. Jobs of earlier releases are indexed by the next driver or `gc`; until then both commands read every job.

## Figures

`benchmarks.old_jobs` on a local disk, with 100 jobs a day, after one `gc`. Milliseconds of three calls in one process, without its start. The jobs were created without fsync.

| Jobs | `status` before | after | `gc` before | after |
|---|---|---|---|---|
| 2,800 | 225, 148, 152 | 5.9, 5.6, 5.9 | 371, 410, 333 | 1.5, 1.2, 1.1 |
| 28,000 | 2,003, 1,918, 2,019 | 5.6, 5.1, 5.0 | 1,274, 1,241, 1,306 | 2.3, 1.9, 1.4 |

The web interface's list, and one check by each new driver, still read every job. The submission's added operations were not timed on a network mount.

## Directories that every member can write

A day's directory was first created by `mkdir` and then shared by `chmod`. A submitter with umask 022 who was killed between the two left it unwritable for the
group, so no other user could submit a job that day. For `job-index/` and `uncollected/` it lasted for ever. On shared storage, each directory is now prepared in `scratch/` and renamed into place.
It holds a placeholder file, because a rename would replace an empty directory to which another submission is about to add its entry.
The first version removed its private directory after a failed rename. The simulator (seed 353) showed that a resent rename fails too, and that a cached entry
of the old name then led the removal into the live index. `gc` now removes it.
