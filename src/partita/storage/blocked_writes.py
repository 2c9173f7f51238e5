"""Gives up a write that a full MooseFS would block for two minutes, for the callers that can do without it."""

import errno
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager, suppress
from contextvars import ContextVar

from partita.storage.layout import RESERVE_DIRECTORY
from partita.storage.write_slots import MIN_AVAILABLE_FRACTION

_MIN_AVAILABLE_BYTES = 1 << 30
_CHECK_SECONDS = 3.0
FAILOVER_SECONDS = 15.0
"""MooseFS stalls writes for up to 10 s when one chunkserver fails."""
_MAX_WRITE_SECONDS = FAILOVER_SECONDS
_min_wait_seconds = ContextVar[float | None]("min_wait_seconds", default=None)


class BlockedWriteError(OSError):
    """The write continues, and removes its file. A removal by the caller would block, with the directory's lock."""


@contextmanager
def limit_blocked_writes(is_enabled: bool = True, min_wait_seconds: float = 0.0) -> Iterator[None]:
    """In this thread, PosixStorage.write_file may raise BlockedWriteError, with ENOSPC, after min_wait_seconds.

    Also usable as a decorator.
    """
    token = _min_wait_seconds.set(min_wait_seconds if is_enabled else None)
    try:
        yield
    finally:
        _min_wait_seconds.reset(token)


def is_write_limited() -> bool:
    return _min_wait_seconds.get() is not None


def is_nearly_full(directory: str) -> bool:
    """A full MooseFS still reports up to 64 MiB for each chunkserver, and one without any has the size 0."""
    usage = shutil.disk_usage(directory)
    return bool(usage.total) and usage.free < max(usage.total * MIN_AVAILABLE_FRACTION, _MIN_AVAILABLE_BYTES)


def wait_for_write(write: Future[None], storage_directory: str, read_file: Callable[[str], object]) -> bool:
    """Returns False if the write blocks on nearly full storage, or for long while reads work, as beyond a quota."""
    started_at, min_wait_seconds = time.monotonic(), _min_wait_seconds.get() or 0.0
    while wait([write], _CHECK_SECONDS).not_done:
        with suppress(OSError):
            if time.monotonic() - started_at >= min_wait_seconds and is_nearly_full(storage_directory):
                return write.done()
            if (read_at := time.monotonic()) - started_at >= _MAX_WRITE_SECONDS:
                read_file(f"{RESERVE_DIRECTORY}/published")
                if time.monotonic() - read_at < _CHECK_SECONDS / 3 and wait([write], _CHECK_SECONDS / 3).not_done:
                    return False
    return True


def write_unless_blocked(
    write_file: Callable[[], None], finish: Callable[[bool], None], wait_until_done: Callable[[Future[None]], bool]
) -> None:
    """Calls write_file and then finish in a thread. The argument of finish is whether this call has given up."""
    write, is_abandoned = Future[None](), Future[bool]()

    def write_and_finish() -> None:
        try:
            write_file()
            write.set_result(None)
        except BaseException as error:
            write.set_exception(error)
        finish(is_abandoned.result())

    threading.Thread(target=write_and_finish, daemon=True).start()
    is_done = False
    try:
        is_done = wait_until_done(write)
    finally:
        is_abandoned.set_result(not is_done)
    if not is_done:
        raise BlockedWriteError(errno.ENOSPC, f"{os.strerror(errno.ENOSPC)}: a write has not returned")
    write.result()
