# Every local user could read a function's variables

**Found by** the developer of the comparison of packages (a model), as a lead.

**Symptom.** A key in a variable of the program or of a package is sent with the function. With umask 022 and a storage directory of mode 755 or
2775, the job's `plan` was readable by users who have no access to the cluster.

**Cause.** The plan was created like any other record.

**Fix.** A plan with functions has the mode and ACL of the cluster's `secret`. Whoever can read it can already run code as the workers' user.

**Limit.** The plan stays until the job's records are deleted by hand, because `gc` keeps it and later commands read its sources and its sink.

**Test.** `tests/api/test_plan_permissions.py`.
