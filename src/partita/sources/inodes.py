"""Detects by its inode number that an input file was replaced by one with equal size and modification time."""

import functools
import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from partita.model.plan import FileStatus
from partita.storage.file_systems import Mount, find_mount, is_on_same_mount, read_mount_table
from partita.storage.interface import translate_storage_errors


def is_replaced(path: str, inode: int, expected_inode: int, directory_inode: int, storage_path: str) -> bool:
    """False unless this process numbers the inodes of path as the submitter did, who saw directory_inode as its parent.

    An expected_inode or directory_inode of 0 is unknown. Only differing inode numbers cost a system call.
    """
    if expected_inode in (0, inode) or not directory_inode:
        return False
    mount = _find_directory_mount(directory := os.path.dirname(path))
    if not (mount and mount.has_stable_inodes):
        return False
    if mount.is_local and not is_on_same_mount(path, storage_path):  # Each machine may have its own copy.
        return False
    status = os.stat(directory)
    return status.st_ino == directory_inode and status.st_dev == os.stat(path).st_dev


def get_directory_inode(path: str, directories: Mapping[str, FileStatus]) -> int:
    """Returns the inode number of the parent of path in directories, which come from InputFile.directories, or 0."""
    directory = os.path.dirname(path)
    status = directories.get(directory) or directories.get(str(Path(directory)))
    return status.inode if status else 0


@translate_storage_errors()
def read_directory_inode(path: str) -> int:
    """Returns the inode number of the parent of path, or 0 if that is missing."""
    with suppress(FileNotFoundError):
        return os.stat(os.path.dirname(path)).st_ino
    return 0


@functools.lru_cache(maxsize=1024)
def _find_directory_mount(directory: str) -> Mount | None:
    return find_mount(Path(directory).resolve(), read_mount_table())
