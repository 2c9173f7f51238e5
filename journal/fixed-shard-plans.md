# The plan of a sharded job depends only on its script and input

**Problem.** Shards must be repeatable, but SQL leaves ties and the order of a floating-point sum open. Two attempts at a total
order failed (`bugs/bug-shard-ties.md`), and no order repairs a sum. Sizing tasks for a nominal cluster had removed the slot
count as a cause. Options, task memory and failures still changed the rows.

**Causes.** A reading of the planner, the scheduler and the executor found more than the three that were known.

| Cause | Change |
|---|---|
| `--buckets` and `--task-size` cut tasks. `--buckets` also set the histograms' resolution. | Ignored by the planner and by fixed stages. The last sort still follows them, because its order is total. |
| `--broadcast-limit` and `--late-materialization` choose other exchanges. | Ignored |
| The optimizer's sample has a 5 s timeout, and times its keys. | A sharded job reads no sample. The fallback plan, which depends on exact sizes, covers a bad guess. |
| A memory failure or a reported bad file split a task, also one of a merge level. | No split. The task gets more slots. |
| The executor's budget set key ranges, batches and DuckDB's spills. | A nominal budget of 1 GiB |
| The driver dropped light hot keys once it held 4,096, so the cuts followed the commit order. | A fixed stage keeps all, at most 16 per task. |
| Recovery may discard the checkpointed manifest that holds the sum of many histograms. | A fixed stage's histograms are not summed in checkpoints. |

**A task that needs more than the nominal budget.**

- Giving DuckDB the memory of the added slots was the obvious reading of "more slots". It is wrong: DuckDB chooses between its
  in-memory and external operators by its limit, and they return rows in different orders. The result would depend on whether
  an attempt had been killed for its resident memory, which is not repeatable.
- Failing at 1 GiB is repeatable, but more slots would then help no query that DuckDB itself stops.
- Chosen: a fixed sequence of budgets inside the attempt, advanced only by DuckDB's own out-of-memory error. Every attempt walks the
  same sequence, and slots only decide how far it may go. A retry repeats the steps that failed, which costs time.

This assumes that one DuckDB thread with one limit reaches that limit on the same input each time. The sampled value checks
share the database and depend on which task met a kind of row group first, so a query within a few blocks of the limit could differ. No
test has shown that. An out-of-memory error planted in every check of decoded rows changed no byte of the shards of eight queries.

**Wrong guess.** The batches of `map_batches` decide its rows' positions, so I added a rule that fixes such a stage. Its test passed without
the rule: the stage has an `UNNEST`, so it was never row-wise. The rule is removed.

**Measured** with `partita run --shards 4` on 6 million rows and 4 cores, one run each. The first query has `DISTINCT ON`, `any_value`,
`list`, `arg_max`, `approx_quantile` and a `DOUBLE` sum; the second, `DISTINCT ON` after a self-join.

| Options | First query, s: before, after | Second query, s: before, after | Second query's rows: before, after |
|---|---|---|---|
| `--slots 4` | 5.1, 4.5 | 4.6, 5.3 | A, F |
| `--slots 4 --task-memory 300MB` | 5.0, 5.5 | 5.8, 6.2 | B, F |
| `--slots 1 --task-memory 8GB --buckets 3 --broadcast-limit 10GB` | 8.9, 12.7 | 19.7, 12.8 | C, F |
| `--workers 2 --slots 2 --task-size 1MB --late-materialization on` | 6.3, 5.6 | 6.1, 5.9 | D, F |
| `--slots 1 --task-memory 300MB` | 15.7, 17.0 | 20.2, 19.7 | E, F |

The first query's rows were equal in all ten runs. The second still gave four results after my first version, although all new
tests passed: a stage whose only top-k or window is a narrow query counts as row-wise, so it was not fixed, in the release either.
`Stage.combines_rows` covers it. 501 queries of the fuzzer's generators then gave equal shards under two sets of options, slots,
memory and faults.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

Ties and floating-point sums follow task boundaries, batches and spills. In a job with `--shards`, the stages up to the last
one that combines rows, and their merge levels, therefore depend only on their input.

| Decision | Rule for fixed tasks |
|---|---|
| Plan | No tuning option and no sample. An exchange's limit alone triggers the fallback plan. |
| Sizes | 1 GiB per task, no storage latency, and as many slots as the square root of the stage's MiB, at least 32 |
| Splits | None, whether a task is slow, lacks memory or meets a bad file. After a memory failure it gets more slots. |
| Memory budget | That of 1 GiB on every worker. If DuckDB exceeds it, the attempt starts again, alternately with smaller batches and twice the budget. |
