# Sharded output depended on the metadata server's speed

**Status: fixed, before any release had it.** Found by a tester (a model).

**Symptom.** With `--shards`, a window and a floating-point sum over 2 GB gave another sum on a durable MooseFS than in a local run. The stage had 132 tasks there, and 88 locally.

**Cause.** Fixed tasks are sized with nominal values in place of the cluster's. The [rate of changes](../first-opens.md) and the setting for bundles were new fields of the configuration, and were not replaced.

**Fix.** `apply_nominal_capacity` resets both. Without a rate, a bundle changes no price.

**Test.** `test_fixed_tasks_ignore_the_rate_and_the_bundles` in `tests/scheduler/test_first_opens.py`.
