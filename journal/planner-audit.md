# The planner audit

After 69,000 fuzzed queries, every rule and the lowering were read against DuckDB 2.0.1's source. About 800 queries were
then written for the doubtful places and for each line of the scope. Each ran with default settings, and with forced
exchanges and inputs estimated at 10^12 rows. 6,000 further seeds of the unchanged fuzzer found none of these faults.

## Faults

| Fault | Cause | Fix |
|---|---|---|
| `percentile_disc(0) ... DESC` of a large input gave the minimum | DuckDB marks that direction with `-0.0`, which passed `>= 0` | The sign bit decides; descending percentiles run |
| `row_number()` and a `ROWS` frame of one large window disagreed on tied rows | They are computed in different stages | Both are ordered by a row id |
| Unnested elements lost their order | Positions ended at `UNNEST` and at a shared CTE | An ordinal follows the position |
| `last(id)` ignored the file order beside a `last` of a `FLOAT` | A workaround for the sign of zero left the whole aggregate unordered | The value is widened, and the position is cast to `BIGINT`. With a `UBIGINT` key, `arg_min` encodes its values as sort keys, which was the real cause |
| `SELECT 'x' AS filename ... GROUP BY filename` had one group, not one per file | The empty tables lack the readers' virtual columns, so the name bound to the alias | Refused |
| `ORDER BY`, `map_batches`, `limit` returned rows that were not the first | All rows of a batch had the sort keys of its first row | `map_batches` ends the order. Keeping it needs sorted batches, and was not built |
| An Arrow function received a sum as 16 raw bytes | Lossless export of `HUGEINT` | Viewed as a decimal |
| A task without rows crashed on an output such as `BOOLEAN[]` | PyArrow cannot build nested extension arrays from a list | `pa.nulls` |
| `bitstring_agg(x)` failed in a task | It needs statistics | Refused |
| `JOIN ON code::INT = ... WHERE id % 3 > 0` failed on a filtered row | See below | |
| Two subqueries over a list of the row were refused | DuckDB drops the alias by which its row number was recognized | It is recognized by its index |

The order of elements matters most. A job that splits 150,000 pages into lines, removes the frequent ones and concatenates the
rest permuted the lines of 146,406 pages. It now permutes none, and takes 27 CPU seconds instead of 22 (one run each).

Widening the fuzzer with these constructs found two more, both in DuckDB:

- `ASOF FULL JOIN` hangs if its left side is empty and a right key is NULL, which partitioning makes likely. A rewrite as
  `ASOF LEFT JOIN` plus a join on a row id did not hang, but then returned unmatched right rows that DuckDB drops. There is no
  result to agree with, so it is refused.
- `timestamptz IN (SELECT timestamp ...)` casts as if `TimeZone` were UTC (`AddDefaultCastToType`). Refused outside UTC.

Nothing was found in collations, in the DuckDB aggregates over 14 types apart from `last`, in drifting schemas, in files from
Spark, Polars and PyArrow, or in 67 variants of a CSV file.

One difference was left, because DuckDB is wrong: it copies a filter across an equality of doubles, so
`a.x = b.x AND a.x::VARCHAR = '0.0'` loses the rows with `b.x = -0.0`. The first guess blamed decorrelation.

## Errors on rows that DuckDB skips

Arithmetic can overflow, so the planner counted `id % 3 > 0` as a filter that can fail and kept it above joins. The join key
was then computed for the filtered rows, and all of them were exchanged too. The fuzzer's guards could not fail, so it
never saw this.

| Option | Outcome |
|---|---|
| Push the filter, as DuckDB does | It then fails on rows that a join would have removed, where DuckDB's dynamic filters often save it |
| Compute join keys with `TRY` | Bad rows would vanish silently where DuckDB raises an error |
| **Push a copy, `coalesce(TRY(coalesce(p, false)), true)`** | Chosen. On wide columns and for Python functions, only if something that can fail lies below |

The earlier copy lacked the inner `coalesce`, and so kept the rows for which the guard is NULL. Filters on a join key now also
reach the other side, a residual comparison that can fail runs after an inner join, and `LIMIT 0` and false constants read nothing.

In 6,000 queries before these changes, 29 failed on an unguarded cast that DuckDB skipped; in 6,000 of the wider fuzzer after
them, 11. In most of the first 29 the other side of a join appeared to be empty, or a constant made a condition NULL. To match that, each
side's producers would have to wait for the other side. Two more cases remain: a filter is not pushed into a CTE that is
computed once, nor below a `DISTINCT` on a floating-point column.

