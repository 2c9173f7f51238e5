# Estimates from a sample

## Problem

Three special cases sampled the first 256 rows of up to four files: narrow filters before a join or sort, wide filters if
the best plan decoded a column twice, and the width of a grouping key. Rewriting a predicate lost its measurement, and one
failing predicate discarded those of its whole filter. A job with three rules on a word list was estimated to exchange 62 MB,
and exchanged 6,104.

## Design

| Question | Options | Choice |
|---|---|---|
| Where | Tasks need a job before the job. | The client: 0.05 to 0.5 s on a machine at load 50. Not timed on a network mount. |
| Which rows | The first rows of a file are biased by any sort order, and a choice by file count by small files. | Up to 12 ranges at equal distances in the listing's bytes. A footer of more than about 50,000 column chunks gets no sample. |
| Correlated predicates | Independent shares multiply wrongly. | Each is measured on the survivors of the earlier ones, which also guard it. |
| CPU time | Timings in the whole cost model would make plans and fingerprints differ between runs. | They decide only whether a grouping's key is carried: above 3 ns per byte on a local disk, 25 on a network mount. The second constant is derived from storage-bound runs, not measured. |

A selectivity near a break-even point can still change a plain Parquet job's plan between nights, as sizes always could.
That costs one scan without retained state.

## Wrong guesses

- A memory limit and a timeout were expected to contain `TRY(repeat('a', 4e9))` on rows that a join removes. The test hung
  for a minute. A fallible call with a variable-width result and an integer from the row is now never sampled.
- Exact selectivities were expected to fix the rules on the text. The plan still had an extra fetch: the cost model charged
  each predicate for all input rows, so moving the text rules behind a join appeared to save a quarter of their cost.
- `length(text) > 8000` keeps 12% of the rows, which suggested exchanging them, but those rows are four times as wide.
  A text's width is now measured after its filters. A narrow filter that correlates with the width is still not detected.
- `len(string_split(text, ' '))` costs 6 ns per byte, and `strlen(text) - strlen(replace(text, ' ', ''))` the same. So
  `share_calls` computes it once for all filters and the output instead.
- Placing fetches before the ranges of an `ORDER BY` made the sample fetch its sort keys again. They are now placed once.

## Survey

Single runs on the reference crawl (5.9 GB), its texts cut to 400 characters (`short`), or 36 of its files rewritten with
Snappy. Three jobs ran at once on 8 of 32 cores each and shared one disk, so wall times are noisy. DuckDB had
`ROW_GROUP_SIZE 10240`, and `PER_THREAD_OUTPUT` unless ordered. All outputs equalled DuckDB's.

| Job | Task CPU s before | After | Speedup over DuckDB | Estimated MB | Exchanged MB |
|---|---|---|---|---|---|
| Reference | 85 | 77 | 1.39 | 550 | 554 |
| Cap per host | 114 | 101 | 1.85 | 870 | 731 |
| Count of captures | 144 | 128 | 1.71 | 567 | 559 |
| Two crawls | 141 | 137 | 1.46 | 771 | 723 |
| Rules on the text first | 245 | 152 | 1.22 | 455 | 470 |
| Joined weight | 152 | 150 | 1.15 | 573 | 583 |
| Longest text | 240 | 221 | 1.07 | 541 | 542 |
| URL, then content | 196 | 204 | 1.05 | 1,000 | 958 |
| Ordered `DISTINCT ON` | 222 | 212 | 0.90 | 10,400 | 4,526 |
| Join back | 145 | 137 | 0.74 | 819 | 783 |
| Global shuffle | 173 | 177 | 0.75 | 11,500 | 6,284 |
| Words per language | 93 | 85 | 1.51 | 418 | 339 |
| Good hosts | 121 | 119 | 1.27 | 410 | 621 |
| Long pages | 128 | 108 | 0.82 | 52 | 55 (before: 2,759) |
| Snappy, a tenth | 27 | 24 | 1.30 | 37 | 38 |
| Snappy, two `NOT IN` | 40 | 44 | 0.62 | 174 | 179 |
| Short, five regular expressions | 45 | 37 | 0.87 | 466 | 451 |
| Short, content hash | 39 | 34 | 0.95 | 185 | 216 |
| Short, changed versions | 47 | 38 | 0.69 | 461 | 637 |
| Short, a tenth | 14 | 12 | 0.25 (a 2.2 s job in a 6.1 s command) | 140 | 158 |

