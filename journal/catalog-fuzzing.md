# Fuzzing from DuckDB's catalog

## The problem

[The first fuzzer](fuzzing.md) passed 50,000 queries on code that returned wrong rows or types in at least eight ways. It
wrote about 100 expression templates and 23 stored types, all chosen by the author of the planner, and so shared the
planner's blind spots. It compared the types of an output's first file only.

Three of its checks could not fail. `scaling.py` skipped any constant that it did not find: `_MIN_PREFETCH_BYTES` was
gone, and after the packages moved it patched nothing in the optimizer. The test allowed 30% of refusals at a true rate of
2.3%. A fixture without a `stages` line compared its plan with itself. A missing constant is now an error, the test lists
each refused seed, and the fixture compares only what it states.

## Options

| Option | Result |
|---|---|
| Add templates to the nesting generator | Not built. Every seed would change, and the list would again be ours. |
| Derive arguments from signatures alone | Not built. Macros have no parameter types, and `ANY` or a `VARCHAR` format says too little. |
| Try arguments until DuckDB evaluates the call | Chosen. Up to 180 attempts find a call for 696 of 709 functions. |

The 13 others need sequences, exported aggregate states or matching structures (`finalize`, `remap_struct`, `map_concat`),
and are called seldom or never. Collation functions count as one. Internal functions, sleeps and `write_log` are skipped.

- **Values.** One list of 61 texts is cast to every type, and a type keeps those that succeed. The extremes come from
  `test_all_types()`. Functions get no extremes, because `repeat` and `range` would exhaust the memory.
- **Reader options** come from the catalog too. A new option whose type has no known values raises an error.
- **Comparison.** SQL equality hides 1 month turning into 30 days. Where no operator chooses among equal values, the text
  must agree.
- **The oracle has bugs too.** A `SEMI JOIN` written by the user reaches the IEJoin fault in plain DuckDB, and Partita's
  answer is the right one. Raising `merge_join_threshold` was a wrong guess: a semi join on two inequalities still uses
  IEJoin. A mismatch is now arbitrated without the optimizer, and with `nested_loop_join_threshold` raised.
  Seeds 98500256 and 97310094 are this fault: the input files hold the NULLs that Partita returns and DuckDB replaces.
  Of 76 phrasings aimed at gaps in the printer's workaround, DuckDB answered 7 wrongly and Partita none.

## Its power

The generators ran against c5064df, the release's source in the new layout, without any fix: 6,500 queries, from seed 0 of
each generator. They were written with the reported faults in view, but vary whole kinds. The exceptions are the last two
rows, whose values stand in a list of Arrow samples.

| Fault | Generator | Queries | Failures | A seed | Symptom |
|---|---|---|---|---|---|
| IEJoin with a NULL payload | `joins` | 750 | 2 | 716 | Wrong value |
| Row comparison with `ANY` | `joins` | 750 | 1 | 100 | Wrong value |
| Nested `OFFSET` | `clauses` | 750 | 118 | 109 | 1 with wrong rows, 117 parser errors |
| Order of `lttb` | `aggregates` | 1,500 | 1 | 344 | Wrong value |
| Legacy timestamp annotation | `parquet` | 1,500 | 1 | 24 | Wrong value |
| Name of the current database | `scalars` | 1,000 | 1 | 972 | Wrong value |
| CRS of a `GEOMETRY` | `types` | 1,000 | 1 | 668 | Wrong type |
| `GEOMETRY` in a file where DuckDB writes `BLOB` | `types` | 1,000 | 2 | 702 | Wrong type |
| NULL in a fixed-size array | Four | 5,000 | 79 | `parquet` 260 | Job fails |
| `VARIANT` in a scan | Several | 5,000 | 8 | `parquet` 1491 | Job fails |
| V2 delta encoding | `parquet` | 1,500 | 1 | 495 | Job fails |
| `allow_empty` | `parquet` | 1,500 | 50 | 748 | Job fails |
| NUL in a field name | `parquet` | 1,500 | 12 | 794 | Job fails |
| Repeated map key | `parquet` | 1,500 | 20 | 179 | Job fails |

It did **not** find the ignored projection map of a join or the ignored `utf8_validation` in these queries, although it can
write both. Most wrong values appeared once in about 1,000 queries of their generator, so a short campaign proves little.
The seeds of `aggregates` and some of `parquet` predate a small change of the generators.

## New faults

