# A filter of 2,000 terms exhausted a task's memory

**Found by** a tester of the limits (a model).

**Symptom.** 2,000 `NOT LIKE` terms over 20,000 short rows failed with 1 GB. The peak was 253 MB for 500 terms, and 2,511 MB for 2,000.

**Cause.** DuckDB nests the terms that it pushes into a scan, and its join order optimizer copies the rest of that chain at each level.

**Fix.** A filter of more than 64 terms is one `CASE`, which tests them in order. Up to 64 terms that can prune row groups are also passed as they are.

**Cost.** DuckDB no longer reorders the terms of such a filter by their selectivity.

**Test.** `tests/execution/test_memory_limits.py`.
