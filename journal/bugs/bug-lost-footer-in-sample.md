# A lost footer in an excluded partition failed planning

**Found by** a tester (a model).

**Symptom.** With a lost chunk in the last partition's file, a job that selects another partition exited with 5. It stalled instead if the lost file
was not sampled and the first included file was empty.

**Cause.** The estimate samples the first, last and largest footers before any filter is known, and took each read error for an outage. The snapshot
tells lost blocks from an outage by reading an included file, and an empty one proves nothing.

**Fix.** The estimate of a partitioned input omits a file whose footer stays unreadable while another is readable. A job that needs the file meets the
error in its snapshot. With `--shards` the error stays, because the plan must depend only on the input. The snapshot's reference is an included file
with bytes.

**Test.** `test_lost_chunk_of_an_excluded_file_does_not_stall_a_local_run` and `test_file_that_tells_lost_blocks_from_an_outage_is_not_empty`.
