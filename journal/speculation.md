# Speculation

## Problem

One worker slowed ten times may cost at most 1.2 times the job's time. A hot key's task is long without being slow, so the
measure is seconds per byte, against the last 64 tasks of the same set.

## Versions

Crawl job of 11–16 s, 8 workers pinned to a core each, one run per figure, on a busy machine. Losing 90% of one worker in
eight costs 1.13 by itself.

| Policy | One slow worker | One frozen worker |
|---|---|---|
| Duplicates take only idle slots (commit 92cbfc6) | 1.9 | 1.56 |
| Clear stragglers go ahead of the queue; slow workers get no tail tasks; silence for 2.5 s counts as slow | 1.22 | 1.10 |

I changed the three rules together and did not time each alone. The timelines of the first version showed three causes:

1. Largest-first order gives the slow worker one of the largest tasks. No slot is idle until the stage's end, so the
   duplicate started last and added its whole duration. "Use only idle slots" is safe for equal tasks and wrong for these.
2. The slow worker got a first attempt in every later stage, and each cost the 1 s minimum before speculation.
3. A frozen worker's attempts waited for three times their expected duration, or for the 10 s heartbeat timeout.

Going ahead of the queue wastes work when rows are merely expensive, so it is limited to a quarter of the running tasks.
Avoiding a healthy worker is costly too, so the first loss to a duplicate marks it for only 4 s, and repeats for up to 64 s.

## A wrong estimator

The rate was first the median over tasks. A unit test with a hot key showed that the range beside an isolated key can be a
task of one byte, whose rate made the expected duration of every large task enormous, so nothing was ever duplicated. The
rate is now the median over bytes, and ranges under half a byte join their neighbour.

## Needless duplicates

On 16 virtual machines with MooseFS and no fault, a 41 GB job started 80 to 150 extra attempts, which moved up to 14 GB. My
guess was that task rates spread widely under contention, so that the median is too strict a reference. The fix was
elsewhere: a task counts its small exchange input as progress and then waits about a second for its first row group, which
projects a duration of minutes.

| Rule | Extra attempts | Network GB | Last stage, seconds |
|---|---|---|---|
| Project after 1 s | 142 | 85.5 | 29.6 |
| Project only after the expected duration | 50 to 57 | 71.8 | 24.3 to 26.0 |
| The progress report, up to 1 s old, must be that late too | 4 to 13 | 71.6 | 23.3 to 23.6 |

A duplicate now starts late, so every loser had run over 1.5 times as long as the winner, and its worker was marked as slow.
The test is now the loser's projected duration against four times the winner's. Three losses in one pause also counted as
repeats, and excluded a healthy worker for 64 s; a loss while the worker is marked no longer lengthens the mark.

One worker slowed ten times then cost 1.07 (`benchmarks.failure_cost`, 8 workers: 29.6, 29.7 and 33.0 s against 27.8, 27.1
and 30.1). Other work shared those cores, which probably understates the ratio.

## Duplicates on saturated storage

On 400 workers with two frozen chunkservers, 26 unfinished tasks held 251 slots. The limit of three attempts did not apply:
a blocked worker turns unhealthy, its attempt no longer counts, and the task starts on the next worker. On 100 workers and
15 chunkservers without a fault, 66 duplicates made a job take 89.7 s, against 63.4 s without speculation. The servers were
saturated, so each duplicate's bytes added to the job's time.

| Rule | Reason |
|---|---|
| A budget of 1% of a set's tasks | Durations vary threefold with the queue of a file's server, so no threshold separates noise from a slow worker |
| One refund for a duplicate that wins by a factor of four | A double refund was rejected on paper: if half of the duplicates win, the budget never ends |
| Every attempt that occupies a slot counts against its task | Ends the chain through unhealthy workers |
| Delays of 60 s and 5 minutes, not a fixed limit of two | Two hung mounts would otherwise hold a task for ever |

The same job on 100 workers and 20 chunkservers then started 2 extra attempts.

With one chunkserver frozen for 60 s and one copy, that version started 76 extra attempts and ended 19.6 s after the server's
return. Each read failed after the mount's 30 s timeout, so the attempt's work was lost, and the status forgot the file
until the retry reached it. Input reads are now repeated within the attempt, on a new descriptor.
On a local MooseFS with 8 workers and one file frozen for 82 s, extra attempts fell from 13 to 3. The task held two slots, and
the job ended 9.4 s after the return (10.6 s before). Its tasks are tiny, so that time is probably MooseFS's own.

