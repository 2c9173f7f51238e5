# A job could mix two builds of one package version

**Found by** the developer of package routing (a model), as a limit.

**Symptom.** Workers with two builds of one version, or with an edited installation, committed mixed results.

**Cause.** A package was identified by the version in its metadata.

**Fix.** A build is a digest of the hashes in `RECORD`, and of the content of each file that was modified later. The first task of a function
records its builds, and a worker with others fails the job. The submitter's builds join the identity. Requiring them on workers was rejected:
pip chooses wheels by platform, so a submitter often has another build than all the workers.

**Still open.** A change on the workers alone does not end reuse. The keys of stored results are fixed at planning time, when no worker has
been chosen and none need be running, and a job whose results are all stored asks none. Ending reuse for each function that names a module
which the submitter lacks would remove the cache of GPU functions, and of each module with an optional import. A fix needs the workers'
builds at planning time (`tests/known_issues/test_worker_upgrades.py`).

**Tests.** `test_job_cannot_mix_builds_of_one_version`, `test_build_digest_covers_an_edited_file_but_not_the_location`.
