# Values that depend on more than their row

A third reader ([the first two](stale-rows.md)) read the planner's changes since 0.4.0, and compared jobs with plain DuckDB
as text. The commit's row count catches most faults of a comparison. It cannot catch a stored value that a new evaluation
would not repeat, so the search concentrated on what a fingerprint omits. The last finding came from random sequences, and the others from reading.

## Findings

| Finding | Cause | Fix |
|---|---|---|
| A missing row in every later job, with `function_error_count` 0: 9 of 10 rows, in a refresh and from a retained run | Under `on_error="null"`, one call of a versioned function timed out. Its NULL was reused. | A function with both options has no reuse identity |
| Stale values: `00:00:00+01` where DuckDB returned `+02`, with the clock 180 days ahead | A conversion to `TIMETZ` applies the zone's current offset | Refused, unless the zone's offset is fixed for a year in each direction |
| A refresh failed as corrupt: 83 rows, where the query selected 82 | Editing one branch of a union changed a late filter's fingerprint, so the planner chose new comparison keys, although the layout stayed compatible. A row was added beside its deleted copy. After another edit removed the keys, both matched. | Every compatible layout keeps its stored keys, or has none |
| CSV values kept their quotes or not, depending on the division into tasks and on retained runs | With `columns`, DuckDB still detects one dialect for all files, and each task detected its own | Tasks sample the listing's leading files, as they do without `columns` |

Options for the timeout:

- Reuse nothing of such a function (chosen). Its table is rewritten each night, which was not timed.
- Reuse nothing of a job in which a call timed out. A large job would nearly always have one.
- Mark each failed row in the table and each affected file in a run. That keeps the savings, but changes both formats.

The NULL of an exception is still reused: the version promises that it repeats.

For `TIMETZ`, excluding the value from reuse would leave a job that runs across the transition with two offsets. To find
other such calls, 423 casts and calls with temporal types were evaluated under two clocks, through a preloaded library.
Only those casts and `age(x)`, which was already refused, differed. That sweep missed `timezone(zone, TIMETZ)` and a CSV
column of that type, which direct trials found, so it is no proof.

## Attempts that equalled DuckDB

| Kind | Tried |
|---|---|
| Faster text calls | 150 random `ILIKE` patterns and 150 regular expressions on 4,001 strings with NUL, combining marks, dotted and dotless i, the long s and the Kelvin sign; five collations; lambdas, named arguments, JSON, filters |
| Retained scans of plain jobs, and tables | Unions, joins, the clock, empty scalar subqueries and guarded casts while a threshold changes; another time zone, macro, variable and `integer_division`, and back |
| Wide keys | Collated keys, `FILTER`, `any_value`, `last`, `arg_max` without a candidate |
| Late filters | Reordered and negated, NULL, infinite and `UBIGINT` measures, lambdas, below an ASOF join, above a left join |
| Copied rows | Partition values such as `NULL`, `a%2Fb` and `007`; a partition column that is a count; columns named like virtual ones; time zones |
| Fallback plans, through the command | 720 MB of text that misleads the sample, with one and two outputs, `uuid()` and `now()`. The command was killed at the switch and repeated. The price of lost work was set to 0, because a loaded machine did not switch otherwise. |

A generator composed two to six CTEs from joins of all kinds, set operations, windows, aggregates and subqueries, which could read
each other several times. It changed files, constants and operators over three or four nights on shared state. 580 sequences
with 1,896 jobs equalled DuckDB: 636 refreshes, 389 forced fallbacks and 948 jobs with retained runs. 88 sequences had
several outputs, and 123 could call Python. One more gave the CSV finding, and 13 were refused for conflicting options.

The CSV fix repeats DuckDB's result, which is itself a trap: if the first file has no quotes, the later ones keep theirs.

Wrong guesses: RE2 folds `[sS]` into a case-insensitive literal that matches the long s; files that the first plan linked
early survive a switch (each plan has its own staging directory); a late filter moves above the right side of an ASOF join.
