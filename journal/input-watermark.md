# One version for a file, and a watermark for the listings

**Problem.** Six types described a file's version, and each knew a part of it. Tasks compared size and modification time, so
a rewrite that restored both repeated rows. An inode check covered replacements, on a list of file systems that lacked 3FS and
ceph-fuse. The client listed up to five times and then accepted what it had, judging by directories' change times, which 3FS
never updates. Two growing inputs were read one listing apart.

## The version

`ObjectVersion` has a size and a token, which on POSIX is `INODE:MTIME;CTIME`.

| Option | Outcome |
|---|---|
| Size and change time only | Two files that were written in one clock tick (a second on MooseFS) are equal, so a switched link would reuse the other's rows. |
| The inode number on known file systems only | That list was the bug. It is now inverted: the number is omitted only on mounts that generate it (sshfs, adapters of object stores), where the change time still checks. |
| The change time for all files | The cleanup after a commit removes a hard link of each output file, and would fail the next job. Files with a manifest therefore get a weak version, without it, and keep their footer check. |

The cost: `chmod` during a job needs `resume`. If a crawler has added files, rows may have moved to them.

| Rule for `resume` in that case | Outcome |
|---|---|
| Always refuse | A hard-link backup lost the whole job. |
| Accept an equal size, inode number and modification time | **Lost a row** in the test of a rewrite that restores them. |
| Also require evidence: the snapshot's Parquet footer, or else another mode, owner or link count | Chosen. The attributes are not in the token, because machines may map owners differently. |

Without evidence, the job is still refused: for a text file of a large listing, and for any of its files before their snapshot.

## The listing

`ResolvedInputs.synchronize` lists all inputs again after planning. If that pass finds additions, their latest change time is the
watermark. The client waits until the clock has passed it, lists once more, and omits the additions that are newer. A new version of
a Delta table counts as its log entry. An input that does not change is listed twice, as before.

| Option | Outcome |
|---|---|
| The largest change time of all files as the watermark | One file with a time in the future would switch it off. It also needs a `stat` for every file. |
| Omit newer additions after every pass | **Lost a row in an existing test.** A file was truncated, and its rows were written to a new file a tick later. After a rewrite or a removal, the next pass now omits nothing. |
| Cut a new directory at the watermark | Its files keep their times when it is renamed into place, so a published output could be read in part. A new directory with older files repeats the pass. |
| Keep the watermark in that repetition | A new test showed a page without its blocklist entry: the directory was kept as listed, and a file that preceded its rename was omitted. The pass after a new directory omits nothing. |
| Repeat for every such directory | Refused all four submissions beside a crawler that made a directory every 10 ms in each of two inputs. Names cannot tell that from renames. After six passes, only a directory that the watermark would divide repeats the pass. |
| Wait 2 s in every submission where times are whole seconds | A query on one old MooseFS file took 2.06 to 2.08 s to submit instead of 0.11 to 0.14 s. |
| Wait only for files under 30 s old, by the client's clock or the storage directory's | Chosen: 0.07 to 0.08 s, beside 0.06 to 0.08 s for 0.6.0. A file that is closed after a longer pause, under 2 s before the submission, can fail the job. |

A file that appears after one pass and is rewritten before the next looks like a crawler's. No rule on names and times separates
the two, so moving rows between files during a submission is outside the contract. The first three passes that find new files omit
none, so that a short series of such rewrites can end. They do not wait for the clock.

## Versions on the workers

Above 20,000 files the client reads a sample of 1,000 versions, for the size estimates. Release 0.5.0 did that too, and lost rows, because a
switched link changes no change time (`bugs/bug-large-listing-versions.md`). Two facts now replace the version:

- The inode number of the directory entry, which a listing returns for free. It shows a rename, a replaced directory and a switched
  link anywhere in the path. A listed symbolic link has another inode than its target, so the client reads its version.
- The storage directory's clock, read after planning. A snapshot task fails on a newer file. The passes follow that reading,
  so they see every file to which an accepted rewrite has moved rows.

A newer file needs a new listing, and so a new plan.

| Option | Outcome |
|---|---|
| The worker accepts the file | It loses the rows that a rewrite has moved to an unlisted file. |
| The driver adds files to the listing | Pruning, bucketing, table versions and the input record depend on the listing, and the driver cannot plan. Not built. |
| The waiting client plans again, and replaces the job under its id | Built, and removed: `client/relisting.py` at c422b928. **It revoked a final outcome.** A second waiter exited with 1 for a job that then committed, a killed submitter left the id unusable, and a detached job had no such client. |
| A worker plans again within the job | Not built. It needs the submitter's working directory, environment and permissions, and a second name space for task records. A job that had waited in a queue would read another moment than its submission. |
| The job fails | Chosen. The watermark lies within the submission, so a newer file was changed after that moment, which fails a small listing too. Snapshots take seconds, and a change during the remaining hours failed the job under every option. |

