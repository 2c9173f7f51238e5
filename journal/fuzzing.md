# The differential fuzzer

`python -m tests.fuzz.campaign COUNT` nests random constructs over random tables, runs each query in plain DuckDB and
through the planner and the task runner in one process, and compares names, types and rows. Random cuts, merges and
divisions of inputs stand in for the scheduler's choices. With `--storage` the jobs run on a real cluster instead.

## Keeping the expected result unique

Windows order by all columns, or only the tied columns are selected. Floating-point values are dyadic, so sums are exact
in any order. Rows are compared with `EXCEPT ALL`, because either of `0.0` and `-0.0` may represent a group.

## What it took to find anything

- The first generator returned an empty result for 43% of its queries. Most of those are now discarded.
- After one crash was fixed, thousands of queries passed: tiny tables seldom reach the code for large ones. The first
  wrong result needed a window over wide rows together with `SET default_order`, and appeared once in over 2,000
  queries. Since then half the seeds inflate column widths, some inflate row counts, and a third
  divide every buffer and threshold by 8,192.
- 129 buckets on 2,400 rows in 4-row groups made single queries take minutes. Large bucket counts have their own test.

## Faults

| Fault | Fix |
|---|---|
| A fetch through DuckDB asked for its schema while a result was open. | The schema is read first. |
| `SET default_order = 'desc'` reversed a generated `ORDER BY`, which attached window results to the wrong rows. | Every generated sort states its direction. |
| An anti join on an inequality of intervals failed in a task with few rows: DuckDB's nested loop join lacks that type. | The condition is hidden from that join. |
| `CAST('a' AS INTEGER) > 1` counted as a constant that cannot fail, and was pushed below a join that leaves no row. | Casts of constant strings are tried while planning. |
| MAP and TIME constants were refused. | They are printed. |

## A difference that remains

If a join key cannot be computed for some row (`CAST(text AS INTEGER)`) and the other side is empty, DuckDB never
evaluates it and succeeds. A producer cannot know that the other side is empty, so the job fails with DuckDB's conversion
error and commits nothing. The campaigns below counted these as `skipped_row_error`, and only for casts that the generator left
unguarded. They [now count as failures](restored-checks.md), as an error from a guarded cast always did.

## The campaign

The first 50,000 queries ran in parts of 2,500, each on a copy of the working tree at that time, so no
single commit ran them all. The `default_order` fault was found and fixed before them. Another 2,500 (seeds from 500,000)
ran on a local cluster with four slots, without a mismatch.

| Seed | Finding |
|---|---|
| 207171, 213075 | The interval join and the constant cast above. Both now match. |
| 226799 | A refusal lost its error class when the detected CSV columns were appended. Fixed. |
| 204363 | DuckDB raised an internal error while it computed the expected result. |
| 246102 | DuckDB drops two NaN rows that it returns without its optimizer, as Partita does. The cause was not traced. |
| 235142 | The campaign reports a failure, but DuckDB is wrong, also without its optimizer. An `ASOF LEFT JOIN` over 2,400 rows changed 246 of its left rows; Partita's output equals the left table. In experiments that took both an expression as the equality key and an all-NULL `CASE` in the inequality. Stage SQL always joins on computed columns, which did not trigger it. |

## A campaign on one commit

19,000 new seeds (from 900,000 and 920,000) on the finished code found two faults that the first 50,000 had missed. Both
are fixed and have tests. The generator has changed since, so the seeds on this page give other queries now.

| Seed | Fault | Fix |
|---|---|---|
| 910573 | The job failed on a guarded cast. Decorrelation left `x IS NOT DISTINCT FROM x` above the guard, and DuckDB substituted the cast into it and evaluated it first. | The planner drops that tautology. |
| 922394 | **A wrong count.** PyArrow's statistics omit NaN. DuckDB trusts them when it scans one file, so a comparison was folded to false in a task but not in the scan of the whole glob. | Executors set `parquet_can_have_nan`. This probably also explains seed 246102. |

Setting `parquet_can_have_nan` alone was wrong: DuckDB then takes NaN as the upper bound, and answers `max(x)` from it. A
fixture test and seed 933340 caught that. Executors now also disable `statistics_propagation`. The
same follow-up campaign found that a fetch of no source column failed with a parser error (seed 931631, fixed).

## After the planner audit

The generator now also writes guards that can fail, row ids, pivots, lateral `UNNEST`, `IN` over two columns, more global
windows, drifting schemas, colliding column names and compressed JSON Lines. A data set's queries time out after 300 s.
[The audit](planner-audit.md) lists the two faults that this exposed at once. About 35,000 further queries, of which 2,000 ran on a local cluster, then gave:

| Seed | Finding |
|---|---|
| 1042168 | The plan checker rejected a filter's `TRY` copy that contained `error()`. Volatile definitions are no longer substituted. |
| 1066857 | Timed out, and had not finished after 30 minutes. With shrunken buffers its fetch runs a query per tiny batch. With normal buffers it matches in 18 s. |
| 1081166 | DuckDB drops a row that it returns without `join_order` or `statistics_propagation`. The campaign blamed Partita, because the unoptimized run failed on an unused cast. That run now wraps unguarded casts in `TRY`. |

A campaign on commit ed6b76e, from seed 2,000,000, was stopped at its first failure, seed 2043859. The planner had derived a
filter on a guarded cast, and DuckDB substituted the cast into it and evaluated it before the guard. That is the kind of seed
910573, whose fix had covered only one filter. Stage SQL now blocks that pushdown between the guard and the cast.

