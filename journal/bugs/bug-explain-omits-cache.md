# `Dataset.explain` denied a cache that the job used

**Found by** a tester (a model).

**Symptom.** On a shared cluster it printed the plan of a local run, which has no cache.

**Cause.** It did not tell the planner that the session's cluster has a state directory.

**Fix.** It plans for the session's cluster, as a submission does.

**Test.** `test_explain_plans_for_the_cluster_of_the_session`.
