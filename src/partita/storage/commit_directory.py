"""The directory in which a local run keeps its staged output and any replaced one, out of reach of recursive globs.

One rename can publish only files that already have their final names, and DuckDB's ** enters hidden directories. So:

- The commit directory lies as far above the output as a rename allows, and readers that start lower never list it.
- Its files lie below *padding* directories that exceed PATH_MAX, so a reader that does list it cannot open them.

A cluster has no such directory, and a guard file makes those readers fail.
journal/recursive-globs.md has the alternatives.
"""

import errno
import os
from contextlib import suppress
from pathlib import Path

import xxhash

from partita.model.errors import PlanningError
from partita.model.record import Record
from partita.storage import layout
from partita.storage.cleanup import remove_tree
from partita.storage.file_systems import find_file_system, read_mount_table
from partita.storage.interface import OUTAGE_ERRNOS, Storage, read_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from partita.storage.records import decode_record, encode_record, replace_file

_PADDING_NAMES = ("unpublished-partita-output".ljust(255, "-"),) * 16
_FILE_SYSTEMS_WITHOUT_PADDING = ("ceph",)
"""Older CephFS kernel clients loop without end on such a path, so a probe is not safe."""


class CommitDirectory(Record, frozen=True):
    path: str
    is_padded: bool


def read_commit_directory(storage: Storage) -> CommitDirectory | None:
    """Return None for the storage directory of a shared cluster."""
    data = read_if_present(storage, layout.COMMIT_DIRECTORY_PATH)
    return None if data is None else decode_record(layout.COMMIT_DIRECTORY_PATH, data, CommitDirectory)


@translate_storage_errors()
def prepare_commit_directory(storage: PosixStorage, output_path: str) -> None:
    """Create the commit directory, unless an interrupted run left one."""
    if _find_own_commit_directory(storage) is not None:
        return
    storage_path = Path(storage.directory).resolve()
    device = storage_path.stat().st_dev
    ancestors = [path for path in reversed(storage_path.parents[1:-1]) if path.stat().st_dev == device]
    parents = [*ancestors, storage_path]
    table_root = find_table_root(output_path)
    candidates = [(parent, False) for parent in parents if not parent.is_relative_to(table_root)]
    if find_file_system(storage_path, read_mount_table()) not in _FILE_SYSTEMS_WITHOUT_PADDING:
        candidates = [(parent, True) for parent in parents] + candidates
    reason = "the file system does not support long paths"
    for parent, is_padded in candidates:
        # With a repeatable name, the next run removes a directory whose record was deleted after a crash.
        name = layout.COMMIT_DIRECTORY_PREFIX + xxhash.xxh3_64_hexdigest(bytes(storage_path.relative_to(parent)))
        try:
            return _create_commit_directory(storage, CommitDirectory(str(parent / name), is_padded))
        except OSError as error:
            if error.errno in (*OUTAGE_ERRNOS, errno.ENOSPC):  # No fault of this candidate.
                raise
            reason = str(error.strerror)
    raise PlanningError(
        f"cannot stage output {output_path} where readers of {table_root} would not find its files: {reason}. "
        "Choose an output path one directory deeper."
    )


def create_staging_directory(store: JobStore, name: str, overwrite: bool) -> str:
    """Return the staging_directory of a CommitIntent."""
    storage = store.storage
    directory = read_commit_directory(storage)
    if directory is None:
        create_glob_guard(storage, store.job_directory)
        if overwrite:
            create_glob_guard(storage, store.record_directory)
    # Created here, it inherits the group and default ACL of a local run's output parent, and a rename keeps them.
    storage.create_directory(f"{store.job_directory}/{name}")
    if directory is None:
        return name
    paths = _create_padding(storage, directory, name)
    storage.rename(f"{store.job_directory}/{name}", f"{paths[-1]}/{name}")
    storage.run_parallel(storage.sync_directory, [os.path.dirname(directory.path), directory.path, *paths])
    return f"{paths[-1]}/{name}"


def create_glob_guard(storage: Storage, directory: str) -> None:
    """Call before creating the subdirectory to guard: DuckDB lists a directory's files after its subdirectories."""
    with suppress(FileExistsError):  # A resent create.
        storage.write_file(f"{directory}/{layout.GLOB_GUARD_NAME}", b"")


@translate_storage_errors()
def remove_commit_directory(storage: PosixStorage) -> None:
    """No commit may be pending. A resumed job stages its output again."""
    if (directory := _find_own_commit_directory(storage)) is None:
        return
    with suppress(PermissionError):  # Part of the replaced output belongs to another user.
        for name in storage.list_directory(directory.path):
            # A driver that outlived its command must get ENOENT, rather than publish a partly removed directory.
            storage.rename(f"{directory.path}/{name}", f"{directory.path}/{storage.generate_token()}")
        remove_tree(storage, directory.path)


def find_table_root(output_path: str) -> Path:
    """Return the directory from which a reader would glob the output and its siblings: above any key=value name."""
    return next((parent for parent in Path(output_path).resolve().parents if "=" not in parent.name), Path("/"))


def _find_own_commit_directory(storage: PosixStorage) -> CommitDirectory | None:
    directory = read_commit_directory(storage)
    with suppress(FileNotFoundError):
        if directory is not None and _has_same_owner(storage, directory):
            return directory
    return None


def _has_same_owner(storage: PosixStorage, directory: CommitDirectory) -> bool:
    """In a parent such as /tmp, another user can take the name first."""
    return os.lstat(directory.path).st_uid == os.stat(storage.directory).st_uid


def _create_commit_directory(storage: PosixStorage, directory: CommitDirectory) -> None:
    """Bind mounts and quota trees refuse a rename within one device, so only a trial shows that a parent is usable."""
    os.makedirs(directory.path, mode=0o700, exist_ok=True)
    if not _has_same_owner(storage, directory):
        raise OSError(errno.EEXIST, f"{directory.path} belongs to another user")
    probe_path = f"{layout.SCRATCH_DIRECTORY}/probe-{storage.generate_token()}"
    try:
        with storage.open_directory(os.path.dirname(directory.path)):  # Its fsync needs read permission.
            moved_path = f"{_create_padding(storage, directory, 'probe')[-1]}/probe"
        storage.create_directory(probe_path)
        storage.rename(probe_path, moved_path)
        storage.rename(moved_path, probe_path)
        remove_tree(storage, f"{directory.path}/probe")
        replace_file(storage, layout.COMMIT_DIRECTORY_PATH, encode_record(directory))
    except BaseException:
        remove_tree(storage, directory.path)
        raise
    finally:
        remove_tree(storage, probe_path)


def _create_padding(storage: Storage, directory: CommitDirectory, name: str) -> list[str]:
    """Create the subdirectory name and the padding in it. Return their paths, outermost first."""
    paths = [f"{directory.path}/{name}"]
    for padding_name in _PADDING_NAMES if directory.is_padded else ():
        paths.append(f"{paths[-1]}/{padding_name}")
    for path in paths:
        storage.create_directory(path)
    return paths
