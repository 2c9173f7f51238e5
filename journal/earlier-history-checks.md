# The history checks up to 0.6.0

[history-check.md](history-check.md) has the latest check, and the rules that it added.

**Problem.** The simulator and the crash-point tests are written by the authors of the code, against a model of storage.
Nothing showed that the guarantees hold on a real file service, on separate machines, as a client sees them.

**Decision.** `tools/chaos` imports nothing from Partita. It drives the command, records a history and checks it
afterwards. Recording apart from checking means that a rule can be corrected and applied to an old history.

| Question | Options | Choice |
|---|---|---|
| How to see P3 and F3 | Poll task records on storage; use the report's counters; use debug logs | Logs. Polling misses records that cleanup removes, and the counters restart with each driver. |
| When is a rerun a violation? | It starts after the commit; it was dispatched after the commit | Dispatched. A paused worker legitimately starts an old assignment late. The driver got a log line for this. |
| Expected rows for 41 GB | DuckDB on the input; DuckDB on a copy whose long texts are replaced by their hash | The copy. The replacement is idempotent, so one digest serves both sides. 224 s for three queries on 8 cores. |
| Full disk in CI | Chunkserver size limits; a quota | Quota. With limits, one of three servers ignored the reload, and a write took 51 s after they were lifted. |

## Found by reading the code against MooseFS

| Finding | Result |
|---|---|
| Without chunkservers, writes block while metadata works, so no attempt failed and the stall timeout never fired | Workers now test a write. Covered in `tests/moosefs`. |
| Three read errors made the scheduler recompute a producer, also in a plain outage | Fixed in the scheduler |
| A driver that started before its mount kept the secret of a directory on its local disk | The secret is reloaded with each epoch |
| An outage during planning exited with 3 (refused) | Exits with 5. Covered in `tests/moosefs`. |

## Runs

| Commit | Input | Jobs | Result |
|---|---|---|---|
| 7b0d525 | 0.2 GB, random options | 104 (83 committed) | **1 report under P2**, see below |
| d5d60a4 | 41 GB, defaults | 9 (8 committed) | No violation. 57 attempts lost a commit race. |
| 92687a7 | Both at once | 116 (85 committed) | **2 reports under P4**, see below |

**The P2 report.** A `PARTITION_BY` output read as 29,023 rows instead of 30,149. The read overlapped a power loss of
all storage. Polls before and after found the listing equal to the manifest, and `verify` then counted 30,149 rows. My
wrong assumption was that DuckDB raises an error when a glob cannot list a directory. It skips the directory: with one of
two partitions on a mount without a master, it returned 10 of 20 rows, while PyArrow and Partita's own listing raised
EIO. The checker now lists the files itself and retries on an error. That output had been deleted by then, so its hash was
never compared. The behaviour affects real readers too, so the guarantees page states it.

**The P4 reports.** Two valid jobs were refused. Both used `--overwrite` on a `PARTITION_BY` output, which Partita had
begun to refuse after I wrote the scenario. The scenario now requires the refusal, and that the old output stays. With the
two jobs' expectation changed in that way, the same history has no violation; I did not repeat the run. During it the
chunkservers were 86% full, and I removed the sessions of dead mounts from the master in the hope of freeing space.

**What cost time.** Checking outputs, not running jobs. The per-host job writes about 2,400 small files at 41 GB (some
400 tasks times 6 partitions), and DuckDB took over five minutes to read them through one mount. Partita did not
[combine small output files](output-file-sizes.md) then. Deleted files also kept their space: the master listed 182 GB as sustained,
probably held by the sessions of killed mounts.

The load client's corrected expectation (02410de) was read by a second reader, and accepted: it now
requires the refusal and still checks the old output's content.

## Extending the check

**Problem.** The run of 92687a7 split no task for lack of memory, and the checker covered only the table of guarantees.
The docs also promise things about reports, status, job ids, the output format and local runs.

