"""The state of a table at one version: the last checkpoint and the later entries, reconciled."""

import dataclasses
import json
import posixpath
import sys
from collections import Counter
from collections.abc import Iterator
from operator import attrgetter
from urllib.parse import unquote

from msgspec.structs import replace

from partita.files.streams import open_stream
from partita.model.errors import PlanningError
from partita.model.paths import normalize_path
from partita.model.table import DeletionVector, TableFile
from partita.storage.delta import log
from partita.storage.delta.actions import Json, LogFileContent, check_schema, decode_checkpoint, decode_entry
from partita.storage.delta.commit_mark import find_later_commit
from partita.storage.interface import FileTree, read_if_present, translate_storage_errors
from partita.storage.publisher import poll_until_cache_expires

TXN_TIMESTAMP_MILLISECONDS = 253_402_214_400_000
"""9999-12-31. Under delta.setTransactionRetentionDuration, a checkpoint drops a txn action by this time."""
_CONCURRENT_READ_COUNT = 5
"""Overlaps round trips, and bounds the memory of large entries."""


class DamagedLogError(PlanningError):
    """A file of the log is missing or wrong."""


@dataclasses.dataclass(frozen=True)
class TableSnapshot:
    path: str
    version: int
    entry_hash: str
    protocol: Json
    metadata: Json
    """These two are actions of the Delta protocol."""
    files: tuple[TableFile, ...]
    """In the order of their paths."""
    transactions: dict[str, int]
    """The version of each txn action, by its appId."""
    repeated_app_ids: frozenset[str] = frozenset()
    """Those of which a replayed entry has several txn actions. A checkpoint may keep any of them."""
    permanent_txn_versions: frozenset[int] = frozenset()
    """The versions whose txn action never expires. Partita writes one since 0.6.0."""

    @property
    def fields(self) -> list[Json]:
        return list(json.loads(self.metadata["schemaString"])["fields"])

    def get_property(self, name: str) -> str | None:
        """Names of table properties ignore letter case."""
        values = (value for key, value in self.metadata["configuration"].items() if key.lower() == name.lower())
        return next(values, None)


@translate_storage_errors()
def read_latest_snapshot(
    storage: FileTree, table_path: str, *, includes_files: bool = True, ignored_job_id: str = ""
) -> TableSnapshot | None:
    """Return None if there is no table at the absolute table_path."""
    try:
        versions = list_checked_versions(storage, table_path, ignored_job_id)
        return read_snapshot(storage, table_path, versions[-1], includes_files=includes_files) if versions else None
    except PermissionError as error:
        path = normalize_path(storage.resolve_path(table_path))
        raise PlanningError(f"cannot read the table {path}: {error.strerror}") from error


def list_checked_versions(storage: FileTree, table_path: str, ignored_job_id: str = "") -> list[int]:
    """Like log.list_versions, but raises DamagedLogError if the log has lost its last entries."""
    versions = log.list_versions(storage, table_path)

    def has_version(version: int) -> bool:
        nonlocal versions
        versions = log.list_versions(storage, table_path)
        return version <= max(versions, default=-1)

    if commit := find_later_commit(storage, table_path, max(versions, default=-1) + 1, ignored_job_id):
        version, problem = commit
        if not poll_until_cache_expires(storage, lambda: has_version(version)):  # The commit may be new.
            raise DamagedLogError(
                f"the log of {normalize_path(storage.resolve_path(table_path))} is damaged: {problem}"
            )
    return versions


def read_snapshot(
    storage: FileTree,
    table_path: str,
    version: int,
    *,
    includes_files: bool = True,
    max_checkpoint_version: int = sys.maxsize,
) -> TableSnapshot:
    """Without includes_files, files and entry_hash are empty. Raises DamagedLogError and OSError."""
    absolute_path = normalize_path(storage.resolve_path(table_path))
    with storage.open_directory(table_path) as table:  # So that all entries belong to one table.
        try:
            return _replay_log(table, absolute_path, version, includes_files, max_checkpoint_version)
        except ValueError as error:
            raise DamagedLogError(
                f"cannot read version {version} of the Delta table {absolute_path}: {error}"
            ) from error


@translate_storage_errors()
def add_missing_row_counts(storage: FileTree, snapshot: TableSnapshot, *, is_required: bool) -> TableSnapshot:
    """Reads the footers of the files for which an entry or a checkpoint has no statistics.

    Unless is_required, it reads only Partita's files, and the count of a lost one stays 0.
    """

    def count_rows(file: TableFile) -> TableFile:
        import pyarrow.parquet as pq

        if not (is_required or log.is_own_file(file.log_path)):
            return file
        path = log.resolve_log_path(snapshot.path, file.log_path)
        try:
            with open_stream(path) as stream:
                return replace(file, row_count=pq.read_metadata(stream).num_rows)
        except (FileNotFoundError, ValueError) as error:
            if not is_required:
                return file
            raise PlanningError(f"cannot count the rows of {path}: {error}") from error

    counted = iter(storage.run_parallel(count_rows, [file for file in snapshot.files if not file.row_count]))
    return dataclasses.replace(snapshot, files=tuple(f if f.row_count else next(counted) for f in snapshot.files))


