"""The local directory that holds one worker's read cache and the spill files of its executors."""

import contextlib
import fcntl
import os
import shutil
import stat
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

_CACHE_RETENTION_SECONDS = 1800
_CACHE_DISK_SHARE = 0.5
"""Of the space that nothing else uses, so the cache shrinks as spill files grow."""
_PREFIX = "partita-spill-"
_MIN_ABANDONED_SECONDS = 60
"""Protects a directory without _LOCK_MARKER_NAME, which another worker may have created but not locked."""
_LOCK_MARKER_NAME = "was-locked"


@contextlib.contextmanager
def create_spill_root(parent: Path) -> Iterator[Path]:
    """Creates a private, locked directory, and removes those that workers left when they were killed."""
    for path in parent.glob(f"{_PREFIX}*"):
        # The directory is locked by a running worker, belongs to another user or has just been removed.
        with contextlib.suppress(OSError), _lock_directory(path):
            if (path / _LOCK_MARKER_NAME).exists() or time.time() - path.stat().st_mtime > _MIN_ABANDONED_SECONDS:
                shutil.rmtree(path)
    with (
        tempfile.TemporaryDirectory(prefix=_PREFIX, dir=parent, ignore_cleanup_errors=True) as name,
        _lock_directory(Path(name), wait=True),
    ):
        with contextlib.suppress(OSError):  # The disk may be full.
            Path(name, _LOCK_MARKER_NAME).touch(0o600)
        yield Path(name)


def create_spill_directory(directory: Path) -> None:
    """Also creates its parent, the spill root, which a cleaner of temporary files may have removed."""
    with contextlib.suppress(FileExistsError):
        directory.parent.mkdir(0o700)
    status = directory.parent.lstat()
    if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.geteuid():
        raise PermissionError(f"{directory.parent} is not a directory of the worker's user")
    directory.mkdir(exist_ok=True)


def get_cache_directory(spill_root: Path, generation: int) -> Path:
    """Each clearing of the cache begins a generation, so a read that began earlier cannot add an entry."""
    return spill_root / f"read-cache-{generation}"


def replace_read_cache(spill_root: Path, generation: int) -> None:
    for path in list(spill_root.glob("read-cache-*")):
        with contextlib.suppress(OSError):
            path = path.rename(spill_root / f"removed-{path.name}")
        shutil.rmtree(path, ignore_errors=True)
    with contextlib.suppress(OSError):  # Without the directory, every read is a miss.
        get_cache_directory(spill_root, generation).mkdir(0o700)


def trim_read_cache(directory: Path, limit_bytes: int) -> None:
    """Removes the entries that were written first. An executor that has one open is not affected."""
    with contextlib.suppress(OSError), os.scandir(directory) as iterator:
        entries = sorted((entry.stat().st_mtime, entry.stat().st_blocks * 512, entry.path) for entry in iterator)
        total_bytes = sum(size_bytes for _, size_bytes, _ in entries)
        max_bytes = min(limit_bytes, _CACHE_DISK_SHARE * (shutil.disk_usage(directory).free + total_bytes))
        for modified_at, size_bytes, path in entries:
            if total_bytes <= max_bytes and time.time() - modified_at < _CACHE_RETENTION_SECONDS:
                break
            os.unlink(path)
            total_bytes -= size_bytes


@contextlib.contextmanager
def _lock_directory(path: Path, wait: bool = False) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX if wait else fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)
