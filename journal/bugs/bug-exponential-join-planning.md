# Planning time doubled with each join

**Found by** a tester (a model).

**Symptom.** 25 inner joins on one key were planned in over 40 s, and 150 correlated subqueries in over 50 s.

**Cause.** `is_unique` tested a join's right side twice, and `order_joins` builds a right-deep tree. Behind that were polynomial costs: each join
derived the row bounds of its whole subtree again, `order_joins` built every pair of inputs in each round, and the plan check defined
all relations of a stage for each of its queries.

**Fix.** A proof memoizes its steps, the context caches bounds like estimates, `order_joins` builds only the pairs that a condition connects, and
a checked query defines only the relations that it names. 30 joins take 1.8 CPU s, 200 take 20 s, and 150 subqueries 7.9 s.

**Test.** `test_calls_for_four_times_the_size` in `tests/planner/test_growth.py`.