| Fault | Fix |
|---|---|
| `lag`, `ntile` or `row_number` over a window with a `RANGE` offset failed: breaking ties added a second sort key. | The ignored frame is dropped. |
| Late materialization fetched a `VARIANT` through Arrow, and the job failed. | No fetch from such a scan. |
| **Values that depended on the plan.** DuckDB reads a string with a logical type but no converted type as `BLOB`, and PyArrow as text. | The decoder follows DuckDB. |
| The check for lost values took a hive key for a column although `hive_partitioning` was false. | It disables hive detection. |
| That check failed on a CSV date outside the range of `TIMESTAMP`. | It accepts such dates. |
| `union_by_name` overrides `auto_detect = false` in DuckDB. Tasks kept only the latter, and failed. | Tasks drop both. |
| The `filename` of a temporary file for maps with repeated keys collided with the query's, and the job failed. | A subquery hides it. |

## False alarms

| Cause | Change |
|---|---|
| DuckDB computes a `ROLLUP` total from its groups, in any order. | Those aggregates get their own `ORDER BY`. |
| With a small `sample_size`, DuckDB drops values and the job rightly fails. | It counts as `lossy_input`. |
| `histogram_exact` reads its bins from whichever row comes first. | Such parameters are constants. |
| `ORDER BY id % 3` after `SELECT DISTINCT id % 5 AS id` names the source column. | The form is nested. |
| `TRY_CAST` of a struct builds a `MAP` with NULL keys, which Arrow rejects, so the job fails. | The generator writes `TRY(CAST())`. The failure remains. |
| The dictionary of DuckDB's Parquet writer turns NaN into -NaN. | The sign is not compared. |
| Partitioned by maps that hold 1 day and 24 hours, DuckDB's `row_number` ignores its `ORDER BY`. Partita agrees with DuckDB's `GROUP BY`. | No maps of intervals are generated. |

These findings come from over 20,000 queries on successive commits. The last 7,000 still gave three new faults and two new
false alarms, so the supply is not exhausted.

## Refusals on the old seeds

`--generator nesting` is the first fuzzer. Its seeds give the same queries as at the release.

| Seeds 0 to 2,999 | Release | 6a26d05 |
|---|---|---|
| Equal to DuckDB | 2,918 | 2,923 |
| Refused | 24 | 20 |
| Refused at a billion times the size | 46 | 45 |
| Refusal rate | 2.33% | 2.17% |
| An unguarded cast failed | 12 | 12 |
| Any other outcome | 0 | 0 |

## Cost

A query costs 0.24 to 0.36 CPU seconds, depending on the machine's load, against 0.47 for the nesting generator at the
release. 50,000 queries thus take 3.3 to 5 core-hours, and the aim of 2 is missed. In a profile of 100 `scalars` queries,
Partita takes 80% (parsing and planning 41%, seven tasks 39%) and generating 15%. Planning without threads would save 10%
and skipping `fsync` 3%; neither is worth testing other code than users run. Fewer tasks per query would remove the cuts
that the fuzzer exists to test.

Correlated subqueries over 2,100 rows with buffers divided by 8,192 ran for minutes. Large joins keep their buffers now.

## Two large campaigns

50,000 seeds from 1,000,000 on 2b614e7 gave 14 failures, and 45,000 from 7,000,000 on 0865028 gave 16.

| Failure | Example seeds | State |
|---|---|---|
| `min(wide_value, n)` crashed the planner | 1029364 | Fixed |
| `covar_samp` over infinities gives NaN or an infinity, and `ORDER BY` ties 0.0 with -0.0 | 1039348, 7011025, 1030636 | Open in SQL: DuckDB returns the same rows for another input order |
| `arg_max` of a nested value differs in the sign of a zero | 7034551, 7007793 | DuckDB returns 0.0 for a stored -0.0, and Partita the stored value |
| `is_histogram_other_bin` as a partition key gives one group fewer | 7007067 | DuckDB returns NULL or false for NULL, depending on the plan. Tasks test for NULL first. |
| A snapshot task fails with "Negation of HUGEINT is out of range" | 1038470, 7000006 | DuckDB fails alike on that file alone. The error invalidated the database, but counted as a defect of the file, so the task went on and kept the session. It now fails the task. |
| A task fails with "connection has an open result" | 7010128 | The decoder's fallback to DuckDB |
| Planning fails on a subquery in a join condition, or on an unknown coordinate system | 1041662, 7024785 | Refused |

Only these seeds of the 30 were recorded.

`tests/fuzz/arbitration.py` accepts a mismatch only on evidence from plain DuckDB. Comparing all non-finite values as equal
would also have passed a `sum` that turns an infinity into NaN.

| Outcome | Evidence |
|---|---|
| `order_dependent` | Only non-finite values and signs of zero differ, and DuckDB returns each such row for one of 64 input orders. |
| `oracle_fault` | DuckDB returns the whole output with a simpler plan or a macro in place of the faulty function, or raises the job's internal error on the named file. |

