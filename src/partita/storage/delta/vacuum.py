"""`partita vacuum`: removes the files that no retained version of a table needs. It is safe beside any writer.

A version's directory has the version in its name. Once the log has that version, a file in the directory that the log
does not name can never enter the table. The clock only selects the versions to retain. An emptied directory stays,
because its writer may not have learned yet that it committed.
"""

import math
import os
import re
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain, starmap

from partita.files.posix.real_paths import resolve_real_path
from partita.model.errors import UsageError
from partita.model.job import OutputManifest
from partita.model.paths import normalize_path
from partita.model.record import Record
from partita.model.table import TableFile
from partita.storage.delta import log
from partita.storage.delta.actions import FileAction, decode_removed_files
from partita.storage.delta.commit_mark import COMMIT_MARK_NAME
from partita.storage.delta.deletion_vectors import get_vector_path
from partita.storage.delta.features import check_writable
from partita.storage.delta.log_check import check_log
from partita.storage.delta.snapshot import DamagedLogError, TableSnapshot, read_latest_snapshot, read_snapshot
from partita.storage.interface import FileTree, is_present, list_if_present, translate_storage_errors
from partita.storage.layout import OUTPUT_MANIFEST_NAME, REMOVAL_MARKER_PREFIX
from partita.storage.trees import open_tree

_DEFAULT_RETENTION_SECONDS = 7 * 24 * 3600.0
_RETENTION_PROPERTY = "delta.deletedFileRetentionDuration"
OWN_FILE_PATTERN = re.compile(
    rf"(part|rejected)-.*{log.DATA_SUFFIX}|deletion_vector_.*\.bin|{OUTPUT_MANIFEST_NAME}|{log.STAGED_ENTRY_NAME}"
    f"|{COMMIT_MARK_NAME}|{REMOVAL_MARKER_PREFIX}[0-9a-f]+"
)
_UNIT_SECONDS = {"week": 604_800, "day": 86_400, "hour": 3600, "minute": 60, "second": 1, "millisecond": 1e-3}


class VacuumReport(Record, frozen=True):
    first_retained_version: int
    latest_version: int
    removed_file_count: int
    removed_bytes: int
    unreferenced_paths: tuple[str, ...] = ()
    """Parquet files that are older than the retention period and that the log does not name. They may hold deleted
    rows, but nothing proves that they belonged to the table, so they stay. The paths are relative to the table."""


@translate_storage_errors()
def vacuum_table(
    path: str | os.PathLike[str], retention_seconds: float | None = None, *, force: bool = False
) -> VacuumReport:
    """Remove the files of a Delta table that no version of the last retention_seconds needs.

    The default is the table's delta.deletedFileRetentionDuration, or else 7 days. Less than that property needs force.
    """
    storage = open_tree(resolve_real_path(os.fspath(path)))
    if (snapshot := read_latest_snapshot(storage, storage.directory, includes_files=False)) is None:
        raise UsageError(f"{path} is not a Delta table: it has no {log.LOG_DIRECTORY}")
    interval = snapshot.get_property(_RETENTION_PROPERTY)
    if retention_seconds is None:
        retention_seconds = _DEFAULT_RETENTION_SECONDS if interval is None else _parse_interval(interval)
    elif interval is not None and not force and retention_seconds < _parse_interval(interval):
        raise UsageError(f"{path} has {_RETENTION_PROPERTY} = {interval!r}. Use --force for a shorter retention.")
    with storage.open_directory("") as table:
        return remove_unneeded_files(table, time.time() - retention_seconds if retention_seconds else math.inf)


