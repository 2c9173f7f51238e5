# The partitioned `mad` and `quantile_cont` differed from DuckDB at the limits of two types

**Found by** a tester of the memory fallback (a model), who compared each partitioned aggregate over the extreme values of each type. No release had either bug.

**Symptom.** `quantile_cont` of `TIME` gave `00:00:00` where DuckDB rounds to `24:00:00`. `mad` of a `DECIMAL(18, 3)` gave 583490167208831.894 instead of 583490167208831.872.

**Cause.** The time was built by adding an interval to midnight, which wraps. The deviations of a `DECIMAL` had one more digit, and DuckDB interpolates 19 digits by another formula than 18.

**Fix.** The end of the day is a constant. The deviations return to 18 digits, capped at the type's maximum, which the two middle ones do not exceed.
My first attempt wrote that maximum with an exponent, which DuckDB's cast rejects if the scale is not 0.

**Test.** `test_job_switches_to_the_partitioned_form` in `tests/planner/test_memory_fallback.py`.
