# Planning time in proportion to the script

Testers (models) found five scripts whose planning or task SQL grew quadratically or worse. To find the kind, 30 generated shapes were planned at doubling
sizes under a profiler: joins of each kind, subqueries, outputs, tables, inserts, CTEs, unions, windows, lists and `VALUES`.
All times are CPU seconds of single runs on a machine with a load average of 30 to 60.

| Shape | Before | After |
|---|---|---|
| Inner joins on one key | 20: 3.4; 30: no end | 30: 1.8; 200: 20 |
| Left joins | 40: 4.0; 80: over 8 | 150: 8.6; 220: 16 |
| Correlated subqueries | 40: 4.1; 150: over 50 | 150: 7.9 |
| Tables that are read twice | 50: 1.9; 100: refused | 200: 11; 1,000: 49 |
| `INSERT INTO t FROM t` | 12: over 25 | 12: 3.6; 120: 29 |
| Simple CTEs | 200: over 8; 300: refused | 300: 3.3; 900: 15 |
| A list variable of 150,000 strings | A job of 12 s | 0.8 |

The stage SQL of 301 plans was compared before and after the changes to joins, outputs and tables, apart from ids: TPC-H, the main job and the benchmark forms at two sizes,
and a third of the planner's fixtures. 66 of those were refusals or errors on both sides. Only the plans with grouping sets differ.

## Recursion through shared subplans

About ten passes follow a `SharedScan` by a recursive call.

| Option | Result |
|---|---|
| A recursion limit that grows with the script | Not built. The calls pass through C functions such as `max`, so Python 3.11 could overflow the native stack. |
| Visit the subplans in topological order first | Not built. Several passes rewrite the subplans that they reach, and must leave the others alone. |
| Continue on a new thread above 500 frames | Chosen. It is one call in each pass, and keeps the order of all effects. |

The first guess was that the estimates alone overflowed. With those fixed, 200 tables passed, and 400 failed in the plan check.

## A lookup in a long constant

One lookup for each row of 20,000 row groups of 10 rows, with a task's settings. The scan alone takes 0.44 s.

| Form | 20,000 elements (s) | 200,000 elements (s) |
|---|---|---|
| A list constant | 4.8, with default settings | Not run |
| A slice of a `BLOB` | 1.9 | 46 |
| A scalar subquery | 0.7 | 1.6 |
| A balanced `CASE` over lists of 256 | 1.0 | 1.6 |

The subquery becomes a cross product, whose sides DuckDB may exchange, and a scan must keep its order. `substr` of a text was fast only with
the statistics propagation that tasks disable. So the `CASE` was chosen.

That was not enough at 100,000 row groups in one file, which took 265 s. The cost for each vector still rose with the size of the `CASE`, and
each step of the search had all elements. For one file, a step now lists only the elements that it can meet. 5,000 row groups with a table of 80,000
then took 1.8 s instead of 9.3, and the job 80 s, against 9 s in DuckDB. A query over several such files keeps the full lists.

## What is not linear

- Each join passes on the attributes of all earlier ones, so n joins that each add a column have n * n / 2 in their plan and their SQL. One `SELECT` with
  250 left joins or 100 `NOT IN` subqueries exceeds the recursion limit, and is refused within 2 s.
- The search for fetches has a fixed budget, which now also counts expression nodes and failed attempts. It is most of the time from about 30 joins.

## What is linear, and was left

- 20,000 rows of `VALUES` take 7.2 s, and 4,000 take 1.7 s. The time is spread over tokenizing, DuckDB's parser and its serialized plans. A literal `IN` list is alike.
- `ORDER BY` over 500 and 1,000 columns is planned in 1.1 and 2.3 s. [The tasks' fixed costs](fixed-costs.md) are unchanged.
- `union_by_name` over JSON keeps 21 kB for each file. The reduction to the files that add a column, which Parquet uses, was not tried: DuckDB chooses between a struct and
  a map by the frequencies of keys in all samples, so a subset could give other types.
- JSON files that a hive filter excludes are still read completely. [Only a sample would be cheaper](unchecked-inputs.md), and that is a guess.
