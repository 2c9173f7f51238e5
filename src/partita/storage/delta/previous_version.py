"""The last step before a table's commit intent: checks what the new version takes over from the previous one."""

import os
import time
from collections.abc import Iterable
from contextlib import suppress
from subprocess import CalledProcessError

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.model.job import Resumption
from partita.model.paths import is_object_url
from partita.model.plan import TableSink
from partita.model.table import DeletionVector
from partita.storage.delta import log
from partita.storage.delta.checkpoint import run_checkpoint_process
from partita.storage.delta.kept_files import find_damaged_files
from partita.storage.delta.request_log import RequestLog
from partita.storage.delta.snapshot import identify_vector, read_snapshot
from partita.storage.interface import FileTree
from partita.storage.job_store import JobStore
from partita.storage.staging import JobResult
from partita.storage.trees import select_tree

_MAX_CHECK_AGE_SECONDS = 300


def prepare_previous_version(store: JobStore, result: JobResult) -> None:
    """Raise PlanningError if the new version would be unreadable, or have rows that the job replaces. Raises OSError.

    A table that is missing, inaccessible, replaced or at another version is left for the publication to report.
    """
    sink, options = result.plan.sink, result.spec.settings.table
    assert isinstance(sink, TableSink) and options is not None
    is_kept = sink.table.operation in ("append", "refresh")
    if not sink.table.version or not (is_kept or options.full_refresh):
        return
    with (
        suppress(FileNotFoundError, NotADirectoryError, PermissionError),
        select_tree(store.storage, sink.path).open_directory(sink.path) as table,
    ):
        if _is_planned_version(table, sink):
            (_check_kept_files if is_kept else _prepare_full_refresh)(store, table, sink, result)


def _is_planned_version(table: FileTree, sink: TableSink) -> bool:
    version = sink.table.version - 1
    is_latest = log.list_versions(table, "")[-1:] == [version]
    return is_latest and log.read_entry_hash(table, "", version) == sink.table.previous_entry_hash


def _check_kept_files(store: JobStore, table: FileTree, sink: TableSink, result: JobResult) -> None:
    changes = {change.file_index: change for file in result.output_files for change in file.file_changes}
    if (source_index := sink.table.table_source_index) is None:
        previous_files = dict(enumerate(read_snapshot(table, "", sink.table.version - 1).files))
        remedy = "Restore it and resume the job, or write the table again with --overwrite."
    else:
        items = enumerate(result.inputs[source_index].files)
        previous_files = {i: file for i, item in items if (file := item.table_file) and not file.is_rejected}
        remedy = "Restore it and resume the job, or move it out of the table and submit a new job."
    intact_paths = _list_confirmed_paths(store, sink, result)
    previous_files = {i: file for i, file in previous_files.items() if file.log_path not in intact_paths}
    files = [file for i, file in previous_files.items() if i not in changes or changes[i].vector_offset is not None]
    vectors = [file.deletion_vector for i, file in previous_files.items() if file.deletion_vector and i not in changes]
    with store.storage.open_directory(store.job_directory) as job_directory:
        paths = find_damaged_files(table, job_directory, files, vectors)
    if paths and _is_planned_version(table, sink):  # Otherwise a vacuum may have followed another writer's version.
        count_note = f", as are {len(paths) - 1:,} more" if len(paths) > 1 else ""
        raise PlanningError(f"the file {paths[0]} of the table {sink.path} is missing or damaged{count_note}. {remedy}")


def _list_confirmed_paths(store: JobStore, sink: TableSink, result: JobResult) -> set[str]:
    """Return the log paths that tasks have recently found intact. A resume invalidates all confirmations."""
    index = sink.table.kept_source_index
    if index is None or any(isinstance(item, Resumption) for item in store.read_existing_history().decisions):
        return set()
    prefix, now = f"{result.plan.sources[index].description}/", time.time()
    items = (item for item in result.inputs[index].files if abs(now - item.checked_at) < _MAX_CHECK_AGE_SECONDS)
    return {item.path.removeprefix(prefix) for item in items}


def _prepare_full_refresh(store: JobStore, table: FileTree, sink: TableSink, result: JobResult) -> None:
    version, source_index = sink.table.version - 1, sink.table.removed_source_index
    if not is_object_url(sink.path):  # There the publisher writes it, because a cancellation cannot revoke a request.
        write_refresh_checkpoint(store.storage, table, sink.path, version, sink.umask)
    items = () if source_index is None else result.inputs[source_index].files
    files = (item.table_file for item in items if item.table_file)
    check_removed_files(table, sink.path, version, ((file.log_path, file.deletion_vector) for file in files))


def write_refresh_checkpoint(
    storage: FileTree, table: FileTree, table_path: str, version: int, umask: int, requests: RequestLog | None = None
) -> None:
    """A checkpoint of the previous version keeps readers from replaying a damaged entry that is repaired later.

    The repair could add a file that the job does not remove. Other programs' entries have no checksum, so the
    checkpoint is written even if no damage is known. Call check_removed_files afterwards.
    """
    if log.find_checkpoint_version(table, log.list_log(table, ""), version) == version:
        return
    try:
        run_checkpoint_process(storage, table_path, version, umask, allows_damaged_entry=True, requests=requests)
    except CalledProcessError as error:
        reason = error.stderr.strip().rpartition("\n")[2]
        if error.returncode < 0 or error.returncode == os.EX_TEMPFAIL:  # The commit is then repeated.
            reason = reason or f"its process died of signal {-error.returncode}"
            raise StorageUnavailableError(f"cannot write a checkpoint of {table_path}: {reason}") from error
        raise PlanningError(
            f"cannot write the checkpoint that precedes a full refresh of {table_path}: {reason}\n"
            "Repair that and resume the job, or write the table to another path."
        ) from error


def check_removed_files(
    table: FileTree, table_path: str, version: int, removed_files: Iterable[tuple[str, DeletionVector | None]]
) -> None:
    """Raise PlanningError unless removed_files has the log path and the vector of each file of the version."""
    files = read_snapshot(table, "", version).files
    if not {_identify_file(*item) for item in removed_files}.issuperset(
        _identify_file(file.log_path, file.deletion_vector) for file in files
    ):
        raise PlanningError(f"the log of {table_path} changed after planning. Run the job with a new --job-id.")


def _identify_file(log_path: str, vector: DeletionVector | None) -> object:
    return log.decode_log_path(log_path), identify_vector(vector)
