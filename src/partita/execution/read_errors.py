"""Names the files that a task cannot read, so that the scheduler can decide whether they are lost."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TypeVar

from partita.execution.exchange.format import CorruptDataError
from partita.model.assignment import BlockedRead, ByteRange
from partita.model.errors import IntermediateFileError, StorageUnavailableError, UnreadableFileError
from partita.storage.layout import STATE_DIRECTORY

_Result = TypeVar("_Result")
_MIN_BLOCKED_SECONDS = 5.0
_MIN_TIMEOUT_SECONDS = 10.0
_MAX_TIMEOUT_COUNT = 10
_running_reads: dict[object, tuple[str, ByteRange | None, float]] = {}


@contextmanager
def translate_read_errors(path: str, byte_range: ByteRange | None = None) -> Iterator[None]:
    try:
        yield
    except CorruptDataError as error:
        raise IntermediateFileError(path, str(error)) from error
    except OSError as error:
        if isinstance(error, PermissionError) and path.startswith(f"../{STATE_DIRECTORY}/"):
            # The driver runs as another user, so its own check would find the file intact.
            raise IntermediateFileError(path, "the worker's user may not read it") from error
        raise UnreadableFileError(path, error.strerror or str(error), byte_range) from error


@contextmanager
def track_read(path: str, byte_range: ByteRange | None = None) -> Iterator[None]:
    """Shows a read to list_blocked_reads while it runs. The block must do nothing but wait for storage."""
    key = object()
    _running_reads[key] = path, byte_range, time.monotonic()
    try:
        yield
    finally:
        del _running_reads[key]


def repeat_failed_read(path: str, read: Callable[[], _Result]) -> _Result:
    """Tracks the read, and repeats it after timeouts: another attempt would wait too, and then start from nothing.

    The first error need not be a timeout, because that of another read fails all reads of the descriptor.
    """
    with track_read(path):
        with suppress(StorageUnavailableError):
            return read()
        for _ in range(_MAX_TIMEOUT_COUNT):
            started_at = time.monotonic()
            try:
                return read()
            except StorageUnavailableError:
                if time.monotonic() - started_at < _MIN_TIMEOUT_SECONDS:
                    raise
        return read()


def list_blocked_reads() -> tuple[BlockedRead, ...]:
    """Returns the overdue reads of this process, the oldest first. May be called from any thread."""
    now = time.monotonic()
    return tuple(
        BlockedRead(path, byte_range, now - started_at)
        for path, byte_range, started_at in _running_reads.copy().values()
        if now - started_at >= _MIN_BLOCKED_SECONDS
    )
