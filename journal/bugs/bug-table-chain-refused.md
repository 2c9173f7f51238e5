# A chain of 200 tables was refused

**Found by** a tester (a model).

**Symptom.** From between 100 and 150 statements that replace a table, the script was refused as nested too deeply. The manual promises no limit.

**Cause.** Estimates, origins, samples, the plan check and the stage builder all recurse through shared subplans. Several rules also walked all
earlier tables for each table.

**Fix.** Such a recursion continues on a new thread when its stack is deep (`ir/stack.py`), and `list_shared_ids` is a loop. Bounds and origins are cached,
and `unpack_structs` runs once for the whole plan. 200 tables are planned in 11 CPU s, and 1,000 in 49 s.

**Test.** `test_chain_of_tables_may_exceed_the_recursion_limit` and `test_calls_for_four_times_the_size` in `tests/planner/test_growth.py`.
