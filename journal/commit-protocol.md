# Commit protocol

The starting design fixed the primitive (exclusive `link` of a complete record) and one directory rename for publishing.
This file records what was decided beyond that. `journal/simulator.md` covers how it was tested.

## Layout: few lookups

**Problem.** On MooseFS with client caches off, every path component is a request to the master.

| Option | Lookups per intermediate file, below the mount | Verdict |
|---|---|---|
| `storage/jobs/ID/work/stage/attempt/file` | 7 | rejected by counting |
| `storage/jobs/ID/work/file` | 5 | one rename would create the whole job, but two more lookups on each of 2 million opens |
| `storage/work-ID/file` | 3 | chosen |

The first version passed absolute paths to every call. `benchmarks/commit_costs.py` (8,000 tasks, one machine, load
average 25 to 28 from other work, one run each) showed that lookups were still most of the cost. Opening the directory
once and passing `dir_fd`, and reading with `os.read` (the built-in `open().readall()` made 4 getattr calls against 2),
gave:

| Step | Master operations per item, before | after | ms per item, before | after |
|---|---|---|---|---|
| Task commit, serial | 28 | 15 | 14.5 | 8.4 |
| Task commit, 32 threads | 28 | 15 | 2.9 | 2.2 |
| Load a task record | 8 | 4 | 0.46 | 0.26 |
| Stage an output file (link, stat) | 12 | 6 | 1.19 | 0.79 |
| Decide and publish, per job | 90 | 54 | 51 | 36 |
| Clean up a file | 5 | 2 | 0.81 | 0.74 |

By itself, `os.read` took a record read from 8 to 6 operations (0.61 to 0.43 ms) and `dir_fd` from 6 to 4 (0.33 ms).
Wrong guess: that unlink and link would get faster in proportion. They hardly did; the kernel serializes changes to one
directory. Descriptors are held for one call only, because one kept across a remount gives ENOTCONN for ever.

## Job ids are never reused

If gc deleted a job's records, a paused worker of the old job could commit into a new job of the same id. Options: a
random instance id in every path and message, or permanent specification and decision records. The second is simpler
and makes `--job-id` idempotent for good. It costs about six small files per job.

## Who decides that a job was published

The design said to read the output's `_manifest.json` after the rename. That gives the wrong answer when the driver dies
after the rename and an overwriting job, or a user, replaces the output before the next driver looks: the job would be
recorded as failed although readers saw its output. The outcome is now the location of the staged directory, which only
renames move: under `.aborted` means failed, gone means published.

**Mistake.** "Gone" first meant ENOENT from `stat`. While a mount is missing, every path gives ENOENT, so a remount
between two calls would have recorded "published" and then cleaned up the only copy of the output. Found by reading the
driver's handling of a missing mount. Absence is now tested relative to an open descriptor of the parent. The simulator
keeps the first version as a planted bug, and later found the same mistake in cleanup, where it only leaked a directory.

## Overwrite

| Option | Why not |
|---|---|
| `renameat2(RENAME_EXCHANGE)` | EINVAL on MooseFS and GlusterFS; destroys a file on SeaweedFS |
| The output path is a symbolic link to a versioned directory | The output would live in the storage directory, and `rm -r`, `mv` and `cp -r` would surprise users |
| Rename the old output into the job directory, then publish | A paused driver that repeats the first rename moves the *new* output away, unless the target stays occupied. Cleanup empties the target, and a rename whose parent was already resolved still lands |
| Restore the old output if the second rename loses | The path may be taken again, so the restore can fail too |
| **A permanent slot, never empty after the publishing rename; a new slot per lost race** | chosen |

The seal was first written between the two renames. Its fsyncs left the path absent for most of the time when two
processes overwrote continuously on a busy local disk (82% of DuckDB reads failed). It is now written at cleanup, since
the old output itself fills the slot until then. The seal was also first a dot-file; PyArrow ignores those, so a listing
that was delayed past cleanup would have been an empty table rather than an error.

**Partitioned outputs.** Two writers overwrote a 40-file output 37 to 48 times a second on tmpfs while DuckDB and PyArrow
read it by glob:

| Output | Reads | Whole | Error | Part of one version | Mix |
|---|---|---|---|---|---|
| Flat | 3,739 | 2,508 | 1,231 | 0 | 0 |
| 40 hive directories | 4,058 | 3,049 | 974 | **35** | 0 |

I had expected unique file names to be enough. For hive outputs they are not: a reader lists the old root, skips the
subdirectories that are absent for a moment, and reads the others from the new output. An atomic exchange would not help
when the two versions have different partitions. A version-specific file in the root would force an error, but breaks
hive detection; a version-specific directory level breaks `*/*.parquet`. It was first documented as a limit, because
a refusal may push users to `rm -r`, which is worse for the same readers. But a silently partial read is a wrong result,
so replacing a partitioned output is now refused, with the advice to write to a new path.

With MooseFS's default client caches (renamed directories stay visible for a second), 150 rounds of two jobs racing for
one path, each rolled forward from two mounts at once, half of them overwriting, all ended correctly, with 62 retries.

## Damaged records

At first a task record that gave EIO or ENXIO stalled its job for ever, and a corrupt layout record failed every run.
Both can be recomputed, so they now get a new generation. An outage gives the same errors and must not discard saved
work, so a record is given up only after three failed reads with successful writes between them. Decision, epoch and
specification records cannot be recomputed; damage to them is reported by name.

## A full file system

