"""Prepares a storage directory, and checks that its mount can support the commit protocol."""

import errno
import os
import stat
import sys
import timeit
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from partita.files.posix import acl
from partita.files.posix.file_systems import find_mount_hazard, is_network_mounted, read_mount_table
from partita.model.errors import StorageUnavailableError, UsageError
from partita.storage import layout
from partita.storage.blocked_writes import BlockedWriteError
from partita.storage.cleanup import remove_tree
from partita.storage.directory_identity import DirectoryIdentity
from partita.storage.interface import Storage, is_present, translate_storage_errors
from partita.storage.mount_points import check_mounted
from partita.storage.posix import PosixStorage

_UNSUPPORTED_ERRNOS = (errno.EPERM, errno.EACCES, errno.EROFS, errno.ENOTSUP, errno.ENOSYS, errno.ENOTDIR)


@translate_storage_errors()
def initialize_storage(
    directory: str | os.PathLike[str], requires_network_mount: bool = False, identity: DirectoryIdentity | None = None
) -> PosixStorage:
    """Create the storage directory and its subdirectories if they are absent. Readers use PosixStorage directly."""
    storage = PosixStorage(directory, identity)
    if requires_network_mount and not is_network_mounted(storage.directory):
        raise StorageUnavailableError(f"the file system of {storage.directory} is not mounted")
    try:
        if not is_present(storage, layout.JOBS_DIRECTORY):
            check_mounted(storage.directory)
            if identity is None:
                create_directories(storage.directory)
        _check_adoptable(storage)
        create_layout(storage)
    except OSError as error:
        if error.errno not in (*_UNSUPPORTED_ERRNOS, errno.EEXIST):
            raise
        raise UsageError(f"cannot use {storage.directory} as the storage directory: {error.strerror}") from error
    return storage


def _check_adoptable(storage: PosixStorage) -> None:
    """Raise UsageError if the directory is not a storage directory yet, and other files have the names of one."""

    def is_initialized() -> bool:
        has_layout = is_present(storage, layout.EPOCHS_DIRECTORY) and is_present(storage, layout.JOBS_DIRECTORY)
        return has_layout or is_present(storage, f"{layout.RESERVE_DIRECTORY}/published")

    if os.path.basename(storage.directory).startswith(layout.LOCAL_STORAGE_PREFIX) or is_initialized():
        return
    for name in filter(layout.is_managed_name, sorted(storage.list_directory(""))):
        is_in_use = not storage.get_info(name).is_directory or storage.list_directory(name)
        if is_in_use and not is_initialized():  # Another node may have initialized it meanwhile.
            raise UsageError(
                f"cannot use {storage.directory} as the storage directory: it already has {name}, a name that Partita "
                f"manages. Use a new directory, such as {storage.resolve_path('partita')}."
            )


def create_directories(path: str, mode: int = 0o777) -> None:
    """With exist_ok, os.makedirs would report an existing directory as a file if its stat call failed."""
    with suppress(FileExistsError):
        os.makedirs(path, mode)
        return
    with suppress(FileNotFoundError):  # A dangling symbolic link.
        if stat.S_ISDIR(os.stat(path).st_mode):
            return
    raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)


def create_layout(storage: Storage) -> None:
    missing_names = sorted(set(layout.TOP_LEVEL_DIRECTORIES) - set(storage.list_directory("")))
    for name in missing_names:
        storage.create_directory(name)
    if missing_names:
        storage.sync_directory("")


@translate_storage_errors()
def apply_shared_umask(storage: PosixStorage) -> None:
    """For a worker process: make its data files group-writable if the storage directory is.

    Linux lets a driver of another user link a file into the output only if it may write to that file.
    """
    if storage.shared_group_id is not None:
        os.umask(os.umask(0o077) & ~0o070)


@translate_storage_errors()
def check_group_membership(storage: PosixStorage) -> None:
    """Raise UsageError if the storage directory's group may submit jobs whose directories this user cannot write.

    A directory of root's group is taken for a private one, as after a chown that names no group.
    """
    group_id, group_ids = storage.shared_group_id, {os.getegid(), *os.getgroups()}
    if not group_id or group_id in group_ids or os.geteuid() == 0 or layout.LOCAL_STORAGE_PREFIX in storage.directory:
        return
    identities = {(acl.ACL_USER, os.geteuid()), *((acl.ACL_GROUP, item) for item in group_ids)}
    entries = acl.read_acl(storage.directory, is_default=True)
    if any(entry.permissions & os.W_OK and (entry.tag, entry.qualifier) in identities for entry in entries):
        return
    if not os.stat(storage.directory).st_mode & stat.S_IWOTH:  # Then its group does not select the submitters.
        raise UsageError(
            f"user {os.geteuid()} is not in group {group_id}, which may write to {storage.directory}, so it has no "
            "permission for the jobs of that group's members. Add the user to the group (usermod -aG GROUP USER) and "
            "log in again, or run chmod g-w on the directory if nobody else submits jobs."
        )


@translate_storage_errors()
def probe_mount(storage: Storage) -> None:
    """Raise UsageError unless link and directory rename refuse to replace an existing name.

    One client cannot show that these operations are atomic across machines, or that fsync is honest.
    """
    if reason := find_mount_hazard(Path(storage.get_real_path("")), read_mount_table()):
        raise UsageError(_describe_unsupported_mount(reason))
    directory = f"{layout.SCRATCH_DIRECTORY}/probe-{storage.generate_token()}"
    first, second = f"{directory}/first", f"{directory}/second"
    try:
        for path in (directory, first, second):
            storage.create_directory(path)
        storage.write_file(f"{first}/data", b"first")
        storage.write_file(f"{second}/data", b"second")
        storage.link(f"{first}/data", f"{first}/link")
        if not _is_refused(storage.link, f"{second}/data", f"{first}/link"):
            raise UsageError(_describe_unsupported_mount("link replaced an existing file"))
        if storage.read_file(f"{first}/link") != b"first":
            raise UsageError(_describe_unsupported_mount("a linked file has the wrong content"))
        if not _is_refused(storage.rename, second, first):
            raise UsageError(_describe_unsupported_mount("rename replaced a non-empty directory"))
        storage.rename(second, f"{directory}/third")
    except OSError as error:
        if error.errno not in _UNSUPPORTED_ERRNOS:
            raise
        raise UsageError(_describe_unsupported_mount(str(error))) from error
    finally:
        with suppress(OSError):
            if not isinstance(sys.exception(), BlockedWriteError):  # gc then removes it.
                remove_tree(storage, directory)


@translate_storage_errors()
def measure_lookup_seconds(storage: Storage) -> float:
    """Time the lookup of a new name, which no cache can answer."""

    def look_up_name() -> None:
        is_present(storage, f"{layout.SCRATCH_DIRECTORY}/{storage.generate_token()}")

    return min(timeit.repeat(look_up_name, repeat=5, number=1))


def _is_refused(operation: Callable[[str, str], None], source: str, target: str) -> bool:
    try:
        operation(source, target)
    except OSError as error:
        if error.errno in (errno.EEXIST, errno.ENOTEMPTY):
            return True
        raise
    return False


def _describe_unsupported_mount(reason: str) -> str:
    return (
        f"the storage directory cannot support the commit protocol: {reason}. "
        "Use a writable POSIX file system with hard links and atomic directory rename."
    )
