"""Removes what a finished job no longer needs."""

import errno
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from partita.model.job import JobHistory
from partita.storage import layout
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.interface import Storage, is_present, list_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.reserve import ignore_full_storage
from partita.storage.unpublished_files import mark_unpublished_files, mark_unrecorded_files

_MAX_REMOVAL_RETRIES = 3
_STAT_BATCH_SIZE = 1024
_claimed_paths: set[str] = set()
"""The absolute paths of the directories in the trash that a thread of this process is removing."""


@translate_storage_errors()
def clean_up_job(store: JobStore, history: JobHistory) -> int:
    """If history is final, remove the job directory and queue any replaced output. Return the removed file count."""
    if not history.is_final:
        return 0
    # The queue entry comes first: a driver repeats an interrupted cleanup only while the job directory exists.
    if store.read_spec().overwrite:
        with ignore_full_storage():  # gc needs no queue entry.
            store.storage.create_directory(f"{layout.TRASH_DIRECTORY}/{layout.REPLACED_PREFIX}{store.job_id}")
    # If the job's records are removed, a new job can take the name of its directory. The rename's target therefore
    # leads through a directory that only this submission's records have.
    name, root_path = layout.CLEANUP_PREFIX + store.submission_id, ""
    with store.open_record_directory() as records:
        if not is_present(store.storage, store.job_directory):
            store.storage.get_info(layout.TRASH_DIRECTORY)  # Raises if the file system is not mounted.
            return 0
        mark_unpublished_files(store, history)
        with ignore_full_storage():
            records.create_directory(name)
            root_path = f"{store.record_directory}/{name}/../../../"
        file_count = discard_directory(store.storage, store.job_directory, root_path)
        with suppress(FileNotFoundError):
            records.remove_directory(name)
    return file_count


@translate_storage_errors()
def remove_intermediate_files(store: JobStore, paths: Sequence[str]) -> None:
    """Remove files, relative to the job directory, that no task can need. Absent files are ignored."""
    remove_entries(store.storage, store.job_directory, paths, is_intermediate=True)


def remove_unrecorded_files(store: JobStore, paths: Sequence[str]) -> None:
    """Like remove_intermediate_files, for an attempt's own files that no record names. They may be truncated."""
    remove_intermediate_files(store, mark_unrecorded_files(store, paths))


def discard_directory(storage: Storage, path: str, root_path: str = "") -> int:
    """Rename a directory into the trash, so that a late writer gets ENOENT, then remove it.

    Nothing happens unless root_path, another relative path of the storage directory, resolves.
    """
    trash_path = f"{layout.TRASH_DIRECTORY}/{storage.generate_token()}"
    reach_crash_point(CrashPoint.CLEANUP_BEFORE_RENAME)
    with storage.open_directory("") as root:
        root.get_info(layout.TRASH_DIRECTORY)  # Raises if the file system is not mounted.
        with suppress(FileNotFoundError):
            root.rename(path, root_path + trash_path)
        reach_crash_point(CrashPoint.CLEANUP_AFTER_RENAME)
        root.sync_directory("")
        with suppress(PermissionError):  # The driver calls empty_trash.
            return _remove_discarded_directory(root, trash_path)
    return 0


@translate_storage_errors()
def empty_trash(storage: Storage, skips_claimed: bool = False) -> tuple[int, list[str]]:
    """Finish each discard_directory. Return the removed file count, and the paths that this user may not remove.

    Staged output has its submitter's umask, so often only the cluster's user can remove it. With skips_claimed, a
    directory that another thread is removing is left to it, because the two would only contend for its lock.
    """
    kept_paths = []

    def remove_directory(path: str) -> int:
        if skips_claimed and storage.resolve_path(path) in _claimed_paths:
            return 0
        try:
            return _remove_discarded_directory(storage, path)
        except PermissionError:
            kept_paths.append(path)
            return 0

    paths = list_discarded_paths(storage)
    file_counts = storage.run_parallel(remove_directory, paths, min_items_per_thread=1, is_latency_bound=True)
    return sum(file_counts), sorted(kept_paths)


def remove_discarded_links(storage: Storage, paths: Sequence[str], timeout_seconds: float) -> None:
    """Remove the hard links in the trash to the files at paths, and no other entry. Stop after timeout_seconds."""
    deadline, inodes = time.monotonic() + timeout_seconds, set[int]()
    for start in range(0, len(paths), _STAT_BATCH_SIZE):
        infos = storage.run_parallel(storage.get_info, paths[start : start + _STAT_BATCH_SIZE], is_latency_bound=True)
        inodes.update(info.inode for info in infos if info.link_count > 1)
        if time.monotonic() > deadline:
            return

    def remove_link(path: str) -> None:
        if time.monotonic() <= deadline:
            with suppress(FileNotFoundError):
                storage.remove_file(path)

    def remove_links(directory_path: str) -> None:
        if time.monotonic() <= deadline:
            with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                # The directory's other remover takes the names in the order of the listing.
                for path in reversed(storage.find_links(directory_path, inodes)):
                    remove_link(path)

    if inodes:
        storage.run_parallel(remove_links, list_discarded_paths(storage), min_items_per_thread=1, is_latency_bound=True)


