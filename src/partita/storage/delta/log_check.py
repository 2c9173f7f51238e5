"""Finds damage in a table's log that decoding does not show. The manifest of each version has the hash of its entry."""

import dataclasses
import itertools
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from partita.model.table import HIDDEN_COLUMN_PREFIX, TableFile
from partita.storage.delta import log
from partita.storage.delta.commit_mark import has_commit_mark, is_discarded
from partita.storage.delta.snapshot import DamagedLogError, TableSnapshot, identify_vector, read_snapshot
from partita.storage.interface import FileTree, list_if_present, read_if_present
from partita.storage.output_manifest import find_output_manifest

_REWRITE_REMEDY = (
    "Restore that file, or run the job with --full-refresh. Vacuum then works once it retains no earlier version."
)
_CHECKPOINT_REMEDY = "Restore that file, or remove it and _last_checkpoint."
_LATER_VERSION_NOTICE = (
    " If a job has overwritten the table since the damage, the repair brings back rows that it removed, so run it with"
    " --full-refresh afterwards."
)


class _Damage(NamedTuple):
    version: int
    description: str
    remedy: str = _REWRITE_REMEDY


def find_log_damage(table: FileTree, snapshot: TableSnapshot) -> list[str]:
    """Return a description of each damaged file of the log. Raises OSError."""
    return [damage.description for damage in _list_damage(table, snapshot, 0)]


def check_log(
    table: FileTree,
    snapshot: TableSnapshot,
    first_needed_version: int,
    *,
    is_recent_only: bool,
    is_full_refresh: bool = False,
) -> None:
    """Raise DamagedLogError for damage that can affect first_needed_version or a later one. A rewrite supersedes it.

    With is_recent_only, skip the entries that were checked before the last two checkpoints were written. With
    is_full_refresh, raise only for a checkpoint, which unlike an entry can be repaired without a backup.
    """
    listing, first_version = log.list_log(table, ""), 0
    if is_recent_only:
        checkpoint_version = log.find_checkpoint_version(table, listing, snapshot.version)
        first_version = log.find_checkpoint_version(table, listing, checkpoint_version - 1) + 1
    # A damaged entry comes first, because an intact checkpoint of it differs from the replay too.
    for damage in sorted(_list_damage(table, snapshot, first_version), key=lambda damage: damage.version):
        versions = (version for version in listing.versions if damage.version < version <= first_needed_version)
        if any(_is_rewrite(table, version) for version in versions):
            continue
        if is_full_refresh and damage.remedy == _REWRITE_REMEDY:
            return
        notice = _LATER_VERSION_NOTICE if damage.version < snapshot.version else ""
        raise DamagedLogError(f"the log of {snapshot.path} is damaged: {damage.description}. {damage.remedy}{notice}")


def list_hidden_files(table: FileTree, snapshot: TableSnapshot) -> Iterator[TableFile]:
    """Yield the data files that the repair of a damaged entry could add to snapshot. They count no rows."""
    live_paths = {file.log_path for file in snapshot.files}
    for version, commit_id in _list_damaged_commits(table, snapshot, 0):
        manifest = find_output_manifest(table, directory := log.get_commit_directory(version, commit_id))
        for file in manifest.files if manifest else ():
            if file.path.startswith("part-") and (path := f"{directory}/{file.path}") not in live_paths:
                yield TableFile(path, file.size_bytes, 0)


def _is_rewrite(table: FileTree, version: int) -> bool:
    manifest = log.read_version_manifest(table, "", version)
    return bool(manifest and manifest.table and manifest.table.change.operation == "rewrite")


def _list_damage(table: FileTree, snapshot: TableSnapshot, first_version: int) -> list[_Damage]:
    entries = _check_entries(table, snapshot, first_version)
    checkpoint_damage = list(_check_checkpoint(table, snapshot)) or _check_pointer(table, snapshot)
    return [*entries, *_check_columns(table, snapshot), *checkpoint_damage]


def _check_pointer(table: FileTree, snapshot: TableSnapshot) -> Iterator[_Damage]:
    """The log is listed after the pointer is read, because another writer may have extended it since snapshot."""
    version = log.read_pointer_version(table)
    if version > snapshot.version and version > max(log.list_versions(table, ""), default=-1):
        description = (
            f"{log.POINTER_PATH}: names version {version}, which the log lacks, so other readers fail until that file "
            "is removed"
        )
        yield _Damage(snapshot.version, description, "If that version was committed, restore the log instead.")


def _check_entries(table: FileTree, snapshot: TableSnapshot, first_version: int) -> Iterator[_Damage]:
    for version, _ in _list_damaged_commits(table, snapshot, first_version):
        yield _Damage(version, f"{log.get_entry_path('', version)}: does not match the manifest of its commit")


