"""`partita vacuum`: removes the files that no retained version of a table needs. It is safe beside any writer.

A version's directory has the version in its name. Once the log has that version, a file in the directory that the log
does not name can never enter the table. The clock only selects the versions to retain. An emptied directory stays,
because its writer may not have learned yet that it committed.
"""

import math
import os
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress

import msgspec

from partita.model.errors import UsageError
from partita.model.record import Record
from partita.model.table import DeletionVector, TableFile
from partita.storage.delta import log
from partita.storage.delta.deletion_vectors import get_vector_path
from partita.storage.delta.features import check_writable
from partita.storage.delta.snapshot import read_snapshot
from partita.storage.interface import Storage, list_if_present, translate_storage_errors
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.posix import PosixStorage

DEFAULT_RETENTION_SECONDS = 7 * 24 * 3600.0


class VacuumReport(Record, frozen=True):
    first_retained_version: int
    latest_version: int
    removed_file_count: int
    removed_bytes: int


class _FileAction(msgspec.Struct, rename="camel"):
    path: str
    deletion_vector: DeletionVector | None = None


class _Action(msgspec.Struct):
    remove: _FileAction | None = None


@translate_storage_errors()
def vacuum_table(path: str | os.PathLike[str], retention_seconds: float = DEFAULT_RETENTION_SECONDS) -> VacuumReport:
    """Remove the files of a Delta table that no version of the last retention_seconds needs."""
    cutoff_time = time.time() - retention_seconds if retention_seconds else math.inf
    storage = PosixStorage(os.path.realpath(path))
    if not log.list_versions(storage, ""):
        raise UsageError(f"{path} is not a Delta table: it has no {log.LOG_DIRECTORY}")
    with storage.open_directory("") as table:
        return remove_unneeded_files(table, cutoff_time)


def remove_unneeded_files(table: Storage, cutoff_time: float) -> VacuumReport:
    """Retain the version that was current at cutoff_time, and all later ones."""
    table_path = os.path.normpath(table.resolve_path(""))
    # Listed first, so that none belongs to a table that later took this path.
    directory_names = list_if_present(table, log.DATA_DIRECTORY)
    versions = log.list_versions(table, "")
    latest = read_snapshot(table, table_path, versions[-1])
    check_writable(latest, is_append=True)
    table.sync_directory(log.LOG_DIRECTORY)  # The writer of the latest entry may not have made it durable yet.
    index = len(versions) - 1
    while index and table.get_info(log.get_entry_path("", versions[index])).modified_at > cutoff_time:
        index -= 1
    # A file of a retained version is either in the latest one, or was removed since.
    needed_files = [*latest.files, *_read_removed_files(table, versions[index + 1 :])]
    manifest = log.read_version_manifest(table, "", latest.version)
    needed_files += manifest.table.rejected_files if manifest and manifest.table else ()
    needed_paths = set(_list_paths(table_path, needed_files))
    directories = _select_commit_directories(table_path, directory_names, latest.version)
    kept_directories = {os.path.dirname(path) for path in needed_paths}
    if manifest is not None:
        kept_directories.add(table.resolve_path(log.get_commit_directory(latest.version, manifest.commit_id)))
    needed_paths |= {f"{directory}/{OUTPUT_MANIFEST_NAME}" for directory in kept_directories}
    paths = {f"{directory}/{name}" for directory in directories for name in _list_files(table, directory)}
    if any(not name.startswith(("_", ".")) for name in table.list_directory("")):  # Files of other writers.
        removed_paths = _list_paths(table_path, _read_removed_files(table, versions[: index + 1]))
        paths |= {path for path in removed_paths if path.startswith(f"{table_path}/")}
    try:
        results = table.run_parallel(lambda path: _remove_file(table, path), sorted(paths - needed_paths))
    except PermissionError as error:
        raise UsageError(f"cannot remove {error.filename}: {error.strerror}. Run vacuum as its owner.") from error
    sizes = [size for size in results if size is not None]
    return VacuumReport(versions[index], latest.version, len(sizes), sum(sizes))


def _select_commit_directories(table_path: str, names: Iterable[str], last_version: int) -> list[str]:
    matches = map(log.COMMIT_DIRECTORY_PATTERN.fullmatch, names)
    names = [match[0] for match in matches if match and int(match[1]) <= last_version]
    return [f"{table_path}/{log.DATA_DIRECTORY}/{name}" for name in names]


def _list_files(table: Storage, directory: str) -> list[str]:
    with suppress(FileNotFoundError, NotADirectoryError):  # A writer that lost removes it, or puts a file there.
        return table.list_directory(directory)
    return []


def _read_removed_files(table: Storage, versions: Iterable[int]) -> Iterator[TableFile]:
    for version in versions:
        for action in msgspec.json.Decoder(_Action).decode_lines(table.read_file(log.get_entry_path("", version))):
            if action.remove is not None:
                yield TableFile(action.remove.path, 0, 0, deletion_vector=action.remove.deletion_vector)


def _list_paths(table_path: str, files: Iterable[TableFile]) -> Iterator[str]:
    for file in files:
        yield os.path.normpath(log.resolve_log_path(table_path, file.log_path))
        if file.deletion_vector and (path := get_vector_path(table_path, file.deletion_vector)):
            yield os.path.normpath(path)


def _remove_file(table: Storage, path: str) -> int | None:
    with suppress(FileNotFoundError):
        size_bytes = table.get_info(path).size_bytes
        table.remove_file(path)
        return size_bytes
    return None
