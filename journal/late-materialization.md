# Late materialization as a costed rewrite

## Problem

In `examples/clean.sql` 97% of the decoded bytes are text that no exchange needs. The rule had to cover any operator
chain, not that query, and to stay away where it loses: narrow rows, and text that is read twice for few survivors.

## Shape of the rewrite

**A fetch is a join, not a mask.** The starting design required each position to occur at most once, which excludes
inner joins, UNNEST and self-unions. The fetch stage gathers rows by index, so a repeated position is simply read twice.
The checker's condition became provenance: each position comes from a scan of the fetched source and cannot be NULL. A
join with a lookup table that has no provable key now keeps the text out of the exchange too.

**Replay instead of inlining.** The first sketch substituted each computed column down to source columns. That grows
exponentially with chained projections, and loses the order between a guard and the cast that it protects. The rule
instead repeats the chain's projections and postponed filters after the fetch, in their order, and lets column pruning
remove what is unused on either side.

**Carry or recompute.** A computed column that the first pass needs anyway, and that is at most 256 bytes wide, travels
with the positions. For `url_key` that saves a second `normalize_url`.

**Filters on the text.** The filter pushdown puts `strlen(text) >= 200` below the anti join, where it would force the text
through the exchange. The rule lifts it past the fetch, unless a window lies between or a later step could fail on the
rows that it removes. A filter or key that must run early is computed in the scan if it cannot fail (`md5(text)`). If it
can fail, the rule may fetch twice. `text[:24]` as a second key first produced a 25 GB exchange, because the width of an
expression was the sum of its inputs and slicing counted as fallible; with both fixed the estimate is 0.5 GB.

**Unions.** Positions of different scans are told apart by a branch number. The selection is computed once, and each
branch filters and fetches its own rows. That costs one more narrow exchange.

## The choice

Each candidate is pruned, given its exchanges and costed as a whole plan, in units of decoding one byte.

Guessed selectivities broke the choice. `status = 200` is guessed at 5% and is 93%, so a query that also reads the
text in its first pass chose the payload shuffle. The planner now samples 256 rows from each of up to four files, but
only if the best candidate decodes a wide column twice. `clean.sql` does not pay for that.

`python -m benchmarks.optimizer_choice` on the default crawl, 8 cores, wall seconds of three alternating runs. Other work
kept the machine's load above 40, so small differences mean little.

| Case | Late | Payload |
|---|---|---|
| Deduplication, 16 bytes of text | 3.73 2.43 2.43 | 3.13 2.63 2.32 |
| 128 bytes | 3.72 3.87 3.87 | 4.49 3.94 4.03 |
| 256 bytes | 4.95 4.51 4.14 | 5.91 6.18 5.55 |
| Full text, read by a filter that keeps 5% | 8.56 8.24 8.29 | 5.06 5.48 5.20 |
| The same, 20% | 9.14 9.19 9.65 | 10.04 9.49 10.21 |
| The same, 40% | 10.12 10.31 10.46 | 14.31 11.75 11.99 |

The first guess, a shuffled byte costing 4 decoded ones, put the break-even at 25% and chose the slower path at 20%
(by 9%). The 5% and 20% rows cross at about 17%, so the constant is now 6. The per-row and per-function constants are
guesses that these runs did not contradict. The model does not know the speed of the storage.

## Other shapes

[Other jobs](other-jobs.md) extends the idea to `arg_max(text, ...)`, to text as the key and to CTEs that are read twice.
[Column lineage](column-lineage.md) replaced those rules and this one by a single rule.
