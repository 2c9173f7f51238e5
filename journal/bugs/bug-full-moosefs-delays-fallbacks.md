# Each fallback on a full MooseFS waited for two minutes

**Found by** a tester (a model).

**Symptom.** A takeover took 130 s, a job failed 245 s after its stall timeout, so that `run` exited with 5, and a cancelled job kept its files for 140 s.

**Cause.** The reserved records were used only after `ENOSPC`, which the mount returns after 122 s. An exceeded quota on bytes blocks writes too.

**Fix.** The writes of epochs, final decisions, statuses and a driver's mount probe run in a thread. The caller gives up after 3 s on nearly full storage ([15 s for a decision](bug-hung-chunkserver-hid-failure.md)), and otherwise after 15 s if an uncached read answers within a second. Only the write of the temporary file is abandoned, so no late link follows. The thread removes that file, because an unlink by the caller would wait for the write while it holds the lock of the directory.

**Rejected.** A plain timeout, which would replace the cause of a failure with "storage was full" in any outage. Asking `mfsgetquota`: a child process closes the blocked descriptor, and so blocks too.

**Test.** `tests/moosefs/test_space_release.py`