## Row ids

`ORDER BY random() LIMIT n` after a join or an aggregate was refused, because only a scan had positions. Numbering equal rows
would cost an exchange on all columns. A row id needs none: it is the MD5 of the positions on both sides of a join, of the keys of
an aggregate, or of the branch index and id in a union. 128 bits keep `uuid()` unique at 10^12 rows.

## The second audit

The planner was read again after 50,000 more fuzzed queries, and about 3,000 queries were written or generated for it:
20 types in 17 constructs, every scalar and aggregate function, the same with collated arguments, `ASOF` joins, nested
subqueries, window frames and reader options. Filter pushdown, decorrelation, late materialization and the division of
tasks gave no wrong row. The faults were where the planner restates something that DuckDB does, and around the readers.

| Fault | Cause | Fix |
|---|---|---|
| Quantiles and running extremes of intervals, and quantiles of `TIMETZ` and `BIT`, were wrong over large inputs | DuckDB's binder normalizes sort keys of these types. The planner's own sort keys, `least` and `greatest` compare raw fields | Intervals are normalized, extremes combine with `list_aggregate`, and the other types are refused |
| The `median` of an odd count was `30 days` for `1 month`, and NaN for an infinite `FLOAT` | The middle value was interpolated with itself | One value is selected |
| `quantile_cont` differed in its last digit | DuckDB's build computes `fma(low, 1 - d, high * d)`. Of 300 random pairs that formula matched 300 and the plain one 233 | SQL has no `fma`, but `list_inner_product` is fused alike (200 of 200). A test guards that assumption |
| `read_csv(ignore_errors = true)` gave inconsistent rows | It drops a row only for a column that is read, and the planner repeated the scan with fewer columns | Such a scan is computed once. A filter that pins the columns in every copy was the first idea, but would also pin those that DuckDB's optimizer removes |
| `nullstr = getvariable('x')` failed the job, or read with another value inside `coalesce` | Tasks received the option's text | Options are bound to constants |
| A macro parameter as a reader's option was read as a string; a path that changed after its view kept its old value | Readers are replaced at the definition | Refused |
| `filename` meant an alias or an outer column in joins, sort expressions and subqueries | The first audit's check covered one reader as the whole `FROM` | Refused there too |
| `string_agg(DISTINCT x COLLATE nocase)` kept both cases | Only for `count` is the collation in the bound plan | Refused |
| `last(id)` and `last(text)` came from different rows after a join | Combining two states keeps the later string but the earlier number | Numbers are wrapped in a list. DuckDB has the same fault under `ROLLUP`, so the fuzzer cannot test this |
| Inherited order was lost under `ROLLUP`, in `EXCLUDE CURRENT ROW`, in `rank(ORDER BY ...)` and in a global `any_value` window | Omissions | Inherited |
| Two readers of a `NOT MATERIALIZED` CTE shared random values | The seed belongs to the expression | Refused |

**The tests could not have found the first fault.** They plan small tables as if they had 10^12 rows, so the sampling rate
for the range boundaries selected no row, and every global window and quantile ran in one range. The first run of the
type matrix passed for intervals for that reason. Fixtures and fuzzer now scale the rate with the row count.

Differences that were left, because DuckDB disagrees with itself: it matches `UNION` values with a NULL member in a join
but not in an expression; it moves `signbit(x)` below a window partitioned on `x`; and with `ignore_errors` it reads the
sort column of a subquery whose order nothing uses.

### Casts on rows that DuckDB skips

Planned away since the first audit: a correlated aggregate that ran for keys which no outer row has; the key of `NOT EXISTS`
behind a condition on the outer row; a join with a provably empty side; `x < x`; and `OR`, `NOT IN` or `left()` as the
guard of an outer join's padded side.

After the first three of these, 8 of 6,000 fuzzed queries failed on a row that DuckDB skips (0.13%), against 16 of 11,100
(0.14%) before: no measurable gain, because the fuzzer's cases are mostly joins whose other side is empty only at run
time. The gain is in written queries. Of 47 with a guard or an unused cast, 9 failed before the last change and 5 after it: two
with an empty side, two with the filter outside a shared CTE, and one in which a join guards an aggregate below it.
Moving the disjunction of all readers' filters into a shared CTE would remove two; it was not built.