## A stalled metadata server

A durable master blocks all requests while its host stalls. By the code, two rules then gave every running task a second attempt, whose opens
lengthen the master's queue. Neither was seen on separate machines.

| Rule | Now | In the scheduler's tests |
|---|---|---|
| Ten times the expected duration needs no budget | Limited for 60 s, by a count of the tasks that have duplicates now. A budget that losers use up could starve a hung task. | 10 duplicates instead of 60 |
| A read of the epoch record that is overdue for 10 s has all of the worker's tasks retried | It counts as a blocked write until the read fails | 4 instead of 32, for 8 such workers |

## Key stages beside idle slots

On 200 workers, the scan took 12 to 14 s for a median task of 5 to 7 s, and the selection 7 to 8 s for 2 to 2.6 s in two of three runs, while most slots idled. Most of the scan's last tasks waited 6 to 9 s in fsync, and were
duplicated after 9.5 s or more. The selection's last task computed 2.5 times as long as the others, and got no duplicate, because two losers had used up the budget. Hence the rule for spare slots below. Its gain was not measured by itself.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

A slow attempt is duplicated on another worker, and the first commit wins. The expected duration is the
task's size times the median seconds per byte of its set's last 64 tasks, so a large task is not slow. An attempt that has
run for at least 1 s is slow if either holds:

- It has run for the expected duration, and its progress projects a remaining time above 1.5 times the expected duration.
- It has run for three times the expected duration.

In a set with no finished task, an attempt is slow once its progress has not changed for 60 s; a snapshot on a worker without any commit, for 2 s.

Duplicates add load to storage, so they are rationed:

| Rule | Value |
|---|---|
| Budget | 1% of a set's tasks, and at least 2. A duplicate that exposes a slow worker is refunded. |
| Spare slots | If at least 128 slots, and 1.5 for each of the set's tasks, are idle, both budgets are an eighth of its tasks. A first attempt is then slow at two thirds of the durations above, and its write is overdue at the mean duration, once it has waited half as long as it worked. |
| Outside the budget | The worker is slow or has been silent for 2.5 s, or the attempt has run for ten times the expected duration and for 10 s. In its first 60 s, that duration gives duplicates to only 8 tasks at once, or 5% of the set. |
| Third attempt | 60 s after the second, while both still occupy slots. The delay more than doubles for each further one. This applies to retries too. |
| The attempt waits for a file that also blocks another worker | No further attempt for 5 minutes per attempt that occupies a slot |

A duplicate normally waits for a slot that no queued task can use. It goes ahead of the queue if the attempt's projected
duration is three times the expected one, or its worker is silent.
A worker that would have taken four times as long as a duplicate counts as slow for 4 s, and for up to 64 s if that
repeats afterwards, but at least for as long as its attempt ran. It then gets a task only if the rest of the stage would take ten times as long as that task.

An attempt that waits for the fsync of its output, exchange file or record reports a progress of 1. A duplicate's files get other storage servers, so
once at most half a wave is unfinished, such attempts have their own rules. The wait does not mark the worker as slow,
and a report of a hung mount, which saturated storage causes too, starts no retry of it.

| Rule | Value |
|---|---|
| Overdue | The latest attempt has waited longer than it worked, and has run 1.5 times as long as the winning duplicates, or else the mean task |
| Budget | 1% of a wave, or of the idle slots if they are more, and as much again whenever the first attempt's duration doubles. A win refunds one, or four if it took under half of the first attempt's wait. |
| Stalled tail | At most a quarter of a wave is unfinished, and at the recent rate of commits it would take longer than the mean task. Each task that has run for the mean duration then gets one duplicate, whatever the budget. |
| Blocked writes | If a worker's probes are only overdue, and none has failed, its attempts stay attached and are duplicated at once, from the same budget: 1%, or one worker's slots. It grows with each doubling beyond 60 s, or a task whose duplicate is blocked too would wait for ever. |
| Attempts | Up to eight. From the fourth, each replaces the oldest duplicate. |
