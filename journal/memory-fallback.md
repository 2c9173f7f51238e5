# A fallback plan for state that cannot spill

## Problem

DuckDB cannot spill a quantile's values, a window's merge sort tree or the rows that a recursion's `UNION` has seen. A hot key therefore failed its job,
and so did an input under 512 MiB on a small worker. Partitioned forms existed for most of these operators, but only without keys and above that size.

To find the affected windows, I ran each over one partition of 10 million rows in plain DuckDB with 100 MB. Rankings, `lag`, and moving `sum`, `avg` and `stddev`
passed. A running `max` of text failed, as did `first_value` with its own `ORDER BY`.

## Options

| Option | Assessment |
|---|---|
| Compare the input with the task's memory | The client does not know a cluster's workers, which may differ or change. It does not know a group's size either. |
| Always use the partitioned form | A grouped median grows from 2 stages to 11, and three such calls to 39, also without a hot key. Only sharded jobs over large inputs do this, because they cannot switch. |
| Rewrite only the hot task's SQL | It would keep the saved work, but one task would sort the whole key, and each operator would need a second implementation. Not built. |
| **Store the partitioned plan as the job's fallback** | The driver already [switches plans](fallback-plans.md) by one committed record. The job loses its saved work, but only where it would have failed. |

A job has one fallback, which now serves both reasons. It is planned again from the lowered operators, because recursions are distributed during normalization.
The driver switches for memory only if the failing stage has such an operator, so an unrelated failure does not run the job twice. A Delta table
has the fallback if both plans give its rows the same layout.

The ranges of a window with keys follow the hash of the keys and then the order. With the order alone, a hot key whose rows are close in time would stay in one range.

## Wrong guesses

- I made the switch the last resort, after all retries. The second retry replaces every text value by a reference, and so sorted the 320 million keys of one group:
  it had written 9 GB after four minutes, when I stopped it. The switch now precedes that retry, and the job takes 74 s.
- I expected one interpolation formula. DuckDB's `quantile_cont` has one for `DOUBLE`, one for `FLOAT` and short `DECIMAL`, and one for times, each of which I matched on at least 20,000 random pairs.
  None of seven candidates matched a `DECIMAL` of more than 18 digits, which therefore has no partitioned form.
- Stages did not suffice for a [recursion of 600 iterations](bugs/bug-small-recursion-out-of-memory.md).

## Measurements

Single runs with two slots on a machine whose load average was 50 to 80. Each output equals DuckDB's for the query or, where DuckDB needs too much memory, for an equivalent one.

| Query | Size | Memory of a slot | Seconds | Switched |
|---|---|---|---|---|
| `median` by language, 80% in one | 400 million rows | 500 MB | 74 | yes |
| `quantile_cont` of distinct values, 80% in one group | 20 million rows | 250 MB | 93 | yes |
| `count(DISTINCT url) OVER (PARTITION BY host)`, half in one | 64 million rows | 250 MB | 148 | yes |
| `approx_top_k`, `max([text])` or a binned histogram over `ROWS 1 PRECEDING` (one slot) | 240 MB in one key | 400 MB | 12 to 16 | yes |
| `UNION` recursion without a counter | 6 million rows | 250 MB | 23 | yes |
| `UNION` recursion with a counter | 120 million rows | 250 MB | 176 | no |
| `DISTINCT` of documents of 100 kB | 16 GB | 400 MB | 161 | no |
| `ORDER BY ... LIMIT 2000` of such documents | 16 GB | 400 MB | 86 | no |
| A filter of `NOT LIKE` terms | 20,000 terms | 1 GB | 49 | no |

## Cost

Planning a grouped median or a running sum takes 0.13 to 0.19 s of CPU time instead of 0.05 to 0.09, and its plan has 34 to 40 kB instead of 3.5.
A job that has switched combines the totals of a hot key in one task, which streams but is not parallel.

## Not covered

A job whose fallback would be refused has none, and neither has one with a scan under a `LIMIT`. [The manual](../docs/internals/exchange.md#memory) lists what has no partitioned form.
A key that exceeds the memory on both sides of a join of narrow rows has trillions of pairs, so I built no form for it.
