"""Frees the space of removed files at once on MooseFS, and limits the load that a process's removals put on a mount.

A MooseFS mount holds each file for 11 minutes after its last close, and a removed file keeps its chunks while any mount
holds it. A truncation frees them at once. See journal/cleanup.md.
"""

import os
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from partita.files.posix.revalidation import revalidate_descriptor

MIN_TRUNCATED_BYTES = 1 << 20
_MAX_OPEN_COUNT = 2000
"""In one report interval. The master later logs the release of all these files without serving requests."""
_REPORT_INTERVAL_SECONDS = 61.0
_MAX_REMOVAL_COUNT = 4
"""Of the mount's ten threads. The others serve the driver's jobs and its activity record."""

_open_times: deque[float] = deque(maxlen=_MAX_OPEN_COUNT)
_open_times_lock = threading.Lock()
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


def try_reserve_open() -> bool:
    """Return False if this process has opened _MAX_OPEN_COUNT files for truncation within the report interval."""
    with _open_times_lock:
        now = time.monotonic()
        if len(_open_times) == _open_times.maxlen and now - _open_times[0] < _REPORT_INTERVAL_SECONDS:
            return False
        _open_times.append(now)
        return True


def truncate_if_unlinked(descriptor: int) -> None:
    """Truncate the file if the file service reports no link. It refuses a new link to such a file, so that is final.

    A cached link count proves nothing, because another mount may have linked the file since.
    """
    with suppress(OSError):  # The file service then frees the space later.
        if revalidate_descriptor(descriptor) and os.fstat(descriptor).st_nlink == 0:
            os.ftruncate(descriptor, 0)
