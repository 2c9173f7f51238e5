"""Finds out whether a query reads the output that its job replaces."""

import os
import stat
from collections.abc import Iterable
from contextlib import suppress

from partita.files.posix.real_paths import resolve_real_path
from partita.model.paths import is_object_url
from partita.model.plan import InputFile
from partita.storage.interface import translate_storage_errors


@translate_storage_errors()
def select_output_directories(directories: Iterable[str], output_path: str) -> set[str]:
    prefix = f"{resolve_real_path(output_path)}/"
    return {path for path in directories if f"{resolve_real_path(path or '/')}/".startswith(prefix)}


@translate_storage_errors()
def select_output_links(files: Iterable[InputFile], output_path: str, output_sizes: set[int]) -> set[str]:
    """Returns the paths that are symbolic links to files of the output. Comparing sizes first saves a call for each."""
    prefix = f"{resolve_real_path(output_path)}/"
    paths = (file.path for file in files if file.planned_version and file.planned_version.size_bytes in output_sizes)
    return {path for path in paths if _is_link(path) and resolve_real_path(path).startswith(prefix)}


def _is_link(path: str) -> bool:
    """os.path.islink also returns False for an I/O error."""
    with suppress(FileNotFoundError):
        return not is_object_url(path) and stat.S_ISLNK(os.lstat(path).st_mode)
    return False