| Question | Options | Choice |
|---|---|---|
| How to run out of memory with default settings | Aggregate `repeat(url, 16000)` directly; aggregate it above another aggregate on the same key | The second. In the first the planner repeats the string before the exchange, so the scheduler sees the real size and nothing fails. The second gave 5 splits for 5,635 groups under a 3.2 GB limit. |
| How to see a task commit beside its children | Read split records; compare the key ranges in the winners' task ids | Task ids, which are in the logs |
| Who sends the signals | A script outside the repository, as before; a supervisor that signals its own descendants | `tools/chaos/faults.py`. It also logs exit codes, so a crashed driver is no longer hidden by its restart. |

Two rules of mine were wrong. The local scenario ran `gc` without `--storage`. The epoch rule counted log lines, but one
driver may take its own epoch twice; it now counts addresses. The second reader noted that this misses a restart on a fixed
port, so I also searched both runs' logs for a repeated epoch, and found none.

### Found by reading the scheduler and the exchange, and by rehearsals on one machine

I found no way to lose or duplicate a row in the existing code. Each finding below except the last was reproduced, then
fixed.

| Finding | How it showed |
|---|---|
| One worker with a dead mount made the driver recompute an intact file, because other workers' commits counted as evidence | Scheduler test |
| A task that needed more slots than any healthy worker has waited forever, without a stall | Scheduler test |
| A cast error that quoted the value `Could not open file "a.txt": No such file or directory` counted as an outage | Real run |
| A task with more exchange files than the hard descriptor limit stalled on `EMFILE` | Real run |
| A driver without its mount dispatched tasks that its successor's workers had committed | 5 reruns with 5 workers; 0 once workers always look for the record |
| `wait` reported 0 rows if the status record was unreadable for a moment | History of 154 jobs |
| A paused driver overwrote a committed job's report with its own incomplete figures | 7 of 111 jobs; 0 of 192 with the fix and the same seed |
| After a recomputation, compaction could take the zero-row file's key range and misorder an ordered output | Reading only |

Suspicions that were wrong: string views with NULL or only short values in the exchange sort (1,500 random cases), read
errors that DuckDB reports under another prefix (`EIO` injected into five formats), and the PyArrow scan that only network
mounts use (18 odd schemas and 500 fuzzer seeds with that path forced). 82 queries aimed at the new rules over wide rows
matched DuckDB.

### Runs on separate machines

Both runs had the same machines, data, seeds and fault schedule. The second used a new storage directory. I changed no
rule between them.

| Commit | Jobs | Reports |
|---|---|---|
| ed6b76e | 77 (23 on 41 GB; 64 committed) | 9: **two committed outputs with unreadable files** (two reports each), three job failures from lost workers, two recomputations |
| de272b9 | 89 (22 on 41 GB; 74 committed) | 6: one job failure on an intact input, one vague message, four recomputations of lost files |

**Unreadable outputs.** Two jobs, one of them the 41 GB main job, exited with 0 although five of their files gave `EIO`.
The files that I traced were being written when all chunkservers lost power. On both copies, blocks had data but a stored
CRC of 0: 480 of 840 blocks in one file. A chunkserver acknowledges a block at once but writes the CRCs when the write
session ends (`hdd_io_end`). The client continued after the restart and `fsync` succeeded. The footer came later, so the
commit's footer check passed. We had wrongly believed that the durability settings covered this. Tasks now
[read their output back](read-back.md). In the second run no output was damaged, but I found no attempt that the read-back
rejected either, so that run does not exercise it. My one completed trial with killed chunkservers on one machine did not
reproduce the damage.

**Lost workers.** When all workers lost power, the driver read their closed connections one by one and gave a task to
another dead worker each time: six losses in 160 ms, which failed the job. Concurrent attempts of one task also
counted separately in one partition. Losses within 2.5 s now count once. My rehearsals had three workers, too few to show this.

