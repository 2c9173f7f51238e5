# Fourteen minutes of jobs on 100 machines

## Questions, written before the run

[The earlier runs](durable-scale.md) restarted every mount before each job, and lasted under three minutes. One machine cannot answer these, because the master's load grows with the mounts.

1. Do mounts time out once they release the files of earlier jobs, if they were started at different seconds as the manual says?
2. When is the space of a finished shuffle free, while other jobs run?
3. What does the loss of a quarter of the workers and the driver cost during the last stage?
4. Does the full shuffle with 8,000 buckets use its bundles now, and is it still reported as `stalled`?

## Method

[As before](durable-scale.md#method), with 100 workers, 15 chunkservers and 44 GB (`generate:800:30000`, seed 90417). The mounts started over 61 s and were never restarted.
Thirteen jobs ran within 14 minutes, and every output was exact. The harness restarts the driver and the workers for each run, and truncates each output after its check.

**I lost the master's change log and the traces**, by returning the cluster before I saw that their copy had failed. What follows comes from the printed results, the mounts' logs and the chunkservers' disk use.

## Answers

**1. No mount timed out.** None of the 100 logs has a lost connection or a failed request. Eighteen lines report a slow round trip. Releases can have begun only
in the last four minutes, in which one run of 36 s saw 21,500 changes instead of 7,400, at up to 1,800 a second. This says nothing about 400 mounts, or about hours.

**2. Space lags behind by more than two minutes.** The disks lost about 1.5 GB a second at best, which the jobs' outputs alone nearly matched. Use rose from 571 GB to 823 GB
at the end of the second full shuffle, and stayed between 734 and 779 GB during the next three minutes of jobs. It was 680 GB a minute after the last job, and then fell by 0.1 GB a second.
These sums include the machines' own files, and do not tell intermediate files from outputs or retained runs, so **the goal of two minutes is not shown**.

**3. The loss cost nothing measurable**, because the chunkservers bind this stage. The pause came at 27 s, 14 to 15 s into the last stage, and the runs alternated.

| Seconds | | | |
|---|---|---|---|
| No fault | 49.5 | 53.1 | 44.4 |
| A quarter of the workers and the driver paused | 53.1 | 45.5 | 46.6 |

**4. Yes, and no.** After [the fix](bugs/bug-large-exchange-files-bypass-bundles.md) it took 102.5 s instead of 153.7 s, opened 2,854 files instead of 71,824, and made 14,700 changes instead of 53,300.
It was never reported as `stalled`. Each figure is of one run, on different clusters.
