"""Encodes the log entry of a version."""

import io
import time
from collections.abc import Iterable

import msgspec

from partita.model.job import JobSpec
from partita.model.table import TableFile, TableOutput
from partita.storage.delta import log
from partita.storage.delta.actions import Json
from partita.storage.delta.identity import format_write_id
from partita.storage.delta.snapshot import TXN_TIMESTAMP_MILLISECONDS


def format_entry(
    spec: JobSpec,
    commit_id: str,
    table: TableOutput,
    removed_files: Iterable[TableFile],
    added_files: Iterable[TableFile],
) -> bytes:
    """Encodes one action at a time, so that it neither holds the driver's GIL nor keeps an object for each."""
    entry, encode = io.BytesIO(), msgspec.json.Encoder().encode
    timestamp = int(time.time() * 1000)
    commit_info = {
        "timestamp": timestamp,
        "operation": "WRITE",
        "operationParameters": {"mode": "Append" if table.operation == "append" else "Overwrite"},
        "engineInfo": f"Partita/{spec.partita_version}",
        "partita": log.CommitMarker(commit_id, spec.job_id, spec.user),
    }
    transaction = {"appId": format_write_id(spec), "version": table.version, "lastUpdated": TXN_TIMESTAMP_MILLISECONDS}
    entry.write(encode({"commitInfo": commit_info}) + b"\n" + table.definition_actions.encode())
    entry.write(encode({"txn": transaction}) + b"\n")
    for file in removed_files:
        action = _describe_file(file, deletionTimestamp=timestamp, extendedFileMetadata=True)
        entry.write(encode({"remove": action}) + b"\n")
    for file in added_files:
        bounds = ',"tightBounds":false' if file.deletion_vector else ""
        action = _describe_file(file, modificationTime=timestamp, stats=f'{{"numRecords":{file.row_count}{bounds}}}')
        entry.write(encode({"add": action}) + b"\n")
    return entry.getvalue()


def _describe_file(file: TableFile, **fields: object) -> Json:
    if file.deletion_vector:
        fields["deletionVector"] = file.deletion_vector
    values = file.partition_values
    return {"path": file.log_path, "partitionValues": values, "size": file.size_bytes, "dataChange": True, **fields}