**Recomputations.** The rule assumes that no fault destroys every copy of a file, which the MooseFS defect disproves. In
the second run `mfsfileinfo` listed exactly the four recomputed tasks' files as without a valid copy. In the first, both
files were written across the power loss, but I did not inspect them. Recovery was slow: the job found the four files in
two rounds, each with a stall of 90 s or more.

**The intact input.** A snapshot task reported "no Parquet footer" a second after the partition into halves healed. The
footer was read with one `pread`, which can return fewer bytes when part of the range fails. That was my inference; it was
[reproduced later](storage-errors.md). Commit 67e1d0c continues short reads.

The simulator found no violation in 100,000 schedules on ed6b76e and 30,000 on de272b9, so it shows none of these faults.

## Evidence for a recomputation

**Problem.** The first P3 rule reported every recomputation. Commit 43ec894 accepted one if a retained link to the task's
file was unreadable after the faults. The scheduler documents three more causes, which that rule would report: a file whose
servers alone are cut off, a released file that a loss needs again, and a consumer whose input changed. I replaced the
rule before the run, so that no result could shape it.

| Question | Options | Choice |
|---|---|---|
| How to see that a file was unreachable | Read it; record each chunk's servers; ask the master | `mfscheckfile`, and only while some chunkservers are missing. A read blocks for 30 s, and rebalancing moves chunks. |
| For how long | 10 s; 20 s for records and 40 s for files; 40 s | 40 s, ending before the dispatch. The second reader showed that my 10 s would have excused a quarter of all files during the partition into halves, and with them the bug that 2dd480e fixed. |
| When is storage back? | A write succeeds; every chunkserver reports a scanned disk | The second. A write also succeeds while half of the servers are missing. |
| Space of the retained links | Keep all; drop the data of jobs without a recomputation | Drop. A job that is cancelled before its recomputation commits can then cause a false report. |

The new rule accepts more than that of 43ec894. The run below needed none of the additions, and passes under both. No
rehearsal needed them either, so only unit tests show them accepting a recomputation.

## Rehearsals with a namespace for each machine

22 network, mount and process namespaces on a bridge: 6 chunkservers, 8 workers, 2 drivers and 4 clients, on 1.1 GB and
0.2 GB. A partition was a wrong hardware address in the neighbour table, which drops packets silently and can be one way.
Power loss was SIGKILL, which suffices to lose a chunkserver's CRCs.

| Faults | Jobs | Output files rejected | Recomputations | Reports |
|---|---|---|---|---|
| The schedule below, in its first form | 87 | 0 | 0 | **1**: two drivers took epoch 1 |
| 15 kills of all chunkservers, half of them cut off for 110 s, and 5 killed driver mounts | 103 | 13 | 2 | 0 |
| The schedule below | 123 | 0 | 0 | 0 |
| As the second, on later code | 137 | 3 | 2 | 0 |

**The report.** A driver started while its mount was dead, and kept retrying. In the half second between the unmount and the
new mount, it created the storage directory on its local disk and became the active driver of an empty cluster. `mfsmount`
then refused the non-empty mount point, so the machine never came back. Commit 30e7b13 fixed the retry. A driver that starts
inside that gap still creates the directory, as a first start must. The test mounts now use `nonempty`.

The load client had a bug too: it resumed a failed local run with `partita resume`, which needs `--storage`.

**Wrong guess: killed mounts hold the deleted space.** By its source, every client keeps a closed file acquired for ten
minutes (`ACQFILES_MAX_AGE`), and the master's sweep takes up to 256 s more. Rehearsals ended with 14 to 16 GB in that state.

**Untested promises.** Comparing the docs with the tests found seven without one. The README's commands, exit code 70, a
client of another version, a function of another Python version and a model that an executor keeps now have tests, and
all passed at once. The other two are named on the guarantees page.

## The run of 427a74b

