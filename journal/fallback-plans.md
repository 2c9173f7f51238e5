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

A [later change](memory-fallback.md) also switches for lack of memory. Delta tables do not switch by size. An overestimate causes no switch. The second plan does not use the measured size, so a job
that keeps half of its rows gets the plan for all of them.

## Rules and limits

The details behind [optimizer.md](../docs/internals/optimizer.md), for format version 5.

A sample can miss the rows that pass a filter. That is costly if the plan then exchanges wide rows, broadcasts a join side
or sorts in one task. If such an exchange could exceed both 256 MiB and twice its estimate, the client plans the same bound
query again as if no filter or join removed a row. It stores that *fallback* in the plan if it avoids the exchange, and
`explain` notes the limit.

The driver switches once the exchange's committed tasks exceed the limit, provided that its projected size costs more than
the fallback's additional reads and the work done so far, whose waits for storage count by their bytes (`scheduler/fallback.py`).

- The switch is an adaptive record, so a later driver or `resume` continues with the fallback. A job switches at most once.
- The job keeps its id, listings, snapshot, clock, random seed and published retained runs. All other stages start again.
- The fallback's stages are named `fallback-stage0` and so on. The two plans share no other task record than the snapshot's,
  so a driver that has missed the switch still assembles a complete output from one plan.
- `status`, the web UI and the report's `fallback_reason` show the switch. Their figures omit the abandoned stages, whose
  files stay until the job ends.

A Delta table and a scan under a `LIMIT` have no fallback. A filter that keeps fewer rows than estimated causes no switch.
