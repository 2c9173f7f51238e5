"""Limits the concurrent writes of all processes on a FUSE mount, so that the mount can still remove files.

On a full MooseFS, a write occupies one of the mount's ten threads for two minutes before it fails. With all threads
occupied, the mount answers no unlink, so nothing frees space. The limit applies to a nearly full mount, and always to
that of a cluster's driver, because storage can become full while the writes run. A slot is a name in the abstract
socket namespace, which the kernel releases when its process exits. The name includes a period of time, and a thread of
the holder binds that of the next period, so the slot of a paused process expires.
"""

import _thread
import errno
import functools
import math
import os
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress

from partita.files.posix.file_systems import is_fuse_directory, is_moosefs_device

_SLOT_COUNT = 8
_APPENDING_SLOT_COUNT = 6
"""The other slots let records pass the files of tasks."""
MIN_AVAILABLE_FRACTION = 0.02
"""A full MooseFS still reports up to 64 MiB for each chunkserver."""
_MAX_WAIT_SECONDS = 20.0
_POLL_SECONDS = 0.005
_SPACE_CHECK_SECONDS = 1.0
_PERIOD_SECONDS = 4.0


@contextmanager
def hold_write_slot(storage_directory: str, descriptor: int, *, is_appending: bool) -> Iterator[None]:
    """With is_appending, the wait for a slot has no timeout, because a close would block on the earlier data.

    Otherwise it raises ENOSPC after _MAX_WAIT_SECONDS on nearly full storage, and an overwrite does not wait.
    """
    is_limited = is_fuse_directory(storage_directory)
    with _acquire_slot(storage_directory, descriptor, is_appending) if is_limited else nullcontext():
        yield


def mark_driver_mount(storage_directory: str, marker: socket.socket) -> None:
    """On MooseFS, the limit applies regardless of free space until marker, a Unix datagram socket, is closed."""
    with suppress(OSError):  # The driver of another storage directory may have the name.
        if is_moosefs_device(device := _read_device(storage_directory)):
            marker.bind(_format_address(device, "driver"))


class _Slot:
    """Held while its names for the current and the next period are bound."""

    def __init__(self, device: int, index: int) -> None:
        self._device, self._index = device, index
        self._sockets: dict[int, socket.socket] = {}
        self._lock = threading.Lock()
        self._is_released = threading.Event()

    def try_bind_names(self) -> bool:
        period = int(time.monotonic() / _PERIOD_SECONDS)
        with self._lock:
            self._close_names(period)
            return not self._is_released.is_set() and self._try_bind_name(period) and self._try_bind_name(period + 1)

    def renew_until_released(self) -> None:
        while not self._is_released.wait(_PERIOD_SECONDS / 4):
            with suppress(OSError):
                self.try_bind_names()

    def close(self) -> None:
        with self._lock:
            self._is_released.set()
            self._close_names(math.inf)

    def _try_bind_name(self, period: int) -> bool:
        if period not in self._sockets:
            name = socket.socket(socket.AF_UNIX)
            try:
                name.bind(_format_address(self._device, f"{self._index}-{period}"))
            except OSError:
                name.close()
                return False
            self._sockets[period] = name
        return True

    def _close_names(self, end_period: float) -> None:
        for period in [period for period in self._sockets if period < end_period]:
            self._sockets.pop(period).close()


@contextmanager
def _acquire_slot(storage_directory: str, descriptor: int, is_appending: bool) -> Iterator[None]:
    device, slot_count = _read_device(storage_directory), _APPENDING_SLOT_COUNT if is_appending else _SLOT_COUNT
    started_at = next_check_at = time.monotonic()
    with ExitStack() as stack:
        while not _try_enter_slot(stack, device, slot_count):
            if (now := time.monotonic()) >= next_check_at:
                status = os.fstatvfs(descriptor)
                has_space = status.f_bavail > status.f_blocks * MIN_AVAILABLE_FRACTION
                if (has_space and not _has_driver(device)) or (not is_appending and os.fstat(descriptor).st_size):
                    break
                is_full = status.f_blocks and not has_space  # Without a connected data server, the size is 0.
                if is_full and not is_appending and now - started_at >= _MAX_WAIT_SECONDS:
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), storage_directory)
                next_check_at = time.monotonic() + _SPACE_CHECK_SECONDS
            time.sleep(_POLL_SECONDS)
        yield


def _try_enter_slot(stack: ExitStack, device: int, slot_count: int) -> bool:
    for index in reversed(range(slot_count)):
        if (slot := stack.enter_context(closing(_Slot(device, index)))).try_bind_names():
            with suppress(RuntimeError):  # The slot then expires. Thread.start could hang at a memory limit.
                _thread.start_new_thread(slot.renew_until_released, ())
            return True
        stack.close()
    return False


def _has_driver(device: int) -> bool:
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
        return not probe.connect_ex(_format_address(device, "driver"))


def _format_address(device: int, name: str) -> str:
    return f"\0partita-write-{device}-{name}"


@functools.lru_cache(maxsize=64)
def _read_device(directory: str) -> int:
    return os.stat(directory).st_dev
