# A storage directory that is restored or exchanged

Examined by a fixer (a model) who had not written the restore's fix or the rule for repeated appends.

**The restore's original case cannot pass unchanged.** It appends a file locally without an id, and then submits the same
append to a cluster. A local client that is killed just before its exit leaves exactly that state, so accepting the second
command would double that client's retry. `test_restored_job_is_not_applied_again` in tests/cli/test_storage_copies.py covers
both parts on real processes: a restored overwrite leaves the later output, and a restored append exits with 0 and has its rows once.

Two bugs reproduce and are open. tests/known_issues/test_replaced_storage.py shows both.

**A backup that is no snapshot.** If it copies the output's parent before the publishing rename and the storage directory
after it, the restored job is committed without an output. Its records equal those of a job whose output was published and
removed, and a failure there would deny a commit that readers saw. Inode numbers could reveal the copy, but not every mount
keeps them stable. No fix was written.

**A local run's directory is exchanged.** Whoever may rename entries of the output's parent can substitute a directory
during the run, and the run then publishes that directory's jobs. The test does so as one user. A second owner check only
narrows the window. A fix needs every access, including DuckDB's, to be relative to one descriptor, and was not attempted.
A parent with the sticky bit prevents the rename.
