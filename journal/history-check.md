# The history check of 0.7.0

The model that ran it wrote none of the checked code, apart from the three fixes below. [Earlier checks](earlier-history-checks.md) has the design of `tools/chaos`,
its earlier rules, and the runs on separate machines.

## Problem

`tools/chaos` knew none of this release's mechanisms, and left storage faults and partitions to scripts outside the repository. Groups and further schedulers
start only at sizes that one machine cannot reach.

| Question | Options | Choice |
|---|---|---|
| Where to run | Separate machines; one machine | One, so that anyone can repeat it after a fix. It cannot lose power. |
| How to reach groups and schedulers | Large input; lower thresholds | Two profiles. `scaled` changes 14 fields of the driver's `SchedulerConfig`, and `default` none. Workers and clients are unchanged. |
| How to cut a link | A namespace for each node; `tc`; routing rules | `ip rule` on a port or on a mount's source address, in both directions or only for replies. This kernel lacks the drop action of `tc`. |
| How to get tasks long enough for prefixes | Much data; sleep for each row | Sleep, in SQL and in Python |
| How to get a recursion that runs as stages | A self-join with a large bound; a large source | A file of 70 million NULLs. The self-join ran in one task, because a result of small inputs counts as small. |
| How to test the compare-and-swap | Race two overwrites; hold one | Both. A function waits for a file while another job commits. In a race of updates in place, each job adds its id to the rows. |
| How to read a table in S3 | deltalake on the bucket; a local mirror | The mirror, so that the same readers and rules apply |

`python -m tools.chaos campaign` runs a master, three chunkservers with two copies, two drivers, three workers of four slots, a mount with caches for each node, and MinIO.
About ten scenarios run at once on a crawl of 24 files, 7,200 or 12,000 pages, of which a fifth have one URL. Three sequences of faults overlap:

| Target | Faults |
|---|---|
| Storage | Kill one or all chunkservers, the master, or a node with its mount; pause a chunkserver or the master; cut off a chunkserver, or the mount of a worker, the driver or the clients; a quota on bytes or inodes |
| Nodes | Kill, pause or cut off the active driver or a worker; kill all nodes; kill or pause the scheduler processes or an executor; drain one or all workers |
| S3 | Kill, pause or cut off MinIO |

The scenarios kill clients and repeat their commands.

## Promises

They come from the project's brief, the list for 0.5.0, and the guarantees and reference pages. **Checked** means that a rule compares the record with the promise.
**Exercised** means that the mechanism ran, and only the job's rows and outcome were checked.

| Promise | Status |
|---|---|
| An output appears in one step, is complete, never mixes attempts, and stays after exit code 0 | Checked, by a poll every 50 ms |
| The rows, names and types are one DuckDB's, whatever the faults and options; `ORDER BY` holds; one `now()` for each job | Checked |
| A committed task does not run again, also a group or a prefix | Checked |
| A late or duplicate attempt never commits beside another; a prefix and its remainder are disjoint; one driver for each epoch | Checked |
| On unreachable or full storage a job stalls, or fails at its timeout and resumes; no node crashes | Checked |
| A cancelled or failed job leaves no output; an unsupported query is refused before any task | Checked, with one refused query |
| Exit codes 0 and 4 are final; a successful `cancel` excludes a commit; reports and ledgers are right | Checked |
| One job id is applied at most once; other settings exit with 2, and new input with 6 | Checked, for files, tables and tables in S3 |
| An overwrite replaces only the commit that it saw at its submission or resume; an update in place loses no other's rows | Checked |
| A table gets one version or none for each job; a refresh equals the full result; an append adds its rows; `vacuum` is safe beside writers | Checked through deltalake, on MooseFS and in S3 |
| Shards are the same in any run, and differ by at most one row | Checked against a local run without faults, for the main job and `pipeline.sql` |
| Scripts with tables, variables and recursion give DuckDB's rows; several outputs appear together | Checked |
| A cached function's results are right, and a new `version` discards them | Checked. The calls are counted only to show that the cache was used. |
| `--max-bad-files` skips exactly the damaged file; a missing file fails a job by name, which then resumes | Checked |
| `status` lists the 20 latest jobs; `gc` finds every job, and removes intermediate files; a group removes its local files | Checked |
| Takeover, retries, speculation, splits, hot keys, priorities, drain, leases, retained runs, shared reads, bucketed inputs, local runs, S3 inputs | Exercised. No time limit or share was checked. |
| Durability at a power loss | **Not covered.** SIGKILL keeps the page cache, and MooseFS ran without the durability settings. |
| Recovery from a lost or damaged intermediate file, record, retained run or cache entry | **Not covered.** No fault destroyed one. |
| 200 TB, 8,000 buckets, few files and metadata operations, bounded memory for a hot bucket; groups and schedulers at their default thresholds | **Not covered** |
| Several users, modes and authentication; restored or moved storage; upgrades; files that arrive during a submission | **Not covered** |
| The breadth of SQL and of refusals; CSV, JSON and dirty input; other readers and writers of tables; the Python API, resources and function timeouts; the web UI | **Not covered** |
| Amazon S3, TLS, distributed MinIO; file systems other than MooseFS | **Not covered** |

## Runs

The runs had six cores of a machine that was overloaded, with a load of 50 to 370 on 32 cores, and both profiles of a seed ran at once. So jobs were few and slow, and most overlapped a fault.
Seeds 21 and 22 repeated the check after the source freeze. The fix for seed 22 followed the last run.

