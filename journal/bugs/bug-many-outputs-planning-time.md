# 200 outputs were planned in 170 s

**Found by** a tester (a model).

**Symptom.** 25 filtered outputs of one input took 1 s to plan, and 200 took 170 s.

**Cause.** One sample query measured all outputs, with a subquery for each value, and DuckDB's optimizer ignores interrupts. Three more steps were
quadratic: the comparison of each reader with each earlier target, which parsed the mount table every time, the replacement of each merged
reader, and the signatures of subplans that read a chain of tables.

**Fix.** A sample query measures 16 values, and a value that needs more than 64 definitions keeps its guess. A source is compared with the single
targets only if it can reach their common directory. Readers are replaced in one pass, and a signature refers to that of a shared subplan.

**Test.** `test_sample_queries_do_not_grow_with_the_outputs` and `test_calls_for_four_times_the_size` in `tests/planner/test_growth.py`.
