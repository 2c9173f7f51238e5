# One rule for late materialization

## Problem

Four rules kept wide columns out of exchanges, and each knew one shape: a chain over a scan, a selecting aggregate, a wide
key, a shared result. I wrote the main job on the web corpus in 28 ways and planned each with them. Eight exchanged only
keys and decoded the text once. Most others were also planned for 1% of their real rows, which hid their cost in `explain`.

| Phrasing | Old plan | Now |
|---|---|---|
| `arg_max(p, key)` with `unnest` | Text decoded twice, exchanged once | Once, never |
| `arg_max_null(COLUMNS(*))`, `first(COLUMNS(*) ORDER BY)` | Fetched before the join, exchanged once | Once, never |
| `list(p ORDER BY)[1]`, `max_by(p, key, 1)[1]`, `max(struct)`, a `MATERIALIZED` CTE | Exchanged twice | Once, never; tied rows of `max` again |
| Self-joins on `max`, `NOT EXISTS` of a newer row | Decoded twice | Once, never |
| Correlated `count(*)`, `EXCEPT`, prefixes through `unnest` | Fetched, then stored for the subquery's domain | Once, never |
| `DISTINCT ON ... ORDER BY` in a CTE | Exchanged twice, and sorted | Once, never, unsorted |

## Design

`trace_lineage` returns, for any operator, a position and the projections that compute its attributes from that position.
It descends through shared subplans, unions and earlier fetches. `materialize_late` costs a fetch above every operator and
repeats while the cost falls. Everything else only brings a query into a form in which rows keep their lineage:
`select_rows`, `unpack_structs`, `simplify_aggregates` and `split_groups`.

**Aggregates.** Three options for `arg_max(value, key)` beside `count(*)`:

- A window for the other calls, then a TopK. One hot key would reach one task unreduced.
- A join of a TopK with a second aggregate. It scans twice, and a filter on the text would decode it three times.
- Chosen: the aggregate passes on one row's attributes under their own ids, as ordered `first` calls. Every other selecting
  call gets the same tie breaker, or a tie could mix two rows. Without other calls it is a plain TopK, which exchanges no
  sort key per call: 511 MB against 1,021 MB with a `count(*)`.

**Shared results defeated the greedy search.** While one reader still needs the text, a fetch in another saves nothing.
The cost model now charges each reader for its own attributes, so every step gains by itself. It still failed for the
split by ties: the first step computed `strlen(text)` in the scan, because the tied branch decoded the text there anyway,
and no later step undoes that. The split now fetches for its tied rows at once.

**Guesses chose the plan.** `status = 200` was guessed at 5%, and three filters at 1%. At that size, exchanging the text
is cheaper than decoding the narrow columns again. Two changes: the cost model lets no guessed filter keep less than 70%,
and narrow filters on wide rows are sampled before joins and sorts (about 45 ms, only from 256 MiB of input).

**Carry or recompute.** `url_key` used to travel with the position, 63 bytes instead of 8. `normalize_url` takes 373 ns a
row in isolation, which predicts 0.75 of about 77 CPU seconds. A profile of the whole job showed more: 7.1 s in DuckDB
against 4.7 s before, partly offset by the smaller exchange. That is the price of seven eighths of the position exchange,
which on a cluster is storage traffic.

## What else was tried

- `split_part` is a macro that repeats its argument inside `CASE`, so `normalize_url` names `lower(url)` four times. I
  expected a gain from computing it once. There was none: 366 ns against 373.
- `simplify_trims` stays. `rtrim(x, '/')` takes 406 ns and the regular expression 116, on any string.
- `arg_max(p, key)` with a key that may be NULL wraps each column in `CASE`, so the text passes through DuckDB. The fetch
  took 13.9 s against 12.2 to 13.1 s for four other phrasings. That did not justify splitting the rows by a union.

## Unseen phrasings

Five phrasings, written without knowledge of the rules, were first planned when the rules were final. All five decoded the
text once and exchanged none. One run each on 8 cores of a busy machine, 5.6 GB, uncompressed exchanges:

| Phrasing | Partita s | DuckDB s | Speedup | Exchanged MB |
|---|---|---|---|---|
| `allowed_keys` | 17.15 | 23.14 | 1.35 | 689 |
| `first_of_each_column` | 15.18 | 26.39 | 1.74 | 511 |
| `join_on_maximum` | 15.45 | 20.97 | 1.36 | 1,015 |
| `rejection_reason` | 16.06 | 24.27 | 1.51 | 519 |
| `stacked_views` | 15.45 | 24.82 | 1.61 | 534 |

