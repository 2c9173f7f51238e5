# A chain of self-joins crashed the planner

**Found by** a developer (a model), while checking how a table's sort keys grow. 0.7.0 has it.

**Symptom.** Nine tables that each join the previous one with itself raised `OverflowError`.

**Cause.** Each self-join squares the bound or the estimate of the row count, which then exceeded the range of a float.

**Fix.** Both are capped at 10^100.

**Cost.** None. Planning such a chain still takes exponential time in the search for late materialization.

**Test.** `test_row_bound_of_a_chain_of_self_joins_does_not_overflow` in `tests/planner/test_table_order.py`.
