# Keeping a commit out of recursive globs

A local run keeps its storage directory beside the output. DuckDB's `**` enters hidden directories, so `lake/**/*.parquet`
read the staged files of `lake/day=1`, or the replaced ones, in addition to the published ones. After a crash in the commit
it did so until the run was repeated.

The cause is not the location alone. One rename can publish only files that already have their final names somewhere on
the mount, so every location has an ancestor from which a glob finds them.

| Option | Verdict |
|---|---|
| All storage in the user's state directory | Usually on another mount than the data, and under `~/**`. Saved work would outlive `rm -r lake` unnoticed, and files would not inherit the parent's group, ACL or quota tree. |
| All storage in the highest writable ancestor | The same last two faults, and no help when the parent is the mount's root, as in a container |
| Refuse an output in a mount's root | Refuses `/tmp/out` wherever `/tmp` is a tmpfs |
| A directory without read permission | Does not stop root, and breaks `rm -r` |
| Stage symbolic links that resolve only after the rename | Does not hide a replaced output, and needs a second pass over the published one |
| An invalid `.parquet` file that makes the reader fail | A listing can pass its directory before it exists |
| Paths longer than `PATH_MAX` | Holds for root and from every ancestor, because no reader can open such a file by its path. Alone, it makes PyArrow fail where it used to skip the hidden directory. |
| **Only the staged and replaced outputs move, to the highest usable ancestor, at such a path** | Chosen. The lock, the saved work and inheritance stay beside the output, so unfinished runs of 0.1.0 resume. |

Only the last two were tried. The table counts reads of `lake` during 30 `--overwrite` runs of a tiny job:

| Version | Reader | Reads | Extra rows | Partition absent | Error |
|---|---|---|---|---|---|
| 0.1.0 | DuckDB | 2,785 | **89** | 0 | 7 |
| | PyArrow | 2,785 | 0 | 2 | 4 |
| Commit directory above `lake` | DuckDB | 2,906 | 0 | 1 | 6 |
| | PyArrow | 2,906 | 0 | 2 | 1 |
| `lake` is the mount's root | DuckDB | 2,798 | 0 | 2 | 6 |
| | PyArrow | 2,798 | 0 | 0 | 171 |

The partition is absent between the two renames of `--overwrite`. `RENAME_EXCHANGE` would shorten that, but MooseFS and 3FS
lack it, and a late driver that repeats it would restore the old output.

The extra directories and their fsyncs add 20 to 50 ms to a local run on a busy ext4 disk, and 0.3 s on MooseFS without client
caches.

## Limits

- Older CephFS kernel clients retry without end when they build a path longer than `PATH_MAX` (`ceph_mdsc_build_path`), so that
  file system is excluded by name rather than probed.
- A cluster does not use the mechanism. Its slots must outlive any paused driver, so the long paths would be permanent and
  break backups of the storage directory, and each staged link would cost 17 more lookups.

## A cluster's storage directory

At first planning only refused storage inside the table of a `key=value` output, and the manual warned of the rest. That
warning covered for extra rows: `lake/**/*.parquet` with storage in `lake/partita` read staged files.

| Option | Verdict |
|---|---|
| The long paths of a local run | See the limits above |
| Refuse storage below any ancestor of an output | Refuses every cluster, because both are on one mount |
| **An empty `.parquet` guard file in the parent of the staged directory** | Chosen. The reader fails, and the file's name gives the remedy. |

The first table rejected a guard because a listing can pass its directory before it exists. That order is harmless in DuckDB,
which lists a directory's files after its subdirectories: the guard is created before the staged directory and removed
after it. A pattern that matches the staged files but not the guard, such as `**/day=*/*.parquet`, is not stopped.

## One hidden name instead of long paths

The long paths needed a special case for CephFS, and did not serve clusters. Names that a glob might not enter, tried on
`**/day=*/*.parquet`:

| Directory name | DuckDB 2.0.1 | DuckDB 1.5.6 | Polars 2.2 |
|---|---|---|---|
| With a backslash | skips it | reads it | reads it |
| Not UTF-8 | fails | not tried | not tried |
| Ending in a backslash and `..` | did not return in 10 minutes | not tried | not tried |

Chosen: the backslash, for clusters and local runs, with the guard for all other readers. The guard lies in such a
directory itself, so DuckDB 2 is exact where it used to fail, and it is mirrored into each partition directory. The commit
directory stays, because it spares other readers of `lake` that error.

- **Found on the way:** Polars skips empty files, so the empty guard had never stopped it. The guard now has six bytes.
- **Cost:** DuckDB 1 gets an error where the long paths made it exact: if it lists the commit directory itself.
- **Remaining window:** another reader that lists the guard's directory just before the first matching partition is
  created, and the staged one just after.

## Rules and limits

The details behind [saved-work.md](../docs/internals/saved-work.md), for format version 5.

### Recursive globs

A glob that includes the storage directory could find staged and replaced files, which have their final names.

| Reader | Result |
|---|---|
| Partita, DuckDB 2 | Skips them. Their directories have a backslash in their name, which DuckDB takes for a separator. |
| PyArrow, Spark | Skips them, because those names start with `_` |
| Others, such as Polars and DuckDB 1 | Fails on an invalid *guard file* beside them, which has their extension |

The guard exists while a job runs, and until the output that it replaced is deleted. Partita refuses a `key=value` output whose table contains the storage directory.

### Local runs

A local run's storage directory lies beside the output. It must belong to the user and be writable by nobody else, and the run exits with 5 if another
directory takes its path, or if it is moved or removed. A lock on it, and on one file for each host, refuses a second local run with that output.

Staged and replaced files lie in a private *commit directory*, `.partita-local-commit-*`, in the highest ancestor of the output that a trial
rename shows to be usable. The output still inherits the group and default ACL of its parent. After SIGKILL both directories stay until
the next run with that output, which first finishes a decided commit. If there will be none, delete them.