Their plans showed two faults. `rejection_reason` carried `lag(id)` to the fetch only to test it for NULL (an estimated
180 MB, now 29); summaries now move below a fetch too. That fix was in place before its timed run. `join_on_maximum`
scanned and exchanged the pages three times; `merge_exchanges` now shares two of them.

## A wrong answer that only the benchmark found

`global_shuffle` on 5.9 GB returned 4.4 million rows instead of 3.0. A large scan with a broadcast input is divided at its
partly read files, and the new path that passes columns around a lookup join read the whole task for each part. The row
ledger did not notice, because a scan reports its listed rows. The fuzzer had not either: the division needs a scan 32 times
as large as its broadcast input, in a task that ends inside a file. Such a stage is no longer divided.

## What remains

- Four of ten phrasings stay under 1.5 times DuckDB, as do the reference job and small row groups. The fetch takes 12 to
  13 of 17 s in every phrasing, and about half of its samples are in the page codecs. `winning_ids` and `join_on_maximum`
  are the slowest, with further key stages, and they are the phrasings for which DuckDB sorts no text either.
- `arg_max(COLUMNS(*), key)` may take each column from another row. It decodes the text twice, and exchanges the other
  23 columns with a sort key each. Null counts from the footers would remove both, but only tasks read all footers.
- A blocklist of prefixes that is too large to broadcast exchanges each key with each prefix: 1,082 MB, 2.1 times the best.
- Planning `max(struct)` over 24 columns takes 2 s, because each alternative is costed as a whole plan.
- Three short jobs lose to DuckDB by about their start-up and commit, 0.7 to 0.9 s. `host_statistics` spends 27 of 30
  sampled seconds inside DuckDB's own Parquet reader. `vocabulary` spends 4.6 of 5 stage seconds in its scan. `narrow_rows`
  has stages of 0.3 s for the sample, 0.8 s to assign ranges and exchange, and 1.0 s to sort and write; DuckDB needs 2.0 s in all.

## Rules and limits

The details behind [optimizer.md](../docs/internals/optimizer.md), for format version 5.

A job exchanges the keys and positions of its rows, and then reads the other columns for the survivors.
`--late-materialization` is `auto` (choose by cost), `on` (use the cheapest plan that has a fetch) or `off`.

One rule decides this. It traces each value to the Parquet row that it comes from, costs a fetch above each operator that
keeps that row, and takes the cheapest plan. So the phrasing of a deduplication does not matter:

| A value keeps its row through | Example |
|---|---|
| Top-k per key, windows and `LIMIT` | `QUALIFY row_number() OVER (...) <= k`, `DISTINCT ON`, `count(*) OVER (PARTITION BY host)` |
| Aggregates that choose one row | `arg_max(p, time)`, `first(COLUMNS(*) ORDER BY time)`, `list(p ORDER BY time)[1]`, `max({'time': time, 'page': p})` |
| Structs that the query packs and unpacks | `unnest(arg_max(struct_pack(url, text), time))` |
| Joins and subqueries, on a side that is not padded with NULL | A self-join on an aggregate, `IN`, `NOT EXISTS` with `unnest`, `LEFT JOIN ... IS NULL` |
| Views, CTEs that are read twice, `UNION ALL`, `UNNEST`, filters and projections | A new crawl with an old one |

Any other wide value, such as a result of `string_agg` or a JSON column, can be written to one exchange with a row id instead. The
fetch is then a join with that exchange, except in a Delta table. The search starts at the output and has a fixed budget.

A position travels without
the values that the fetch can compute again cheaply. Results of Python functions, costly keys and summaries of a wide
column, such as `md5(text)`, travel with it if the first pass needs them.

| The query | Decodes the wide column |
|---|---|
| Only returns it, or filters on it after the last deduplication | Once |
| Needs a summary of it for a deduplication: a filter before it, a key such as `md5(text)`, or the NULL test of `arg_max(text, time)` | Twice. The planner exchanges the column instead if the filters keep under about a sixth of its bytes. |
| Groups by it, or breaks ties by it | Again for the rows whose hash repeats or whose narrow sort keys are tied. Only those rows exchange it. |

`arg_max` skips NULLs, so separate calls may choose different rows, and only the widest one is fetched. Pack the columns
into one struct, or use `arg_max_null`. For a wide key, the planner assumes that a fifth of the rows repeat; if most do,
`off` is faster. A join whose key is the wide column exchanges it; a join on its `md5` does not.

The plan checker verifies that every position comes from a scan of the fetched source and cannot be NULL. The fetch
fails the job if a file has changed since its snapshot. [The earlier figures](earlier-measurements.md) have the timings.