| Seed | Commit | Profiles | Seconds of faults | Jobs | Committed | Table versions | Faults | Epochs | Reports |
|---|---|---|---|---|---|---|---|---|---|
| 12 | ed1c1e0f | Both | 400 | 149 | 130 | 37 | 82 | 19 | 0 |
| 13 | 03ef7130 | Both | 340 | 113 | 103 | 37 | 71 | 16 | 3, errors of the check |
| 14 | 3f148ff3 | Both | 340 | 113 | 95 | 30 | 64 | 19 | 0 |
| 15 | 6bad8750 | `scaled` | 450 | 122 | 110 | 13 | 41 | 12 | 6, errors of the check |
| 16 | 6bad8750 | `default` | 450 | 194 | 169 | 53 | 50 | 11 | **1**, fixed |
| 17 | c80f99b9 | Both | 340 | 149 | 130 | 34 | 69 | 11 | 0 |
| 21 | 4d9fb5fa | Both | 340 | 163 | 142 | 29 | 67 | 14 | 0 |
| 22 | 9d9eb6ab | Both | 340 | 188 | 171 | 39 | 66 | 15 | **1**, fixed |

**No output or table version was wrong or lost** in 1,191 jobs, 1,050 commits and 860,171 polls. The other jobs were cancelled or refused. 45 attempts lost a commit race.
Tasks were recomputed only for a bad or replaced input file.

The logs and reports show that each mechanism ran. A mechanism within a job counts only if that job committed, so that its rows were compared.

| Mechanism | All runs | Seeds 21 and 22 |
|---|---|---|
| Main job; its refresh | 99; 116 | 33; 34 |
| Those with a hot key in the report; refreshes of any query that reused rows | 117; 75 | 35; 22 |
| Scan groups; merge groups; groups out of memory | 230; 659; 18 | 86; 238; 6 |
| Prefixes for a drain; a preemption; a borrowed slot | 82; 47; 6 | 38; 16; 2 |
| Overwrites that failed on a newer commit and were resumed; updates that lost a race | 28; 40 | 11; 13 |
| Jobs with a killed client; ids that exited with 6; jobs with tasks from an earlier driver | 186; 122; 311 | 46; 29; 90 |
| Jobs of a further scheduler; replaced schedulers; moved leases | 48; 17; 173 | 13; 4; 22 |
| Listings from the job index | 627 | 189 |
| `pipeline.sql`; tasks of later iterations; outputs of shards | 25; 763; 50 | 7; 303; 15 |
| Jobs that used cached results; a retained run | 42; 136 | 14; 37 |
| Table versions in S3; other jobs that read from S3 | 145; 38 | 36; 12 |

After each run the checker gets up to 13 copies of the history, each with one wrong record, such as a lost row, reordered shards, a repeated update, a second winner,
a prefix that overlaps its remainder, or an overwrite of an unseen commit. It reported every one.

## Findings

| Finding | Result |
|---|---|
| On storage that a group shares, a submitter who was killed between `mkdir` and `chmod` of an index directory blocked every other user's submissions | Found by reading, reproduced in a test and [fixed](job-index.md#directories-that-every-member-can-write). The simulator found a defect in the first fix. |
| A local run that started on full storage exited with 3, and advised another directory (seed 16) | It now exits with 5, as for any other storage error. |
| A `--full-refresh` failed with an empty reason when the driver's checkpoint process was killed (seed 22). By the code, an outage in that process did the same. A resume committed it. | A signal, an outage or full storage now repeats the commit. |

Two kinds of report were errors of the check:

- Seed 13: the scenario that cancels an overwrite drew several outputs over a single one, which is rightly refused. It now draws a single output.
- Seed 15: two updates with `--max-bad-files` lost their input to a rival. Each repeated its snapshot to skip the files, rightly refused to, and failed. The rule for saved
  tasks now accepts that one snapshot in an update that does not commit.

The rule for a committed output now also lets a *resumed* overwrite replace it. Seed 11 was discarded, because I changed the checkout's version under the running nodes.

## Directed attempts

These ran once, on real processes and a local disk, and are not in the repository.

| Attempt | Result |
|---|---|
| Submit with 0 to 25 free inodes or 0 to 5 free blocks, in a third of the cases without an index; then `status`, `gc` and a retry | Each job was listed exactly if it existed, and committed at the retry. |
| Kill a submission before one of its changes to storage (38 points), and `gc` while it rebuilds the index (18 points) | The same. `gc --retention 0` then found every job. |
| While tasks are queued before their stage's first commit: kill the driver, kill, drain, pause or add a worker, cancel, remove a queued task's file, submit an urgent job | Exact in all cases. The urgent job took 3.6 s beside tasks of 27 s. |
| A new driver reads a busy worker's hello after 55, 60 or 68 s or never, blocks for 70 s, or the worker is drained meanwhile | Exact, and no task was executed twice. A hello that is read after the timeout of 60 s still joins, and counts its two attempts as lost. At 68 s it also replaces the live connection once. |
| A group on six slots exceeds its memory, alone and with a rival job, a drain, a pause of the worker or a takeover | Exact, with 4 failed groups each. With the change of ed6535ab reverted, the worker crashes with `EBADF`, so the attempt reaches it. |

The first sweep of kills passed without reaching the index: it counted the `link` calls that revalidate a name as changes, and ended after 40.
