# The rows of shards depend on the number of slots (open)

**Found by** a tester of the clients (a model). A tester of the planner's fixes (a model) found the `ASOF` case and both
regressions of the failed attempt. 0.5.0 has the bug.

**Symptom.** A top N of tied counts, or `DISTINCT ON` after a join, gives other shards with 4 slots than with 1. So does an
`ASOF JOIN` with several right rows per key and time. Each result is a valid answer to the query.

**Cause.** After a join, an aggregate or a union, rows have no file order, so ties follow the division into tasks. File order
never reaches `arg_min`, `arg_max`, `mode`, `DISTINCT` aggregates, `any_value` as a window, or the right side of an `ASOF JOIN`.
Floating-point sums and approximate aggregates depend on the partial aggregates.

**Failed attempt.** In c21cd6a, `break_ties` ordered such rows by row id in sharded jobs, for limits, windows and aggregates.
That made the ties reproducible, but it is reverted, because its regressions were worse than the bug:

- The row id is an MD5 digest. After a broadcast join, `string_agg` and `list` silently shuffled the lines of every document,
  which DuckDB and an unsharded job keep in order. `first`, `row_number`, `DISTINCT ON` and `LIMIT` followed the digest too, so
  reverting only the aggregates was not enough.
- DuckDB buffers every input row of an ordered aggregate, so `max_by(url, score, 10)` ran out of memory on a large group.

**Not tried.** Sorting by the attributes of the row id instead of their digest should keep the lines in order, but ordered
aggregates would still buffer their groups. For `ASOF`, a `TopK` per key and time on the right side would choose one row. It needs
the same row id, and would add an operator to every sharded `ASOF JOIN`.

**Cost.** The revert restores the earlier plans. Not timed.

**Tests.** `tests/known_issues/test_shard_values.py` shows the bug, and `tests/planner/test_shard_ties.py` fails with c21cd6a.
With one input row group, most cases of the bug pass, because a single exchange file has the same order for any number of buckets.
The aggregates `arg_max` and `mode` directly over a scan gave equal rows with 1 to 6 buckets, so they have no test.
