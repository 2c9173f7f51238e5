"""The local directory that holds one worker's read cache and the spill files of its executors."""

import contextlib
import fcntl
import os
import select
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

_CACHE_RETENTION_SECONDS = 1800
_CACHE_DISK_SHARE = 0.5
"""Of the space that nothing else uses, so the cache shrinks as spill files grow."""
_PREFIX = "partita-spill-"
_MIN_ABANDONED_SECONDS = 60
"""Protects a directory that another worker has created but not yet locked."""


@contextlib.contextmanager
def create_spill_root(spill_root: Path) -> Iterator[None]:
    """Creates a private, locked directory, and removes those that workers left when they were killed."""
    for path in spill_root.parent.glob(f"{_PREFIX}*"):
        # The directory is locked by a running worker, belongs to another user or has just been removed.
        with contextlib.suppress(OSError), _lock_directory(path):
            if time.time() - path.stat().st_mtime > _MIN_ABANDONED_SECONDS:
                shutil.rmtree(path)
    with _lock_directory(spill_root, wait=True):
        try:
            yield
        finally:
            shutil.rmtree(spill_root, ignore_errors=True)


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


def main() -> None:
    """Maintains the directory until standard input closes. Each byte of that input clears the read cache."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    spill_root, cache_bytes, generation = Path(sys.argv[1]), int(sys.argv[2]), 0
    with create_spill_root(spill_root):
        replace_read_cache(spill_root, generation)
        while True:
            if not select.select([0], [], [], 1.0)[0]:
                trim_read_cache(get_cache_directory(spill_root, generation), cache_bytes)
            elif os.read(0, 1):
                replace_read_cache(spill_root, generation := generation + 1)
            else:
                return


if __name__ == "__main__":
    main()
