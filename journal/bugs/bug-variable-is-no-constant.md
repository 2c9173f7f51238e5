# A variable from a table did not act as a constant

**Found by** a tester of scripts and a tester who worked as an analyst (both models). The fuzzer's `variables` found the last symptom.

**Symptom.**

- `ON a.id = b.id + getvariable('step')` was refused over large inputs, and an `ASOF` join with such an operand failed the plan's check.
- A table's filter on a variable or a scalar subquery did not protect a later cast in a join key, so the job failed on a removed row.
- `regexp_matches(url, getvariable('pattern'))` compiled the pattern for each row: 160 s instead of 0.4 s in the tester's run.
- `getvariable('n')::BIGINT BETWEEN a AND b` was refused.

**Cause.** The variable was a column of a cross join above the operator's first input. That join also counted as a cross product,
which permits a new order of joins although a condition can fail. DuckDB binds `BETWEEN` of a column as two comparisons.

**Fix.** See [the decision](../computed-variables.md).

**Test.** `tests/planner/test_computed_variables.py`.
