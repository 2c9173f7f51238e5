# The rows of shards depended on the number of slots

**Found by** a tester of the clients (a model). 0.5.0 has it.

**Symptom.** A top N of tied counts, or `DISTINCT ON` after a join, gave other shards with 4 slots than with 1.

**Cause.** After a join, an aggregate or a union, rows have no file order, so ties followed the division into tasks.

**Fix.** With `--shards`, `break_ties` orders such rows by their row id, for limits, windows and aggregates. It also decides the
ties of `arg_min`, `arg_max` and `mode` there.

**Cost.** A sharded job hashes and exchanges a row id of 16 bytes for such operators. `list` and `string_agg` after a join, and
`mode`, now sort each group in memory. Not timed.

**Open.** Floating-point sums, approximate aggregates, `DISTINCT` aggregates, and `any_value`, `arg_min`, `arg_max` and `mode` as
windows can still depend on the tasks. So can `arg_max` by a key without an exact sort key, such as a struct. Ordering them was not
tried: it would prevent partial aggregation, so that ordinary jobs would be refused, or take quadratic time over a moving frame,
and DuckDB orders a `DISTINCT` aggregate only by its arguments.

**Tests.** `tests/planner/test_shard_ties.py` and `tests/known_issues/test_shard_values.py`. With one input row group, most cases
passed without the fix, because a single exchange file has the same order for any number of buckets.
