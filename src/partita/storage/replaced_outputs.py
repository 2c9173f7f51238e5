"""The *backup directory* to which --overwrite renames the old output, and the removal of its files.

A client with a cached directory entry still reaches the old output through the output path, so the files stay whole for
a grace period. An empty directory in the trash, named after the job, queues their removal.
"""

import errno
from contextlib import suppress

from partita.model.errors import CorruptRecordError, FormatVersionError
from partita.model.job import JobHistory
from partita.storage import layout
from partita.storage.cleanup import remove_entries, remove_glob_guard, remove_tree
from partita.storage.interface import Storage, list_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import read_output_manifest

GRACE_SECONDS = 600.0
"""Ten times the longest default cache timeout of NFS."""


def create_tombstone(storage: Storage, backup_path: str) -> None:
    """Keep the backup directory non-empty, so that no later rename can target it."""
    storage.create_directory(backup_path)
    with suppress(FileExistsError):  # A resent create.
        storage.write_file(f"{backup_path}/{layout.SEAL_NAME}", b"")
    storage.sync_directory(backup_path)


@translate_storage_errors()
def remove_queued_outputs(storage: Storage, now: float) -> None:
    for name in list_if_present(storage, layout.TRASH_DIRECTORY):
        if name.startswith(layout.REPLACED_PREFIX):
            store = JobStore(storage, name.removeprefix(layout.REPLACED_PREFIX))
            try:
                remove_replaced_output(store, store.read_history(), now)
            except (CorruptRecordError, FormatVersionError, PermissionError):  # gc reports these.
                remove_tree(storage, f"{layout.TRASH_DIRECTORY}/{name}")


def remove_replaced_output(store: JobStore, history: JobHistory, now: float) -> int:
    """Remove what a final job replaced, if the grace period is over. Return the number of files removed.

    Raises PermissionError if files must stay.
    """
    storage, commit_id = store.storage, history.published_commit_id
    if not history.is_final:
        return 0
    names = storage.list_directory(store.record_directory)
    paths = [f"{store.record_directory}/{name}" for name in names if name.startswith(layout.REPLACED_PREFIX)]
    backup_paths = [path for path in paths if _list_backup(storage, path)]
    if backup_paths and now < store.read_decision_time(history) + GRACE_SECONDS:
        return 0
    file_count = 0
    for path in backup_paths:
        if f"/{layout.REPLACED_PREFIX}{commit_id}-" in path:
            file_count += empty_backup_directory(storage, path)
    for path in backup_paths:
        if kept_names := _list_backup(storage, path):
            raise PermissionError(errno.EPERM, "it is not part of a replaced output", f"{path}/{min(kept_names)}")
    remove_glob_guard(storage, store.record_directory, names)
    remove_tree(storage, f"{layout.TRASH_DIRECTORY}/{layout.REPLACED_PREFIX}{store.job_id}")
    return file_count


def empty_backup_directory(storage: Storage, backup_path: str) -> int:
    """Remove only the manifest and the files that it lists. Return their number."""
    manifest = read_output_manifest(storage, backup_path)
    if manifest is None:
        return 0
    with storage.open_directory(backup_path) as directory:
        # The guard makes a reader that lists the directory meanwhile fail.
        for name in (layout.SEAL_NAME, layout.GLOB_GUARD_NAME):
            with suppress(FileExistsError, FileNotFoundError):
                directory.write_file(name, b"")
        file_count = remove_entries(directory, "", [file.path for file in manifest.files])
        remove_entries(directory, "", [layout.GLOB_GUARD_NAME])
        return file_count + remove_entries(directory, "", [layout.OUTPUT_MANIFEST_NAME])


def _list_backup(storage: Storage, backup_path: str) -> set[str]:
    try:
        return set(storage.list_directory(backup_path)) - {layout.SEAL_NAME}
    except NotADirectoryError:  # A fence; see publish.py.
        return set()
