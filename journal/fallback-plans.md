# A fallback plan when a measured size refutes the sample

## Problem

The planner's [sample](sampled-estimates.md) has at most twelve ranges of adjacent rows. If the files are clustered by a
filter's column, it can miss every row that passes. The plan then exchanges whole pages, broadcasts a large join side or
sorts in one task. Before the sample existed, such an error made one job exchange 5.3 GB where 0.38 were estimated.

## Options

Only the last was built, so the others have no measurements.

| Option | Assessment |
|---|---|
| A larger sample | It makes the error rarer, and delays every job. |
| The driver plans the remaining stages again | It would keep the finished stages. But the driver loads no DuckDB, and cannot bind the script. |
| The client plans again | A detached job has no client. |
| **The client stores a second plan, as if no filter or join removed a row** | The driver only compares numbers and commits one record. The finished stages are lost, so it must decide early. |

## Design

[The manual](../docs/internals/optimizer.md#fallback-plans) has the rules. Three of them protect the result:

- Both plans come from one binding, so they have the same listings, clock and random seed.
- They share only the snapshot's task records. No output can mix their rows, even under a driver that missed the switch.
- A plan with a limited scan has no fallback, because its snapshot depends on the plan.

The fuzzer forces switches and compares the results with DuckDB's. The simulator requires that its seeds reach one.

## Measurement

A deduplication by `md5(text)` on the reference crawl had a filter that was built to reject the sampled ranges, and kept 85%
of the pages. The plan expected an exchange of 125 MB, and the driver projected 9.9 GB before compression. Single runs on 8
cores of a busy machine, with equal outputs:

| | Wall seconds | Exchanged MB |
|---|---|---|
| Without a fallback | 36.2 | 5,963 |
| With it | 27.7 | 197, and at least 268 before the switch |

## Not covered

Delta tables have no fallback. An overestimate causes no switch. The second plan does not use the measured size, so a job
that keeps half of its rows gets the plan for all of them.