def _list_damaged_commits(table: FileTree, snapshot: TableSnapshot, first_version: int) -> list[tuple[int, str]]:
    def is_damaged(directory: tuple[int, str]) -> bool:
        """The commit id is also in the paths of the entry's files, so damage to its marker does not hide it."""
        version, commit_id = directory
        if (entry := read_if_present(table, log.get_entry_path("", version))) is None:
            return False
        if commit_id.encode() not in entry:  # Another program may have taken the name of a lost entry.
            is_committed = has_commit_mark(table, log.get_commit_directory(version, commit_id))
            return not entry.strip() or (is_committed and log.read_commit_marker(table, "", version) is None)
        manifest = find_output_manifest(table, log.get_commit_directory(version, commit_id))
        return bool(manifest and manifest.table and manifest.table.entry_hash != log.compute_entry_hash(entry))

    directories = log.parse_commit_directories(list_if_present(table, log.DATA_DIRECTORY), snapshot.version)
    directories = [directory for directory in directories if directory[0] >= first_version]
    return list(itertools.compress(directories, table.run_parallel(is_damaged, directories)))


def _check_columns(table: FileTree, snapshot: TableSnapshot) -> Iterator[_Damage]:
    """Vacuum may have removed the manifest of the version that defined the schema."""
    if manifest := log.read_version_manifest(table, "", snapshot.version):
        names = {column.name for column in manifest.columns if not column.name.startswith(HIDDEN_COLUMN_PREFIX)}
        if absent_names := names - {field["name"] for field in snapshot.fields}:
            yield _Damage(snapshot.version, f"{log.LOG_DIRECTORY}: its schema lacks the column {min(absent_names)}")


def _check_checkpoint(table: FileTree, snapshot: TableSnapshot) -> Iterator[_Damage]:
    """A checkpoint has no checksum, so it is compared with the entries that it summarizes, while they exist.

    The replay starts at the previous checkpoint. That may be the damaged one, so a second replay starts before it.
    """
    listing, is_damaged = log.list_log(table, ""), False
    base_version = version = log.find_checkpoint_version(table, listing, snapshot.version)
    if version > max(listing.versions, default=-1) and is_discarded(table, version):
        description = (
            f"{listing.checkpoints[version][0]}: keeps the discarded version {version} current, "
            "until that file and _last_checkpoint are removed"
        )
        yield _Damage(version, description, f"To keep the version instead, restore {log.get_entry_path('', version)}.")
        return
    for _ in range(2):
        if base_version < 0:
            break
        base_version = log.find_checkpoint_version(table, listing, base_version - 1)
        if set(range(base_version + 1, version + 1)) <= set(listing.versions):
            with suppress(FileNotFoundError, DamagedLogError):  # A log cleanup, or damage that snapshot does not use.
                replayed = read_snapshot(table, "", snapshot.version, max_checkpoint_version=base_version)
                if matches_replay(snapshot, replayed):
                    return
                is_damaged = True
                # A rewrite has not removed the files of an entry that was repaired later.
                adjacent_versions = range(version, min(version + 1, snapshot.version) + 1)
                for rewrite_version in (item for item in adjacent_versions if _is_rewrite(table, item)):
                    replaced = read_snapshot(table, "", rewrite_version - 1, max_checkpoint_version=base_version)
                    paths = {file.log_path for file in replaced.files}
                    paths -= {file.log_path for file in snapshot.files}
                    files = tuple(file for file in replayed.files if file.log_path not in paths)
                    if matches_replay(snapshot, dataclasses.replace(replayed, files=files)):
                        return
    if is_damaged:
        description = f"{listing.checkpoints[version][0]}: does not match the entries that it summarizes"
        yield _Damage(version, description, _CHECKPOINT_REMEDY)


def matches_replay(snapshot: TableSnapshot, replayed: TableSnapshot) -> bool:
    """A checkpoint may omit statistics and expired txn actions."""
    differing_app_ids = {app_id for app_id, _ in snapshot.transactions.items() - replayed.transactions.items()}
    return (
        (snapshot.files == replayed.files or _has_equivalent_files(snapshot, replayed))
        and _describe_schema(snapshot) == _describe_schema(replayed)
        and differing_app_ids <= replayed.repeated_app_ids
    )


def _has_equivalent_files(snapshot: TableSnapshot, replayed: TableSnapshot) -> bool:
    row_counts = {file.log_path: file.row_count for file in replayed.files if file.row_count}
    return _describe_files(snapshot) == _describe_files(replayed) and all(
        file.row_count in (0, row_counts.get(file.log_path, file.row_count)) for file in snapshot.files
    )


def _describe_schema(snapshot: TableSnapshot) -> object:
    return [(field["name"], field["type"]) for field in snapshot.fields], snapshot.metadata["partitionColumns"]


def _describe_files(snapshot: TableSnapshot) -> dict[str, object]:
    return {
        log.decode_log_path(file.log_path): (
            file.size_bytes,
            file.deleted_row_count,
            {name: value for name, value in file.partition_values.items() if value is not None},
            identify_vector(file.deletion_vector),
        )
        for file in snapshot.files
    }
