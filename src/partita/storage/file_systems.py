"""Finds the type of the file system that holds a path."""

import functools
import os
import re
from pathlib import Path

_OCTAL_ESCAPE = re.compile(rb"\\([0-7]{3})")
_LOCAL_FILE_SYSTEMS = frozenset({"btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs"})


def is_on_network_mount(path: str) -> bool:
    """An unknown file system counts as a network mount. The result is that of the parent directory, and is cached."""
    return _is_network_directory(os.path.dirname(path))


@functools.lru_cache(maxsize=1024)
def _is_network_directory(directory: str) -> bool:
    return is_network_mounted(directory)


def is_network_mounted(directory: str) -> bool:
    """Not cached. It also holds for a mount whose calls fail."""
    return find_file_system(Path(directory).resolve(), read_mount_table()) not in _LOCAL_FILE_SYSTEMS


def read_mount_table() -> bytes:
    return Path("/proc/self/mounts").read_bytes()


def find_file_system(path: Path, mount_table: bytes) -> str | None:
    """Returns the type of the innermost mount that contains path."""
    file_systems = {}
    for line in mount_table.splitlines():
        _, mount_point, file_system, *_ = line.split(b" ")
        mount_point = _OCTAL_ESCAPE.sub(lambda match: bytes([int(match[1], 8)]), mount_point)
        file_systems[os.fsdecode(mount_point)] = os.fsdecode(file_system)
    return next((file_systems[parent] for parent in map(str, (path, *path.parents)) if parent in file_systems), None)
