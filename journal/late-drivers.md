# Outcomes that rested on a cache or a reusable path

## A cached link count

Table schedules 118201948, 118400254 and 119700073 at 5a9a8e8 have one trace. Driver A holds the table open while it is renamed.
Driver B finds no table and reads a link count of 1. A links the entry. B withdraws it, reads the cached 1 again, and fails the job.

| Option | Verdict |
|---|---|
| Omit B's first read | It would pass the simulator, but on a real mount every lookup fills the attribute cache |
| Trust that an own link or rename refreshes the attributes | Probably true of MooseFS and NFS, but no proof |
| Accept only attributes whose modification time follows the withdrawal | Needs a clock and write permission, and moves the commit time |
| Add links, and accept only a count that includes them | A cached count between two links is ambiguous |
| **Stage the entry with two names, and accept only the counts 1 and 3** | Chosen. Each can arise in one way only, so its age is irrelevant. One more link per commit. |

The added link changes every schedule, so those seeds prove nothing. A temporary variant of the simulator renamed the table within
10 ms of half the verdicts, with caches on every mount and many drivers: 6 of 1,500 schedules failed at 535ab1c, and none after.

An entry that 0.4.0 staged has its second name inside the table, so its count of 2 still means failure.

## The backup directory's parent

A driver paused before it moved the old output. Another finished the job, and the backup's parent was removed and created again,
without the tombstone. The first driver then moved the *new* output there. The audit had thought this needs records removed by
hand, but a local run's commit directory has a repeatable name, so a stopped driver that outlives its command is enough. The
rename now targets an open directory that was checked to be the job's own; the kernel refuses a rename into a removed one.

That driver could still wake between a local run's removal of the backup and its `rmdir` of the commit directory. The output
moved there, under the name of a replaced one, which the next run deletes. `rmdir` needs an empty directory, so no order of the
removals closes that gap. The target is now `STAGED/../BACKUP`, which resolves only until the staged directory is renamed.

A driver that pauses inside its cleanup while the id is reused by hand removes the new job's directory. If that job is between its
renames, its failure now names the backup.

## A checkpoint without its entry

deltalake reads such a log, and refuses to append to it. Partita found no table, or, if an earlier entry remained, silently
read that version. The checkpoint now stands in for the entry, also in the commit's precondition.

## A second reading of the link permit and of expired names

Each finding was reproduced by a scripted test. The simulator had reached none in 150,000 schedules.

| Attempt | Result | Fix |
|---|---|---|
| A remount while the driver removes the permit and the losers' files | `ENOENT` counted as removed, and a paused loser added its rows to the output | Work in the open job directory |
| A cached failed lookup hides a superseded file from `unlink` | The listing showed it, but superseded names were exempt: duplicate rows | No exemption; the commit takes a new directory |
| Log cleanup removes an entry before its predecessor | The job won the free name, and reported a write that no reader sees | Any checkpoint that covers the version decides |
| A driver links an expired name and dies, and the table is renamed | The link count reported that write | Read the checkpoint before the link too. For a pause between the two, see below. |
| A loser passes the permit, and links after its file is removed, on MooseFS with caches | The server refuses the link | None; now a test |
| One driver cannot read the backup's manifest, and another can | One rename still decides | None |

An entry of 0.4.0 has no `txn` action, so winning its name still counts as a commit. With `delta.setTransactionRetentionDuration`,
a job whose outcome is unrecorded until both its `txn` action and the previous entry expire is reported as failed.

## A link count of 3 in a moved table

A driver pauses before its link, another writer takes the version, log cleanup frees its name, the driver links and dies, and
the table is renamed. The count was 3, so the job committed rows that no reader sees. The job directory is then the same as after
a good link, so the evidence must come from elsewhere.

| Option | Verdict |
|---|---|
| Fail whenever the table has moved | Reports a good link as a failure, which is the far likelier case |
| Compare the entry's change time with the log retention | Needs a clock, and the other writer can shorten the retention |
| Keep a link of the previous entry, whose count shows a cleanup | Version 0 has none, another user's cannot be linked, and cleanup may be unordered |
| Put a file in the log that cleanup removes, such as one part of a checkpoint | Leaves invalid files in other people's logs, and makes the count ambiguous |
| **Find the moved table, and read its log as usual** | Chosen. It takes two listings. If the table is not nearby, the job waits for a symbolic link, because a listing may be cached. |