No violation in 99 jobs. It took 42.5 core-hours on 97 cores, and a test of the set-up on 9 machines 0.8. Expected digests
were computed beforehand; the machines generated the input in 112 s, and compared each file's checksum with the local one.
NumPy's AVX-512 code was off on both sides, in case its `pow` differs.

The earlier runs' seeds and fault durations were not recorded, so this one has the same kinds of faults but not the same
schedule. Signals had a mean gap of 75 s on each node. The loads were named `cleaneast`, `cleanwest`, `largeh`, `largeo` and
`small83` to `small86`; a name is its seed. I chose the two `large` names beforehand, for the queries that they draw first.

| Fault | Start second (duration) |
|---|---|
| Pause | A worker 15 (25); a chunkserver 68 (25); a driver 188 (20); the master 450 (25) |
| Killed mount | A worker 55 (10); a driver 366 (10) |
| Partition | Workers from drivers 25 (25), one way 215 (20); each driver from storage 75 and 338 (25); one worker from all 160 (25); workers from storage 270 (40); halves 490 (45) |
| Power loss | A worker 60 (8); all chunkservers 125 (5), 200 (5) and 385 (20); one chunkserver 165 (20); the master 240 (10); all workers 320 (10); a driver 425 (10); both drivers 560 (10) |

After the last power loss of the chunkservers, each got a second disk, because 366 GB might not have held everything.

**Wrong guess: 36 slots suffice for merge levels.** On a local disk with 30 slots, the main job had 120 producers and two
merge levels. On the cluster the tasks were larger, as they are on storage with high latency: 35 producers and 224 consumers,
below the 10,000 opens from which a merge is priced. I noticed after the faults. Instead of repeating the run, I restarted
the workers with four slots each and added four jobs. The storage servers had no faults then, because each would have
restarted the clients' reading of two 24 GB outputs. Merge tasks were running when all workers lost power.

To combine merge levels with storage faults, the last two rehearsals were then repeated on one machine, on the same source.
The larger input had 400 small files, and its jobs got `--task-size 2MB --late-materialization off`. They had 120 and 106
jobs, 5 and 3 merge levels, 1 and 4 recomputations of unreadable files, 4 rejected output files, and no report. We did not
check whether a merge task was running at the moment of a storage fault.

**Fewer large jobs.** The run had 14 on 41 GB, against 22 before, on a smaller cluster. Three of them committed only after
the faults, among them both runs of the main job.

**Output verification.** All 12 rejections followed a power loss of all chunkservers, and 9 were in one run of the main job.
Without the verification, it would probably have committed unreadable files again. A read-back that meets such a file
fails with the mount's own error, which the log does not tell from others. Four attempts failed with `ENXIO` about 42 s after
they began; all four spanned a power loss, and ran on workers without `mfsfileinfo`.

**Lost files are slow to replace under frequent faults.** The check needs about 60 s of one driver with working storage, and
the 575 s had 13 takeovers.

| Job | Written across the power loss at | First failed read | Replaced |
|---|---|---|---|
| The main job | 125 | 181 | 638 |
| Three small jobs, four files | 200 and 385 | 317 to 508 | 636 to 638 |
| The ordered job, three files | 125 and 385 | 714 | 775 |

The main job's file was found by second 508, but the rerun fell into the partition into halves, and the next driver had to
find the loss again, because nothing stores it. The ordered job found its files only when their stage had finished, ten
minutes after the first was damaged. Verifying exchange files as output files are, or storing a confirmed loss, would shorten
both. Neither has been tried.

## Summary of the run on 0.3.0

Commit 427a74b, on 88 virtual machines with MooseFS under the durability settings and two copies: 44 chunkservers, 2 drivers,
34 workers with 36 slots, and 6 client machines that ran 14 scenarios at once. Nine workers had no `mfsfileinfo`. Faults
lasted 575 s. **The checker reported no violation, and all 75 committed outputs were exact.**

