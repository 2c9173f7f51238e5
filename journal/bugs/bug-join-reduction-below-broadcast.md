# A cluster's planner crashed on a join, a text filter and a deduplication

**Found by** a tester of scripts (a model).

**Symptom.** `run --storage` and `explain` exited with 70, "generator raised StopIteration". `--no-state` avoided it.

**Cause.** A retained scan is exchanged by the keys that its rows need next, here the deduplication's. That exchange may lie
directly below a broadcast join. `reduce_join_inputs` assumed that a hash exchange below a join has that join's keys.

**Fix.** The rule tests that, and otherwise leaves the join alone.

**Cost.** None. Only plans that crashed change.

**Test.** `tests/optimizer/test_reduce_join_inputs.py`.
