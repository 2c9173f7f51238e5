# A diverged copy beside a moved table turns a commit into a failure (open)

**Found by** a tester of the fixes for unknown outcomes (a model).

**Symptom.** A table is copied just before a job links its log entry, another job writes that version to the copy, and the table
moves to another file system after the link. The committed job fails with "Run the job again", which repeats an append.

**Cause.** `_withdraw_entry` takes any nearby table with the job's data directory and another entry for its version for the job's table.

**Not fixed.** No fix was tried. Without that rule, a renamed table with another writer's version would give `unknown`, which
`test_renamed_table_with_the_version_of_another_writer_proves_a_failure` and the simulator's checker forbid.
The directory's inode in the commit intent could distinguish the two.

**Test.** `tests/known_issues/test_unknown_outcomes.py`.
