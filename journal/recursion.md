# A recursion appends task sets to its job

## Problem

`WITH RECURSIVE` was refused, so connected components were a loop on the client, with two jobs for each round. A client that
left ended the loop, and the rounds had no common commit.

## Options

Only the last one was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| A child job for each iteration, under a layer that commits a record for each | Files would have to outlive their job. A lost file of an earlier iteration could not be recomputed without loading that job again, and cancel, resume, status and cleanup would each need a second form. |
| Unroll a fixed number of iterations in the plan | Planning time grows with the limit, and each iteration after the last useful one still reads the invariant side. |
| Unroll one more iteration in the plan, and reload the job | Each reload verifies all earlier sets again, which is quadratic. |
| **Append the task sets of the next iteration to the running graph** | A task set already names its stage and its producers separately, so workers do not change. The graph stays acyclic. |

The plan was to commit a record for each step. None is needed: the manifests of one iteration decide whether another follows,
and each set's layout is a record already. One case needs care. With ties, a recomputed iteration can return no rows where it
had some, so the driver then loads the graph again, and stops there.

## State

`USING KEY` could write its whole state in each iteration, or only the changes. It writes the changes with a version for each
key, because `UNION` and `UNION ALL` then need the same one exchange. The price is that an iteration reads all earlier
changes, which is quadratic if every key changes every time.

Experiments with DuckDB 2.0.1 gave the rules. With `UNION ALL`, the step sees the previous iteration's rows as they were
returned. With `UNION`, it sees the aggregated rows of the keys whose values changed, also after the anchor. The step runs once
even if the anchor is empty.

## One task

Small inputs use DuckDB's own recursion, which took 0.52 s for 100,000 iterations of a counter. DuckDB has no iteration limit,
and a counter column would defeat `UNION`. A further branch of the step therefore advances a sequence: 0.77 s, against 1.42 s
for a scalar subquery in a filter. DuckDB's Python API runs a query that advances a sequence when it is only asked for the columns, so
the plan check replaces that call.

## Measurements

Single runs on 4 cores of a machine with a load average of 70 on 32 cores, local disk.

| Job | Iterations | Each takes |
|---|---|---|
| Label propagation over 2 million edges and 1 million keys, with at most 40 changes after the third iteration | 41 | 0.25 s |
| Reachability over 36 million edges (576 MB), with one new row in each iteration | 41 | 0.9 s |

The second missed the target of 0.3 s. Each task read its whole range of the invariant exchange, because the ledger compares the
rows that a stage read with those that were written.

## Skipping blocks

| Option | Result |
|---|---|
| Skip a task whose range has no changed row | Not built. The ledger would need an exception, and one change would still read a whole range. |
| Skip blocks, and compare only row counts | Not built. It would weaken the ledger. |
| Remember each block's checksum in the executor | Not built. Every executor would read everything once, so a large cluster would gain nothing. |
| **Store each block's fingerprint in the index, and add it to the ledger when the block is skipped** | Below |

Reachability over 36 million edges on 4 idle cores, in three alternating runs: an iteration took 0.53, 0.58 and 0.63 s before, and
0.25, 0.26 and 0.28 s after. The job read 57.5 GB of exchanges before, and 10.5 GB after. Those remaining 256 MB for each
iteration are probably the blocks that cross a task's boundary, whose fingerprints cover two tasks' rows. Each iteration still
starts 20 tasks, because the scheduler sizes them by all their input.

## What the rejected options would cost

These are estimates from measured parts, not runs of those options.

| Option | Measured part | For 41 iterations |
|---|---|---|
| A job for each iteration | The client-side recipe took 9 s for 13 rounds of a 100,000-edge chain: 0.7 s a round, with almost no data | 28 s before any read, against 11 s in all |
| A fixed number of unrolled iterations | 60 chained deduplications plan in 9.7 s | Minutes to plan the limit of 1,000, and 959 needless iterations |
| Reloading the job | None | 861 verifications of an iteration instead of 41 |

## Rules and limits

The details behind [optimizer.md](../docs/internals/optimizer.md), for format version 5.

`optimizer/recursion/` gives each recursive CTE one of two forms. With small inputs, the step is printed as DuckDB's own
`WITH RECURSIVE`, which one task runs. Otherwise all iterations write one exchange, and the step reads either the previous
iteration's files or all earlier ones. `UNION` and `USING KEY` become ordinary joins and aggregates over that exchange, which is
partitioned by the key.

The plan lists the step's stages once. When an iteration is complete and has added rows, `scheduler/graph/iterations.py`
appends task sets for the next one and makes the recursion's readers wait for them. The graph stays acyclic, so lineage, the
ledger and the recovery of lost files treat them as any other sets. A new driver appends the same sets from the committed
manifests. A task of the step skips the blocks of a joined input that span none of the changed rows' routing keys. A plan with such a recursion has no fallback.
