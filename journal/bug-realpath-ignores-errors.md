# One I/O error applied an update twice

**Found by** a tester of request histories (a model), with an injected EIO on a symbolic link in the output's path.

**Cause.** `os.path.realpath` ignores every error. The output's files counted as other input, so the retry digest differed.

**Fix.** `resolve_real_path` raises during an outage, and the command exits with 5. The client's digests, its search for
reads of the output, `Storage.get_real_path`, the listing, `delta_scan` and the publication use it.

**Limit.** Other calls of `os.path.realpath` remain, as in `vacuum` and the checks of permissions. They were not examined.

**Cost** (not timed). One more traversal for each absent component of a path.

**Test.** `tests/storage/test_real_paths.py`.
