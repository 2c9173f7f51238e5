"""The stored form of a record, and the one primitive that safety rests on: exclusive create of a complete record."""

import base64
import errno
import math
import posixpath
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, TypeVar

import msgspec
import xxhash

from partita.model import thresholds
from partita.model.errors import CorruptRecordError, FormatVersionError, StorageUnavailableError
from partita.model.job import FORMAT_VERSION
from partita.storage.blocked_writes import BlockedWriteError
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.interface import NO_SYMLINK_ERRNOS, Storage, read_if_present, translate_storage_errors
from partita.storage.layout import EPOCHS_DIRECTORY, TEMPORARY_SUFFIX

Value = TypeVar("Value")
NO_SPACE_ERRNOS = (errno.ENOSPC, errno.EDQUOT)
_MAGIC = b"partita"
_ZLIB_HEADER = b"\x78\x01"
LOSS_ERRNOS = (errno.EIO, errno.ENXIO, errno.ESTALE, errno.EBADF, errno.EBADMSG, errno.EUCLEAN)
_UNREADABLE_AFTER_READ_COUNT = 3
_MAX_INLINE_BYTES = 4080
_MAX_COMPRESSIBLE_BYTES = 8 * _MAX_INLINE_BYTES
_COMPRESSED_PREFIX = b"zlib "
"""Of an inline record whose content follows in Base85."""
_NO_INLINE_ERRNOS = (errno.ENAMETOOLONG, *NO_SYMLINK_ERRNOS)
"""An NFS server on XFS allows 1,024 bytes."""
RECOMPUTABLE_RECORD_ERRORS = (CorruptRecordError, FormatVersionError)
"""The checksum does not cover the version, so an unknown version may be damage too."""


def frame_payload(payload: bytes) -> bytes:
    """Prefix the line "partita VERSION CHECKSUM"."""
    return b"%s %d %s\n%s" % (_MAGIC, FORMAT_VERSION, xxhash.xxh3_64_hexdigest(payload).encode(), payload)


def unframe_payload(path: str, data: bytes) -> bytes:
    header, _, payload = data.partition(b"\n")
    fields = header.split(b" ")
    if len(fields) != 3 or fields[0] != _MAGIC or not fields[1].isdigit():
        raise CorruptRecordError(path, "the header line is missing")
    check_format_version(path, int(fields[1]))
    if fields[2] != xxhash.xxh3_64_hexdigest(payload).encode():
        raise CorruptRecordError(path, "the checksum does not match")
    return payload


def check_format_version(path: str, version: int) -> None:
    if not 1 <= version <= FORMAT_VERSION:
        raise FormatVersionError(
            f"{path} has format version {version}, but this Partita reads versions 1 to {FORMAT_VERSION}. "
            "Use the Partita version that wrote it."
        )


def encode_record(record: object) -> bytes:
    payload = msgspec.json.encode(record)
    if len(payload) > thresholds.MAX_PLAIN_RECORD_BYTES:
        payload = zlib.compress(payload, 1)
    return frame_payload(payload)


def decode_record(path: str, data: bytes, record_type: type[Value] | Any) -> Value:
    """record_type is a class or a union of tagged classes."""
    if (payload := unframe_payload(path, data)).startswith(_ZLIB_HEADER):
        payload = zlib.decompress(payload)
    try:
        record: Value = msgspec.json.decode(payload, type=record_type)
    except msgspec.DecodeError as error:
        raise CorruptRecordError(path, str(error)) from error
    return record


def create_exclusively(
    storage: Storage,
    path: str,
    data: bytes,
    crash_points: tuple[CrashPoint, CrashPoint] | None = None,
    *,
    is_secret: bool = False,
    read_winner: Callable[[Storage, str], bytes | None] = read_if_present,
) -> bytes:
    """Compete for path and return the durable content of the winner, which is data if this call won.

    An OSError means that the outcome is unknown. crash_points are reached before and after the link.
    """
    directory_path, name = posixpath.split(path)
    temporary_name = f"{name}.{storage.generate_token()}{TEMPORARY_SUFFIX}"
    with storage.open_directory(directory_path) as directory:
        with remove_after_error(directory, temporary_name):
            directory.write_file(temporary_name, data, is_secret=is_secret)
        if crash_points:
            reach_crash_point(crash_points[0])
        link_error = OSError(errno.EIO, "the record is absent after a successful link", path)
        try:
            directory.link(temporary_name, name)
        except OSError as error:
            # A resent link reports EEXIST for its own effect, and EIO can follow success, so only the content decides.
            link_error = error
        if crash_points:
            reach_crash_point(crash_points[1])
        winner = read_winner(directory, name)
        if winner is None:
            with remove_after_error(directory, temporary_name):
                raise link_error
        directory.sync_directory("")
        with suppress(OSError):  # Cleanup removes a temporary name that stays behind.
            directory.remove_file(temporary_name)
    return winner


