"""Limits the concurrent writes of all processes on a nearly full FUSE mount, so that the mount answers other calls.

On a full MooseFS, a write occupies one of the mount's ten threads for two minutes before it fails. With all threads
occupied, the mount answers no unlink, so nothing frees space. A slot is a name in the abstract socket namespace, which
the kernel releases when its process exits.
"""

import errno
import functools
import os
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress

from partita.files.posix.file_systems import is_fuse_directory

SLOT_COUNT = 6
_MIN_AVAILABLE_FRACTION = 0.02
"""A full MooseFS still reports up to 64 MiB for each chunkserver."""
_MAX_WAIT_SECONDS = 20.0
_POLL_SECONDS = 0.005
_SPACE_CHECK_SECONDS = 1.0


@contextmanager
def hold_write_slot(storage_directory: str, descriptor: int, *, is_appending: bool) -> Iterator[None]:
    """Waits for a slot only while the file system of descriptor is nearly full.

    With is_appending the wait has no timeout, because a close would block on the earlier data. Otherwise it raises
    ENOSPC after _MAX_WAIT_SECONDS, and the overwrite of an allocated block does not wait.
    """
    is_limited = is_fuse_directory(storage_directory)
    with _acquire_slot(storage_directory, descriptor, is_appending) if is_limited else nullcontext():
        yield


@contextmanager
def _acquire_slot(storage_directory: str, descriptor: int, is_appending: bool) -> Iterator[None]:
    started_at = next_check_at = time.monotonic()
    with socket.socket(socket.AF_UNIX) as slot:
        while not _try_bind_slot(slot, _read_device(storage_directory)):
            if (now := time.monotonic()) >= next_check_at:
                status = os.fstatvfs(descriptor)
                has_space = status.f_bavail > status.f_blocks * _MIN_AVAILABLE_FRACTION
                if has_space or (not is_appending and os.fstat(descriptor).st_size):
                    break
                # Without a connected data server the size is 0, and ENOSPC would name a wrong cause.
                if status.f_blocks and not is_appending and now - started_at >= _MAX_WAIT_SECONDS:
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), storage_directory)
                next_check_at = time.monotonic() + _SPACE_CHECK_SECONDS
            time.sleep(_POLL_SECONDS)
        yield


def _try_bind_slot(slot: socket.socket, device: int) -> bool:
    for index in range(SLOT_COUNT):
        with suppress(OSError):
            slot.bind(f"\0partita-write-{device}-{index}")
            return True
    return False


@functools.lru_cache(maxsize=64)
def _read_device(directory: str) -> int:
    return os.stat(directory).st_dev