| | |
|---|---|
| Jobs | 10 on 41 GB of skewed input with default options, and 85 on 0.2 GB with random ones. 71 committed, 19 were cancelled and 5 were refused, as expected. |
| Kills and pauses | 231 random signals to drivers, workers and executors; 2 killed mounts; pauses of a driver, a worker, a chunkserver and the master |
| Partitions | Workers from drivers (also one way), workers from storage, each driver from storage, one worker from all, and the cluster into halves |
| Power loss | One driver, worker and chunkserver; the master; all chunkservers, three times; all workers; both drivers |
| Second phase | 36 slots gave no job a merge level, so 4 more jobs ran on 41 GB with 136 slots, and committed. They had 150 s of faults: 58 signals, two partitions, a pause, and power loss of all workers and both drivers. |
| Exercised without any option | 4 fetch stages, 4 merge levels, 5 compactions, 5 divided hot keys, 5 splits for lack of memory and at least 251 speculative attempts |
| Exercised in all | 50 lost commit races, 16 driver epochs, stall timeouts with a resume, and 116,000 polls |
| Damaged output files | The stored CRCs rejected 12 attempts. Four more got `ENXIO` on workers without `mfsfileinfo`, probably from their read-back. |
| Lost exchange files | 8, in 5 jobs, each written across a power loss of all chunkservers and unreadable afterwards. Only their 8 tasks ran again. |

- Not exercised: a full file system, and the last three kinds of evidence for a recomputation. Jobs with merge levels met
  failing storage servers only on one machine, in two runs with 226 jobs, 8 merge levels and no violation.

## The run on 0.5.0

44 virtual machines with 74 cores, for 38.9 core-hours: a master and 20 chunkservers under the durability settings with two
copies, 2 drivers, 14 workers with 28 slots (four without `mfsfileinfo`), 6 clients and an observer. The mounts had the default
caches and `mfstimeout=30`. The nodes ran as one unprivileged user, and three other users submitted with four umasks.
18 scenarios ran at once, on 0.9 GB (two clients) and 64 MB (four); three clients passed no planning option.

**No output or table version was wrong or lost. The run found one defect, in `gc`.**

| | Phase a: 8a746d2, 570 s | Phase b: 5745343, 590 s |
|---|---|---|
| Jobs; committed; of those during the faults | 305; 257; 246 | 328; 280; 255 |
| Fewest commits in one minute of faults | 6 | 8 |
| Table versions | 179 | 196 |
| Power loss of the master and all chunkservers (second) | 45, 550 | 50, 150, 360, 530, 580 |
| Of all chunkservers; of the master | 200; 335 | 100, 440; 205, 230 |
| Of all drivers and workers; of one worker | 290; 20 | 151 |
| Partitions (duration) | Workers from drivers 90 (15); each driver from storage 125 and 145 (20); two workers and a client from all 165 (20); halves 480 (25) | Storage to drivers, workers and clients, one way, 260 (45); each driver with half of the workers 485 (30) |
| Full file system | A quota 245 (15); all chunkserver disks 410 (35) | |
| Killed mounts | Both drivers 375 (5) | All workers 405 (5) |
| Read cache | | 61,807 times, an entry was overwritten in part, truncated or given another entry's content |

The loads were named `a37` to `a42` and `b37` to `b42`. Both phases together had 220 random signals, 24 driver epochs, 137 killed
commands, 82 cancelled jobs, 773 runs of `vacuum --retention 0` beside a writer, 27 lost commit races and 264,000 polls.

| Exercised | |
|---|---|
| Table versions | 66 creations, 150 appends, 108 refreshes that reused rows, and 51 rewrites. 49 were reported within 10 s before a power loss of storage servers, and 39 table jobs ran across one. Each table's last version was read again when its load ended. |
| Retained state | 170 jobs reused 2,778 files |
| Skipped files; jobs with several outputs | 22; 29 |
| Files that differed although `fsync` had succeeded | 5 output files and 8 exchange files, all rejected by their writers. No saved file was lost. |
| Preemption | Not logged, so only inferred: one job of priority -8 had 262 attempts for 74 tasks, of which 4 failed and 10 were duplicates. |

