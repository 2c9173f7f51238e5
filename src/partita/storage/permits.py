"""A *permit* is a directory that is valid until it is removed. A copy of it, as from a backup, is not valid.

No program can set a change time. Beside the permit, two *stamps* have in their names the change times of the permit
and of the symbolic link in it. One matching stamp suffices: `chmod -R` changes only the first time, and a backup by
hard links only the second. The link also keeps `find -empty -delete` from removing the permit.

MooseFS keeps change times in a snapshot, and stores whole seconds. Its master assigns inode numbers, so there a third
stamp has the permit's. That one must match too, unless the creator or the reader uses another type of mount.
"""

import posixpath
from contextlib import suppress

from partita.files.posix.file_systems import is_moosefs_device
from partita.storage.interface import FileInfo, Storage, is_present

_LINK_SUFFIX = ".link"
"""Without an extension, Partita's recursive globs would take a link for that of a missing directory."""
_LINK_NAME = f"witness{_LINK_SUFFIX}"
_INODE_FLAG_SUFFIX = f"-has-inode{_LINK_SUFFIX}"


def create_permit(storage: Storage, path: str) -> None:
    """The permit is durable once its parent is."""
    storage.create_directory(path)
    storage.share_directory(path)
    storage.create_null_link(f"{path}/{_LINK_NAME}")
    storage.sync_directory(path)
    for stamp_path in _get_stamp_paths(path, infos := _read_infos(storage, path)):
        storage.create_null_link(stamp_path)
    if is_moosefs_device(infos[0].device):
        storage.create_null_link(_get_inode_stamp_path(path, infos[0]))
        storage.create_null_link(path + _INODE_FLAG_SUFFIX)
    storage.sync_directory(posixpath.dirname(path))


def is_permit_valid(storage: Storage, path: str) -> bool:
    with suppress(FileNotFoundError, NotADirectoryError):
        infos = _read_infos(storage, path)
        is_inode_required = is_moosefs_device(infos[0].device) and is_present(storage, path + _INODE_FLAG_SUFFIX)
        if is_inode_required and not is_present(storage, _get_inode_stamp_path(path, infos[0])):
            return False
        return any(is_present(storage, stamp_path) for stamp_path in _get_stamp_paths(path, infos))
    return False


def remove_permit(storage: Storage, path: str) -> None:
    """Needs no free space, and leaves the stamps. Raises FileNotFoundError if the parent is absent."""
    with suppress(FileNotFoundError):
        storage.remove_file(f"{path}/{_LINK_NAME}")
    with suppress(FileNotFoundError):
        storage.remove_directory(path)
    storage.sync_directory(posixpath.dirname(path))


def _read_infos(storage: Storage, path: str) -> list[FileInfo]:
    """Describe the permit, then its link."""
    return [storage.get_info(path), storage.get_info(f"{path}/{_LINK_NAME}")]


def _get_inode_stamp_path(path: str, info: FileInfo) -> str:
    return f"{path}-inode-{info.inode}{_LINK_SUFFIX}"


def _get_stamp_paths(path: str, infos: list[FileInfo]) -> list[str]:
    return list(dict.fromkeys(f"{path}-{info.changed_at_ns}{_LINK_SUFFIX}" for info in infos))
