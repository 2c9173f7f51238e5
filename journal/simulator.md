# The simulator

**Problem.** The commit protocol's hard cases need several faults within milliseconds of each other. Real processes run
about one such case a second, and cannot replay it.

## How real blocking code is interleaved

| Option | Verdict |
|---|---|
| Treat each storage command as one atomic step | Cheap, but hides every race inside a commit or a publish |
| Rewrite storage code as generators or coroutines | The product would pay for the test, and run different code paths |
| Threads that pass a lock | Deterministic only with care; not built |
| **Greenlets that switch inside each storage call** | Chosen: the product code runs unchanged, at about 50 ms per schedule of 40 attempts |

Randomness and parallelism reach the product through `Storage.generate_token` and `Storage.run_parallel`, so one seed
fixes everything. The file system resolves parent directories when a call starts and applies it later, as a kernel
client does, so a late rename can land in a directory that has since moved.

## What it found

| Finding | Fix |
|---|---|
| A repeated submission, delayed past the job's cleanup, recreated the job directory | The losing submission cleans up; gc removes the rest |
| Cleanup during an unmount took ENOENT for "already removed" | It works relative to an open, verified root |
| With a stall timeout under 90 s, an unreadable exchange file failed every run and was never recomputed | A resumed run gives the file up after a quarter of the stall timeout |
| gc failed with ENOTEMPTY when a driver removed a subdirectory of the same tree first (1 schedule in 100,000) | That ENOENT no longer ends the removal |

None was a wrong answer. The two worst mistakes, a false "published" during an unmount and partial reads of an
overwritten hive output, were found by reading and by real readers (`commit-protocol.md`). The simulator's reader is
atomic and could not have seen the second.

## Fault selection

Uniformly random faults rarely reach the publish races. Schedules caught per 1,000, with a planted bug:

| Planted bug | One mixed profile | Plus "publication" and "loss" profiles |
|---|---|---|
| Lineage ignored | 6 | 12 |
| Publish although the decision was lost | 7 | 12 |
| gc without a decision record | 2 | 19 |
| Overwrite slot not sealed | 2 | 6 |
| ENOENT of a missing mount trusted | 1 | 2 |
| Abort without the rename | 0 | 1 |

All bugs, per 3,000 schedules at commit 0eb5e93, counting only reports of a broken guarantee and not exceptions:
reused attempt ids 1,494; saved work ignored 1,265; rename for link 734; no directory fsync 334; split beside its parent
230; no file fsync 226; files deleted on an unknown outcome 175; gc without a decision 48; publish after a lost decision
38; lineage ignored 25; unsealed slot 10; trusted ENOENT 4; abort without rename 2. The last three are too rare for the
test suite, which scripts their interleavings instead.

## Campaigns, and the simulator's own mistakes

| Commit | Seeds | Reports |
|---|---|---|
| 4522508 | 0 to 99,999 | 5, all faults of the simulator (below) |
| 67c09f2 | 0 to 99,999 | 0; 861 s on 6 shared cores |
| 6e67cd4 | 100,000 to 199,999 | 1: gc's early exit (above) |
| ef810b3 | 200,000 to 299,999 | 0; 4.4 million attempts, 533,000 of them merges |

- Three reports: two truncations of a one-byte output file restored its size. That is same-size corruption of an output
  file before the commit, which Partita does not detect; reading the output back would add 0.65 bytes moved per input
  byte on the crawl job. The fault now only shortens output files, and the docs state the limit.
- Two reports: a 37 s hang or pause outlasted the fault period, and its stall timeouts counted as failures without faults.
  Counting now starts when the last delay has ended.
- Earlier, the checker treated a job that a second client had merely seen as confirmed, and gave gc a fixed 3 s.

## Not modelled

The socket layer, the election's timeouts, a file service that loses acknowledged decision
records, and DuckDB. `tests/faults` and `tests/moosefs` cover the first two and the last with real processes.

## A schedule that did not end

