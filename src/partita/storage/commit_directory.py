"""Keeps staged and replaced outputs, whose files have their final names, out of recursive globs.

- Their directories have a *hidden* name, which DuckDB and Partita do not enter.
- Beside them lies an invalid *guard* file, on which any other reader fails instead of returning their rows.
- A local run, whose storage directory lies beside its output, keeps them in a *commit directory* as far above the
  output as a rename allows. Readers that start lower never list it.

journal/recursive-globs.md has the alternatives.
"""

import errno
import os
import stat
import subprocess
import time
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

import xxhash

from partita.files.posix.file_systems import is_network_mounted
from partita.files.posix.real_paths import OUTAGE_ERRNOS
from partita.model.assignment import StagingDirectory
from partita.model.record import Record
from partita.storage import layout
from partita.storage.cleanup import remove_tree
from partita.storage.interface import Storage, is_present, read_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.mount import create_directories
from partita.storage.posix import PosixStorage
from partita.storage.records import decode_record, encode_record, replace_file
from partita.storage.replaced_outputs import GRACE_SECONDS, create_tombstone, holds_backup, is_disposable

_EXPIRY_INFIX = "-expires-"


class CommitDirectory(Record, frozen=True):
    path: str
    is_padded: bool = False
    """Only in format version 1."""


@translate_storage_errors()
def read_commit_directory(storage: Storage) -> CommitDirectory | None:
    """Return None for the storage directory of a shared cluster."""
    data = read_if_present(storage, layout.COMMIT_DIRECTORY_PATH)
    return None if data is None else decode_record(layout.COMMIT_DIRECTORY_PATH, data, CommitDirectory)


@translate_storage_errors()
def prepare_commit_directory(storage: PosixStorage) -> None:
    """Create the commit directory, unless an interrupted run left one."""
    if _find_own_commit_directory(storage) is not None:
        return
    storage_path = Path(storage.get_real_path(""))
    device = storage_path.stat().st_dev
    ancestors = [path for path in reversed(storage_path.parents[:-1]) if path.stat().st_dev == device]
    for parent in ancestors:
        try:
            return _create_commit_directory(storage, parent)
        except OSError as error:
            if error.errno in (*OUTAGE_ERRNOS, errno.ENOSPC):  # No fault of this parent.
                raise
    _create_commit_directory(storage, storage_path)


@translate_storage_errors()
def create_staging_directory(
    store: JobStore, epoch: int, overwrite: bool, *, has_link_permit: bool = True
) -> StagingDirectory:
    storage, commit_id = store.storage, store.storage.generate_token()
    name = f"{layout.STAGING_PREFIX}{epoch}-{commit_id}{layout.HIDDEN_SUFFIX}"
    directory = read_commit_directory(storage)
    for parent in [directory.path] if directory else [store.job_directory, *[store.record_directory] * overwrite]:
        create_glob_guard(storage, f"{parent}/{layout.GUARD_DIRECTORY}")
    if has_link_permit:
        storage.create_directory(permit := f"{store.job_directory}/{layout.format_link_permit_name(commit_id)}")
        storage.create_directory(f"{permit}/entry")  # Attempts expect that the permit cannot be removed.
    # Created here, it inherits the group and default ACL of a local run's output parent, and a rename keeps them.
    storage.create_directory(f"{store.job_directory}/{name}")
    if directory is None:
        return StagingDirectory(commit_id, name)
    storage.rename(f"{store.job_directory}/{name}", f"{directory.path}/{name}")
    storage.sync_directory(os.path.dirname(directory.path))
    return StagingDirectory(commit_id, f"{directory.path}/{name}")


def create_glob_guard(storage: Storage, directory: str) -> None:
    """Call before creating the files to guard. An existing guard file is kept, because an unreadable one works too."""
    storage.create_directory(directory)
    if not is_present(storage, path := f"{directory}/{layout.GLOB_GUARD_NAME}"):
        replace_file(storage, path, layout.GLOB_GUARD_CONTENT)


def link_glob_guards(storage: Storage, directory: str, paths: Iterable[str]) -> None:
    """Repeats the guard of directory at paths relative to it. Raises FileNotFoundError if their parent is missing."""
    for path in paths:
        try:
            storage.link(f"{directory}/{layout.GLOB_GUARD_NAME}", f"{directory}/{path}")
        except FileExistsError:
            pass
        except OSError:  # Such as the limit on the links of one file.
            if not is_present(storage, f"{directory}/{path}"):
                replace_file(storage, f"{directory}/{path}", layout.GLOB_GUARD_CONTENT)


