"""Identifies a directory, whatever link or mount its path passes through."""

import os
from collections.abc import Hashable
from pathlib import Path

from partita.files.posix.file_systems import find_mount, read_mount_table
from partita.files.posix.real_paths import OUTAGE_ERRNOS, resolve_real_path
from partita.model.paths import is_object_url


def read_inode_number(path: str) -> int | None:
    """All mounts of a file service show the same one. Returns None for an absent or inaccessible path, and a URL."""
    try:
        return os.stat(path).st_ino
    except OSError as error:
        if error.errno in OUTAGE_ERRNOS:
            raise
        return None


class DirectoryIdentifier:
    """Caches its results, so it serves one comparison. The methods raise OSError during an outage."""

    def __init__(self) -> None:
        self._identities: dict[str, Hashable] = {}
        self._file_systems: dict[int, Hashable] = {}

    def identify_ancestors(self, path: str) -> dict[Hashable, tuple[str, ...]]:
        """Maps the identity of path and of each of its ancestors to the names that lead from there to path."""
        names = resolve_real_path(path).rstrip("/").split("/")
        counts = range(3 if is_object_url(path) else 1, len(names) + 1)
        return {self._identify_real_path("/".join(names[:count]) or "/"): tuple(names[count:]) for count in counts}

    def identify_path(self, path: str) -> Hashable:
        """An absent or inaccessible path has the identity of its parent, together with its name."""
        return self._identify_real_path(resolve_real_path(path))

    def _identify_real_path(self, path: str) -> Hashable:
        if is_object_url(path):
            return path
        if path not in self._identities:
            try:
                status = os.stat(path)
                self._identities[path] = self._identify_file_system(path, status.st_dev), status.st_ino
            except OSError as error:
                if error.errno in OUTAGE_ERRNOS:
                    raise
                parent, name = os.path.split(path)
                self._identities[path] = self._identify_real_path(parent), name
        return self._identities[path]

    def _identify_file_system(self, path: str, device: int) -> Hashable:
        """Each mount of a file service has a device number of its own. Its source has the form HOST:EXPORT."""
        if device not in self._file_systems:
            mount = find_mount(Path(path), read_mount_table())
            self._file_systems[device] = mount.source if mount and ":" in mount.source else device
        return self._file_systems[device]
