# `mad` and `quantile_cont` failed on an infinite time

**Found by** a tester (a model).

**Symptom.** A job with `--shards` over 100 million rows failed with "need finite times" if one group held the date `infinity`. 0.7.0 ran it.

**Cause.** The new partitioned forms compute in microseconds, and `epoch_us` has none for an infinite time. No release had them for times.

**Fix.** An infinite time counts as ±(2^63 - 1) microseconds, as in DuckDB. If the difference of two values exceeds that, the interpolation uses the formula for `DOUBLE`.
The results equalled DuckDB's for 250 random groups of each of three types, apart from 47 for which DuckDB's `mad` fails and which were left out.

**Test.** `tests/planner/test_infinite_times.py`.
