# Metadata operations of tasks, listings and commits

**Problem.** The capacity model counted only opens. On MooseFS, a job of 1,344 tasks sent the master 34 further operations for
each task. A refresh or an append also read the footer of every kept file in the driver, at 0.5 ms each.

All figures are from four cores of a machine at a load average of 30 to 100, in single runs. Counts are reliable, and times are not.
MooseFS is 3.0.117 with default client caches and no added latency. `benchmarks.metadata_operations` repeats the job and the listing.

## A task

Each step was counted by itself, over 500 calls. FUSE looks a name up before it creates, links or removes it, and the master counts a
create as an open too.

| Step | Before | After | How |
|---|---|---|---|
| Commit the record | 11 | 2 | A record under 4 KB is a symbolic link whose target is its content |
| Check an input after its last read | 2, and about 2 for the task's directories | 1 | `statx` with `AT_STATX_FORCE_SYNC` on the open descriptor |
| Look for an earlier record | 2 | 1 | On FUSE, the exclusive lookup alone proves absence |
| Pass the link permit | 5 | 3 | `mkdir` and `rmdir` in place of a file |
| Read an output file back | 2 | 0 | Through the descriptor that wrote it |
| Remove a file at cleanup | 2 | 1 | The thread that unlinks holds a listing, which answers its lookups |
| Create a file; link an output file | 4; 4 | 4; 4 | |

The job fell from 61,585 to 37,434 operations, or from 34.2 to **16.2 for each task. The target of 15 is missed.** The steps above add up
to 14.1, of which 1.7 are version checks. The rest is the job's own cost, idle nodes, expired directory entries, and the sampled
read-backs of a small job, which `files_opened` omits. A fetch costs about 18, and a scan whose histogram exceeds 4 KB about 20.

A successful `symlink` is not read back. A regular record is, because its content lies on a chunkserver that may have lost it. The
content of a link is part of the one metadata change that the reply confirms. After an error the content still decides.

The descriptor check does not see a parent directory that is replaced after the task's open. The task has then read the listed
version, so its rows are right, and any later open of the path fails the job.

| Not kept | Why |
|---|---|
| `utime` on the permit, one operation | **It succeeded on a directory that another mount had removed.** MooseFS keeps such an inode. |
| Linking through the permit, then renaming | Saves 2 for one file, and costs 3 for each further one |
| Inline records on local disks | Nothing counts operations there, and ordinary files are easier to inspect |
| Threads for cleanup | Linux locks the directory for each unlink |

## Three opens of an input file

**Not reduced.** The scan and the fetch must open a file, so the snapshot's open would have to go. Routing keys are indexes among all
row groups of a source, so no scan task can start before every footer is known. Scanning by file would need keys of a fixed stride for each file,
scan manifests that double as snapshots, and new rules for lineage, bad files, prefixes, groups and retained runs. That was not built.
By the roofline it would save 50 s of 10.5 minutes, and only on the first night, since the catalog spares later snapshots the open.
The master's operations for one input file fell from 10 to 8.

## Listing

| Files on MooseFS, each with its own inode | First task | Client's memory |
|---|---|---|
| 600,000, version 0.6.0 | 94.5 s | |
| 600,000, with versions read by workers | 14.8 s | 0.78 GB |
| 10.2 million, with entry ids in an array and a streamed fingerprint | Submitted after 167 s, of which 135 s were CPU time | 6.6 GB |

The target of 25 s was met before this work, so the second listing and the wait of 2 s stay. The profile of the large listing is flat:
two passes of 38 s, 26 s of set operations and 20 s of hashes.

### Many small directories

On [400 machines](time-breakdown.md), listing 1,600 directories of two files took 15 to 37 s. On a local MooseFS with round trips of 3 ms, 32 and 128 threads
were equally fast: 1,600 lookups took 0.7 s, so **the mount serves only about ten requests at a time**, which is libfuse's default. `mfsmount` has no option for
it. Only fewer requests help. A directory costs three for each of the two listings, and cost 4.6 more for the versions of its files.

| Change | Seconds |
|---|---|
| The thread that lists a small directory also reads its files' versions, which the open listing answers | The submission took 7.0, 6.9 and 7.5 instead of 10.2, 9.6 and 11.1, on busy cores |
| Each thread holds the parent's listing, which spares the lookup | One pass took 1.6 and 1.8 instead of 2.4 and 2.1. Not kept: a listing that is held for seconds answers with old entries. |
| Overlapping the wait of 2 s for recent files with the second listing | Not built. The watermark's proof needs a pass that starts after the wait. |

The commit of 1,600 files that tasks have linked takes 0.7 s there, so the 14 to 24 s on those machines were probably all the check for late writes, which
is gone. If the driver has to link them, as when it cannot use the tasks' directory, it takes 14 s, because Linux locks a directory for each link.

## Kept files

Above 2,000 files, a table gets one more source, whose snapshot tasks wait for the last stage. They only confirm files. The driver
reads the others, and tells a lost file from an outage as before. A confirmation expires after 5 minutes, which is how old the first
result of the driver's own check was for 600,000 files. With synthetic workers, 212 tasks took 1.6 s for 179,200 files. Their opens take 15 s at
12,000 a second.

Checking in the first snapshot would overlap better, but misses a loss during the job. Starting in the tail of the last stage was not tried.

## The commit

**The target of 5 s is missed**: 10.8 and 12.2 s for a new table of 179,200 files on tmpfs, against 13.9 s before. The profile of the 10.8 s has no peak.

| Step | Seconds |
|---|---|
| Verify the last stage and the compaction set | about 4 |
| Build the log entry, and decode it again | 2.4 |
| Complete the directory and write the manifest | 1.3 |
| Check each staged file's size after the intent | 2.2 |

Each step is a pass in Python over all files, so the remedy is fewer files, or passes that run while tasks commit.

The size check cost a lookup at the master for each file, and so did the planning of a refresh. Microseconds for each of 30,000 files in one directory:

| Threads | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Lookups | | | 59, 52 | | 65, 61 |
| Each thread holds a listing | 67, 25 | 12, 13 | 19, 17 | 23, 27 | |

Wrong guess: lookups in one directory are serial. This mount overlaps them, and one listing thread was no faster than they.

Planning the refresh of that table took 5.2 CPU seconds instead of 6.8, after equal snapshots were compared directly and manifests decoded with one
decoder. Its serial time was 24 s, of which planning took 6.8 s, the commit 5.7 s, and the driver's work after the snapshots 6 s.

## The model

`benchmarks/metadata_model.py` adds up the steps. Its first version was 6% too low for the job above, and 47% too low for a job of 50 tasks over
files of 92 MB. It lacked a job's fixed cost, which is now fitted to that run, and the query of each written chunk's checksums. A third job, of
150 tasks, was then predicted at 5,579 operations, and took 5,725. The prediction of chunk requests is still low: 52 against 88.

At 200 TB, requests for chunk locations come to about ten million, twice as many operations as the 2.6 million opens. They depend on the file service, and no earlier model had them.