def try_create_inline(
    storage: Storage, path: str, data: bytes, crash_points: tuple[CrashPoint, CrashPoint]
) -> bytes | None:
    """Like create_exclusively, in two operations of a network mount instead of eleven. See Storage.read_record.

    Return None on a local file system, and if a symbolic link cannot hold data.
    """
    if not storage.may_cache_entries() or (content := _encode_inline(data)) is None:
        return None
    directory_path, name = posixpath.split(path)
    with storage.open_directory(directory_path) as directory:
        reach_crash_point(crash_points[0])
        try:
            directory.create_inline_record(name, content)
        except OSError as error:
            if error.errno in _NO_INLINE_ERRNOS:
                return None
            if (winner := read_task_content(directory, name)) is None:
                raise
            data = winner
        reach_crash_point(crash_points[1])
        directory.sync_directory("")
    return data


def _encode_inline(data: bytes) -> bytes | None:
    if len(data) <= _MAX_INLINE_BYTES and b"\0" not in data:
        return data
    if len(data) > _MAX_COMPRESSIBLE_BYTES or 5 * len(compressed := zlib.compress(data)) > 4 * _MAX_INLINE_BYTES:
        return None
    content = _COMPRESSED_PREFIX + base64.b85encode(compressed)
    return content if len(content) <= _MAX_INLINE_BYTES else None


def read_task_content(directory: Storage, name: str) -> bytes | None:
    """Like read_recomputable_record, for a record that may be inline."""
    return read_unless_lost(directory, lambda: decode_inline(directory.read_record(name)))


def decode_inline(content: bytes) -> bytes:
    if content.startswith(_COMPRESSED_PREFIX):
        with suppress(ValueError, zlib.error):  # The content then has no valid header.
            return zlib.decompress(base64.b85decode(content.removeprefix(_COMPRESSED_PREFIX)))
    return content


def read_recomputable_record(directory: Storage, name: str, offset: int = 0) -> bytes | None:
    """Like read_if_present, but a record that stays unreadable is returned as empty, so corrupt."""
    return read_unless_lost(directory, lambda: directory.read_file(name, offset))


def read_unless_lost(
    directory: Storage,
    read_file: Callable[[], bytes],
    conclusive_seconds: float = math.inf,
    probe: Callable[[], object] | None = None,
) -> bytes | None:
    """Return None if the file is absent, and no bytes if it stays unreadable while writes to directory succeed.

    probe replaces the writes.
    """

    def read_unless_absent() -> bytes | None:
        with suppress(FileNotFoundError):
            return read_file()
        return None

    result = repeat_unless_lost(read_unless_absent, probe or partial(probe_write, directory), conclusive_seconds)
    return b"" if isinstance(result, OSError) else result


def repeat_unless_lost(
    read_file: Callable[[], Value], probe: Callable[[], object], conclusive_seconds: float = math.inf
) -> Value | OSError:
    """Return the last error if read_file keeps failing while probe, which must fail or block in an outage, succeeds.

    A file service gives the same errors for a file whose blocks are lost and during an outage. A repeated read that
    blocks for conclusive_seconds is the last. The first never is: one that began in an outage can fail after its end.
    """
    for read_index in range(_UNREADABLE_AFTER_READ_COUNT):
        started_at = time.monotonic()
        try:
            return read_file()
        except OSError as error:
            if error.errno not in LOSS_ERRNOS:
                raise
            last_error = error
        read_seconds = time.monotonic() - started_at
        probe()
        if read_index > 0 and read_seconds >= conclusive_seconds:
            break
    return last_error


def probe_write(directory: Storage) -> None:
    name = f"probe.{directory.generate_token()}{TEMPORARY_SUFFIX}"
    with remove_after_error(directory, name):
        directory.write_file(name, _MAGIC)
    directory.remove_file(name)


@contextmanager
def skip_inaccessible_job(storage: Storage, job_id: str, messages: list[str]) -> Iterator[None]:
    """Append the error of a forbidden or lost record to messages, so that one job does not end a loop over all jobs."""
    try:
        yield
    except StorageUnavailableError as error:
        if isinstance(error.__cause__, OSError) and error.__cause__.errno in LOSS_ERRNOS:
            with translate_storage_errors(), storage.open_directory(EPOCHS_DIRECTORY) as directory:
                probe_write(directory)  # An outage fails this call too.
        elif not isinstance(error.__cause__, PermissionError):
            raise
        messages.append(f"job {job_id} was skipped: {error.__cause__}")


def replace_file(storage: Storage, path: str, data: bytes) -> None:
    """Replace a file atomically. Only for reports and logs, on which no guarantee depends."""
    temporary_path = f"{path}.{storage.generate_token()}{TEMPORARY_SUFFIX}"
    with remove_after_error(storage, temporary_path):
        storage.write_file(temporary_path, data)
        storage.rename(temporary_path, path)


@contextmanager
def remove_after_error(storage: Storage, temporary_path: str) -> Iterator[None]:
    """On full storage, each repetition of a write would otherwise leave a file. An outage would fail the removal."""
    try:
        yield
    except OSError as error:
        if error.errno in NO_SPACE_ERRNOS and not isinstance(error, BlockedWriteError):
            with suppress(OSError):
                storage.remove_file(temporary_path)
        raise
