"""Frees the space of removed files at once on MooseFS, and limits the load that a process's removals put on a mount.

A MooseFS mount holds each file for 11 minutes after its last close, and a removed file keeps its chunks while any mount
holds it. A truncation frees them at once. See journal/cleanup.md.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from partita.files.posix.revalidation import revalidate_descriptor
from partita.storage.close_pacing import CloseBudget

MIN_TRUNCATED_BYTES = 1 << 20
_MAX_REMOVAL_COUNT = 4
"""Of the mount's ten threads. The others serve the driver's jobs and its activity record."""

truncation_budget = CloseBudget()
"""Further files are only unlinked. Holding them would concentrate their closes at the exit of gc."""
_removal_semaphore = threading.Semaphore(_MAX_REMOVAL_COUNT)
_queue_lock = threading.Lock()


@contextmanager
def admit_removal() -> Iterator[None]:
    with _queue_lock:  # Without it, a thread would reacquire the semaphore before any waiting thread wakes.
        _removal_semaphore.acquire()
    try:
        yield
    finally:
        _removal_semaphore.release()


def truncate_if_unlinked(descriptor: int) -> None:
    """Truncate the file if the file service reports no link. It refuses a new link to such a file, so that is final.

    A cached link count proves nothing, because another mount may have linked the file since.
    """
    with suppress(OSError):  # The file service then frees the space later.
        if revalidate_descriptor(descriptor) and os.fstat(descriptor).st_nlink == 0:
            os.ftruncate(descriptor, 0)
