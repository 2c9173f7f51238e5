"""Recognizes a mount point whose file system is not mounted, which otherwise looks like an empty directory."""

import os
from collections.abc import Container, Sequence
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

from partita.model.errors import StorageUnavailableError
from partita.storage.file_systems import parse_mount_table, read_mount_table

_FSTAB_PATH = Path("/etc/fstab")


def record_mount_point(directory: str) -> None:
    """Record the mount point above directory on this machine, so that a later start detects a missing mount."""
    mount_point = _find_mount_point(Path(directory).resolve(), parse_mount_table(read_mount_table()))
    if mount_point is not None:
        with suppress(OSError):  # A service user may have no home directory.
            _get_marker_path(mount_point).mkdir(parents=True, exist_ok=True)


def check_mounted(directory: str) -> None:
    """Raise StorageUnavailableError if directory is below a remembered or configured mount point without its mount."""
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
    """Return the paths that have the mount point of directory. None is accessed, since another mount may hang."""
    mounted = parse_mount_table(read_mount_table())
    parents = {directory, *map(os.path.dirname, paths)}
    mount_points = {parent: _find_mount_point(Path(parent), mounted) for parent in parents}
    return [path for path in paths if mount_points[os.path.dirname(path)] == mount_points[directory]]


def _find_mount_point(path: Path, mounted: Container[str]) -> Path | None:
    """Return None for the root file system."""
    return next((parent for parent in (path, *path.parents[:-1]) if str(parent) in mounted), None)


def _get_marker_path(mount_point: Path) -> Path:
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state_directory, "partita", "mount-points", quote(bytes(mount_point), safe=""))