def _replay_log(
    table: FileTree, table_path: str, version: int, includes_files: bool, max_checkpoint_version: int
) -> TableSnapshot:
    def identify_path(log_path: str) -> str:
        return log.decode_log_path(log_path).removeprefix(prefix)

    prefix = f"{table_path}/"
    entry_hash = log.read_entry_hash(table, "", version) if includes_files else ""
    protocol = metadata = None
    files: dict[str, TableFile] = {}
    transactions: dict[str, int] = {}
    repeated_ids: frozenset[str] = frozenset()
    permanent_versions = set()
    for content in _read_log_files(table, version, includes_files, max_checkpoint_version):
        for action in content.table_actions:
            protocol, metadata = action.protocol or protocol, action.meta_data or metadata
            if action.txn:
                transactions[action.txn["appId"]] = action.txn["version"]
                if action.txn.get("lastUpdated") == TXN_TIMESTAMP_MILLISECONDS:
                    permanent_versions.add(action.txn["version"])
        app_id_counts = Counter(action.txn["appId"] for action in content.table_actions if action.txn)
        repeated_ids |= {app_id for app_id, count in app_id_counts.items() if count > 1}
        for removed in content.removed_files:  # The actions of one entry have no order.
            file = files.get(path := identify_path(removed.path))
            if file and identify_vector(file.deletion_vector) == identify_vector(removed.deletion_vector):
                del files[path]
        files.update({identify_path(file.log_path): file for file in content.added_files})
    if protocol is None or metadata is None:
        raise ValueError("its log has no protocol or no metaData action")
    check_schema(metadata)
    protocol |= {name: sorted(protocol.get(name) or ()) for name in ("readerFeatures", "writerFeatures")}
    metadata["configuration"] = metadata.get("configuration") or {}
    ordered_files = tuple(sorted(files.values(), key=attrgetter("log_path")))
    return TableSnapshot(
        table_path,
        version,
        entry_hash,
        protocol,
        metadata,
        ordered_files,
        transactions,
        repeated_ids,
        frozenset(permanent_versions),
    )


def _read_log_files(
    table: FileTree, version: int, includes_files: bool, max_checkpoint_version: int
) -> Iterator[LogFileContent]:
    listing = log.list_log(table, "")
    checkpoint_version = log.find_checkpoint_version(table, listing, min(version, max_checkpoint_version))
    versions = range(checkpoint_version + 1, version + 1)
    if expired_versions := set(versions).intersection(range(max(listing.versions, default=0))) - set(listing.versions):
        raise ValueError(f"its log has no entry {min(expired_versions)}")
    paths = [*listing.checkpoints.get(checkpoint_version, ()), *(log.get_entry_path("", item) for item in versions)]
    for start in range(0, len(paths), _CONCURRENT_READ_COUNT):
        batch = paths[start : start + _CONCURRENT_READ_COUNT]
        contents = table.run_parallel(table.read_file, batch, min_items_per_thread=1)
        for path, data in zip(batch, contents, strict=True):
            try:
                yield from _decode_log_file(table, path, data, includes_files)
            except ValueError as error:
                is_redundant = _is_redundant_checkpoint(table, listing, checkpoint_version, path)
                remedy = "remove that checkpoint and _last_checkpoint, since the entries are complete"
                raise ValueError(f"{error}. Restore the file{f', or {remedy}' if is_redundant else ''}.") from error


def _is_redundant_checkpoint(table: FileTree, listing: log.LogListing, version: int, path: str) -> bool:
    first_version = log.find_checkpoint_version(table, listing, version - 1) + 1
    return path in listing.checkpoints.get(version, ()) and set(range(first_version, version + 1)) <= {
        *listing.versions
    }


def _decode_log_file(table: FileTree, path: str, data: bytes, includes_files: bool) -> Iterator[LogFileContent]:
    try:
        content = (decode_entry if path.endswith(".json") else decode_checkpoint)(data, includes_files)
    except ValueError as error:
        raise ValueError(f"{path} is damaged: {str(error).rstrip('.')}") from error
    yield content
    for action in content.table_actions:
        if action.sidecar:
            path = f"{log.LOG_DIRECTORY}/_sidecars/{posixpath.basename(unquote(action.sidecar['path']))}"
            if (sidecar := read_if_present(table, path)) is None:
                raise ValueError(f"{path} is missing")
            yield from _decode_log_file(table, path, sidecar, includes_files)


def identify_vector(vector: DeletionVector | None) -> object:
    return vector and (vector.storage_type, vector.path_or_inline_dv, vector.offset)
