# The recomputation of a lost chunk blocked on its bundle

**Found** by a tester (a model), before any release had [bundles](../exchange-bundles.md). The job committed up to 140 s after the loss, instead of 45 to 50 s. The rows were exact.

**Cause.** The stopped readers' reads of the lost chunk stay blocked in the mount, and its flush of a file waits for all reads of that inode. With a bundle, that is the inode
that the new producer and every later reader close.

**Fix.** The driver deletes the bundle of a lost file, and a recomputed task appends nothing. The tester's case now takes 44 s with and without a bundle.

**Rejected.** Closing in a background thread: each blocked close would occupy one of the mount's ten threads.

**Cost.** After a loss, the stage's remaining readers open its files.

**Test.** `test_loss_of_a_bundled_file_deletes_the_bundle_and_its_recomputation_appends_nothing` in `tests/scheduler/test_first_opens.py`.
