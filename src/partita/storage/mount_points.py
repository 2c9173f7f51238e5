"""Recognizes a mount point whose file system is not mounted, which otherwise looks like an empty directory."""

import functools
import os
from collections.abc import Container, Sequence
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

from partita.files.posix.file_systems import parse_mount_table, read_mount_table
from partita.files.posix.real_paths import resolve_real_path
from partita.model.errors import StorageUnavailableError
from partita.model.paths import is_object_url

_FSTAB_PATH = Path("/etc/fstab")
_MAX_LINK_COUNT = 40


def record_mount_point(directory: str) -> None:
    """Record the mount point above directory on this machine, so that a later start detects a missing mount."""
    mount_point = _find_mount_point(Path(directory).resolve(), parse_mount_table(read_mount_table()))
    if mount_point is not None:
        with suppress(OSError):  # A service user may have no home directory.
            _get_marker_path(mount_point).mkdir(parents=True, exist_ok=True)


def check_mounted(directory: str) -> None:
    """Raise StorageUnavailableError if directory is below a remembered or configured mount point without its mount."""
    if is_object_url(directory):
        return
    path, mounted = Path(directory).resolve(), parse_mount_table(read_mount_table())
    configured = parse_mount_table(_FSTAB_PATH.read_bytes()) if os.access(_FSTAB_PATH, os.R_OK) else {}
    for parent in (path, *path.parents[:-1]):
        if str(parent) in mounted:
            return
        evidence_path = _FSTAB_PATH if str(parent) in configured else _get_marker_path(parent)
        if os.path.exists(evidence_path):
            raise StorageUnavailableError(
                f"{parent} is not mounted, but {evidence_path} lists it as a mount point. Mount it or remove the entry."
            )


def select_paths_on_mount(paths: Sequence[str], directory: str) -> list[str]:
    """Return the paths that have the mount point of directory. Another network mount may hang, so none is accessed."""
    mounted = parse_mount_table(read_mount_table())
    mount_point = _find_mount_point(Path(resolve_real_path(directory)), mounted)

    @functools.cache
    def resolve_links(path: Path, link_count: int = 0) -> Path:
        if path == path.parent or link_count > _MAX_LINK_COUNT:
            return path
        path = Path(os.path.normpath(resolve_links(path.parent, link_count) / path.name))
        if (found := _find_mount_point(path, mounted)) in (None, mount_point) or mounted[str(found)].is_local:
            return resolve_links(path.parent / path.readlink(), link_count + 1) if path.is_symlink() else path
        return path

    parents = {parent for parent in set(map(os.path.dirname, paths)) if not is_object_url(parent)}
    parents = {parent for parent in parents if _find_mount_point(resolve_links(Path(parent)), mounted) == mount_point}
    return [path for path in paths if os.path.dirname(path) in parents]


def _find_mount_point(path: Path, mounted: Container[str]) -> Path | None:
    """Return None for the root file system."""
    return next((parent for parent in (path, *path.parents[:-1]) if str(parent) in mounted), None)


def _get_marker_path(mount_point: Path) -> Path:
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state_directory, "partita", "mount-points", quote(bytes(mount_point), safe=""))
