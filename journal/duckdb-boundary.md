# A closed boundary with DuckDB

## Problem

Outside queries gave wrong rows with default options in ways that had one cause: the planner refused unknown operators, but
took every other unknown for harmless. Lowering read plan fields with `dict.get`. Types were strings that dropped parameters.
Function properties were deny lists. A query was reprinted by DuckDB without a check.

## Bound plans

`bound_plan.py` is a msgspec schema that forbids unknown fields. That alone would not have found the projection map fault,
where a known field was ignored in one place. So a test also records which fields lowering reads, for each node class. A field
that is not read must admit only its neutral value, or be marked `Redundant`.

Two things stay untyped. A function's `function_data` has its own shape for each function, so binding the printed call must
reproduce it instead. `sql_range_start` and `sql_range_end` are parser nodes that repeat a window's offsets.

Wrong guess: that all join conditions index the same columns. Those of a comparison join index the children's columns, and that
of an `ANY_JOIN` indexes the columns that the projection maps keep.

## Function registry

| Option | Result |
|---|---|
| Ask `duckdb_functions()` while planning | It has only stability. It calls `alias()` consistent, although that returns a column's name. |
| List every function, and refuse the rest | Chosen. An upgrade of DuckDB fails a test until each new function is classified. |

The tests also run the claims on extreme values. That found two false ones: `array_extract` of a string fails for a huge index,
and `contains(list, NULL)` is not NULL. The second turned a left join into an inner join and lost rows.

## Replacing readers

| Option | Result |
|---|---|
| Print the edited syntax tree, and refuse if it parses differently | Refuses 6 of 319 fixture queries, among them `(... LIMIT 5) OFFSET 2`, which must run. |
| Edit the text at the tree's locations, and compare the trees | Chosen. The rest of the user's text stays as it is. |

The parser replaces no-break spaces before it counts locations, so an edit can miss. The verified print is then the second try.

## Printed forms

| The user's form | A task's form |
|---|---|
| `IN`, `ANY`, `EXISTS`, `INTERSECT`, `EXCEPT` | Semi and anti joins, a left join with distinct keys, or `EXISTS` |
| Right joins, filters above joins | Left joins, join conditions |
| `DISTINCT ON`, a filter on `row_number()` | `QUALIFY`, or `arg_min` of a sort key |
| Aggregates | Exported states; selectors by a sort key; an added `ORDER BY`; two levels for `DISTINCT` |
| Grouping sets | `unnest` and one `GROUP BY` |
| Windows and quantiles over all rows | Windows by range or block, and joins with totals |

`test_printed_joins.py` ran 3,000 random joins of up to 2,100 by 1,100 rows, through the hash, IE, merge, nested loop and blockwise
operators, against a filtered cross product. `test_printed_forms.py` ran 29 forms with 22 key types on 4,500 rows, under two
settings. Beyond the known faults they found one: a row inside the row of an `IN` subquery.

The IEJoin loses NULL payloads only as a semi join with a further predicate. For 300,000 by 5,000 rows, on one thread:

| Form | CPU seconds |
|---|---|
| `SEMI JOIN` (wrong) | 0.16 |
| One inequality hidden in `coalesce`, for a merge join | 9.2 |
| The whole condition hidden, for a nested loop | 8.9 |
| `WHERE EXISTS`, which runs an inner IEJoin (chosen) | 0.13 |

`(a, b) <> ANY (...)` is refused instead of fixed. For `(7, 9)` and `(7, NULL)`, DuckDB returns NULL in a select list but keeps
the row in `WHERE`, because its optimizer makes that a semi join. There is no one answer to reproduce.

Refusing every NaN constant was too much: the binder folds `'nan'::DOUBLE` in a function's arguments, also in our own printed
SQL. Only a NaN that is folded in the user's query is refused.

## Cost

The new checks bind 13 SQL texts for the main job instead of 4, and the first decoding resolves the schema's annotations. Together
they raised planning from 107-126 ms to 107-161 ms (three fresh processes each, on a loaded machine). Caching the attributes of each
call cut the rules from 70 to 18 ms under the profiler. With both, five alternating runs took 98-213 ms with a median of 126, against
108-140 ms with a median of 132 for the release.

Checking the structure after each of about 30 rules is for tests only (`CHECKS_EVERY_RULE`). It tells which rule broke a plan, but a
job is as safe with the check of the finished plan.

## Workarounds that covered one case

- Three rewrites of calls visited only projections, filters and `UNNEST`. `hash(list_select(...))` in the condition of an
  anti join therefore kept DuckDB's fault, and lost rows. All four now use `rewrite_calls`, which visits every field.
- Outside a scan, DuckDB evaluates last each predicate that it can simplify to a comparison, so a cast ran before its
  guard. The printer protected only guards made of a list of functions. Of 252 combinations of 21 guards, two casts, two
  orders and three inputs, 58 failed where DuckDB succeeds, such as `lower(s) <> ''` and `s LIKE '1'`. Each guard is now
  printed as a `CASE`, and four remain: a guard that can fail itself and follows its cast. A subquery with `OFFSET 0` for
  each cast was rejected without a timing, since it keeps `ts::DATE = ...` from pruning row groups.

## Rules and limits

The details behind [exchange.md](../docs/internals/exchange.md), for format version 5.

An executor keeps one in-memory database for each set of `SET` statements, and closes it after an error. It computes on one
thread, installs no extensions, and disables the optimizers `top_n_window_elimination` and `window_self_join`, which have returned
wrong rows for NULL ordering keys and for filters on files. It sets `parquet_can_have_nan` and disables `statistics_propagation`, because float statistics
may omit NaN.

Check `duckdb_adapter/private_interfaces.py` when upgrading DuckDB: `_submit` binds a query
only once, and `_register_arrow_source` registers an Arrow stream with a row count for join ordering. DuckDB ignores the length of
strings when it picks a join's build side, so beside a wide input the other row counts are scaled down by width.
