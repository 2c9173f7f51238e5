# `mad` of a `DECIMAL(18, s)` had other last digits than in DuckDB

**Found by** a tester (a model), with seed 91102 of the fuzzer's `groups` generator.

**Symptom.** Over a large input or in a fallback plan, `mad` gave `2833214285714.2858` for DuckDB's `2833214285714.2856`. It took an even number
of values whose unscaled deviations exceed 2^53.

**Cause.** The deviations have one more digit than the values. DuckDB interpolates the median of a `DECIMAL(19, s)` with another formula than that
of a shorter one.

**Fix.** At precision 18, the median of the deviations uses the formula that `quantile_cont` has for short decimals.

**Test.** `tests/planner/test_memory_fallback.py`.
