# A recreated bundle made intact exchange files look corrupt

**Found** by a tester (a model), before any release had [bundles](../exchange-bundles.md). After a stage's bundle and 16 of its 32 files were removed, 20 to 22
tasks ran again instead of 16. The rows were exact.

**Cause.** Only the read of a file's index fell back from the bundle to the file. An executor caches indexes, so its later tasks read blocks at the old offsets
of the new bundle, which the recomputed producers had filled. The failed checksum was reported as the file's. I had judged that case too rare to handle.

**Fix.** After any failed checksum of a bundled file, the reader takes those blocks from the file itself, and only they can show it corrupt. That includes a group's copies.

**Tests.** `test_cached_index_does_not_blame_a_file_for_another_bundle` and `test_damaged_block_is_an_error_only_if_the_file_has_it_too` in `tests/moosefs/test_bundles.py`.
