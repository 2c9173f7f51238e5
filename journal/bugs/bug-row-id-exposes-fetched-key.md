# A grouped CTE that was read under `NOT IN` was refused

**Found by** a tester of the core (a model).

**Symptom.** Exit code 3, "Fetch returns an attribute twice", for `GROUP BY url` with `arg_max(text, id)` in a CTE that is read twice.

**Cause.** Late materialization fetched `url` again under its own id, and hid the group key behind a projection. A later row id
consisted of that key, and added it to the projection's outputs.

**Fix.** A row id exposes a hidden attribute under a new id.

**Cost.** None.

**Test.** `test_grouped_cte_with_a_fetched_key_may_be_read_under_not_in` in `tests/planner/test_valid_queries.py`.