def remove_unneeded_files(table: FileTree, cutoff_time: float) -> VacuumReport:
    """Retain the version that was current at cutoff_time, and all later ones."""
    table_path = normalize_path(table.resolve_path(""))
    # Listed first, so that none belongs to a table that later took this path.
    directory_names = list_if_present(table, log.DATA_DIRECTORY)
    all_versions = log.list_versions(table, "")
    # An entry before a gap was linked again after it had expired, or the gap is a lost entry.
    versions = [v for index, v in enumerate(all_versions) if all_versions[-1] - v == len(all_versions) - 1 - index]
    latest = read_snapshot(table, "", versions[-1])
    check_writable(latest, is_append=True)
    if directory_names and not table.get_info(log.DATA_DIRECTORY).is_directory:
        raise UsageError(f"{table_path}/{log.DATA_DIRECTORY} is a symbolic link, so another table may need its files")
    table.sync_directory(log.LOG_DIRECTORY)  # The writer of the latest entry may not have made it durable yet.
    entry_paths, index = [log.get_entry_path("", version) for version in versions], len(versions) - 1
    checkpoints = log.list_log(table, "").checkpoints
    if latest.version in checkpoints and not is_present(table, entry_paths[-1]):
        entry_paths[-1:] = checkpoints[latest.version]
    while index >= 0 and _is_committed_after(table, versions[index], entry_paths[index], cutoff_time):
        index -= 1
    if index < 0 and versions != all_versions:
        raise DamagedLogError(
            f"{log.get_entry_path(table_path, versions[0] - 1)} is missing, and the versions before it may be within "
            "the retention period. Restore that file, or remove the earlier entries to give those versions up."
        )
    check_log(table, latest, versions[max(index, 0)], is_recent_only=False)
    if missing_path := _find_missing_file(table, latest):
        if log.list_versions(table, "")[-1] > latest.version:  # Another vacuum may have removed it.
            return remove_unneeded_files(table, cutoff_time)
        raise DamagedLogError(
            f"version {latest.version} needs the missing file {missing_path}, so the log may be damaged. "
            "Restore the file or the log, or refresh the table."
        )
    recent_paths = entry_paths[index + 1 :]
    if index < 0 and versions[0]:  # The entry of cutoff_time has expired, and the next checkpoint has its tombstones.
        recent_paths += checkpoints.get(min((item for item in checkpoints if item >= versions[0] - 1), default=0), ())
    # A file of a retained version is either in the latest one, or was removed since.
    needed_paths = _list_paths(table_path, chain(latest.files, _read_removed_files(table, recent_paths)))
    needed_paths |= _list_state_paths(table, table_path, retained_versions := versions[max(index, 0) :])
    directories = _select_commit_directories(table_path, directory_names, latest.version)
    kept_directories = {path.rpartition("/")[0] for path in needed_paths}
    # After log cleanup, only the manifest names the job of such a version, which its retry must not apply again.
    # The check of a checkpoint needs the manifests of its version and of the next one.
    earlier_checkpoints = [version for version in checkpoints if version <= retained_versions[0]]
    checked_versions = (max(earlier_checkpoints), max(earlier_checkpoints) + 1) if earlier_checkpoints else ()
    kept_directories.update(
        f"{table_path}/{log.get_commit_directory(version, commit_id)}"
        for version, commit_id in log.parse_commit_directories(directory_names, latest.version)
        if version not in latest.permanent_txn_versions or version in checked_versions
    )
    needed_paths |= {f"{directory}/{OUTPUT_MANIFEST_NAME}" for directory in kept_directories}
    needed_paths |= {f"{directory}/{COMMIT_MARK_NAME}" for directory in kept_directories}
    paths = listed_paths = {
        f"{directory}/{name}"
        for directory in directories
        for name in filter(OWN_FILE_PATTERN.fullmatch, _list_names(table, directory))
    }
    other_names = set(table.list_directory("")) - {log.DATA_DIRECTORY, log.LOG_DIRECTORY, log.GUARD_NAME}
    if index >= 0 and other_names:
        paths = paths | _find_files_of_other_writers(table, versions[0], entry_paths[: index + 1])
    try:
        results = table.run_parallel(lambda path: _remove_file(table, path), sorted(paths - needed_paths))
    except PermissionError as error:
        raise UsageError(f"cannot remove {error.filename}: {error.strerror}. Run vacuum as its owner.") from error
    sizes = [size for size in results if size is not None]
    unreferenced_paths = _find_unreferenced_files(table, other_names, needed_paths, cutoff_time)
    unreferenced_paths += _find_discarded_files(table, directory_names, latest.version, entry_paths[-1], cutoff_time)
    first_version = _find_first_complete_version(table, retained_versions, listed_paths)
    return VacuumReport(first_version, latest.version, len(sizes), sum(sizes), unreferenced_paths)


