# An upgrade on the workers alone did not end reuse

**Found by** the developer of package routing (a model), as a limit.

**Symptom.** A function imports a package that the submitter lacks. After its upgrade on the workers, a cache or a refresh returned the old results.

**Cause.** The keys of stored results are fixed at planning time, and held only the submitter's packages.

**Fix.** No job reuses the results of a function whose calls may import a module that the submitter lacks. The submission and the refresh's report
say so. With the package installed on the submitter, its version is in the key and is required of the workers. An optional import at the top level
of a loaded module keeps the reuse, because workers compare that module's variables, unless it leaves a name undefined that the function reads.

**Options not taken.** They were judged, not built.

| Option | Why it lost |
|---|---|
| End reuse for every missing module that the sent source names | It would also hit `try: import ujson`, `TYPE_CHECKING` and functions that no call reaches. |
| Ask the driver for the workers' builds at planning time | A job may be submitted before its GPU workers start, and their absence looks like an optional import. Each worker would hash all its packages at its start. |
| Let tasks compare their packages with those of the stored results | A job whose results are all stored runs no such task, and any other could only fail. |

**Cost.** A GPU function loses its cache until the submitter has the workers' version of its packages. So does one that
[computes the name of a module](bug-indirect-import-is-stale.md).

**Still open.** Another build of the submitter's version on the workers alone, and an optional dependency that only a package's own code imports
(`tests/known_issues/test_worker_upgrades.py`). The submitter's build cannot be required, because pip chooses wheels by platform.

**Tests.** `test_upgrade_on_the_workers_alone_changes_a_cached_result`, `test_only_an_import_that_workers_may_resolve_differently_ends_reuse`.
