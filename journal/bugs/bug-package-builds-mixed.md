# A job could mix two builds of one package version

**Found by** the developer of package routing (a model), as a limit.

**Symptom.** Workers with two builds of one version, or with an edited installation, committed mixed results.

**Cause.** A package was identified by the version in its metadata.

**Fix.** A build is a digest of the hashes in `RECORD`, and of the content of each file that was modified later. The first task of a function
records its builds, and a worker with others fails the job. The submitter's builds join the identity. Requiring them on workers was rejected:
pip chooses wheels by platform, so a submitter often has another build than all the workers.

**Still open.** [Another build on the workers alone](bug-worker-upgrade-is-stale.md) does not end reuse.

**Tests.** `test_job_cannot_mix_builds_of_one_version`, `test_build_digest_covers_an_edited_file_but_not_the_location`.
