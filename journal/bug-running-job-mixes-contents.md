# A running job read two contents of one file

**Found by** a tester (a model). 0.5.0 refused such a job above 5,000 files, along with every `chmod`.

**Symptom.** Files were replaced with equal size, modification time and footer while a job ran. Rows that had moved between
them were lost or repeated, a fetch used the positions of the old content, and CSV tasks detected two date formats.

**Cause.** Tasks ignored the change time and inode number, so that a `chmod` would fail no job.

**Fix.** Tasks compare both, and a difference revises the job's snapshots (`docs/internals/architecture.md`). All snapshot tasks run
again, because rows may have moved to a file whose tasks have finished. Without the content hash, a periodic `chmod` would restart the job for ever.

**Rejected.** A hash of every file in the first snapshot would read all columns of the input. The footer hash was already compared, and
text has none.

**Still open** (`tests/known_issues/test_input_listings.py`). Each leaves what a `chmod` leaves:

- A replacement before the first snapshot. The job reads only the new content, but lacks rows that moved to an unlisted file. The submission would
  have to read the whole input.
- A rewrite of a hashed file that is undone within one task. Rejecting every attempt that overlaps a change would let a periodic `chmod` starve the job.

By reading, a file that decides the dialect, but lies in a partition that a filter excludes, has no snapshot and still counts by size and time.

**Cost.** No further system call for unchanged files. After a `chmod` or a new hard link during a job, the file is read once completely, and
what depends on it is recomputed. After a further one, each task that uses the file reads all of it. With `chmod` on all 12 inputs five
times a second, a job on MooseFS took 14.0 s instead of 10.4 and 11.0 s (single runs, busy machine). Machines that see different inode numbers
pay this in every job. The next job opens the files again, because the revised catalog lacks the unchanged ones.

**The chaos scenarios** hard-linked the input of running jobs, which now recompute. They use symbolic links instead, and the checker is unchanged.

**Test.** `tests/state/test_snapshot_revisions.py`.
