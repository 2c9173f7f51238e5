# A quota that was set during a job failed it, because of its bundles

**Found** by a tester (a model), before any release had [bundles](../exchange-bundles.md). With a quota far above the job's real bytes, every write failed. A new driver could not
become active, so `resume` did not help.

**Cause.** A quota counts 64 MiB for each appended file. Only a starting driver looked for a quota, and it left existing bundles in place.

| Option | Verdict |
|---|---|
| An attempt that gets `EDQUOT` removes its job's bundles | Misses other jobs' bundles, and the driver's own writes |
| Each append looks for a quota | A program start and several round trips for every task |
| **Each driver looks every 5 s and removes all bundles, and a bundle's creator looks first** | Chosen. A timeout of the query removes nothing. |

**Cost.** Workers need `mfsgetquota`. For up to 5 s, a new quota can still fail writes, which are repeated.

**Tests.** `test_job_commits_under_a_quota_that_only_its_bundle_exceeds` in `tests/moosefs/test_bundled_jobs.py`, and `test_quota_on_the_bytes_of_a_parent_disables_bundles`.