| Later campaign | Commit | Result |
|---|---|---|
| 7,000 from 21,000,000 | 1604760 | 1 failure: the unknown coordinate system |
| 1,000 of `text` from 22,000,000, now with casts | d6be034 | 1 failure: `force_not_null` |
| 1,000 from 23,000,000 | 10d7a83 | No failure |
| The old seeds 0 to 2,999 | d6be034 | 65 refusals (2.17%), as before |

Seed 81502241 failed the value check: like `list_select`, `list_zip` pads with NULL structs that keep another row's fields. A join gave 5 of 30 rows.
`clear_null_elements` now copies those members too. Of 55 expressions that can create a NULL struct, `list_resize` among them, only those with these functions or `list_where` hashed wrongly.

## Before release 0.7.0

Of 6,000 queries from seed 140100000 at b3147a14, five failed. Seed 140103823 lost a row with exit code 0. In `one_row LEFT JOIN pages`, the left side has no origin, so the row id was the right side's position, which is NULL
without a match. The join that fetches stored rows by that id then dropped the row. Such an id is now a digest. No release had that join. The directed test failed
with `--late-materialization on`, and passed with the default, whose costs chose another plan for it.

Seeds 140100215 and 140102335 are the known issue of invalid casts in a table's query. Seeds 140100583 and 140102167 are intended refusals, which the fuzzer now recognizes.

After that fix, 2,500 queries each of `nesting` and `selections` from seed 142000000 gave no wrong row. Seed 142001286 of `nesting` failed on an unguarded cast that DuckDB skips.

## Rules and limits

The details behind [fuzzing.md](../docs/internals/fuzzing.md), for format version 5.

### Generators

| Generator | Varies |
|---|---|
| `scalars` | The functions and macros of `duckdb_functions()`, in the output, as the payload of an exchange and as each kind of key |
| `aggregates`, `windows` | Its aggregate and window functions, with orders, filters, groupings and frames |
| `types` | The types of `test_all_types()` and some with parameters, nested, cast and as constants, in the same positions |
| `parquet` | Files from DuckDB, PyArrow, Polars and arrow-rs: versions, encodings, legacy annotations and reader options |
| `text` | CSV and JSON files, and their reader options |
| `joins` | Join conditions and subqueries, on up to 2,100 rows a side, which selects each of DuckDB's join operators |
| `clauses` | Nested `ORDER BY`, `LIMIT`, `OFFSET` and set operations, and other spellings of a query |
| `selections` | Pipelines of deduplications, filters and unions over wide rows, in many phrasings |
| `outputs` | Several `COPY` statements over common views, with the constructs of `nesting` |
| `scripts` | Tables that are created, extended, replaced and dropped, and variables from them, with the constructs of `nesting` |
| `recursions` | Each form of `WITH RECURSIVE`, with those constructs in its anchor, its step and its readers |
| `orders` | Order-dependent readers of tables, with variables from them. Where the script leaves a table's order open, each reader must agree with `row_number() OVER ()`. |
| `anchors` | Recursions whose anchor is empty, with steps that return rows even then |
| `pipelines` | The steps of `selections`, with small joins and filters that can fail, as CTEs or as tables |
| `variables` | The scripts of `scripts`, with variables from a table in any expression, in join keys and as patterns |
| `nesting` | Many constructs inside each other, over partitioned, bucketed and drifting tables |

### Execution

Each seed also picks the bucket count, task size, broadcast limit, late materialization and size estimates, and whether the
output is bucketed or sharded (`tests/fuzz/differential.py`). The tasks run in one process.

| Seeds | How the job runs |
|---|---|
| Two in five | Through the real scheduler and commit protocol. `SchedulerConfig` is scaled so that a few kilobytes get merge levels, skew handling and compaction. Up to four faults are injected: out of memory, a crash before or after a task's commit, a driver takeover, and a lost or damaged file. |
| Half of those | After a job over a different listing, whose [retained runs](../docs/internals/state.md) it may reuse |
| Three in five | Without the scheduler, with random cuts, merges and divisions of tasks |
| One in ten, instead of the above | If a Delta table can hold the result: it writes a table, deletes one of several data files, [refreshes](../docs/internals/refresh.md) the table and reads it back |
| About one in three | With the memory buffers and all of `model/thresholds.py` scaled down, so that small tables take the code paths of large ones |
| One in three | With the read path of a network mount |

With `--storage DIR`, jobs with Parquet output run on that cluster instead, without injected faults.
