# An open file stopped the cleanup on NFS

**Found by** reading.

**Symptom.** One file that a process still had open would end the removal of the whole trash with an error.

**Cause.** NFS renames such a file to `.nfs*`, whose removal gives `EBUSY`.

**Fix.** The removal skips it and leaves its directory to the next poll.

**Test.** `tests/storage/test_trash.py`, with an injected error. No real NFS was used.
