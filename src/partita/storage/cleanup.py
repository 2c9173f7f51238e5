"""Removes what a finished job no longer needs."""

from collections.abc import Sequence
from contextlib import suppress

from partita.model.job import JobHistory
from partita.storage import layout
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.interface import Storage, list_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.records import create_exclusively


@translate_storage_errors()
def clean_up_job(store: JobStore, history: JobHistory) -> int:
    """Remove the job directory and any replaced output if history is final. Return the number of files removed."""
    if not history.is_final:
        return 0
    file_count = 0
    # The slots come first: a driver repeats an interrupted cleanup only while the job directory exists.
    with suppress(PermissionError):  # Part of the old output belongs to another user. gc reports it.
        file_count = remove_replaced_outputs(store)
    return file_count + discard_directory(store.storage, store.job_directory)


def remove_replaced_outputs(store: JobStore) -> int:
    """Empty the slots of a final job, except for their seals."""
    storage = store.storage
    file_count = 0
    names = storage.list_directory(store.record_directory)
    for name in names:
        if name.startswith(layout.REPLACED_PREFIX):
            slot_path = f"{store.record_directory}/{name}"
            if entries := [entry for entry in storage.list_directory(slot_path) if entry != layout.SEAL_NAME]:
                seal_slot(storage, slot_path)
                file_count += _remove_entries(storage, slot_path, entries)
    _remove_glob_guard(storage, store.record_directory, names)
    return file_count


@translate_storage_errors()
def remove_intermediate_files(store: JobStore, paths: Sequence[str]) -> None:
    """Remove files, relative to the job directory, that no task can need. Absent files are ignored."""
    _remove_entries(store.storage, store.job_directory, paths)


def seal_slot(storage: Storage, slot_path: str) -> None:
    """Put a permanent file into the directory for a replaced output, so that no later rename can target it."""
    storage.create_directory(slot_path)
    create_exclusively(storage, f"{slot_path}/{layout.SEAL_NAME}", b"")


def discard_directory(storage: Storage, path: str) -> int:
    """Rename a directory into the trash, so that a late writer gets ENOENT, then remove it."""
    trash_path = f"{layout.TRASH_DIRECTORY}/{storage.generate_token()}"
    reach_crash_point(CrashPoint.CLEANUP_BEFORE_RENAME)
    with storage.open_directory("") as root:
        root.get_info(layout.TRASH_DIRECTORY)  # Raises if the file system is not mounted.
        with suppress(FileNotFoundError):
            root.rename(path, trash_path)
        reach_crash_point(CrashPoint.CLEANUP_AFTER_RENAME)
        root.sync_directory("")
        return remove_tree(root, trash_path)


def remove_tree(storage: Storage, path: str) -> int:
    """Remove a directory tree, which others may be removing too. Return the number of files that this call removed."""
    names = list_if_present(storage, path)
    file_count = _remove_entries(storage, path, [name for name in names if name != layout.GLOB_GUARD_NAME])
    _remove_glob_guard(storage, path, names)
    with suppress(FileNotFoundError):
        storage.remove_directory(path)
    return file_count


def _remove_glob_guard(storage: Storage, directory_path: str, names: Sequence[str]) -> None:
    """Call after removing the Parquet files below the directory."""
    if layout.GLOB_GUARD_NAME in names:
        with suppress(FileNotFoundError):
            storage.remove_file(f"{directory_path}/{layout.GLOB_GUARD_NAME}")


def _remove_entries(storage: Storage, directory_path: str, names: Sequence[str]) -> int:
    subdirectories: list[str] = []

    def remove_entry(name: str) -> bool:
        try:
            directory.remove_file(name)
        except FileNotFoundError:
            return False
        except (IsADirectoryError, PermissionError):  # POSIX specifies EPERM for a directory, and Linux gives EISDIR.
            with suppress(FileNotFoundError):
                if not directory.get_info(name).is_directory:
                    raise
                subdirectories.append(name)
            return False
        return True

    try:
        with storage.open_directory(directory_path) as directory:
            file_count = sum(directory.run_parallel(remove_entry, names))
            return file_count + sum(remove_tree(directory, name) for name in subdirectories)
    except FileNotFoundError:
        return 0