The reference differs only by carrying its key, for 28% more exchanged bytes. The content hash job has the same exchanges
as before, so its 13% shows the noise. The word list job's second run exceeded the survey's time limit. On 0.9 GB it takes
54 CPU s against DuckDB's 120, and exchanges 75 MB where 70 were estimated.

Single runs on 8 reserved cores of a busy machine gave 1.61 for the reference, 1.57 with partitioned output, 2.88 with
`DISTINCT ON`, 1.81 with `arg_max` of a struct, 1.17 with rules on the text first, and 1.02 for the join back.

## Why 1.25 is missed

The remaining gaps are in the data path. Where few rows survive or the texts are short, DuckDB holds everything in memory
and pays for little but the codecs. A command also takes about one second longer than its job. From `cProfile` on 0.3 to 1 GB:

- Snappy: of 17.3 s, writing the text takes 5.6, decompression 2.1, and the Python loop that finds the values 1.8.
- Short texts: of 29.3 s, PyArrow's writer takes 7.0, and that loop 5.8, which the profiler inflates.
- Ordered outputs compress and decompress the text once more than DuckDB: 6 of 38.7 s. `explain` counts it uncompressed.
- `global_shuffle` on 0.9 GB and 8 reserved cores, alternating: 8.0, 7.5, 8.3 s (33 to 34 CPU s) at 408e014, and 9.1, 9.2,
  9.0 s (37 to 39) now. The exchanged bytes are equal. Both stages grew; the row ledger is suspected but was not isolated.
- With 6,000 row groups of 32 rows, footers do not show in the profile. The value check takes 8.7 of 19.6 s, in 204,000
  unbuffered reads.
- One zstd JSONL file of 3 GB takes 5.0 s to check and 5.8 s to scan, each in one task, against 2.6 s in DuckDB.

## Ranges

DuckDB runs `NOT EXISTS` with two inequalities as a piecewise merge join, which is quadratic. Its anti IEJoin is fast, but
sorts the payload and has corrupted NULLs. A binary search over the ranges' starts and running maximum ends streams the left
rows: 2 million pages against 200,000 ranges take 4.6 s on 2 slots, and 8.1 s in DuckDB (single runs on a busy machine).

## Not built

Planning the remaining stages again. It would help where no sample is possible: a Python filter that keeps 1% of the pages,
or a join side that a guessed `HAVING` makes look small enough to broadcast.
[Fallback plans](fallback-plans.md) were built later instead.

## Rules and limits

The details behind [optimizer.md](../docs/internals/optimizer.md), for format version 5.

Footers give row counts and the widths of stored columns; for CSV and JSON of 128 MiB or more, 1,000 rows do. If a job groups, joins or sorts, and its scans decode 128 MiB or
more, the client evaluates its filters and expressions on a sample of each Parquet source (`optimizer/measurement/`).

- The sample has 2 to 12 ranges of adjacent rows, evenly spaced over the listing's bytes. Wide columns get fewer ranges
  than narrow ones. The same files give the same sample, and each sample has a timeout of 5 seconds.
- A predicate is measured on the rows that pass the earlier ones, and the width of a text on the rows that its filters keep.
- The number of an aggregate's groups is extrapolated from the keys that occur in only one range. It is at least a tenth
  of the rows, unless the footers show fewer.
- An error makes a value NULL. Python functions, side effects and calls such as `repeat(text, n)` are never evaluated.
  Nor is a Jaro similarity of two values of a row, which no timeout interrupts.
- CPU time decides only whether a grouping's key travels to the fetch or is computed again. It changes no fingerprint.
- A job with `--shards` is sampled only if it has tables, and its `COPY` combines no rows that come straight from files.
- The plan of a Delta table takes only the selectivities of narrow filters, and none of its largest source.

Joins, duplicates, `HAVING`, Python functions, CSV and JSON keep the guesses of `optimizer/estimates.py`. `explain` gives each
exchange's bytes before compression. Its total assumes that compression divides them by 2.5.
