# Two commands failed after a change of the user or umask

**Found by** a tester of the operator's tools (a model).

**Fixed.** `cluster start` exited with 70 after another user's `cluster stop`, because it appended to that user's log. It now
renames such a log to `NAME.TOKEN.log`, and replaces the process record. Test: `tests/cli/test_shared_node_files.py`.

**Open.** A failed job's `--job-id` is refused under another umask, which is part of the fingerprint. Ignoring it would publish
files with mode bits that the new umask clears, and no other fix was tried. The message now names the umask.
Test: `tests/known_issues/test_retry_umask.py`.

**Cost.** Not measured.
