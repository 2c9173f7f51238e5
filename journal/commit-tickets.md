# Commit tickets

**Problem.** A storage directory that is restored from a backup holds a job as unfinished that was cancelled since. Its driver commits
it, against "after `cancel` exits with 0, the job never commits". Only something outside that directory can know better.

The first fix created an empty directory beside the output when a run failed or was cancelled. On full storage that failed silently, and full
storage is a common reason to fail or cancel. The directory also had to stay for ever, one for each such run.

| Option | Result |
|---|---|
| Confirm a cancellation only once that record exists | Rejected: a cancellation is how a user frees a full file system. The litter stays. |
| Create the record in advance, and rename it | Needs no space, but the litter stays. |
| Detect the restore by inode numbers or change times | The release before did. `rsync` keeps the inodes, and a moved directory would stop its whole queue. |
| **Invert it: a run publishes only while a directory exists that its end removes** | Chosen. Removal needs no space, nothing stays, and a lost ticket fails on the safe side: `resume` repeats no task. |

The ticket also stops a restored job whose committed output was removed since, which the first fix wrote again.

- **Not in the output's parent.** `rm -r` or `mv` of that parent during a job would then fail it, and it did not before. The ticket lies in the
  common ancestor of the output and the storage directory. The publishing rename shows that a driver can reach that one, which is not true of higher ones in a container.
- **On the storage directory's device.** A client in a container can have the storage directory and the output's parent as two mounts. Their common
  ancestor is then private to it, and each of its jobs failed for lack of a ticket.
- **Two levels.** The client creates it, and a driver of another user may lack the permission for the ancestor, or find it sticky. The outer directory has
  the storage directory's group, so the driver removes the inner one. `wait`, `cancel` or `gc` of the submitter removes the outer one.
- **A random name in the run's record**, instead of one derived from the run's index. A paused client cannot create the ticket of an ended run again, and the late
  cleanup of a failure cannot remove the ticket of the next run.

**Cost** (not timed). A cluster's job makes two `mkdir`, two `rmdir` and three directory fsyncs more.

**Killed clients.** A kill between the ticket and the job's record left the empty directories for ever. Scanning their parent proves nothing, because
other storage directories share it. The submission's private directory already holds a specification that names the ticket, so `gc` now reads it before it removes
that directory after a day. A resume writes such a copy too. The ticket of the job's latest run is spared, since a cached entry can lead from the private directory to a live job.

A restore that included the ticket revived the run, until [permits](permits.md) replaced the empty directory.
