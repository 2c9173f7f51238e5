"""A *permit* is a directory that is valid until it is removed. A copy of it, as from a backup, is not valid.

No program can set a change time. Beside the permit, two *stamps* have in their names the change times of the permit
and of the symbolic link in it. One matching stamp suffices: `chmod -R` changes only the first time, and a backup by
hard links only the second. The link also keeps `find -empty -delete` from removing the permit.
"""

import posixpath
from contextlib import suppress

from partita.storage.interface import Storage, is_present

_LINK_SUFFIX = ".link"
"""Without an extension, Partita's recursive globs would take a link for that of a missing directory."""
_LINK_NAME = f"witness{_LINK_SUFFIX}"


def create_permit(storage: Storage, path: str) -> None:
    """The permit is durable once its parent is."""
    storage.create_directory(path)
    storage.share_directory(path)
    storage.create_null_link(f"{path}/{_LINK_NAME}")
    storage.sync_directory(path)
    for stamp_path in _get_stamp_paths(storage, path):
        storage.create_null_link(stamp_path)
    storage.sync_directory(posixpath.dirname(path))


def is_permit_valid(storage: Storage, path: str) -> bool:
    with suppress(FileNotFoundError, NotADirectoryError):
        return any(is_present(storage, stamp_path) for stamp_path in _get_stamp_paths(storage, path))
    return False


def remove_permit(storage: Storage, path: str) -> None:
    """Needs no free space, and leaves the stamps. Raises FileNotFoundError if the parent is absent."""
    with suppress(FileNotFoundError):
        storage.remove_file(f"{path}/{_LINK_NAME}")
    with suppress(FileNotFoundError):
        storage.remove_directory(path)
    storage.sync_directory(posixpath.dirname(path))


def _get_stamp_paths(storage: Storage, path: str) -> list[str]:
    infos = map(storage.get_info, (path, f"{path}/{_LINK_NAME}"))
    return list(dict.fromkeys(f"{path}-{info.changed_at_ns}{_LINK_SUFFIX}" for info in infos))
