# A late attempt linked its files into a published output

**Found** by 2 of 100,000 simulated schedules, after 23,000 had passed. An attempt that was still running at the commit won
its task's name again once the record was gone. Its mount still cached the staging directory's old name, which now led to
the published output, so its rows appeared there twice. No release had early linking.

The driver removes the files of losing attempts after its rename, but these files were written later.

| Option | Verdict |
|---|---|
| Only the driver links | Safe, but the commit took 7 to 19 s on 400 workers |
| The driver waits for every attempt to end | A paused worker would block the commit |
| **The attempt revalidates the directory's name after it has written its files** | Chosen. Either it finds the name gone, or its files exist before the driver looks for them. One round trip. |

`tests/moosefs/test_late_links.py` shows the fault on MooseFS with default options when the revalidation is removed. The
two seeds prove nothing about the fix, because the added call changes their schedules.

## Revalidation was not enough

One of a further 100,000 schedules (seed 58702362 at 0c571ce) duplicated rows in the same way. A paused attempt woke during
the cleanup, reached the renamed job directory through a cached entry, won the name of its removed record, and linked into
the output although it revalidated. Revalidation cannot bypass a cache in a FUSE daemon, which the simulator models.

| Option | Verdict |
|---|---|
| The attempt looks for `_manifest.json` in the directory | A cached failed lookup hides it |
| A new directory whenever a losing attempt is unreported | Safe, but duplicates of the last tasks make that common |
| The attempt links a file that the driver removes | A crash can leave a link that keeps the file alive |
| **The attempt creates a file in a directory that the driver removes** | Chosen. Only the server can answer a create. Two requests instead of one; not timed. |

The seed again proves nothing, so a test emulates the cached entry with a symbolic link. It fails with revalidation alone.

## Rules and limits

The details behind [saved-work.md](../docs/internals/saved-work.md), for format version 5.

If the last stage has 64 tasks or more, or writes a table on a network mount, each winning attempt links its files into a *staging directory*. The driver then:

1. Renames the directory, so that no further link finds it.
2. Removes the links of recomputed or compacted files, and the files of losing attempts. An attempt links only after the file service has
   [refused to remove](metadata-changes.md#the-link-permit) `link-permit-COMMIT`, which the driver removes first, so no cached entry can lead it into the output.
3. Links what is missing, and reads back the footers of those files and of 64 others. After one mismatch it checks all, and their
   tasks run again. Of an output of up to 16 MiB and 64 files, it checks every byte.
4. Adds `_manifest.json` and fsyncs.

After a takeover or an error, it links every file into a new directory instead. It always links the files under 8 MiB of a `PARTITION_BY` output.
