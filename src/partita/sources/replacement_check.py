"""Tells a path that does not exist from one that is absent between the two renames of an overwrite."""

import errno
import os
from typing import NamedTuple

from partita.files.interface import DirectoryListing
from partita.files.posix.directories import list_directories
from partita.files.posix.real_paths import read_file_mode, resolve_real_path
from partita.files.posix.revalidation import revalidate_entry
from partita.model.paths import is_object_url
from partita.storage.layout import REPLACEMENT_MARKER_PREFIX, format_marker_suffix


class AbsentOutput(NamedTuple):
    path: str
    marker_path: str
    member_names: list[str]


def find_absent_output(path: str) -> AbsentOutput | None:
    """Returns the output that hides path, which the caller has found absent or a dangling link.

    Raises FileNotFoundError if path has appeared since, and another OSError if its directory cannot be listed.
    """
    if not path or is_object_url(path):  # An object store has only tables, and none is renamed.
        return None
    while (parent := os.path.dirname(path)) not in ("", path) and not read_file_mode(parent):
        path = parent
    absent_path = resolve_real_path(path)
    while (listing := _list_directory(parent := os.path.dirname(absent_path))) is None:
        absent_path = parent
    name = os.path.basename(absent_path)
    markers = [item for item in listing.directory_names if item.startswith(REPLACEMENT_MARKER_PREFIX)]
    outputs = (read_marker(os.path.join(parent, item)) for item in markers if item.endswith(format_marker_suffix(name)))
    if (output := next(outputs, None)) is None and name in listing.directory_names:
        raise _build_change_error(absent_path)
    return output


def read_marker(marker_path: str) -> AbsentOutput:
    """Raises FileNotFoundError if the output of the marker exists, or if the marker is already partly removed."""
    names = (_list_directory(marker_path) or DirectoryListing()).directory_names
    members = _list_directory(f"{marker_path}/{names[0]}") if names else None
    if members is None or revalidate_entry(path := os.path.join(os.path.dirname(marker_path), names[0])):
        raise _build_change_error(marker_path)
    return AbsentOutput(path, marker_path, [*members.file_names, *members.directory_names])


def _list_directory(path: str) -> DirectoryListing | None:
    return list_directories([os.path.join(path, "")])[0]


def _build_change_error(path: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, "an overwrite has finished meanwhile", path)
