# A job's cleanup made the next job's input count as changed

**Found by** a tester of the core (a model), on MooseFS with 4,000 files. No release has the bug.

**Symptom.** A refresh that started right after its input's commit was not reused by the next one, which `--max-deleted-rows` failed.

**Cause.** The identity of a file includes its change time. Cleanup removes the job directory's hard links of the output files after
the commit, which sets that time.

**Fix.** The driver empties the trash before it loads a job that reads a Partita output or a Delta table.

**Rejected.** Without the change time, the rows of a committed file would be reused after `cp -p` had rewritten it in place.

**Limit.** A job of another storage directory, or one that is loaded before the job directory's rename into the trash, can still
lose its reuse once. Its rows are right.

**Cost** (not timed). Such a job lists the trash, and starts only after all cleanups in progress, also those of unrelated jobs.

**Test.** `test_committed_file_is_reused_after_a_late_cleanup_but_not_after_a_rewrite` in `tests/sources/test_replaced_files.py`.