def _find_first_complete_version(table: FileTree, versions: list[int], listed_paths: set[str]) -> int:
    """Return the first of versions from which on no file is absent, as after a vacuum with a shorter retention."""
    table_path = normalize_path(table.resolve_path(""))
    for version in reversed(versions[1:]):
        try:
            paths = _list_paths(table_path, _read_removed_files(table, [log.get_entry_path("", version)]))
        except FileNotFoundError:  # The version has only a checkpoint.
            return version
        unlisted_paths = [path for path in paths - listed_paths if path.startswith(f"{table_path}/")]
        if not all(table.run_parallel(lambda path: is_present(table, path), unlisted_paths)):
            return version
    return versions[0]


def _list_state_paths(table: FileTree, table_path: str, versions: list[int]) -> set[str]:
    """Return the manifests and rejected files that verify and a refresh need if one of versions is the latest.

    A refresh continues from the last version that is not an append.
    """

    def list_manifest_paths(manifest: OutputManifest | None) -> set[str]:
        if manifest is None or manifest.table is None:
            return set()
        directory = log.get_commit_directory(manifest.table.change.version, manifest.commit_id)
        manifest_path = f"{table_path}/{directory}/{OUTPUT_MANIFEST_NAME}"
        return {manifest_path, *_list_paths(table_path, manifest.table.rejected_files)}

    def add_version_paths(version: int) -> None:
        paths.update(list_manifest_paths(log.read_version_manifest(table, "", version)))

    paths = list_manifest_paths(log.find_refresh_manifest(table, "", versions[0]))
    table.run_parallel(add_version_paths, versions, is_latency_bound=True)
    return paths


def _find_discarded_files(
    table: FileTree, directory_names: Iterable[str], latest_version: int, entry_path: str, cutoff_time: float
) -> tuple[str, ...]:
    """Return the data files of later versions that precede the latest entry, so that no running job wrote them."""
    commits = (item for item in log.parse_commit_directories(directory_names, sys.maxsize) if item[0] > latest_version)
    paths = []
    for directory in starmap(log.get_commit_directory, commits):
        max_time = min(cutoff_time, table.get_info(entry_path).modified_at)
        for name in sorted(_list_names(table, directory)):
            with suppress(FileNotFoundError):
                if name.endswith(log.DATA_SUFFIX) and table.get_info(f"{directory}/{name}").modified_at < max_time:
                    paths.append(f"{directory}/{name}")
    return tuple(paths)


def _find_unreferenced_files(
    table: FileTree, names: Iterable[str], needed_paths: set[str], cutoff_time: float
) -> tuple[str, ...]:
    """Search below names, except in nested tables and behind symbolic links. A newer file may be of a running write."""

    def find_paths(path: str) -> list[str]:
        with suppress(FileNotFoundError, PermissionError):
            if f"{table_path}/{path}" in needed_paths:
                return []
            if (info := table.get_info(path)).is_directory:
                if log.LOG_DIRECTORY not in (child_names := _list_names(table, path)):
                    return [item for name in child_names for item in find_paths(f"{path}/{name}")]
            elif info.modified_at <= cutoff_time and _is_parquet_file(table, path, info.size_bytes):
                return [path]
        return []

    table_path = normalize_path(table.resolve_path(""))
    linked_paths = [path for path in needed_paths if not path.startswith(f"{table_path}/")]
    needed_paths = needed_paths.union(map(table.get_real_path, linked_paths))
    return tuple(sorted(chain.from_iterable(table.run_parallel(find_paths, list(names)))))


def _is_parquet_file(table: FileTree, path: str, size_bytes: int) -> bool:
    """Hive writes files without a suffix."""
    with suppress(IsADirectoryError):  # A symbolic link.
        return path.lower().endswith(".parquet") or (size_bytes > 0 and table.read_file(path, 0, 4) == b"PAR1")
    return False


