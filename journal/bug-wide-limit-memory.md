# A large `LIMIT` of wide computed text exhausts a task's memory (open)

**Found by** a tester of the memory fixes (a model): 30,000 rows of 35 KB above `GROUP BY` fail with 1 GB. 0.5.0 fails too.

**Likely cause.** The text is computed below the last exchange, and the task that merges the limit does not sort externally.
Computing the text above a subquery with the limit works. No fix was built.

**Test.** `test_limit_of_wide_text_above_an_aggregate` in `tests/known_issues/test_task_memory.py`.
