# A recursion over a small input exhausted a worker's memory

**Found by** a tester of the limits (a model).

**Symptom.** `WITH RECURSIVE ... UNION` from 20,000 rows to 12 million failed with two slots of 250 MB. With `UNION ALL` it committed.

**Cause.** The sizes of the inputs chose one task, in which DuckDB's table of all earlier rows cannot spill.

**Fix.** The job has the recursion in stages as its [fallback plan](../memory-fallback.md). That alone did not finish this case within 330 s, because each of its 600
iterations reads all earlier rows again. If a column counts the iterations, no row can equal an earlier one, so `UNION` now becomes a `DISTINCT` in each iteration.

**Limits.** Without such a column, the fallback's time grows with the iterations times the rows, and it permits 1,000 iterations.

**Test.** `tests/planner/test_memory_fallback.py`.
