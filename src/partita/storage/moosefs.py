"""Refuses a MooseFS whose servers acknowledge writes without syncing them, and times the syncs of its master."""

import logging
import os
import socket
import struct
import time
import timeit
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from partita.files.posix.file_systems import Mount, find_mount, read_mount_table
from partita.model.errors import UsageError
from partita.storage import layout
from partita.storage.interface import Storage, translate_storage_errors

ACCEPTANCE_NAME = ".accept-data-loss"
"""A file of this name in the storage directory, or in a directory above it, disables the check."""
APPEND_PROGRAM = "mfsappendchunks"
_GET_CONFIG, _LIST_CHUNKSERVERS = 80, 500
"""Requests that need no session. The type of an answer is that of its request plus 1."""
_HEADER = struct.Struct(">II")
_CHUNKSERVER = struct.Struct(">BB2x4sH59x")
"""The flags, major version, address and port in a record of MooseFS 3."""
_DISCONNECTED_FLAG = 1
_TIMEOUT_SECONDS = 3
_MAX_THREAD_COUNT = 64
_MAX_SAMPLE_COUNT = 32
_MAX_SAMPLING_SECONDS = 0.3

_Address = tuple[str, int]
_logger = logging.getLogger(__name__)


@translate_storage_errors()
def check_durability(storage: Storage) -> None:
    """Raises UsageError if storage is on such a MooseFS. A server that does not answer reports nothing."""
    directory = Path(storage.get_real_path(""))
    if (mount := _find_checked_mount(directory)) is None:
        return
    if (master := _find_master(directory)) is None:
        raise UsageError(
            f"cannot check that the MooseFS at {mount.mount_point} syncs its writes, because the option fsname hides "
            f"its master from this user. Mount it without that option, or create the file {ACCEPTANCE_NAME} in the "
            "root of the mount to skip the check."
        )
    with ThreadPoolExecutor(_MAX_THREAD_COUNT) as pool:
        checks = [pool.submit(_check_setting, "master", master, "CHANGELOG_SAVE_MODE", "2")]
        for address in _list_chunkservers(master):
            checks.append(pool.submit(_check_setting, "chunkserver", address, "HDD_FSYNC_BEFORE_CLOSE", "1"))
    if problems := [problem for check in checks if (problem := check.result())]:
        others = f" ({len(problems)} servers in all)" if len(problems) > 2 else ""
        raise UsageError(
            f"this MooseFS can lose committed output at a power loss: {'; '.join(problems[:2])}{others}. "
            "Change the settings as docs/operations/file-systems.md describes. To accept the loss instead, create the "
            f"file {ACCEPTANCE_NAME} in the root of the mount."
        )


@translate_storage_errors()
def measure_change_seconds(storage: Storage) -> float | None:
    """Returns the time for which one change blocks the master, or None unless check_durability covers it.

    A queue at the master can only raise the result, because the round trip is that of the fastest query.
    """
    if _find_checked_mount(Path(storage.get_real_path(""))) is None:
        return None
    query_seconds, change_seconds = [], []
    descriptor = os.open(storage.resolve_path(layout.SCRATCH_DIRECTORY), os.O_RDONLY)
    deadline = time.monotonic() + _MAX_SAMPLING_SECONDS
    try:
        for _ in range(_MAX_SAMPLE_COUNT):
            query_seconds.append(timeit.timeit(lambda: os.fstatvfs(descriptor), number=1))
            change_seconds.append(timeit.timeit(lambda: os.utime(descriptor), number=1))
            if time.monotonic() > deadline:
                break
    finally:
        os.close(descriptor)
    return max(sorted(change_seconds)[len(change_seconds) // 4] - min(query_seconds), 0)


def _find_checked_mount(directory: Path) -> Mount | None:
    mount = find_mount(directory, read_mount_table())
    if mount is None or not mount.is_moosefs():
        return None
    directories = (directory, *directory.parents, Path(mount.find_moosefs_root() or directory))
    return None if any((parent / ACCEPTANCE_NAME).exists() for parent in directories) else mount


def _find_master(directory: Path) -> _Address | None:
    """A mount with its own fsname names the master only in its virtual file .params, which only root can read."""
    mount = find_mount(directory, read_mount_table())
    if mount is None or not mount.is_moosefs():
        return None
    host, _, port = mount.source.removeprefix("mfs#").partition("/")[0].rpartition(":")
    if not (mount.has_moosefs_name and port.isdigit()):
        try:
            lines = Path(mount.find_moosefs_root() or mount.mount_point, ".params").read_text().splitlines()
        except (FileNotFoundError, PermissionError):
            return None
        parameters = dict(line.partition(": ")[::2] for line in lines)
        host, port = parameters.get("mfsmaster", ""), parameters.get("mfsport", "")
    return (host, int(port)) if port.isdigit() else None


def _list_chunkservers(master: _Address) -> list[_Address]:
    with suppress(OSError, struct.error):  # The check of the master logs that it does not answer.
        records = _CHUNKSERVER.iter_unpack(_send_request(master, _LIST_CHUNKSERVERS, b""))
        return [
            (socket.inet_ntoa(address), port)
            for flags, version, address, port in records
            if version == 3 and not flags & _DISCONNECTED_FLAG
        ]
    return []


def _check_setting(role: str, address: _Address, name: str, expected: str) -> str | None:
    """Returns the problem. A setting that is absent from the configuration is empty, and its default does not sync."""
    server = f"the {role} {address[0]}:{address[1]}"
    try:
        answer = _send_request(address, _GET_CONFIG, struct.pack(">IB", 0, len(name)) + name.encode())
    except (OSError, struct.error) as error:
        _logger.warning("cannot read a MooseFS setting", extra={"server": server, "reason": str(error)})
        return None
    value = answer[5:].decode(errors="replace").partition("#")[0].strip()  # After the message id and the length.
    return None if value == expected else f"{server} has {name} = {value or 'the default'} instead of {expected}"


def _send_request(address: _Address, request_type: int, body: bytes) -> bytes:
    with socket.create_connection(address, _TIMEOUT_SECONDS) as connection, connection.makefile("rb") as stream:
        connection.sendall(_HEADER.pack(request_type, len(body)) + body)
        for _ in range(_TIMEOUT_SECONDS + 1):  # A server sends an empty message each second while it is idle.
            answer_type, length = _HEADER.unpack(stream.read(_HEADER.size))
            if answer_type == request_type + 1:
                return stream.read(length)
    raise TimeoutError(f"no answer to request {request_type}")