def remove_discarded_files(storage: Storage, token: str, names: Sequence[str], wait: Callable[[], object]) -> None:
    """Remove files of one directory in the trash, and call wait before each. Subdirectories stay. Raises OSError."""
    if not layout.TOKEN_PATTERN.fullmatch(token) or any("/" in name for name in names):
        raise ValueError(f"token {token!r} and its names are not entries of {layout.TRASH_DIRECTORY}")
    with storage.open_directory(f"{layout.TRASH_DIRECTORY}/{token}", follow_symlinks=False) as directory:
        for name in names:
            wait()
            with suppress(FileNotFoundError, IsADirectoryError):
                directory.discard_file(name)


def list_discarded_paths(storage: Storage) -> list[str]:
    names = filter(layout.TOKEN_PATTERN.fullmatch, list_if_present(storage, layout.TRASH_DIRECTORY))
    return [f"{layout.TRASH_DIRECTORY}/{name}" for name in names]


def remove_tree(
    storage: Storage, path: str, is_intermediate: bool = False, max_retries: int = _MAX_REMOVAL_RETRIES
) -> int:
    """Remove a directory tree, which others may be removing too. Return the number of files that this call removed.

    If path is a symbolic link or a file, only that entry is removed. is_intermediate selects Storage.discard_file,
    and leaves a directory that is still in use to a later call.
    """
    file_count = 0
    try:
        with (
            suppress(FileNotFoundError),
            storage.open_directory(path, follow_symlinks=False, prefetches_entries=True) as directory,
        ):
            names, guard_names = list_removal_order(directory)
            file_count = _remove_children(directory, names, is_intermediate)
            _remove_children(directory, guard_names, is_intermediate)
    except NotADirectoryError:
        with suppress(FileNotFoundError):
            storage.remove_file(path)
            return 1
        return 0
    try:
        storage.remove_directory(path)
    except FileNotFoundError:
        pass
    except OSError as error:
        if error.errno != errno.ENOTEMPTY or not (max_retries or is_intermediate):
            raise
        # Until it is removed, a late attempt can reach the directory through a cached entry or an open descriptor.
        file_count += remove_tree(storage, path, is_intermediate, max_retries - 1) if max_retries else 0
    return file_count


def list_removal_order(directory: Storage) -> tuple[list[str], list[str]]:
    """Return the names of a directory, with the exchange files first, and the guards, which must be removed last."""
    names = directory.list_directory("")
    guard_names = [name for name in names if name.startswith((layout.GLOB_GUARD_STEM, layout.GUARD_DIRECTORY))]
    other_names = (name for name in names if name not in guard_names)
    # A bundle holds the chunks of a whole stage, so it must get one of the limited truncations.
    suffixes = layout.BUNDLE_SUFFIX, layout.EXCHANGE_SUFFIX
    return sorted(other_names, key=lambda name: [not name.endswith(suffix) for suffix in suffixes]), guard_names


def remove_entries(storage: Storage, directory_path: str, names: Sequence[str], is_intermediate: bool = False) -> int:
    with suppress(FileNotFoundError), storage.open_directory(directory_path) as directory:
        return _remove_children(directory, names, is_intermediate)
    return 0


def _remove_discarded_directory(storage: Storage, path: str) -> int:
    _claimed_paths.add(absolute_path := storage.resolve_path(path))
    try:
        return remove_tree(storage, path, True)
    finally:
        _claimed_paths.discard(absolute_path)


def _remove_children(directory: Storage, names: Sequence[str], is_intermediate: bool) -> int:
    remove_file = directory.discard_file if is_intermediate else directory.remove_file
    subdirectories: list[str] = []

    def remove_entry(name: str) -> bool:
        try:
            remove_file(name)
        except FileNotFoundError:
            return False
        except (IsADirectoryError, PermissionError):  # POSIX specifies EPERM for a directory, and Linux gives EISDIR.
            with suppress(FileNotFoundError):
                if not directory.get_info(name).is_directory:
                    raise
                subdirectories.append(name)
            return False
        except OSError as error:
            if error.errno != errno.EBUSY:  # NFS renames a removed file while it is open, and removes it at its close.
                raise
            return False
        return True

    file_count = sum(map(remove_entry, names))  # Linux locks the directory for each unlink, so threads gain nothing.
    return file_count + sum(remove_tree(directory, name, is_intermediate) for name in subdirectories)
