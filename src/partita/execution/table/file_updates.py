"""Removes the stale rows from the files of a table, by new deletion vectors or by rewriting the files.

The stale rows include those that earlier versions deleted. Any other row of a deletion vector is restored.
"""

import time
from array import array
from collections import Counter, defaultdict
from collections.abc import Mapping

import numpy as np
import pyarrow as pa
import xxhash
from msgspec.structs import replace
from pyroaring import BitMap64

from partita.execution.arrow.fingerprint import checksum_digests, checksum_exchange_rows, digest_rows, hash_summaries
from partita.execution.context import TaskContext
from partita.execution.exchange_input import open_input
from partita.execution.file_writer import DurableFileWriter
from partita.execution.ledger import check_equal
from partita.execution.outputs import close_ledger
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.table.file_reader import TableFileReader
from partita.execution.table.table_sink import select_stored_columns, write_directory
from partita.formats.scan_sql import ROW_INDEX_BITS
from partita.model import thresholds
from partita.model.ledger import RowSetChecksum
from partita.model.plan import Column, FetchInput, KeyRange, TableSink
from partita.model.table import CHANGES_DIRECTORY, REJECTED_DIRECTORY, REWRITTEN_COLUMN, FileChange, TableFile
from partita.model.task import OutputFile, TaskResult
from partita.storage.delta import deletion_vectors
from partita.storage.delta.schema import format_partition_directory
from partita.storage.layout import SKIPPED_PREFIX

_MAX_DELETED_SHARE = 0.6
"""Above it, a file is rewritten even if the planner has not set is_compacted."""
_MIN_MERGED_FILE_COUNT = 4


def update_table_files(pipeline: Pipeline) -> TaskResult:
    """Returns the rewritten files, and one file of deletion vectors that reports every change."""
    sink, task, context = pipeline.plan.sink, pipeline.task, pipeline.context
    (positions,) = pipeline.stage.inputs
    assert isinstance(sink, TableSink) and isinstance(positions, FetchInput)
    reader, started_at = TableFileReader(sink.path, pipeline), time.monotonic()
    stale_rows, stale_checksum = _read_stale_rows(positions, pipeline)
    files = {
        item.first_routing_key: item.file.table_file
        for item in task.file_splits[positions.relation]
        if item.file.table_file
    }
    old_vectors = reader.read_deleted_rows(list(files.values()))
    merged_indexes = _choose_merged_files(
        files, min(thresholds.SMALL_TABLE_FILE_BYTES, sink.table.file_size_bytes / _MIN_MERGED_FILE_COUNT)
    )
    max_deleted_share = 0 if sink.table.purge_deleted else _MAX_DELETED_SHARE
    changes: list[FileChange] = []
    rewritten_indexes = defaultdict(list)
    vectors = bytearray(deletion_vectors.FILE_HEADER)
    for (index, file), old_rows in zip(files.items(), old_vectors, strict=True):
        rows = stale_rows[index]
        # For a damaged vector this is an upper bound, so that --max-deleted-rows misses no deletion.
        restored_count = min(file.deleted_row_count, file.row_count - len(rows))
        change = FileChange(
            index, len(rows), restored_row_count=restored_count if old_rows is None else len(old_rows - rows)
        )
        is_compacted = file.is_compacted and len(rows) >= file.deleted_row_count
        is_due = index in merged_indexes or is_compacted or len(rows) > max_deleted_share * file.row_count
        # A retained run can hold the intact rows of a damaged file. A scan without that run replaces the file.
        if is_due and (len(rows) == file.row_count or not file.is_rejected or reader.has_valid_checksum(file)):
            changes.append(change)
            if len(rows) < file.row_count:
                rewritten_indexes[_get_directory(file)].append(index)
        elif rows != old_rows:
            data = deletion_vectors.serialize_bitmap(rows)
            changes.append(replace(change, vector_offset=len(vectors), vector_size_bytes=len(data)))
            vectors += deletion_vectors.frame_bitmap(data)
    output_files: list[OutputFile] = []
    for directory, indexes in rewritten_indexes.items():
        columns = select_stored_columns(sink, directory).columns
        batches = (
            batch for i in indexes for batch in _read_live_rows(reader, files[i], stale_rows[i], columns, pipeline)
        )
        output_files += write_directory(batches, sink, directory, pipeline)
    deleted_rows = {index: rows for index, rows in zip(files, old_vectors, strict=True) if rows is not None}
    row_counts = Counter[str]()
    for output in output_files:
        row_counts[output.partition_directory] += output.row_count
    if changes:
        output_files.append(output := _write_vector_file(bytes(vectors), changes, task.key_range, context))
        check_equal("the checksum of the deletion vectors is", output.checksum, xxhash.xxh3_64_hexdigest(vectors))
        for change in output.file_changes:
            file, rows = files[change.file_index], stale_rows[change.file_index]
            if (offset := change.vector_offset) is None:
                row_counts[_get_directory(file)] -= file.row_count - len(rows)
            else:
                rows = deletion_vectors.deserialize_bitmap(
                    bytes(vectors[offset + 4 : offset + 4 + change.vector_size_bytes])
                )
            check_equal(f"the deleted rows of {file.log_path} are", change.deleted_row_count, len(rows))
            deleted_rows[change.file_index] = rows
    check_equal("the partitions whose rewritten rows do not balance are", [*+row_counts, *-row_counts], [])
    row_checksums = (
        _checksum_positions(np.frombuffer(rows.to_array(), np.uint64) + (index << ROW_INDEX_BITS))
        for index, rows in deleted_rows.items()
    )
    check_equal("the rows that the new version deletes are", sum(row_checksums, RowSetChecksum()), stale_checksum)
    result = TaskResult(
        output_files=tuple(output_files), input_row_counts={positions.relation: stale_checksum.row_count}
    )
    return close_ledger(result, pipeline, time.monotonic() - started_at)