def _find_missing_file(table: FileTree, snapshot: TableSnapshot) -> str | None:
    """If a path in the log is damaged, the file at the original path looks unneeded."""
    paths = sorted(path for path in _list_paths(snapshot.path, snapshot.files) if path.startswith(f"{snapshot.path}/"))
    results = table.run_parallel(lambda path: is_present(table, path), paths)
    return next((path for path, is_found in zip(paths, results, strict=True) if not is_found), None)


def _is_committed_after(table: FileTree, version: int, entry_path: str, cutoff_time: float) -> bool:
    is_pending = cutoff_time < math.inf and is_present(table, log.get_pending_path(version))
    return is_pending or table.get_info(entry_path).modified_at > cutoff_time


def _find_files_of_other_writers(table: FileTree, first_version: int, entry_paths: list[str]) -> set[str]:
    """Return the files in the table that these entries remove, or that the first checkpoint has tombstones for."""
    table_path = normalize_path(table.resolve_path(""))
    paths = set()
    for entry_path in entry_paths:
        with suppress(ValueError):  # No retained version needs a damaged entry here.
            paths |= _list_paths(table_path, _read_removed_files(table, [entry_path]))
    if first_version:
        listing = log.list_log(table, "")
        checkpoint_version = log.find_checkpoint_version(table, listing, min(listing.checkpoints, default=-1))
        paths |= _list_paths(table_path, _read_removed_files(table, listing.checkpoints.get(checkpoint_version, ())))
    directories = {path.rpartition("/")[0] for path in paths if path.startswith(f"{table_path}/")}
    real_directories = {directory for directory in directories if table.get_real_path(directory) == directory}
    return {path for path in paths if path.rpartition("/")[0] in real_directories}


def _parse_interval(text: str) -> float:
    """Return the seconds of a text such as "interval 1 week 2 days"."""
    term = rf"\s*(\d+(?:\.\d+)?)\s+({'|'.join(_UNIT_SECONDS)})s?"
    if not re.fullmatch(rf"(?:interval)?(?:{term})+", text.strip().lower()):
        raise UsageError(f"cannot interpret {_RETENTION_PROPERTY} = {text!r}. Give --retention and --force.")
    return sum(float(count) * _UNIT_SECONDS[unit] for count, unit in re.findall(term, text.lower()))


def _select_commit_directories(table_path: str, names: Iterable[str], last_version: int) -> list[str]:
    directories = log.parse_commit_directories(names, last_version)
    return [f"{table_path}/{log.get_commit_directory(*directory)}" for directory in directories]


def _list_names(table: FileTree, path: str) -> list[str]:
    """Does not follow a symbolic link. A writer that lost removes its directory, or puts a file there."""
    with (
        suppress(FileNotFoundError, NotADirectoryError),
        table.open_directory(path, follow_symlinks=False) as directory,
    ):
        return directory.list_directory("")
    return []


def _read_removed_files(table: FileTree, paths: Iterable[str]) -> Iterator[FileAction]:
    for path in paths:
        yield from decode_removed_files(path, table.read_file(path))


def _list_paths(table_path: str, files: Iterable[TableFile | FileAction]) -> set[str]:
    """Return the absolute paths of the data files and their deletion vectors."""
    log_paths, vectors = set(), {}
    for file in files:
        log_paths.add(file.log_path if isinstance(file, TableFile) else file.path)
        if vector := file.deletion_vector:
            vectors[vector.path_or_inline_dv] = vector
    paths = [log.resolve_log_path(table_path, path) for path in log_paths]
    paths += filter(None, (get_vector_path(table_path, vector) for vector in vectors.values()))
    return set(map(normalize_path, paths))


def _remove_file(table: FileTree, path: str) -> int | None:
    with suppress(FileNotFoundError):
        size_bytes = table.get_info(path).size_bytes
        table.remove_file(path)
        return size_bytes
    return None
