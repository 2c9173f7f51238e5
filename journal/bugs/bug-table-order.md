# Readers of a table disagreed on its order

**Found by** a tester of scripts (a model), who also gave the last two symptoms as leads.

**Symptom.** Each job exited with 0.

- `LIMIT 1000` and `OFFSET 1000` overlapped, if the table unnested a list above `DISTINCT` or `GROUP BY`. So did two readers of a CTE.
- `list()`, `first()` and `DISTINCT ON` read such a table in another order than `row_number() OVER ()`.
- `ORDER BY n LIMIT` and `OFFSET` overlapped on ties.
- `CREATE TABLE ... ANTI JOIN` lost the order of the inserts, or the `ORDER BY`, of the table that it read.

**Cause.** Only `LIMIT` and windows completed a table's order, each for itself. They did not if they had an `ORDER BY`, or if any
source order existed, even one that consisted only of an element's ordinal.

**Fix.** [One definition of the order](../table-order.md), which every such reader uses.

**Test.** `tests/planner/test_table_order.py`, and the fuzzer's `orders`.
