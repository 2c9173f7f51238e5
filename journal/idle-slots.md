# Where the slots of the synthetic runs wait

**`hundred-jobs` is 64% busy and `petabyte` 62%, against a target of 80%. While a last stage has tasks left, the scheduler keeps 88 and 97% of the slots busy.
Most idle time lies in key stages whose layouts save opens, in the last stage's tail, and in the commit.**

The figures are single runs of `benchmarks.full_scale` at commit 54b4bb08, with unchanged scenarios and `TMPDIR` on tmpfs. The machine was shared, at a load of 16 to 80 on 32 cores.
Old and new did not run alternately, and earlier runs spread from 45 to 73%, so these figures show no gain.

## Idle seconds

A phase lasts until the next one's tasks begin. *Late* is the part of the idle time in which a synthetic worker was behind its modelled durations.

| `hundred-jobs`, 19 cores | Elapsed | Work | Idle | Late | The slots wait for |
|---|---|---|---|---|---|
| Start and snapshots | 3.7 | 0.0 | 3.6 | 0 | 15 scheduler processes to start and load their jobs |
| Scans | 27.4 | 12.5 | 14.9 | 0.3 | Layout: most jobs have 6 groups for their 10 workers |
| `stage2` | 5.2 | 2.6 | 2.6 | 0 | A barrier that all jobs reach together |
| Fetch, with the merges of positions | 58.2 | 51.2 | 7.0 | 0.6 | One merge group for each job, and dispatch |
| Tail: the last 1% of the starts | 9.6 | 1.3 | 8.2 | 0 | Tasks of 11 s ± 30% |
| Last commit | 0.7 | 0 | 0.7 | 0 | |
| **All; 80% allows 17 idle seconds** | 105 | 67 | 37 | 0.9 | The drivers used 529 CPU seconds. |

| `petabyte`, 5 cores | Elapsed | Work | Idle | Late | The slots wait for |
|---|---|---|---|---|---|
| Snapshots, beside the blocklist's scan | 51 | 26 | 25 | 2 | Scheduler CPU: it receives the snapshots of 10 million files, reads one back for each worker, and indexes them. The workers have finished after 8 s. |
| Scans | 62 | 34 | 28 | 8 | The barriers in and after each group |
| Merges | 61 | 42 | 18 | 4 | The same |
| `stage2` | 62 | 20 | 42 | 0 | Layout: one wave of 32,000 tasks of 40 s |
| Two merges of positions | 23 | 4 | 19 | 0 | Layout: 250 groups for 1,000 workers |
| Fetch | 228 | 222 | 6 | 0 | Dispatch of the first wave |
| Tail: the last 1% of the starts | 62 | 25 | 37 | 0 | Four equal waves of 62 s ± 30% |
| Verification and commit | 48 | 0 | 48 | 0 | Driver CPU |
| **All; 80% allows 93 idle seconds** | 595 | 372 | 224 | 14 | |

## What stands in the way

- **The price of opens.** The planner assumes 12,000 opens a second, whereas these scenarios charge nothing. The 100 jobs already open 3.4 million files, which would take 285 s
  at that rate. Wider layouts would raise the figure and slow real jobs, so they were not kept. The last two rows below show their effect.
- **The petabyte** would be 73% busy even without any idle time in `stage2`, the merges of positions and half of the commit.
- **Its tail** needs shorter last tasks. The scheduler is already saturated by 1,400 results a second and the heartbeats, which take a fifth of its time.

## Changes

These runs are not the scenario. A cell of 7 jobs on 70 workers was planned as if it were the whole cluster, and stands for one scheduler.
With *free opens*, each job was priced at the whole rate. That staggers the jobs, and so exposed [starved groups](bugs/bug-starved-groups.md). Other programs used the cell's cores, so single runs vary by several points.

| Cell | Busy | Observation |
|---|---|---|
| Free opens, before | 64.8% | A merge of 2 s took 45 s. |
| Only equal shares near the end | 68.7% | Another took 40 s. |
| Only the release by the worker's report | 66.6%; with equal shares 64.6%, on saturated cores | A scan ran on 1 to 4 slots for 40 s. The wrong guess was that the early release alone starved groups. |
| That, and groups that grow back | 72.2% | A group whose last merges were stopped still stayed small. That was fixed afterwards. |
| All three, with 53,000 opens for each job | 78.5% | The key stages idle for 10 s. |
| Priced opens, 30,000 for each job: before; after | 72.6%; 68.1% | The first run chose 8 scan groups for each job, and the second 6. In the second the key stages idle for 23 s. |

**Equal shares near the end.** The shortest job came first, so the last ones began their key stages when no other work was left. On more than 256 slots, that order now ends
once all jobs together have under 120 s of work left. Jobs that would have ended in those two minutes end closer to the last. A cell of 20 jobs with priced opens gained nothing by this alone: 63.7% before and 62.9% after.

**Job statuses** reach the driver once a second instead of four times. Whole reports had taken 13% of a further scheduler's time, and 19% of the driver's. The gain was not isolated.

## The benchmark's own limits

| Run | Busy | Cause |
|---|---|---|
| `hundred-jobs` before the changes, on 5 cores that also ran tests, and ext4 | 30% | The cores were 97% used. Drivers and workers need over 800 CPU seconds. |
| The same on 19 cores, at a load of 40 to 80 | 44% | The fetch started 3,100 tasks a second, while the driver counted all slots as busy. |
| `petabyte` on ext4 | Stopped | The workers spent two thirds of their time in creating files, and were 50 s late. |

The benchmark now prints the late share. A reference cycle in its workers had kept every assignment: 18 GB at a petabyte, and now 8.
