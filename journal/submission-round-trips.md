# Round trips at the two ends of a job

**Problem.** Every slot idles from `partita run` to the first scan task, and from the last task to the client's exit. On 400 workers with a
durable MooseFS, the submission took 7.9 s, the snapshots 15 s and the commit 1.2 s.

**Method.** One machine ran a durable MooseFS with default client caches, a mount for each node, and round trips of 20 ms (`tools/packet_delay.py`), so that
a second is about 50 serial round trips. A wrapper logged each slow call of `os` with its caller. The machine was shared, at a load of 40 to 120.

| Seconds, alternating with d6eccb12 | Before | After |
|---|---|---|
| `run --detach` for 3,200 files in 800 directories, and 800 in one | 18.2, 17.5, 18.2 | 15.7, 15.7, 15.3 |
| A job of 50 files: until its first task | 8.7, 8.1, 8.5 | 6.7, 6.7, 6.7 |
| The same: from its last task to the client's exit | 4.5, 5.5, 5.5 | 3.2, 3.2, 3.6 |

The second column includes other changes of the same hour. It predates the removal of the first failed option below, after which two runs of the first row took 14.6 and 13.8 s.

## What each change gains

The counts are from single traces.

| Change | Serial round trips |
|---|---|
| A listing renews each directory's entry from its parent's listing, with 12 threads | 260 to 190 for each of two passes over 800 directories. None at 3 ms, where a pass ends before the entries expire. |
| The client connects during its imports, and notifies the driver through that connection | About 35 fewer, and no second nonce |
| The retry permit is created beside the records, and the ticket as soon as the private spec is written | 78 to 46 |
| The lock and the manifest are prepared beside the check of the staged files | About 30 fewer |
| The ticket and the retry permit are removed at the same time | 48 to about 35 |
| The client trusts the record of a committed job's revocation | 65 to 1, unless its poll precedes that record |
| The checks of the clock and of the job's own output share one listing among sibling directories | One for each directory and check, to a few for each parent |
| A history poll starts a second publication only after 5 s | It did so after 1 ms for each output file, and the job ended only after both: 20 more in one trace |

The checks of directories mattered most. With `--overwrite`, 24,000 files in 6,000 directories and 3 ms, a submission took 88 s. With two of the three checks
changed it took 60 and 49 s, and with all three 22 s (single runs). A test counts their lookups.

## What failed or was not built

| Option | Outcome |
|---|---|
| Renew entries only after the first half second | A whole batch of 256 directories went without, and a pass took 4.7 s instead of 3.9. Removed. |
| Check the output path on another thread | Eight round trips, but the simulator runs that code and needs its own threads. Removed. |
| One lock around the `stat` calls of the listing threads | A third less CPU time, and the same wall time |
| Keep directories open between the passes | By count, 80 round trips instead of 190 for the second pass. It needs a descriptor for each directory, and the mount would serve old attributes to any later thread with the same id. Not built. |
| A snapshot that opens no file | Routing keys, the ledger, the selection of retained runs and the handling of bad files need every footer before the scan. The scan would pay for the same first opens, so only their overlap with its CPU time could be gained. Not built. |
| Intents and outcomes as inline records | About 35 round trips and two writes to chunkservers, but a new format for decisions. Not built. |

**Wrong guess:** that fewer calls for each file would shorten the listing. Without any `stat`, a pass at 3 ms took about as long.

## What stands in the way

- **The listing.** A directory costs two requests in each of two passes, and a mount serves ten at a time: 320 round trips for 800 directories. Only more mounts would help.
- **The snapshots** cost one change of the master for each file.
- **The commit** took 1.9 to 3.1 s on 200 workers, all of it inside `CommitJob`. It reads 64 footers and writes three files in series, on chunkservers that have just taken the output. The trace does not divide that time.
- **The synthetic commit of 200 TB misses 5 s.** It took 15.0 and 14.7 s on four cores of the loaded machine. Samples of the second run show about 5 s in the scheduler's checks of 102,400
  tasks, 1.6 s for passing the command to a subprocess, 2.5 s for staging and 2 s for checking every file's size. No step dominates: each is a pass
  of 0.1 to 0.9 s over all tasks or files, apart from 1.4 s of `stat` calls. After a few passes were shortened, one run took 11.1 s, which the varying load may explain. Meeting the goal needs the checks to run as tasks commit.
