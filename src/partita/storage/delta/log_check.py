"""Finds damage in a table's log that decoding does not show. The manifest of each version has the hash of its entry."""

from collections.abc import Iterator
from contextlib import suppress

from partita.model.table import HIDDEN_COLUMN_PREFIX
from partita.storage.delta import log
from partita.storage.delta.snapshot import TableSnapshot, identify_vector, read_snapshot
from partita.storage.interface import Storage, list_if_present, read_if_present
from partita.storage.output_manifest import find_output_manifest


def find_log_damage(table: Storage, snapshot: TableSnapshot) -> list[str]:
    """Return a description of each damaged file of the log. Raises OSError and DamagedLogError."""
    return [*_check_entries(table, snapshot), *_check_columns(table, snapshot), *_check_checkpoint(table, snapshot)]


def _check_entries(table: Storage, snapshot: TableSnapshot) -> Iterator[str]:
    def is_damaged(directory: tuple[int, str]) -> bool:
        """The commit id is also in the paths of the entry's files, so damage to its marker does not hide it."""
        version, commit_id = directory
        entry = read_if_present(table, log.get_entry_path("", version))
        if entry is None or commit_id.encode() not in entry:
            return entry is not None and not entry.strip()
        manifest = find_output_manifest(table, log.get_commit_directory(version, commit_id))
        return bool(manifest and manifest.table and manifest.table.entry_hash != log.compute_entry_hash(entry))

    directories = log.parse_commit_directories(list_if_present(table, log.DATA_DIRECTORY), snapshot.version)
    for (version, _), result in zip(directories, table.run_parallel(is_damaged, directories), strict=True):
        if result:
            yield f"{log.get_entry_path('', version)}: does not match the manifest of its commit"


def _check_columns(table: Storage, snapshot: TableSnapshot) -> Iterator[str]:
    """Vacuum may have removed the manifest of the version that defined the schema."""
    if manifest := log.read_version_manifest(table, "", snapshot.version):
        names = {column.name for column in manifest.columns if not column.name.startswith(HIDDEN_COLUMN_PREFIX)}
        absent_names = names
        with suppress(ValueError, KeyError):
            absent_names = names - {field["name"] for field in snapshot.fields}
        if absent_names:
            yield f"{log.LOG_DIRECTORY}: its schema lacks the column {min(absent_names)}"


def _check_checkpoint(table: Storage, snapshot: TableSnapshot) -> Iterator[str]:
    """A checkpoint has no checksum, so it is compared with the entries that it summarizes, while they exist."""
    listing = log.list_log(table, "")
    version = log.find_checkpoint_version(table, listing, snapshot.version)
    base_version = log.find_checkpoint_version(table, listing, version - 1)
    if version >= 0 and set(range(base_version + 1, version + 1)) <= set(listing.versions):
        with suppress(FileNotFoundError):  # Another program cleans the log up.
            replayed = read_snapshot(table, "", snapshot.version, max_checkpoint_version=base_version)
            if _describe_files(replayed) != _describe_files(snapshot):
                yield f"{listing.checkpoints[version][0]}: does not match the entries that it summarizes"


def _describe_files(snapshot: TableSnapshot) -> dict[str, object]:
    return {
        log.decode_log_path(file.log_path): (
            file.size_bytes,
            file.deleted_row_count,
            identify_vector(file.deletion_vector),
        )
        for file in snapshot.files
    }
