# Lineage and recovery in the scheduler

## Lineage

A job must not mix consumers of two different versions of a file.

| Option | Cost | Verdict |
|---|---|---|
| A digest of the attempt ids consumed | Any recomputation reruns all consumers | Not built |
| A digest of each task's own file checksums | Every task must be rebuilt to be checked: 64 million checksums at 8,000 × 8,000, at each recovery and commit | Written in commit 12adf96 (`storage/lineage.py`), never used |
| **One digest per task set, of task ids and checksums** | O(tasks) per set, O(1) per consumer | Chosen |

The coarse digest loses little, because in a hash exchange every consumer reads every producer. It loses after a merge: one
changed producer reruns the whole merge level, not one group.

The design called for a generation record before each recomputation. It proved unnecessary. The highest generation on
storage wins, and the digest decides whether consumers are valid. A driver that misses a generation meets the lost file
again and loses the race for the next name, which tells it the winner.

Task ids state their key range, so a manifest means the same under any layout. Layout records are therefore needed only to
keep saved work after a restart, not for safety.

## When to delete intermediate files

Deleting a set's files when its consumers are complete frees space soonest. But then the loss of one consumer's file
reruns the whole earlier stage, which is hours at 200 TB. So files stay one stage longer. The cost: a job with one or two
exchanges frees nothing before it commits. A set that had to be restored is never deleted again, because in a plan with
shared exchanges, restoring and deleting could otherwise alternate for ever.

## Restart time

Reading manifests one by one on MooseFS reached 2,600 a second with 32 threads (5,000 records, local servers). That is 38 s
for 100,000 tasks, against a target of 30 s. The driver now copies every 500 records into one checkpoint file. The copies
are used only for names that are still listed, and a damaged checkpoint is ignored.

My first checkpoints held every histogram: 21 MB each at 8,000 buckets, which raised the driver's p99 dispatch latency from
47 to 310 ms. They now hold one summed histogram per stage. With checkpoints, a driver killed at 100,072 committed tasks of
a job over 600,000 files dispatched again after 5.2 s on a local disk. I did not repeat that on MooseFS.

## An unreadable file or an outage

Both give EIO. My first rule recomputed a producer after three failed reads, so a chunkserver outage would have discarded
saved work. A file now counts as damaged only if it keeps failing while other tasks commit, or for 90 s, by which time
workers in a real outage have reported themselves unhealthy. The simulator then showed that a stall timeout below 90 s
could never get past such a file, even after a resume; a resumed run then used a part of its stall timeout.
[A check by the driver](lost-files.md) has since replaced these rules.

## Resuming across an upgrade

71 jobs of 13 queries were interrupted under 0.2.0 (bfb83f3) and continued under 427a74b: 58 local runs, killed after 9 to 36
committed tasks or after the commit decision, and 13 jobs of one cluster. They covered Parquet, CSV and JSON input, both
shuffles, ordered and partitioned output, and a pinned clock. All resumed, recomputed no task and matched DuckDB.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

### Lineage and deletion

A complete set has a digest of its task ids and file checksums, and each manifest records the digests that its attempt
consumed. If a recomputed file has its old checksum, the digest is unchanged and the consumers stay valid. Otherwise all
consumers of the set run again.

A set's files are deleted once its consumers and their consumers are complete; until then, the loss of a consumer's file
would need them. If they are needed after all, the set is recomputed. Everything else is deleted when the job ends.

### Checks before the commit

Each set is verified when it completes, and again after any recomputation upstream. A failed check fails the job.

| Check | Condition |
|---|---|
| Coverage | Under every routing key, the tasks take each input file exactly once, and only divisible inputs are divided. |
| Lineage | Every manifest consumed the current content of its inputs. |
| [Row ledger](../docs/internals/ledger.md) | The rows that the tasks got from each input add up to the snapshot, or have the count and fingerprint that the producers computed. |

### Recovery

A new driver reads the job's layouts and task records, and adopts the attempts that workers are running or have queued. A worker
looks for the manifest before it runs any task. Every 500 task records are also
copied into one checkpoint file, so recovery opens few files. A damaged task record or layout, including one with an unknown
format version, is replaced by a new generation.

A driver that loads a job without a job directory creates it again, and all tasks run again. The job fails instead if the
directory held files of Python functions. Drivers discover jobs by their directories, so 30 s after it becomes active, a driver
fails each unfinished job that has none and that no client has named. Such a job can be resumed.