Not exercised: a lost exchange file or retained run, inputs above 0.9 GB, and a power loss of a client.

**The `gc` defect.** Staged output has the submitter's umask and belongs to the cluster's user. When a member's `gc` renamed a
finished job's directory into the trash before the driver did, it could not delete those files. Nothing else emptied the
trash, so 112 MB stayed, and every later `gc` of a member exited with 5. The checker has no rule for this, because 5 is a valid
answer during faults. It showed as scenarios that repeated `gc` without end, which also thinned the load of the last minutes of
phase a. `gc` now reports such a directory and continues, and the driver empties the trash. I installed that fix on the
running cluster; the loads of phase a then ended, and the trash was empty apart from one queue entry.

**The checker's 13 reports** are errors of the test.

- 12 concern two jobs of the resume scenario, which hides an input file. The random options now include `--max-bad-files`, so
  the jobs rightly skipped it. Both digests equal DuckDB's without that file. The scenario now passes `--max-bad-files 0`.
- One `status` exited with 70 on an `ImportError` while I replaced its source files between the phases.

I changed one rule after the run. A job with `--stall-timeout 10s` failed with a stack so long that the recorded message had lost
the word "stalled", so the rule now also reads the report's error. Before the run, a rehearsal showed that the other users could
neither read the scripts nor write reports. Six changes to that rehearsal's history (a wrong hash, a second version of one job, an
unreadable version, a rollback, an unexpected skip and an accepted foreign cancel) were each reported.

`gc` took 31 to 56 s with 600 finished jobs, several of them at once, because it repeats each job's cleanup.

### Directed attempts

| Attempt | Result |
|---|---|
| Pause only the executor during a call with `timeout` and `on_error="null"` | **A wrong row**: the pause counted towards the timeout, and the job committed a NULL. Only a pause of the whole worker was discounted. The attempt is now aborted and repeated. Stopping the clock instead would let a stopped executor hold its slot forever. |
| A victim whose task has several slots | **An endless loop**: preemption counted attempts, so the victim fell below its share, got the slots back and was stopped at the next timer event. It now counts slots. |
| A job of high priority whose task needs several slots | **It did not start**, because one free slot ended preemption. It now frees slots on one worker. |
| Three priorities | **No preemption** once the lowest job had only one slot, because only that victim was considered |
| Damage a page but keep the modification time, after its keys were retained: plain job, refresh, shards, `LIMIT`, `NOT IN`, bucketed and Delta inputs, several outputs, gzip CSV and JSON; restore it | Exact |
| Skip a file that another source of the job names through `..` or another glob | Exact. Through a symbolic link it counts as another file, which the docs now say. |
| A failed cast beside extreme timestamps, dates and blobs, with `--max-bad-files` | No file is skipped |
| Refresh with `--max-bad-files` a table whose own file is damaged | Fails, and asks for `--full-refresh` |
| A warm read cache, and an input that is changed in place or replaced with its size, time and footer, damaged, restored, or made unreadable | Exact, or refused |
| Users share state but differ in time zone, spelling of the path or read permission; a user changes another's table | Exact, or refused |

Two statements of the docs were too strong. A storage error during submission exits with 5 at once, not after the stall timeout.
A refresh applies the submitter's umask only to the files that it creates.

### The repeat on 371dd7e

The same layout of 44 machines ran new seeds (`c37` to `c42`) for 400 s, and used about 17 core-hours. No rule was changed.
**The checker reported no violation.** Of 274 jobs, 230 committed (202 during the faults), 39 were cancelled and 5 were refused as
expected. They published 151 table versions.