At 427a74b, seed 1383 with the bug `delete_files_on_unknown_outcome` was stopped after 11 minutes. The fault injector feeds
itself: a job whose output path is taken aborts, each step of that draws a new driver or a resume, and those take more
steps. It reached driver 1,397 after 26 simulated seconds. The same seed ends without the planted bug, as did all 100,000
of the campaign. A limit on the faults of one schedule would prevent it, but would change what existing seeds replay, so
none was added then. There is now one of 100.

## Client caches, remounts and stale views

70% of the schedules give each mount caches of up to 30 s, and 40% of those mounts ignore revalidation. Seeds 5,000 to
22,999 at 9c1f556 gave no report, with 27,000 stale entries, 141,000 stale failed lookups, 400 stale listings, 2,471 workers
on a copy and 2,029 reused job ids. No cached attribute was ever stale, because no simulated file changes.

| Found in the product | Fix |
|---|---|
| After an error from the submitting rename, the client removed its private directory. A cached entry led to the job's records. | Remove it only if another submission won |
| A cached failed lookup hid the old output, and an overwrite staged again until it expired | Stage again only after reading the other output's manifest |
| `gc` ended at a replaced output whose manifest it could not read | Report it and continue |

| Planted bug | Reports |
|---|---|
| A failed lookup of `.aborted` means published | 3 of 3,000 |
| No grace period | 34 of 400 |
| No submission id | 18 of 400 |
| No check for an enclosing output | 20 of 400 |
| An unreadable output path is retried | 2 of 400 |
| Links of recomputed files stay | 22 of 400 |

## An undone backup rename, and late writes into the trash

- **Seed 7097675 was a false report.** Power loss undid the rename of the old output to its backup directory. Its manifest
  then became unreadable, and the job failed with the old output whole and in place. The checker still counted the rename.
  It now forgets one that power loss undid, as it did for the publishing rename; a durable one is reported as before.
- **Seed 7072177 was a product bug without data loss.** A cached failed lookup hid a cancellation from a driver, and its
  worker wrote into the trash through a cached entry of the job directory. `rmdir` gave `ENOTEMPTY`, which ended `gc`.
  Removal now lists the directory again, up to three times. The limit keeps a constant writer or a stale listing from
  blocking it; past the limit `gc` reports the error, and a later run removes the rest.

## A backup without a message, and a hidden task record

100,000 new schedules from seed 9,000,000 on 101703f gave three violations. Each disappears on 1604760 with the changes below.

- **Seeds 9041809 and 9063712 were a product bug.** On a full file system, the reserved failure record replaced the one that
  named the backup directory. Such a failure now waits for space. 14,000 further seeds did not reach it with the fix reverted,
  so `test_schedules.py` scripts it.
- **Seed 9021426 was taken for a false report.** A worker's mount had cached a failed lookup of a task record and could not revalidate it.
  Its link gave `EEXIST`, its read `ENOENT`, and the driver, which had loaded the job before that commit, retried the task there.
  The repetition costs only time. The checker exempted such a worker, until it became [a known issue](bugs/bug-hidden-task-record.md).

## A schedule with more work than its deadline allows

Seed 930091 with `--state --slow-writes --functions` misses the liveness deadline of 1,500 s, at b3147a14 too. One job has about 1,200 distinct tasks,
the last stage runs on one unit of a resource, and 40% of the attempts keep waiting in fsync after the faults end. No task starts more than four times, and
tasks still commit at the deadline. The deadline was left as it is. The cause was [a bug of the scheduler](bugs/bug-fsync-wait-splits-tasks.md).

## Campaigns of version 0.5.0

