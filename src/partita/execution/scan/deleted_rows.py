"""Lists the rows of a scan, without those in the deletion vectors of a Delta table."""

from collections.abc import Iterator

import numpy as np

from partita.execution.scan.scan_sql import ROW_INDEX_BITS
from partita.model.errors import InputFileError
from partita.model.task import FileSnapshot, FileSplit
from partita.storage.delta.deletion_vectors import read_deleted_rows
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage


def list_live_positions(split: FileSplit, table_path: str) -> Iterator[np.ndarray]:
    """Yields one array for each row group."""
    row_counts, deleted_rows = split.file.row_group_row_counts, _read_deleted_rows(split.file, table_path)
    start = sum(row_counts[: split.row_group_start])
    for index in range(split.row_group_start, split.row_group_end):
        first_position = np.uint64((split.first_routing_key + index) << ROW_INDEX_BITS)
        positions = np.arange(row_counts[index], dtype=np.uint64) + first_position
        first, last = deleted_rows.searchsorted([start, start + len(positions)])
        yield np.delete(positions, deleted_rows[first:last] - start) if first < last else positions
        start += len(positions)


@translate_storage_errors()
def _read_deleted_rows(file: FileSnapshot, table_path: str) -> np.ndarray:
    if file.table_file is None:
        return np.empty(0, np.int64)
    try:
        bitmap = read_deleted_rows(PosixStorage(table_path), table_path, file.table_file.deletion_vector)
    except (ValueError, FileNotFoundError, PermissionError) as error:
        raise InputFileError(f"input file {file.table_file.log_path} of {table_path} is unusable: {error}") from error
    return np.frombuffer(bitmap.to_array(), np.int64)
