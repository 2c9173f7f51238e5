# Each retry of a commit left a prepared lock

**Found by** a tester (a model), who filled the file system before a commit. No release had it.

**Symptom.** While the job was stalled, its job directory gained a directory and a file with each retry: 13 pairs in 40 s. They stayed until the
job's cleanup, and used inodes and blocks that the commit was waiting for.

**Cause.** The lock had come to be prepared beside the staging instead of after it, so a failed staging no longer prevented it.

**Fix.** A storage error of the staging or of the lock itself removes the lock. No intent names it at that point.

**Test.** `test_failed_commit_leaves_no_lock` in `tests/storage/test_early_staging.py`.