| Fault | Second (duration) |
|---|---|
| Power loss | The master and all chunkservers 50, 150; all chunkservers 100; the master 205, 230; all drivers and workers 151, 395; one worker 345 |
| Partitions | Workers from drivers 255 (15); halves 280 (25) |
| Full file system | A quota 325 (15); all chunkserver disks 352 (35) |
| Random signals | 67 in all. The run had 11 driver epochs. |

- 21 commands reported a failed job: 13 lost races for an output or table version, 4 stall timeouts of 10 s, and 4 errors that the
  scenario had caused. The quota made 17 more exit with 5. All 31 runs of `gc` exited with 0.
- Writers rejected 4 output files and 3 exchange files that differed although `fsync` had succeeded.
- The summary lists 262 recomputations without a cause. All were the first of their task, in 7 jobs that skipped a damaged input.
- Unexplained: the `run` of `c42-2-6-0` returned 55 s after its commit, when the faults had ended. Its output was exact.
- Not exercised: a lost exchange file or retained run, inputs above 0.9 GB, and a power loss of a client.

## Rules and limits

The details behind [testing.md](../docs/internals/testing.md), for format version 5.

`tools/chaos` imports nothing from Partita. Its clients run the `partita` command: they submit, wait, poll the status,
cancel, resume, kill and repeat a command, race for or overwrite a path, read one job's bucketed output in the next, run
without a cluster, and run `gc`. They also refresh, append to and vacuum Delta tables, skip bad files, share reads, preempt
each other and act as several users. A reader polls each output path throughout.

| Promise | The checker reports |
|---|---|
| P1 | A listing that differs from the manifest; an output that vanished or changed without a committed `--overwrite`; a poll after exit code 0 that found no output; a Parquet file beside the output that a `**` glob would read |
| P2, and one `now()` per job | Column names, types, a row count or a sum of row hashes that differ from plain DuckDB's; a failed `verify` |
| P3 | An attempt that executed although it was dispatched after its task's commit; a recomputation without evidence of a loss |
| P4 | A valid job that was refused, failed for another reason than a stall, or never finished; a traceback; a driver or worker that crashed |
| A missing input or a taken path is named | An error message without that cause |
| P5 | Output of a job that did not commit; an invalid job that was not refused or did not fail; a task of a refused job |
| F3 | Two winners for one task; a task that committed beside its children |
| Outcome | Exit codes and statuses that contradict each other; a job id that was accepted with other settings or a new input file |
| Cleanup | Intermediate files or a replaced output after `gc` |
| [Output format](../docs/internals/formats.md#output-directory) | Rows out of order under `ORDER BY`; a zero-row file beside others (the workload has no `--shards`, which may write one); row counts that PyArrow reads differently; a file name without the commit id |
| [Report](../docs/reference/cli.md#the-report) | A missing report; a wrong state or row count; an unbalanced ledger |
| [Table versions](../docs/reference/delta-tables.md#commit) | A version that vanished or changed, or whose rows are not its job's; a committed job without exactly one version, or another job with any |
| [Bad files](../docs/reference/inputs-and-outputs.md#bad-files) | Other skipped files than those that the client damaged |
| [Users](../docs/operations/deployment.md#users-and-the-trust-boundary) | Another user's cancel or overwrite, or an unreadable input, that was accepted; a mode bit despite the umask |
| One driver per epoch | Two drivers that took the same epoch |

P3, F3 and the epochs are read from the nodes' debug logs. `tests/chaos` shows that each rule can fail.

An observer keeps a second link to each saved file. A recomputation passes only with one of these findings about that task:

| Finding | Condition |
|---|---|
| Its record or file is unreadable | After the faults, once every chunkserver has registered and scanned its disks |
| It was unreachable | Before the rerun, the master knew no copy for 40 s while other chunkservers were connected |
| Partita had deleted its file | A later stage lost a file in one of the first two ways. A needless rerun in such a job would pass. |
| Its input has changed | An earlier stage had a lost or restored file |
