# A median of a hot key, or of a small input, exhausted a worker's memory

**Found by** a tester of the limits (a model).

**Symptom.** `median(quality) ... GROUP BY language` over 40 million rows, 80% of them in one language, failed with two slots of 500 MB. So did a
median without `GROUP BY` over those rows, while twice as many committed, and `count(DISTINCT url) OVER (PARTITION BY host)` with a hot host.

**Cause.** DuckDB cannot spill the state of these calls. Their partitioned forms existed only without keys, and only above a constant 512 MiB.

**Fix.** The forms take keys, and a [fallback plan](../memory-fallback.md) uses them.

**Found on the way.** To order ties, the planner gave `first_value(x) OVER (PARTITION BY k ORDER BY t)` its own `ORDER BY`, for which DuckDB keeps
an index of the partition: 10 million rows failed under a limit of 100 MB, and passed without it. Where peers cannot matter, the tie-breaking
keys now extend the window's order instead.

**Test.** `tests/planner/test_memory_fallback.py`, `tests/execution/test_memory_limits.py`, and the fuzzer's `groups` generator.