def _read_live_rows(
    reader: TableFileReader, file: TableFile, stale_rows: BitMap64, columns: tuple[Column, ...], pipeline: Pipeline
) -> Batches:
    with reader.translate_errors(file):
        if not (file.is_rejected or reader.has_valid_checksum(file)):  # It also covers the page headers.
            raise ValueError("its checksum does not match")
    stale_indexes, is_live, digests = np.frombuffer(stale_rows.to_array(), np.int64), np.ones(file.row_count, bool), []
    is_live[stale_indexes] = False
    schema = pipeline.session.get_cursor("sink").get_transport(columns).schema

    def convert_batch(batch: pa.RecordBatch, _: int) -> pa.RecordBatch:
        digests.append(digest_rows(batch := batch.rename_columns(schema.names).cast(schema)))
        return batch

    for batch in reader.check_rows(reader.read_rows(file, convert_batch), file, columns):
        mask, is_live = is_live[: len(batch)], is_live[len(batch) :]
        yield batch if mask.all() else batch.filter(mask)
    pipeline.ledger.add_result(row_checksum := checksum_digests(np.delete(np.concatenate(digests), stale_indexes)))
    pipeline.ledger.inputs[REWRITTEN_COLUMN] += RowSetChecksum(
        file.row_count - len(stale_rows), row_checksum.fingerprint
    )


def _read_stale_rows(positions: FetchInput, pipeline: Pipeline) -> tuple[defaultdict[int, BitMap64], RowSetChecksum]:
    """Returns the row indexes by file index, and their _checksum_positions."""
    stale_rows: defaultdict[int, BitMap64] = defaultdict(BitMap64)
    row_checksum = RowSetChecksum()
    for batch in open_input(positions, pipeline).read_batches(pipeline.task.key_range):
        pipeline.ledger.inputs[positions.relation] += checksum_exchange_rows(batch)
        row_checksum += _checksum_positions(batch[positions.position_column].to_numpy())
        file_indexes, row_indexes = np.divmod(np.sort(batch[positions.position_column].to_numpy()), 1 << ROW_INDEX_BITS)
        indexes, starts = np.unique(file_indexes, return_index=True)
        for index, rows in zip(indexes.tolist(), np.split(row_indexes, starts)[1:], strict=True):
            stale_rows[index].update(array("Q", rows.tobytes()))
    return stale_rows, row_checksum


def _checksum_positions(positions: np.ndarray) -> RowSetChecksum:
    """A plain sum would not reveal two files that have each other's stale rows."""
    return checksum_digests(hash_summaries(positions, 0))


def _choose_merged_files(files: Mapping[int, TableFile], max_bytes: float) -> set[int]:
    """Merges only files of similar size, so that a row is copied once for each tier."""
    groups = defaultdict(list)
    for index, file in files.items():
        if file.size_bytes < max_bytes:
            groups[_get_directory(file), file.size_tier].append(index)
    return {index for indexes in groups.values() if len(indexes) >= _MIN_MERGED_FILE_COUNT for index in indexes}


def _get_directory(file: TableFile) -> str:
    return REJECTED_DIRECTORY if file.is_rejected else format_partition_directory(file.partition_values)


def _write_vector_file(data: bytes, changes: list[FileChange], key_range: KeyRange, context: TaskContext) -> OutputFile:
    """Each change counts as one row, and the final checksum as the footer."""
    path = context.allocate_file_path(".part", SKIPPED_PREFIX)
    with DurableFileWriter(context.get_output_path(path), context.umask) as file:
        file.write(data)
        checksum = file.finish()
    context.counters.output_bytes += len(data)
    footer = data[-4:]
    return OutputFile(
        path,
        len(data),
        checksum,
        xxhash.xxh3_64_hexdigest(footer),
        len(changes),
        key_range,
        CHANGES_DIRECTORY,
        len(footer),
        file_changes=tuple(changes),
    )