@translate_storage_errors()
def remove_commit_directory(storage: PosixStorage, published_commit_ids: Collection[str | None] = ()) -> None:
    """No commit may be pending. A resumed job stages its output again. Files that no commit replaced are kept."""
    if (directory := _find_own_commit_directory(storage)) is None:
        return
    # A driver that outlived its command must get ENOENT, rather than publish a partly removed directory.
    trash_path = f"{directory.path}{_EXPIRY_INFIX}{time.time() + GRACE_SECONDS}"
    os.mkdir(trash_path, 0o700)
    names = set(storage.list_directory(directory.path))
    backup_names = {name for name in names if holds_backup(storage, f"{directory.path}/{name}")}
    kept_names = {n for n in backup_names if not is_disposable(storage, f"{directory.path}/{n}", published_commit_ids)}
    for name in names - kept_names - ({layout.GUARD_DIRECTORY} if kept_names else set()):
        storage.rename(f"{directory.path}/{name}", f"{trash_path}/{name}")
        if kept_names and layout.is_backup_name(name):
            create_tombstone(storage, f"{directory.path}/{name}")
    if not kept_names:
        storage.remove_directory(directory.path)  # Fails if such a driver has just moved the output here.
    if backup_names - kept_names and is_network_mounted(trash_path):
        script = f'(sleep {GRACE_SECONDS:.0f}; rm -rf -- "$0") </dev/null >/dev/null 2>&1 &'
        subprocess.run(["sh", "-c", script, trash_path], cwd="/", start_new_session=True)
    else:
        with suppress(PermissionError):  # Part of the replaced output belongs to another user.
            remove_tree(storage, trash_path)


def _remove_expired_directories(storage: PosixStorage, parent: Path) -> None:
    """The process that waits out the grace period may have been killed."""
    for path in parent.glob(f"{layout.COMMIT_DIRECTORY_PREFIX}*{_EXPIRY_INFIX}*"):
        with suppress(FileNotFoundError, PermissionError, ValueError):
            if float(path.name.rpartition("-")[2]) < time.time() and _has_same_owner(storage, str(path)):
                remove_tree(storage, str(path))


def _find_own_commit_directory(storage: PosixStorage) -> CommitDirectory | None:
    directory = read_commit_directory(storage)
    with suppress(FileNotFoundError):
        if directory is not None and _has_same_owner(storage, directory.path):
            return directory
    return None


def _has_same_owner(storage: PosixStorage, path: str) -> bool:
    """In a parent such as /tmp, another user can take the name first."""
    return os.lstat(path).st_uid == os.stat(storage.directory).st_uid


def _create_commit_directory(storage: PosixStorage, parent: Path) -> None:
    """Bind mounts and quota trees refuse a rename within one device, so only a trial shows that a parent is usable."""
    # With a repeatable name, the next run removes a directory whose record was deleted after a crash.
    digest = xxhash.xxh3_64_hexdigest(bytes(Path(storage.get_real_path("")).relative_to(parent)))
    path = str(parent / f"{layout.COMMIT_DIRECTORY_PREFIX}{digest}")
    create_directories(path, 0o700)
    if not _has_same_owner(storage, path):
        raise OSError(errno.EEXIST, f"{path} belongs to another user")
    if os.lstat(path).st_mode & (stat.S_IWGRP | stat.S_IWOTH):  # An interrupted run's directory after chmod -R.
        with suppress(PermissionError, FileNotFoundError):  # The mount may store no modes.
            os.chmod(path, 0o700)
            # Only the guard has a predictable name, at which another user could have left a symbolic link.
            os.rename(f"{path}/{layout.GUARD_DIRECTORY}", f"{path}/{storage.generate_token()}{layout.HIDDEN_SUFFIX}")
    probe_path = f"{layout.SCRATCH_DIRECTORY}/probe-{storage.generate_token()}"
    try:
        os.scandir(parent).close()  # Its fsync needs read permission.
        storage.create_directory(probe_path)
        storage.rename(probe_path, f"{path}/probe")
        storage.rename(f"{path}/probe", probe_path)
        replace_file(storage, layout.COMMIT_DIRECTORY_PATH, encode_record(CommitDirectory(path)))
    except BaseException:
        with suppress(OSError):
            storage.remove_directory(path)
        raise
    finally:
        remove_tree(storage, probe_path)
    if is_network_mounted(path):
        _remove_expired_directories(storage, parent)
