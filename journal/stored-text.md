# Text without a Parquet row is fetched from an exchange

## Problem

Late materialization fetched only from Parquet files. After a statement that changed the text, and for JSON input, each later
step that only selected pages wrote the text again. `examples/pipeline.sql` wrote it three times, once partitioned by language,
which put 80% of it into one task. Three deduplications of 532 MB of JSON Lines wrote it five times (2.7 GB).

## Options

| Option | Result |
|---|---|
| Fetch the original text and repeat the change for each reader | Not built. It needs the change to be cheap and a function of one row, which excludes `string_agg`, Python and JSON. |
| A fetch stage that reads exchange files by position | Not built. Exchange files have no stable positions after a merge level or a recomputation. |
| **Write the text once with a row id, and join the survivors with that exchange** | No runtime change. The example writes the text twice, and so does the JSON script (788 MB), each time for the store and the shuffle. |

The price is that each narrow reader still reads the exchange's whole blocks.

## What hid the gain

- **JSON and CSV had no widths.** Every string counted as 32 bytes, so no text was wide. The first 1,000 rows of the largest file now give them.
- **`--shards` read no sample.** `status = 200` was guessed to keep 5% instead of 93%, and a list of 13 line hashes to be as wide as
  its text. The plan decoded the text again for those hashes, outside the retained stage. The promise of repeatable shards already
  excludes ties among a table's rows, so a script is now sampled unless its `COPY` combines rows that come straight from files.
- **A new exchange is often worse than an existing one.** In a script that rebuilds pages with `string_agg`, a later table was
  shared anyway. The search now also tries that table.

## The search

It costed a fetch above every operator, took the best, and repeated that. CPU seconds to plan, single runs on a loaded machine:

| Change | Example | 12 `INSERT`s of a table into itself |
|---|---|---|
| Before | 4.2 | Over 25 |
| With the new alternatives | 5.5 | |
| A budget of 40,000 costed operators, and rounds that end early | 3.7 | Recursion limit: row ids were traced along 2^12 paths |
| Row ids traced once for each shared subplan, routing keys collected in one pass, and a budget of 25,000 | 3.3 | 9.1 |
| A round continues where the previous one found its best alternative | 2.5 | 7.7 |

Both figures include a second search for the fallback plan. A plan of up to 50 operators is still searched completely.
The early end had a fault: every alternative also moves summaries down, so the first one always looked like a gain, and one
script exchanged its text to fetch a URL. A large search now starts from the plan with moved summaries.

The budget ends the search of the 12 inserts early, so that plan may exchange text that a longer search would fetch.

## Deep chains

300 statements that each replace one table exceeded Python's recursion limit. A table is now written once its chain of operators
is deeper than 100, and a fetch repeats no longer chain. They plan in 10 s, as 8 stages. Binding tokenized every statement for
each statement, which took two thirds of the binder's time until the result was cached.

## Whole pipelines

`docs/performance.md` has the example: 3.5 times as fast as DuckDB, but with only 1.35 times less CPU time. DuckDB kept under three
of its eight threads busy; the cause was not profiled. Two other scripts, one run each on 4 cores of a loaded machine:

| Script | Partita | DuckDB | CPU seconds | Exchanged |
|---|---|---|---|---|
| The example over 532 MB of JSON Lines | 18.6 s | 34.4 s | 62 against 67 | 785 MB |
| 1.5 GB, lines rebuilt with `string_agg`, MinHash after that, label propagation | 52.3 s | 56.0 s | 192 against 151 | 4.5 GB |

The second misses the target of 1.3. Its one step that changes the text writes it three times: as lines for the anti join, as lines
for the aggregate, and as pages. It needs a join strategy that is chosen after the frequent lines are counted. Neither script
retains its MinHash bands: the first stores them with the text, and the second computes them from changed text.
