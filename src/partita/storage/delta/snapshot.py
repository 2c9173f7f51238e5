"""The state of a table at one version. deltalake replays the log, and is imported only when that is needed."""

import datetime
import json
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

import msgspec

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.model.table import DeletionVector, TableFile
from partita.storage.delta import log
from partita.storage.interface import OUTAGE_ERRNOS, Storage, translate_storage_errors

Json = dict[str, Any]


@dataclass(frozen=True)
class TableSnapshot:
    path: str
    version: int
    entry_hash: str
    protocol: Json
    metadata: Json
    """These two are actions of the Delta protocol."""
    files: tuple[TableFile, ...]
    """In the order of their paths."""

    @property
    def fields(self) -> list[Json]:
        return list(json.loads(self.metadata["schemaString"])["fields"])


@translate_storage_errors()
def read_latest_snapshot(storage: Storage, table_path: str) -> TableSnapshot | None:
    """Return None if there is no table at the absolute table_path."""
    try:
        versions = log.list_versions(storage, table_path)
        return read_snapshot(storage, table_path, versions[-1]) if versions else None
    except PermissionError as error:
        raise PlanningError(f"cannot read the table {table_path}: {error.strerror}") from error


def read_snapshot(storage: Storage, table_path: str, version: int) -> TableSnapshot:
    from deltalake import DeltaTable

    entry = storage.read_file(log.get_entry_path(table_path, version))
    try:
        table = DeltaTable(Path(table_path).as_uri(), version)
        protocol, metadata, schema = table.protocol(), table.metadata(), table.schema()
        files = _convert_add_actions(table.get_add_actions())
    except Exception as error:  # deltalake also raises the base class.
        is_outage = any(f"(os error {code})" in str(error) for code in OUTAGE_ERRNOS)
        error_type = StorageUnavailableError if is_outage else PlanningError
        raise error_type(f"cannot read version {version} of the Delta table {table_path}: {error}") from error
    if storage.read_file(log.get_entry_path(table_path, version)) != entry:
        raise PlanningError(f"the table {table_path} was replaced while it was read. Repeat the command.")
    return TableSnapshot(
        table_path,
        version,
        log.compute_entry_hash(entry),
        {
            "minReaderVersion": protocol.min_reader_version,
            "minWriterVersion": protocol.min_writer_version,
            "readerFeatures": sorted(protocol.reader_features or ()),
            "writerFeatures": sorted(protocol.writer_features or ()),
        },
        {
            "id": metadata.id,
            "name": metadata.name,
            "description": metadata.description,
            "format": {"provider": "parquet", "options": {}},
            "schemaString": schema.to_json(),
            "partitionColumns": metadata.partition_columns,
            "configuration": metadata.configuration,
            "createdTime": metadata.created_time,
        },
        tuple(sorted(files, key=lambda file: file.log_path)),
    )


def _convert_add_actions(actions: Any) -> list[TableFile]:
    names = ("path", "size_bytes", "num_records", "partition", "deletion_vector")
    columns = [
        actions.column(name).to_pylist() if name in actions.column_names else [None] * actions.num_rows
        for name in names
    ]
    return [
        TableFile(
            path,
            size_bytes,
            row_count or 0,
            {name: _format_partition_value(value) for name, value in (partition or {}).items()},
            vector and msgspec.convert(vector, DeletionVector),
        )
        for path, size_bytes, row_count, partition, vector in zip(*columns, strict=True)
    ]


def _format_partition_value(value: object) -> str | None:
    match value:
        case None | "":
            return None
        case bool():
            return str(value).lower()
        case Decimal():
            return f"{value:f}"
        case datetime.datetime():
            return value.isoformat(" ", "microseconds")
    return str(value)
