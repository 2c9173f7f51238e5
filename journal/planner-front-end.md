# The planner's front end

**Decision.** Lower DuckDB's *bound* logical plan (`json_serialize_plan(..., optimize := false)` over empty stand-in
tables), print each bound expression as SQL, and refuse the query unless that SQL binds back to the same tree.

## Problem

A partitioned plan needs, for every expression, its columns, type and collation. Getting any of them wrong gives a wrong
result without an error. The starting design proposed lowering the parsed AST and asking DuckDB for types.

## Options

| Option | What we would have to write | Outcome |
|---|---|---|
| sqlglot | Little | Rejected before this work: its round trip silently changed 9 of 3,914 scalar queries |
| DuckDB's AST (`json_serialize_sql`) | Name resolution: stars, `COLUMNS`, lateral aliases, the alias rules of `GROUP BY`, `QUALIFY` and `ORDER BY`, `USING` types, macro and view expansion, collation propagation, decorrelation, and one 0.5 ms bind per expression for types | Not built. Each item is a copy of binder behaviour that could differ silently |
| `EXPLAIN (SQL)`, new in DuckDB 2.0 | A parser of its output | It prints resolved SQL, but without types, and of the *optimized* plan, whose statistics come from the empty tables |
| Bound plan | A printer for bound expressions, and the column layout of each operator | Chosen. Binding takes 2 to 6 ms |

The bound plan gave `PIVOT`, `UNPIVOT`, `SUMMARIZE`, `query()`, `UNION BY NAME`, natural joins, recursive `UNNEST`, table
macros and general decorrelation for free. Collations arrive as explicit `lower()` calls, so the planner drops them from
types, and workers need no macros. The AST is still used for one thing: replacing readers with the stand-in tables.

The risk moved to the printer, where it can be checked mechanically:

- every expression is bound a second time and compared, including the binder's `function_data` (three extra binds per query);
- every column reference is compared with the type that DuckDB recorded for it, which catches a misread layout;
- all of DuckDB's documented scalar examples that run on their own (about 400) are evaluated both ways in a test.

## What went wrong

| Guess | Fact | Fix |
|---|---|---|
| The unoptimized plan keeps expressions as written | The binder folds constant arguments. 13 of the first 196 fixtures were refused because `CAST(2 AS DOUBLE)` came back as `2.0` | Constant subtrees are compared by value |
| `now()` stays a call, so it can be detected and pinned | `now() - INTERVAL 1 DAY` is folded, and separate evaluations saw different times | One transaction for binding; the clock is detected in the script's tokens |
| Printing the binder's casts reproduces the types | Decimal `+` and `*` widen again on every binding | The result is cast back, and the comparison ignores precision |
| The same holds for `quantile(x, 0.3)` | DuckDB reads the DECIMAL exactly, and then adds a cast to DOUBLE | The cast is removed when the bind data is DECIMAL |
| `create_sort_key` returns a BLOB | It returns a BIGINT for short keys | An empty string is appended as a last key |
| The serialized plan is JSON | NaN is written as `NAN`; a BIT constant gives an empty document | Replaced; refused |
| Nothing runs the stand-in tables | `SET VARIABLE n = (SELECT max(x) FROM a_view)` did, and **silently gave NULL** | Refused |
| Correlated subqueries bind to a delimited join | In 2.0 they bind to two CTEs, which hide the correlation | `SET delim_join_as_cte = false` |

The wrong variable and one wrong window (see `order-and-ties.md`) were found by 130 hand-written unusual queries, after
all fixtures and TPC-H had passed.

## Cost

The plan's JSON format is internal to DuckDB, so a new minor version needs this code reviewed. An unknown node is refused.

The first version planned the crawl job in 120 to 140 ms, after 65 ms for parsing. About 110 ms of the total was opening two
DuckDB databases and closing one. Parser and planner now share a pooled database (`sql/databases.py`).

## Rules and limits

The details behind [optimizer.md](../docs/internals/optimizer.md), for format version 5.

1. Each reader in the script's text is replaced by an empty table. The result must parse to the original syntax tree, apart
   from those tables (`duckdb_adapter/readers.py`).
2. DuckDB binds the script, which resolves names, types, casts, macros and collations. A node, field, type or function that
   `duckdb_adapter/bound_plan.py` or `function_registry.py` does not list is refused. So is an expression that binds
   differently once it is printed as SQL (`round_trip.py`).
3. The rules run in the order that `planner/planner.py` lists.
4. `optimizer/distribution/exchanges.py` adds an exchange wherever an operator's input lacks the distribution that it needs. A join side is
   broadcast if it is estimated at under 64 MiB and 1/24 of the other side, and at under 2 GiB without its filters; or if it is under `--broadcast-limit` if that is given.
   A broadcast that turns out larger than a task's memory spills, and costs time in every task.
   A join key that can fail is computed after the exchange of the other side, and ignores errors if that is empty (`guard_join_keys.py`).
5. `optimizer/validation/` derives the distributions again with its own code, and checks that every SQL text that a task can
   run binds with the planned types.
