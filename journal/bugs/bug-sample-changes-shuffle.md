# A timeout of the planner's sample changed the shuffle of shards

**Found by** a tester of scripts (a model), as a lead from the code.

**Symptom.** The same script, input and seed gave shards with other rows. It took a table with a correlated subquery above a join of
three inputs, and a sample that timed out in one of the two runs.

**Cause.** A sharded script with tables is planned from a sample. Decorrelation took that sample before the joins were ordered, and
the shuffle hashes a row id that lists the joined inputs in their order.

**Fix.** A sharded job takes no sample before its joins are ordered. The later sample changes only estimates.

**Cost.** In such a script, decorrelation and the order of joins rest on guessed selectivities, as in any other sharded job.

**Test.** `test_timeout_of_a_sample_does_not_change_the_shuffle_of_a_table` in `tests/planner/test_shard_ties.py`.
