# The retry of a committed id failed after its input was only removed

**Found by** a tester (a model).

**Symptom.** It exited with 3 if the removed files belonged to a Partita output or were the targets of links, and with 6 if another input
had an excluded partition.

**Cause.** A script that no longer plans has its recorded locations listed. That listing had the checks of a new job, and could not prune
partitions.

**Fix.** It skips dangling links and the absent files of a manifest. The input record also holds a hash of each `key=value` directory of
which the job read no file, 8 bytes each, and the listing omits those. Records of earlier releases lack them, and so do the files that
`--sample-files` skipped beside one that it read.

**Test.** `tests/api/test_removed_inputs.py`.
