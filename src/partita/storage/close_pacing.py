"""Limits the number of files that a process closes on MooseFS within one report interval of its mount.

Eleven minutes after their last close, a mount reports the files of one interval together. A durable master logs each,
and serves no request meanwhile. Its clients disconnect after 10 s. See journal/cleanup.md.
"""

import os
import resource
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from partita.files.posix.file_systems import cache_mount_test, is_fuse_directory, is_moosefs_device
from partita.storage.interface import Item, Result

REPORT_INTERVAL_SECONDS = 61.0
MAX_CLOSE_COUNT = 2000
"""In one interval. The slowest measured master needs 4.4 s for them."""
_MAX_HELD_COUNT = 30_000


class CloseBudget:
    def __init__(self, max_count: int = MAX_CLOSE_COUNT) -> None:
        self._times: deque[float] = deque(maxlen=max_count)
        self._lock = threading.Lock()

    def try_reserve(self) -> bool:
        """Return False if max_count calls have succeeded within the last interval."""
        with self._lock:
            now = time.monotonic()
            if len(self._times) == self._times.maxlen and now - self._times[0] < REPORT_INTERVAL_SECONDS:
                return False
            self._times.append(now)
            return True

    def reserve(self) -> None:
        while not self.try_reserve():
            time.sleep(REPORT_INTERVAL_SECONDS / 200)


class DeferredCloser:
    """Keeps the files beyond the budget open, and closes them in later intervals. Its callers never wait."""

    def __init__(self, budget: CloseBudget, max_held_fraction: float = 1 / 4) -> None:
        """max_held_fraction is a share of the process's descriptor limit."""
        self._budget = budget
        self._max_held_fraction = max_held_fraction
        self._descriptors: dict[str, int] = {}
        self._lock = threading.Lock()

    def close_file(self, path: str, descriptor: int) -> None:
        """descriptor must be read-only."""
        max_held_count = min(_MAX_HELD_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[0] * self._max_held_fraction)
        with self._lock:
            can_hold = path not in self._descriptors and len(self._descriptors) < max_held_count
            if can_hold and not self._budget.try_reserve():
                if not self._descriptors:
                    threading.Thread(target=self._close_held_files, daemon=True).start()
                self._descriptors[path] = descriptor
                return
        os.close(descriptor)

    def _close_held_files(self) -> None:
        has_files = True
        while has_files:
            self._budget.reserve()
            with self._lock:
                descriptor = self._descriptors.pop(next(iter(self._descriptors)))
                has_files = bool(self._descriptors)
            with suppress(OSError):
                os.close(descriptor)


deferred_closer = DeferredCloser(CloseBudget())
_task_closer = DeferredCloser(CloseBudget(max(MAX_CLOSE_COUNT // len(os.sched_getaffinity(0)), 1)), 1 / 16)
"""By default, a worker has one executor for each core, and they share its mount.

The exchange readers of a later task may use three quarters of the descriptors.
"""


def defer_task_close(job_directory: Path, path: str, descriptor: int) -> None:
    """May keep a duplicate of the read-only descriptor of a task's file open."""
    if is_on_moosefs(str(job_directory.parent)):
        _task_closer.close_file(str(job_directory / path), os.dup(descriptor))


@cache_mount_test
def is_on_moosefs(directory: str) -> bool:
    with suppress(OSError):  # As for the URL of an object store.
        return is_fuse_directory(directory) and is_moosefs_device(os.stat(directory).st_dev)
    return False


def pace_calls(function: Callable[[Item], Result], items: Sequence[Item], directory: str) -> Callable[[Item], Result]:
    """For a command that opens one file in directory for each item, and whose exit would close the held files."""
    if len(items) <= 2 * MAX_CLOSE_COUNT or not is_on_moosefs(directory):
        return function
    budget = CloseBudget(2 * MAX_CLOSE_COUNT)  # The command closes no other files meanwhile.

    def call_function(item: Item) -> Result:
        budget.reserve()
        return function(item)

    return call_function
