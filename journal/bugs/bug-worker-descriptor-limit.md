# A worker exited if it had to start or signal an executor under EMFILE

**Found by** a review of open reports (a model).

**Cause.** A launch needs a socket pair and two memory files. Before a signal, psutil opens `/proc` to rule out a reused
process id. Either `OSError` ended the executor pool.

**Fix.** A failed launch closes its descriptors and leaves the slot empty. An attempt that cannot get an executor fails like one
without storage, so it is retried until the stall timeout. A signal goes through `os.kill` while the executor's socket is open:
the fork server closes its end right after it has reaped the process.

A restart of the fork server that failed with EMFILE left a closed socket, on which the next request raised EBADF. That request now
repeats the restart. Clearing the read cache ignores EMFILE too, because every request and attempt states the cache's generation.

A new executor whose `/proc` entry cannot be opened counted as one that had not started, and several in a row ended the worker.
Its handle now waits for a free descriptor.

**Cost.** Not measured. **Test.** `tests/worker/test_descriptor_limit.py`, also with a real worker's `RLIMIT_NOFILE`.