This departs from the design, in which a newer listed file repeats the listing. That now holds only for the client's passes during the submission.
A growing input never needed the replacement, because the client reads the version of each file that appears after the first listing.
With `partita run` beside a crawler that added a file every 50 to 100 ms, every job committed a gapless prefix of the crawler's files:

| The crawler | 21,000 files, local disk | 20,100 files, MooseFS with the crawler on another mount |
|---|---|---|
| Renames each file into place | 4 of 4 | 2 of 2 |
| Writes it directly | 4 of 4 | 2 of 2 |
| Writes it directly, and pauses 50 ms in it | 4 of 4 | 2 of 2 |

**Wrong guess: that the replacement hid failures on files whose time MooseFS reports after the watermark.** The late report
carries the time of the last write, not its own (10 of 10 files), so a file that was closed before the listing is never newer.

The client still reads all versions in these cases:

| Case | Reason |
|---|---|
| Another file system than the storage directory's | Its clock cannot be read without writing. Listing again after the snapshot would need no clock, but needs a new phase in the scheduler. Not built. |
| The sample's inode numbers differ from the listed ones | Some FUSE file systems list none. |
| `SET VARIABLE` reads files | It reads them before the watermark. |
| `--shards` | Their plan must not depend on a sample of sizes. |
| Delta tables | Not built. The log has the sizes, so it should be simple. |

Seconds for `submit_request`, alternating with 0.6.0, on four cores of a machine at a load average of 25. MooseFS is one mount with client
caches and no added latency.

| Input | 0.6.0 | Now |
|---|---|---|
| 60,000 files in 20 directories, local disk | 1.19, 0.96, 1.11 | 0.82, 0.71, 0.76 |
| The same on MooseFS | 3.63, 4.00, 4.51 | 3.39, 3.52, 3.43, of which 2 s are the wait |
| One file, local disk | 0.09, 0.09, 0.09 | 0.09, 0.08, 0.09 |
| One old file on MooseFS | 0.14, 0.12, 0.11 | **2.08, 2.06, 2.08** |

The last row predates the rule for old files. Ten million files were not measured.

## A recomputation after `resume`

In one run of the MooseFS client scenarios, `resume` found another version of one input file and repeated its two tasks, which violates P3. The
rows were right. **Wrong guesses: that reads set the change time, and that the scenario had only restored a symbolic link.** The run's commit, e8168d8d,
still hid and restored a hard link, which sets the change time. `resume` rereads such a file by design.

## Deleted

The detection of outputs that were derived from other matches of a glob, with its link resolution in threads, became one
refusal: a glob may not match both an output and other files. The checks of directories' times went too.

## Stale mounts

Before a missing file is skipped, three facts exclude a stale view on all nodes but the client. None is a directory's time.

| Fact | Excludes |
|---|---|
| Another listed file below the directory has its listed version | An empty mount point, and a copy |
| The directory has the inode number that the client saw; the plan has 8 bytes for each directory | A directory of hard or symbolic links |
| It is on the device of the job directory, or has a file that is newer than the missing one | A snapshot of the file system |

On another mount than the storage directory's, a directory's newest file or a whole directory can therefore not be skipped.

## Rules and limits

The details behind [architecture.md](../docs/internals/architecture.md), for format version 5.

`files` is the interface to a job's inputs. `select_store(path)` returns an `ObjectStore`, which lists directories, reads
versions, and opens one version of a file for ranged reads. `files/posix` holds direct I/O, revalidation and the checks of mounts, and `files/s3`
the requests. Delta logs and manifests go through the `FileTree` of `storage/trees.py`, on both.

In `sources`, `formats` and `execution/scan`, `make lint` refuses direct file-system calls and imports of the backend. The
exceptions are marked `noqa: TID251` or listed in `pyproject.toml`. DuckDB opens some files by path itself, as when it resolves
a Parquet or JSON schema.

Every open compares the file's `ObjectVersion` and footer hash with the snapshot, and after its last read a task asks the
file service again: through the descriptor if it still holds one, and otherwise by path. A file that has changed fails the job by name.

MooseFS reports a write up to a second late, so there a manifest lists the files that its task read in the last 1.5 s as a *pending
check*. A later task of the same executor and stage runs it. The set `stageN-check` runs the rest beside the later stages, after a delay in
the scheduler. The commit and the retention of a run wait for that set.