| Seed | Finding | Outcome |
|---|---|---|
| 58702362 | A late attempt linked a file into the published output | [Fixed](late-links.md) |
| 58300388, `--state` | A driver crashed: a reloaded job met an attempt that its dropped run had adopted | Fixed; the seed is a test |
| 99601112, `--table` | A paused driver won the name of an expired log entry, and reported a commit because its mount still cached the previous entry | That entry must now be in the log's listing too. With that change applied only to this commit, so that the schedule stays the same, the seed passes. A checkpoint and a log cleanup within the lifetime of a cached listing would still go unnoticed. |
| 98304582 | An overwrite of its own input retried its publication for ever if the old manifest became unreadable between its check and its move to the backup | The job now fails, and its message names the backup. The seed is a test. |
| 98201100, 98301763, 98601312, `--table` at 04ab5ab | The same trace as 99601112 | As above |
| 99002646, 99202253, `--table` at 04ab5ab | The table is renamed during a commit. One driver links the entry, and another finds no second link, probably in cached attributes. | An applied write was reported as failed. [Fixed](late-drivers.md). |
| 99202726, `--table` at 04ab5ab | An append was reported and not applied | A second, identical append saw the removed entry of the first in a cached listing. [Fixed](write-identity.md#retry-or-second-write). |

At 5a9a8e8, 100,000 job schedules and 8,000 with shared state gave no violation. Of 50,000 table schedules, three reported an
applied write as failed after a rename of the table: 118201948, 118400254 and 119700073.

## Rules and limits

The details behind [simulator.md](../docs/internals/simulator.md), for format version 5.

### Schedules

`tests/simulation` runs the real scheduler and storage code in simulated time, against an in-memory file system. Drivers,
workers and task execution are models; tasks compute rows, so every output is compared with the exact answer. A schedule
runs one to three jobs, with payload shuffles, late materialization, merges and splits, under a random set of faults:

| Area | Faults |
|---|---|
| Storage calls | Errors before and after the effect, an effect after the error, a resent call that meets its own effect, long delays |
| File service | Outage, no space, power loss that drops unsynced data |
| Mounts | Hung, lazily or forcibly remounted, or a stale copy; cached entries, failed lookups, listings and attributes, with and without revalidation |
| Files | Missing, corrupt or unreadable intermediate files, task records and adaptive records |
| Nodes | Kills, pauses, partitions, drains, two live drivers, clock jumps, duplicate and reordered messages |
| Users | Cancel, resume, repeated submission, `gc`, removed, exchanged or unreadable outputs, reused job ids, jobs that race for, overwrite, update or nest in one path |

The checker inspects the file system after each rename and decision. It requires that an output is absent or exact, that
no confirmed record or committed output is lost, that failed and cancelled jobs never became visible, that a commit replaces only the one that its job saw, keeps its job ids and interrupts no other overwrite, and that all jobs
finish and are cleaned up once the faults end.

```sh
python -m tests.simulation --count 100000                   # about 0.1 s of CPU per schedule
python -m tests.simulation --table --count 100000           # retried table writes, beside vacuum, log cleanup and renames
python -m tests.simulation --state --count 10000            # five jobs that share retained runs, which are damaged too
python -m tests.simulation --prefixes --count 10000         # attempts that commit a prefix of their task
python -m tests.simulation --groups --count 10000           # scans and merges that run as groups
python -m tests.simulation --functions --count 10000        # stages that need resources; with --state, cached results
python -m tests.simulation --recursion --count 10000        # every job is a recursion
python -m tests.simulation --backlog --count 10000          # drivers fall seconds behind their messages
python -m tests.simulation --leases --count 10000           # three schedulers, which die and exchange workers
python -m tests.simulation --slow-writes --count 10000      # attempts wait in fsync, and are duplicated
python -m tests.simulation --earlier-release --count 10000  # jobs of earlier releases, which have no request digest
python -m tests.simulation --replay 4711                    # prints the schedule; the same seed and code give the same trace
python -m tests.simulation --bug commit_by_rename           # plants a bug, which the checker must report
```

The test suite runs 500 schedules, with and without request digests. The checker reports every bug of `planted_bugs.py`, the rarest only after thousands of schedules.
The [journal](simulator.md) lists the larger campaigns.

### Crash points

`storage/crash_points.py` names a point before and after each durable step. `PARTITA_CRASH_POINT=publish_after_rename`
kills a process there, and `publish_after_rename:stop` pauses it. `tests/faults/test_crash_points.py` kills a real process at every point.
`tests/simulation/test_commit_steps.py` kills or pauses the driver, or cuts the power, after each link, rename and removal of a commit.
