"""Replaces the functions of os.path that ignore I/O errors, and so take a link for a directory or a file for absent."""

import errno
import os

from partita.model.paths import is_object_url, normalize_path

OUTAGE_ERRNOS = (errno.EIO, errno.ENXIO, errno.ENOTCONN, errno.ECONNABORTED, errno.ESTALE, errno.ETIMEDOUT)
"""These say nothing about the path, so they must not refuse a job."""


def read_file_mode(path: str, *, dir_fd: int | None = None, follow_symlinks: bool = True) -> int:
    """Returns 0 for an absent or inaccessible path. Raises OSError during an outage."""
    try:
        return os.stat(path, dir_fd=dir_fd, follow_symlinks=follow_symlinks).st_mode
    except OSError as error:
        if error.errno in OUTAGE_ERRNOS:
            raise
        return 0


def resolve_real_path(path: str) -> str:
    """Like os.path.realpath, accepts an absent or inaccessible path. Raises OSError during an outage."""
    if is_object_url(path):
        return normalize_path(path)
    parent, name = os.path.split(path)
    try:
        return os.path.realpath(path, strict=True)
    except OSError as error:
        if error.errno in OUTAGE_ERRNOS or parent == path:
            raise
        if error.errno in (errno.ELOOP, errno.ENAMETOOLONG):
            return os.path.realpath(path)
    path = os.path.normpath(os.path.join(resolve_real_path(parent), name))
    try:
        target = os.readlink(path)
    except OSError as error:
        if error.errno in OUTAGE_ERRNOS:
            raise
        return path
    return resolve_real_path(os.path.join(os.path.dirname(path), target))