The campaign on the fixed commit lost a process after about 43,000 queries, without a message. The last 11,000 seeds did not
repeat that in fresh processes, so it is unknown whether a task, the oracle or a signal ended it. The campaign now prints the
stack of a process that crashes.

## After the second audit

Inflated row counts had left the sample for range boundaries empty, so no earlier campaign ran a global window or quantile in
more than one range ([the audit](planner-audit.md#the-second-audit)). The sampling rate now scales too, and the generator
writes intervals and more frames. A template that compared `last()` of a number and of a string was removed again: DuckDB
itself takes them from different rows when it combines states.

The campaign on 427a74b ran as 200 processes of 250 seeds, so that a crash would lose few counts. None crashed, and 14 cores
took 43 minutes.

Two campaigns ran on commit 427a74b: seeds 3,100,250 to 3,150,249 in one process each, and seeds 3,160,000 to 3,161,999
on a local cluster with ten slots.

| Outcome | In one process | On a cluster |
|---|---|---|
| Queries | 50,000 | 2,000 |
| Equal to DuckDB | 48,717 | 1,950 |
| Refused | 363 (0.7%) | 19 |
| Refused with the tables estimated at a billion times their size | 813 (1.6%) | 30 |
| An unguarded cast failed the job, as in DuckDB without its optimizer | 58 (0.12%) | 1 |
| An unguarded cast failed the job on a row that DuckDB skips | 47 (0.09%) | 0 |
| DuckDB returned wrong rows with NaN; without its optimizer it agrees with Partita | 1 | 0 |
| The planner raised an internal error (fixed in 1ae0a97) | 1 | 0 |
| Partita returned wrong rows | 0 | 0 |

On 1ae0a97, 3,000 further seeds (from 3,170,000) gave no wrong rows and no internal error.

| Seed | Finding |
|---|---|
| 3130342 | `KeyError` in `repeat_fetches`. A false constant removed the only reader of a shared subplan. Pruning skips such a subplan, but the rule still rewrote it, with an attribute that no longer existed. Fixed in 1ae0a97, which leaves the plans of the fault check's 12 scripts unchanged at three input sizes. |
| 3137384 | DuckDB answers `max(x)` from statistics that omit NaN. |

Jobs that fail on a row that DuckDB skips fell from 0.14% (16 of 11,100) to 0.09% (47 of 50,000), which is within the noise of the first count.
None of the second audit's faults was found by the fuzzer, whose results say nothing about constructs that it does not write.

## Fuzzing through the scheduler

The fuzzer had cut tasks by its own rules and patched constants by name, so it never reached a divided scan, and missed
duplicated rows there. The size thresholds now lie in `model/thresholds.py`, all of which it scales. Two seeds in five run
through the real submission, scheduler and commit in one process, with scaled limits and injected faults. Real nodes were
not used, because their thresholds cannot be scaled for one seed.

The first 24,000 seeds after the ledger gave three failures. Two were one DuckDB fault: `list_select` and `list_where`
leave another row's fields in a NULL struct, which `hash` reads. The value check caught one of them. The third, which only
the scheduler's path reaches, divided a shard whose pieces differed in their geometry metadata.

The next 50,000 gave no wrong row and five failures: two put `error()` inside `TRY`, two fetched through a union under a
left join, and one join of three nested subqueries crashed or timed out, which was not diagnosed.

Branch coverage of 1,129 seeds, without the test of random nights:

| Package | Branches | Share |
|---|---|---|
| `execution` | 1,071 of 1,356 | 79% |
| `physical` | 245 of 266 | 92% |
| `scheduler/sizing` | 116 of 124 | 94% |

A further 50,000 seeds at 644b35b gave no wrong row and one failure, 79102189: DuckDB rejected the empty chunks in the
footer that describes selected pages. They now state the row count.

The timeout above, seed 58601870, was DuckDB's planner: it had taken 19 GB after 37 s. The first guess, a loop over
transitive filters, was wrong: disabling all 47 optimizers changed nothing. To unnest a correlated `EXISTS`, DuckDB inlines
the projections that define a correlated column, even through `LIMIT`. The mark of a range search is defined by 32
projections that each read the previous one twice. A volatile term did not stop the inlining; a union with an empty branch
does, so the printer puts one below every `EXISTS`.

## Tables, anchors and variables, at commit e29708c9

`python -m tests.fuzz.campaign 2500 --generator NAME --first-seed 300000` gave no wrong row:

```
orders: 2.53 CPU seconds per query, {'matched': 2459, 'refused': 4, 'refused_if_large': 37}
variables: 2.38 CPU seconds per query, {'matched': 2379, 'refused': 81, 'refused_if_large': 38, 'failed': 2}
anchors: 1.60 CPU seconds per query, {'matched': 2471, 'refused_if_large': 29}
```

Both failed jobs (`variables`, seeds 301059 and 301335) met an invalid cast that DuckDB did not raise. The second cast a variable.

The first reduces to `INSERT INTO t FROM (FROM p WHERE getvariable('text') <> 'a') SEMI JOIN (FROM p WHERE n::UTINYINT <= 3) ON ...`, with a NULL variable and
`n = -1`. DuckDB's optimizer folds the left side to nothing and removes the join. Without it, DuckDB fails too, so the outcome is `data_error`. The fuzzer reported
`failed` because it disabled the optimizer only after the statements that fill tables. For this decision it now disables it before them.