A job that filled the disk could not be cancelled, failed or expired, because each needs a record, and only they free
its space. A ballast file to delete on ENOSPC would race with the job's own retries and cost a write per job. Instead
the driver writes four generic records once, and a decision that gets ENOSPC links one of them. Tested on a full tmpfs.
It does not help where writes block instead of failing, as on MooseFS without free chunkservers.

## Dropped

A per-task lineage digest over the checksums of the task's input files (commit 12adf96) costs O(files) per task on the
driver. The scheduler's digest per input stage costs O(1) per task, at the price of rerunning all of a stage when one
input's content changes.

## The input snapshot is inside `_manifest.json`

For 600,000 input files the manifest has 65 MB, and takes 0.5 s to write and 0.6 s to read on a local disk. A second
file would spare readers that, but the output would no longer be Parquet files and one manifest. Kept inside.

## Client caches

**Problem.** Directed tests ended in exit code 0 with wrong data. "Gone means published" read the absence of `.aborted`,
and a failed rename leaves a cached failed lookup of its own target. A reader with a cached entry listed a replaced
output while cleanup emptied it.

| Option | Verdict |
|---|---|
| Refuse mounts with caches | One machine cannot detect them, and they are every file service's default |
| Wait out the cache before each conclusion | The timeout is unknown, and 60 s on NFS |
| Revalidate with `link("/", name)`, which the kernel looks up again | Used for liveness and path checks. Not for outcomes: a FUSE daemon may have its own cache. |
| **Link a fence file to the aborted name, and look at what it holds** | Chosen. Needs no space, and is skipped after a successful rename. |
| Fence the next round of an overwrite too | Unsound: that name is the source of a rename, so a late driver could publish the fence. A lost race now stages again under a new intent. |

Permanent records did not keep job ids unique, because operators delete them. The submission id is a hash of the
fingerprint and the submission time, so stored specifications have one too. It is in the names of task records rather
than in that of the job directory, which stays derivable from the job id.

A driver cannot tell an unmounted mount point from a new directory. Never creating the storage directory would break
documented first starts, and would miss a storage directory that is the mount point. It uses `/etc/fstab` and the mount
points of its earlier starts. A first start on a machine with neither still creates the directory, but no longer waits
60 s for the "successor" that it finds after the mount.

## Staging while the last stage runs

**Problem.** A few thousand files took 7 and 19 s on 400 workers. One client's lookups and links in a directory are serial
in the kernel, so threads do not help, and 200,000 files would take many minutes.

| Option | Verdict |
|---|---|
| The driver links as manifests arrive | The last wave of 12,800 tasks is still serial (by calculation) |
| Attempts write into the staging directory | A late loser would add a file to the published output |
| Names by task instead of attempt | Two winners on storage that lost a record would put one's content under the other's manifest |
| **The winning attempt links its files; the driver tracks the attempts that have not reported** | Chosen |

File names can then hold no serial number, so last stages under 64 tasks keep the old path. Each attempt verifies its
files anyway, so the commit samples 64 footers. With 128, that sample took 0.38 s of a 1.08 s commit at 3 ms a round trip.

`benchmarks.storage_latency` (3 ms, caches off, 448 input files, 208 last tasks, a loaded machine, one run each):

| Step | Before | After | Change |
|---|---|---|---|
| Read permission of each input | 0.59 s | 0.02 s for root | Other users check a sample, and the snapshot tasks the rest |
| Size and time of each input | 0.95 s | 0.13 s | Read from the open listing |
| Writing the job | 0.44 s | 0.22 s | Concurrent writes, relative to one open directory |
| Command start to first task | 3.9 s | 2.2 s | 0.6 s of it is imports |
| Last task to the client's exit | 1.08 s | 0.85 s | The smaller sample; no deletion of exchange files meanwhile |

A task's commit takes about 115 ms there, of which 85 are the write, fsync and read-back of its record. Linking adds 45 ms.
Not reading the record again after a successful link would save 17 ms, and was not done: it is the check that does not
trust the link.

Not reading the specification back after the submitting rename saved about 50 ms of the 0.22 s step, and was reverted:
`status` on that machine then failed while all chunkservers were down, presumably because that read fills the page cache.

`benchmarks.commit_costs`, on MooseFS without added latency:

| Output files | Input files | Completing the directory | Master requests |
|---|---|---|---|
| 40,000 | 120,000 | 0.41 s | 348 |
| 200,000 | 600,000 | 1.87 s | 349 |

The target was 1 s. The requests no longer grow, but the listing and `_manifest.json` do, which has an entry for each of
the 800,000 files. Writing its input section in advance would need an append operation, and was not tried.

## Rules and limits

The details behind [saved-work.md](../docs/internals/saved-work.md), for format version 5.

### Submission

Submission builds the job's records in a private directory and renames it to `jobs/ID`. If someone removes those records, the id is
free again. Task records, cached plans and commands therefore carry a *submission id*, so that nothing of the earlier job counts.

### Cleanup

A final job's directory is renamed into `trash/` and deleted, so a late attempt gets `ENOENT`. A replaced output follows 10 minutes after the commit;
a file that its manifest does not list stays, and `gc` reports it. Cleanup selects only names with one of Partita's random tokens, and follows no symbolic link.

`partita gc` finishes interrupted cleanups, and after the retention period (7 days by default) expires failed jobs and removes logs and
listings. Expiry competes with resume for a decision record, so `gc` is safe while the cluster runs.
