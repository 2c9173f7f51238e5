# The modification time of a committed file changed

**Found by** a tester who checked recorded requests under faults (a model), once.

**Symptom.** A job failed with "its modification time differs" for a committed file that nobody had rewritten.

**Cause.** A MooseFS mount reports the time of a file's last write to the master later, even after `fsync` and `close`. Of
40 files whose writes spanned 0.6 to 1.4 s, another mount saw the time of 27 change with client caches and of 35 without,
within 1.0 s. A job that lists a fresh output in that period fails. The original run's logs were not available, so this is
a reproduced cause of the message, and not proven to be that run's.

**Wrong guess.** That an overwrite had put equal content at the same path. The names contain the commit id.

**Fix.** The writer sets an output file's time explicitly before its `fsync`. Then none of 40 files changed in either mode.

**Open.** A file that another program has just written can still fail a job. Of 20 files written with plain `write`, `fsync` and
`close`, another mount saw both times of 19 advance within 2 s, and none later. A task cannot tell that from a rewrite of equal size,
so tolerating a second could lose rows. The client could instead wait 2 s whenever it lists such a recent file; that was not built.

**Cost.** One more round trip to the master for each output file. Not timed.

**Test.** `tests/moosefs/test_modification_times.py`, and `tests/known_issues/test_late_modification_time.py`.
