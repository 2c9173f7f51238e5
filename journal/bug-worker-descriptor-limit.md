# A worker exits if it must start or signal an executor under EMFILE (open)

**Found by** a review of open reports (a model).

**Cause.** A launch needs a socket pair and two memory files. Before a signal, psutil opens `/proc` to rule out a reused
process id. Either `OSError` ends the executor pool.

**Rejected, untried.** Ignoring a failed SIGKILL would leave the executor running, and `os.kill` alone could reach another
process. Both operations need a retry, and a partial launch must close its descriptors.

**Test.** `tests/known_issues/test_descriptor_limit.py`, which injects the error.
