"""Lists the rows of a scan, without those in the deletion vectors of a Delta table."""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from partita.execution.ledger import check_equal
from partita.formats.scan_sql import ROW_INDEX_BITS
from partita.model.errors import DeniedFileError, InputFileError
from partita.model.ledger import RowSetChecksum
from partita.model.plan import Source
from partita.model.task import FileSnapshot, FileSplit
from partita.storage.delta.deletion_vectors import read_deleted_rows
from partita.storage.interface import translate_storage_errors
from partita.storage.trees import open_tree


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


def checksum_positions(positions: pa.Table) -> RowSetChecksum:
    return RowSetChecksum(len(positions), int(positions[0].to_numpy().view(np.int64).sum()))


def predict_checksum(splits: Sequence[FileSplit], source: Source, sums_row_numbers: bool = False) -> RowSetChecksum:
    """Returns checksum_positions of a scan of splits, from only the snapshot, deletion vectors and sample."""
    checksum, sample = RowSetChecksum(), source.row_group_sample
    for split in splits:
        row_counts, deleted_rows = split.file.row_group_row_counts, np.empty(0, np.int64)
        if not source.is_replaced_table and (entry := split.file.table_file):  # A refresh also reads the deleted rows.
            deleted_rows = _read_deleted_rows(split.file, source.table_path)
            check_equal(f"the deleted rows of {entry.log_path} are", len(deleted_rows), entry.deleted_row_count)
        starts = np.cumsum([0, *row_counts])
        for index in range(split.row_group_start, split.row_group_end):
            key, count = split.first_routing_key + index, row_counts[index]
            if sample is None or sample.includes(key):
                first = int(starts[index]) if sums_row_numbers else key << ROW_INDEX_BITS
                deleted = deleted_rows[slice(*deleted_rows.searchsorted(starts[index : index + 2]))] - starts[index]
                checksum += RowSetChecksum(count, count * first + count * (count - 1) // 2)
                checksum -= RowSetChecksum(len(deleted), len(deleted) * first + int(deleted.sum()))
    return checksum


@translate_storage_errors()
def _read_deleted_rows(file: FileSnapshot, table_path: str) -> np.ndarray:
    if file.table_file is None:
        return np.empty(0, np.int64)
    try:
        bitmap = read_deleted_rows(open_tree(table_path), table_path, file.table_file.deletion_vector)
    except (ValueError, FileNotFoundError, PermissionError) as error:
        error_type = DeniedFileError if isinstance(error, PermissionError) else InputFileError
        raise error_type(f"input file {file.table_file.log_path} of {table_path} is unusable: {error}") from error
    return np.frombuffer(bitmap.to_array(), np.int64)
