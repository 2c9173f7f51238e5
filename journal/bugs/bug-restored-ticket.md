# A restored ticket, or none, let a cancelled job commit

**Found by** a tester (a model), for an output inside the storage directory; the restored ticket was a documented limit.

**Symptom.** A cancelled job committed after a restore that included `.partita-job-*`, or whose output path lay in the storage directory. Conversely,
`find -empty -delete` removed a ticket and failed its job.

**Cause.** The ticket was an empty directory, which a copy imitates. An output in the storage directory therefore got none.

**Fix.** A ticket is a [permit](../permits.md), which no copy imitates and which is not empty. An output in the storage directory has one too.

**Limit.** A block-level rollback of the whole file system keeps change times. Its state equals an earlier valid one, so nothing can detect it.

**Test.** `tests/storage/test_ended_jobs.py`.
