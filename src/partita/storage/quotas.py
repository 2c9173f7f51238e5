"""MooseFS's quotas on bytes, which count 64 MiB for each file in a bundle (journal/exchange-bundles.md)."""

import re
import subprocess
from contextlib import suppress
from pathlib import Path

from partita.files.posix.file_systems import find_mount, read_mount_table
from partita.files.posix.programs import run_program
from partita.storage import layout
from partita.storage.cleanup import remove_entries
from partita.storage.interface import Storage, translate_storage_errors

_UNLIMITED_QUOTA = re.compile(rb"^ (?:length|size|realsize) *\| *\d+ \| *- \| *- \|$", re.MULTILINE)
_TIMEOUT_SECONDS = 3


def has_byte_quota(directory: Path) -> bool | None:
    """Whether a quota limits the bytes of directory or of a parent. Returns None if MooseFS's tools cannot tell."""
    with suppress(OSError, subprocess.SubprocessError):
        directory = directory.resolve()
        mount = find_mount(directory, read_mount_table())
        if mount is None or not mount.has_moosefs_name or "/" in mount.source.rstrip("/"):
            return None  # A mount of a subdirectory cannot see the quotas above it.
        paths = [path for path in (directory, *directory.parents) if path.is_relative_to(mount.mount_point)]
        output = run_program(["mfsgetquota", *paths], _TIMEOUT_SECONDS)
        return len(_UNLIMITED_QUOTA.findall(output)) != 3 * len(paths)
    return None


@translate_storage_errors()
def remove_bundles(storage: Storage) -> None:
    """The readers of a running job then open its exchange files."""
    for directory in storage.list_directory(""):
        if directory.startswith(layout.JOB_DIRECTORY_PREFIX):
            with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                names = [name for name in storage.list_directory(directory) if name.endswith(layout.BUNDLE_SUFFIX)]
                remove_entries(storage, directory, names, is_intermediate=True)
