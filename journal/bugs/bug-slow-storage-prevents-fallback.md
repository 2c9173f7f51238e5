# Slow storage kept a job from its fallback plan

**Status: fixed.** Noticed by a developer (a model) in a job on throttled storage.

**Symptom.** The job broadcast 550 MB that were estimated at 6 MB, and never switched plans. Its rows were right.

**Cause.** A switch must save more than the work that it discards. That work was priced by its wall time at 100 MiB/s for each slot, and the
oversized exchange by its bytes. On slow storage the first price grew with the waits and the second did not, although the exchange would wait as well.
The original job was not kept, so this cause comes from the code, and from the test.

**Fix.** Discarded work costs its CPU time and the bytes that it transferred. A stage with Python functions still costs its wall time.

**Test.** `test_slow_storage_does_not_prevent_the_switch` in `tests/planner/test_fallback.py`.
