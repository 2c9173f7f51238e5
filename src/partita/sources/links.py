"""Resolves the symbolic links in paths that a job does not read, and whose mount may therefore fail or hang."""

import functools
import os
import threading
import time
from collections import Counter
from collections.abc import Collection, Sequence
from contextlib import suppress

from partita.storage.real_paths import resolve_real_path

_STALL_TIMEOUT_SECONDS = 10.0
_MIN_LISTED_PATH_COUNT = 64
"""With fewer paths in a directory, each gets an lstat, since the directory may have many other entries."""


def resolve_reachable_paths(path_groups: Sequence[Collection[str]]) -> dict[str, str]:
    """Returns the real path of each path that can be resolved. A system call that hangs blocks only its own group."""
    real_paths: dict[str, str] = {}
    progress_time = time.monotonic()
    path_counts = Counter(os.path.dirname(path) for paths in path_groups for path in paths)
    listing_locks = {path: threading.Lock() for path, count in path_counts.items() if count >= _MIN_LISTED_PATH_COUNT}

    @functools.cache
    def list_link_names(directory: str) -> set[str]:
        nonlocal progress_time
        names = set()
        with suppress(OSError), os.scandir(directory) as entries:
            for entry in entries:
                progress_time = time.monotonic()
                if entry.is_symlink():
                    names.add(entry.name)
        return names

    def is_link(directory: str, name: str) -> bool:
        if directory not in listing_locks:
            return os.path.islink(os.path.join(directory, name))
        with listing_locks[directory]:  # functools.cache does not merge concurrent calls.
            return name in list_link_names(directory)

    def resolve_paths(paths: Collection[str]) -> None:
        nonlocal progress_time
        for path in paths:
            progress_time = time.monotonic()
            directory, name = os.path.split(path)
            with suppress(OSError):
                real_path = os.path.join(resolve_directory(directory), name)
                real_paths[path] = resolve_real_path(real_path) if is_link(directory, name) else real_path

    resolve_directory = functools.cache(resolve_real_path)
    threads = [threading.Thread(target=resolve_paths, args=(paths,), daemon=True) for paths in path_groups]
    for thread in threads:
        thread.start()
    for thread in threads:
        while thread.is_alive():
            previous_time = progress_time
            thread.join(_STALL_TIMEOUT_SECONDS)
            if thread.is_alive() and progress_time == previous_time:
                return real_paths.copy()
    return real_paths
