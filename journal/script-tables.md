# A script's tables are subplans of one plan

## Problem

A cleaning pipeline has eight or more steps. `CREATE TABLE` was refused, so a user chained about 17 jobs a night from a
184-line client program, and each job wrote the text again.

## Options

Only the last one was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| One child job for each statement | Each table is written whole, a later statement can be refused after earlier ones ran, and all five promises need a second commit protocol. |
| Rewrite the script into one query with a CTE for each table | A view cannot see a CTE, so the rewrite would have to resolve names as DuckDB does. Each `COPY` would draw its own random values. |
| A view for each table | A bound plan repeats a view for each reference: ten steps that each read the previous one twice give 1,024 copies. |
| **Bind each statement over empty tables, and connect the plans while lowering** | DuckDB resolves all names and types. The sharing of CTEs does the rest, and the runtime does not change. |

A script of 12 statements (two deduplications, a blocklist, MinHash bands, decontamination, a variable and mixing) over
120 MB of text exchanges an estimated 31 MB, against 622 MB without late materialization. No exchange holds text.

## Variables

A scalar subquery was the first idea for `getvariable`. DuckDB permits none in a lambda, and it types a variable as a
literal: a `HUGEINT` variable times an `INTEGER` column is an `INTEGER`, but only while the value fits. So the binder gets
a placeholder, and the statement is described with real variables of small and large values to see whether a type depends on them.

A placeholder that calls `error()` is volatile, and DuckDB then rejects `SELECT x / getvariable('n') AS a, a * 2`. A cast of a
string to `BIT` fails only if it is evaluated, which `regexp_matches` tolerates and `range()` reports.

## What DuckDB does

- `INSERT ... VALUES (1), (2.5)` casts each value to the column's type, so a `VARCHAR` column gets `1` and not `1.0`.
- `INSERT ... FROM 'x.csv'` casts the file's text: `1.50` stays `1.50` in a `VARCHAR` column.
- With one thread, `INSERT INTO t FROM t UNION ALL FROM t` turns 10 rows into 40, because the second branch reads what the
  first has inserted. With four threads it gives 30, as Partita does. The fuzzer found this as a mismatch.

## Retained state

Late materialization moved a Python column of the first table, such as MinHash bands, to the fetch after the deduplication.
That saves calls on one night, but only a scan is retained. Such a column now stays in the scan when the job uses retained
state. Its width was guessed to be that of its text, which is too wide to retain, so a `UBIGINT` list from Python now counts as 128 bytes.
`--shards` turned retained state off for the whole job. It now does so only for the stages that serve the `COPY` alone.

## Corrections after differential testing

**The type of a variable.** The types of arguments were compared with DuckDB's only for a list of functions, such as `hash`.
`TRY(id * getvariable('n') * 100000)` returned a number where DuckDB overflows to NULL, and a cast to `VARIANT` kept the wrong
width. Now the arguments of every call are compared, and only arithmetic and comparisons outside `TRY` may differ in integer
width. Comparing every call at first refused `url LIKE getvariable('s') || '%'`: the binder folds a call of constants, but not
one of a placeholder. Such a call is now compared only within `TRY`, or if an argument is a computed number.

**JSON with mixed types.** `CREATE TABLE` counted as writing Parquet, so a string in a mixed field failed the job although no
later statement used it. Each column of a table now records the file columns whose JSON it holds, and a later use counts as
a use of those. Allowing the string without that record would have let `LIKE` on a table's column see the quotes.

**Chains of tables.** Three size estimates recursed through shared subplans without a cache, so n statements such as
`CREATE OR REPLACE TABLE t AS FROM t WHERE id > (SELECT min(id) FROM t)` took time in proportion to 2^n. With 20 of them, a test
had not ended after 70 s. With a cache for each call, 24 are planned in 6.6 s under the profiler. Inserts that read their own
table remain slow to plan: 8 of `INSERT INTO t FROM t WHERE ...` took 7 s and 12 over 25 s. In a profile of 6, late materialization's search took 90% of the time.
[A later change](bugs/bug-self-inserts-planning-time.md) made that linear.

**The order of a table.** `LIMIT 100` and `OFFSET 100` of `SELECT DISTINCT id` each chose their own order, so a split into test
and training rows covered 233 of 300 ids. A `LIMIT` or an unordered window over a shared table without a source order now sorts
by the row id. `last(x)` also returned an earlier `INSERT`'s row. A table of several statements now always has a sort key for
the order of insertion, which is pruned unless an operator needs it. `COPY` still ignores it, since that would sort the output.

## Rules and limits

The details behind [optimizer.md](../docs/internals/optimizer.md), for format version 5.

A [script with tables](../docs/reference/scripts.md) becomes one plan. The binder runs its statements in order over empty
tables (`binding/script_tables.py`), so DuckDB resolves every name as it would in a real run. A table is the union of the
queries of its `CREATE TABLE` and `INSERT` statements, and each of those is lowered like a CTE: into its one reader, or as a
shared subplan. A chain of over 100 operators is cut by one. A variable from a table is a placeholder constant, which the lowering replaces by a join with one row.
Operators and calls carry the label of their statement (`ir/statements.py`), which changes no fingerprint.
