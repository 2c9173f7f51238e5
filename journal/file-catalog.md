# The cost of an input file

**Problem.** On 50 workers with MooseFS and 600,000 files, 110 of a refresh's 156 s went to listing and opening every
file. A full run waited 51 s for its first task and opened each file 4.5 times.

Every figure here comes from one machine of 32 cores at a load average of 35 to 60, so counts are exact and times are
rough. "MooseFS" is 3.0.117 with default client caches and an emulated round trip of 1.5 ms.

## Who reads the versions

Microseconds per file through one MooseFS mount, for directories of 3,000 files, on 8 reserved cores, single runs:

| | 1 thread | 4 threads | 32 threads | 4 processes | 8 processes |
|---|---|---|---|---|---|
| List | 8.6 | 2.9 | 2.1 | 3.0 | 2.6 |
| List, then `stat` | 268 | 43 | 106 | 35 | 21 |
| List, revalidate, then `stat` | 439 | 127 | 154 | 45 | 25 |

The master counted one `readdir` per directory and no request per file in every cell: `mfsmount` answers the listing
thread from the open directory (`dirattrcache.c`). But each `stat` still crosses FUSE. **Wrong guess: processes make
the client fast enough.** Eight need 13 s for 600,000 files, and the 32 threads of version 0.4.0 need a minute. So the
client lists names only, and 388 snapshot tasks read the versions.

The client's versions had a purpose. If a file is rewritten after the listing, its rows may have moved to a file that the
listing lacks. What can replace them:

| Option | Outcome |
|---|---|
| The inode numbers of `readdir` | Free, but they miss a rewrite in place, and differ from those of `stat` for a symbolic link |
| List again after the snapshot | A crawler that adds files continually would fail every job |
| Change time against the client's clock | Silently ineffective if the file service's clock is behind |
| Change time against the file service's clock, and the inode number of each directory | Chosen. The client reads that clock from a directory that it creates. |

With 600,000 files in 200 directories on MooseFS, the first task started after 9.7 and 5.6 s, and after 71.7 s in a run of
version 0.4.0 between them.

This applies above 5,000 files, and only on the storage directory's mount. An unnamed append or in-place update still
reads every version, because they identify the write. The costs: sizes are estimated from 129 files, a `chmod` between
submission and snapshot fails the job, and a change during the listing or up to 2 s after it counts as earlier. Version
0.4.0 had such a window too, between a directory's listing and its `stat` calls. This one was wider and lost rows;
[a later audit](input-and-write-audit.md) closed it.

## What identifies a version

| Purpose | Evidence |
|---|---|
| The file need not be opened | Path, size, modification time, change time and inode number |
| Its rows can be reused (`FileSnapshot.version_id`) | Path, size, modification time and footer hash; for CSV and JSON, the change time instead of the hash |

So a hard link or `chmod` costs one open of a Parquet file, and loses no reuse. Hashing a text file would have given the
same, for another full read. The device number is left out, because it differs between machines.

As in git, a racily clean file is not recorded: its change time must be earlier than that of the job directory, which
comes from the same clock. On another mount, it must be 11 s earlier.

Version 0.4.0 trusted a cached entry in the snapshot, and a refresh then committed the rows of a replaced file. Now every
`stat` follows an exclusive lookup of the file and of its directories. FUSE sends that lookup to its daemon, and Linux NFS
to its server (`LOOKUP_EXCL` in `nfs_do_lookup_revalidate`). NFS was read, not tested.

## The catalog's layout

| Option | Outcome |
|---|---|
| Sorted runs with size tiers | Needs tombstones for removed files, and a merge that holds the driver's GIL. Not built. |
| A file per snapshot task | Task boundaries move with random file names, and nothing knows when a file is superseded. Not built. |
| One file per source, concatenated from blocks that the tasks encode | Chosen. It has 35 bytes per file with one row group. The driver decodes nothing, and removed files drop out. |

A task reads the blocks whose range of paths overlaps its own, in up to four catalogs of its ancestor directories. A listing
in random order, such as a foreign Delta log, makes each task decode every block.

With 600,000 local files, the snapshot took 84 CPU seconds and 600,000 opens without the catalog, and 9.4 and none with it.

## Other costs

| Cause | Change | Before | After |
|---|---|---|---|
| A task kept 256 input files open, and opened each further one for every read | 8,192, or a quarter of the descriptor limit | 34,780 opens at the master for 8,000 files of 96 KB | 25,236 |
| An exclusive lookup holds the parent's lock, so 200 sibling directories took 200 serial round trips | List the parent first | 0.5 s per pass | One round trip |
| A snapshot task slept for a second if a file was less than 11 s old | Compare with the job directory's change time, from the same clock | 1 s | None, unless the file has the second of the submission |
| The listings record is plain JSON | zlib above 4 MiB | Not timed by itself | |

For 1,200 files in 200 directories on MooseFS, the first task of an unchanged refresh started after 3.6, 3.5 and 4.4 s in
version 0.4.0, and after 2.7, 2.4 and 3.6 s with the first two changes, in alternating runs. A profile then showed 0.3 s for
revalidating the directories a second time, which was removed. Imports are about two fifths of the rest.

Not kept: a file cost of 256 KiB in task sizing, which would have bounded the files of a task too, but changed the layouts
of small jobs.

## What remains

A whole refresh of 600,000 files was not timed: the keys of my files of 1.3 KB are a third of the input, so they were not
retained. The driver took 3.1 CPU seconds to load that job, collect its snapshot and plan the scan. On four slots, its scan
tasks exceeded the 5,000 files that a descriptor limit of 20,000 allows, so it made 3.5 opens per file. One flat directory of
600,000 files was not measured.

A first run over those 8,000 files of 760 MB moved 2.6 GB over the network, including its output, before and after the
higher limit. MooseFS appears to read such a file whole for the narrow columns too. The key scan takes 4 ms and the fetch
7 ms of CPU time per file, and opening is about a tenth of their wall time. Most of the rest is decoding and encoding.

## Rules and limits

The details behind [architecture.md](../docs/internals/architecture.md), for format version 5.

After planning, the client lists all inputs again, and plans again if one has changed. It cuts growing inputs at a watermark
of change times (`sources/resolved_inputs.py`). A large listing has inode numbers instead of versions, and its files must
not be newer than `Plan.watermark_ns`.

A snapshot task revalidates each name, calls `stat`, and checks the submitter's permission unless the client has. It opens
only the files whose version no catalog holds. A catalog has the footer hash and row groups of each
file of one source that passed the content checks, and the driver replaces it after each snapshot. Any glob over the same
files uses it. Without it, a job opens every file. A row's identity across jobs is its row number and `FileSnapshot.version_id`,
which covers the file's path, version and footer.

The driver holds no object for an input file. Listings and snapshots stay encoded in blocks (`model/packed.py`), from which it cuts
each task's bytes. The snapshot task adds the columns that the scheduler needs, and its part of the manifest's `inputs`.
