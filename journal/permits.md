# Permits: directories that a restore cannot bring back

**Problem.** A [ticket](commit-tickets.md) was an empty directory. A restore that included it revived a cancelled job, an output inside the storage directory
could have none, and `find -empty -delete` removed it. A job that had failed before the backup had nothing that its cancellation could remove.

| Option | Result |
|---|---|
| Record the inode number | Not built. ext4 reuses a freed number, and some FUSE clients have none that is stable. |
| Record the birth time | Not built. FUSE does not report it. |
| Record the directory's change time | `chmod -R` would fail running jobs. |
| Record a link's change time | A backup by `cp -al` would fail them. |
| **Record both, and accept either** | Chosen. Each of those changes one time, and any copy both. So does `chown -R`, which costs a `resume`. |
| A regular file with the times | Not built. Readers of an ancestor directory would open it. The times are in the names of links to `/dev/null` instead. |
| For a failed job, keep the outer ticket directory until it is cancelled | Not built. It would stay beside the outputs for a week. A second permit among the job's records serves S3 too. |

Wrong guesses:

- The retry permit first lay in the job directory, whose [deletion then counted as a restore](bugs/bug-retry-refused-without-job-directory.md).
- No copy was thought to keep a change time. [A MooseFS snapshot does](bugs/bug-moosefs-snapshot-revived-job.md), so there the inode number counts too.
- Every supported file system was assumed to have symbolic links, and a FUSE test file system has none. There the links are empty files, which `find -empty` removes.
- Partita's own `**` takes a link without an extension for a missing directory, and refused. The links now end in `.link`, and the ticket's parent has the hidden suffix.
- The first version ignored `ENOENT` while it created the retry permit, for a lost job directory. The simulator (table seed 16) found a cached lookup that
  left a job without its stamp, whose retries were then refused for ever.

**Cost** (counted from the code, not timed). A cluster's submission creates one more directory and up to six links, with four `lstat` and three directory fsyncs more. The
end of a run removes them, and leaves one empty record. After a restore or a move to another file system, a failed job needs `partita resume` instead of a
repeated command, and so does a running one whose ticket was copied.
