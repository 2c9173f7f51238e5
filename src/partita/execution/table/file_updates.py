"""Removes the stale rows from the files of a table, by new deletion vectors or by rewriting the files.

The stale rows include those that earlier versions deleted. Any other row of a deletion vector is restored.
"""

from array import array
from collections import defaultdict
from collections.abc import Mapping

import numpy as np
import xxhash
from msgspec.structs import replace
from pyroaring import BitMap64

from partita.execution.context import TaskContext
from partita.execution.exchange_input import open_exchange
from partita.execution.file_writer import DurableFileWriter
from partita.execution.pipeline import Pipeline
from partita.execution.scan.scan_sql import ROW_INDEX_BITS
from partita.execution.scan.snapshot import map_concurrently
from partita.execution.table.file_reader import TableFileReader
from partita.execution.table.table_sink import select_stored_columns, write_directory
from partita.execution.write_verifier import WriteVerifier
from partita.model.plan import FetchInput, KeyRange, TableSink
from partita.model.table import CHANGES_DIRECTORY, REJECTED_DIRECTORY, FileChange, TableFile
from partita.model.task import OutputFile, TaskResult
from partita.storage.delta import deletion_vectors
from partita.storage.delta.schema import format_partition_directory

_DELETED_SHARE_LIMITS = (0.2, 0.45)
"""Each file has its own limit in this range, so that files of one age are not all rewritten in one night."""
_MIN_MERGED_FILE_COUNT = 4
_SMALL_FILE_SHARE = 1 / 8
"""Of TableOutput.file_size_bytes."""


def update_table_files(pipeline: Pipeline) -> TaskResult:
    """Returns the rewritten files, and one file of deletion vectors that reports every change."""
    sink, task, context = pipeline.plan.sink, pipeline.task, pipeline.context
    (positions,) = pipeline.stage.inputs
    assert isinstance(sink, TableSink) and isinstance(positions, FetchInput)
    reader, stale_rows = TableFileReader(sink.path, context), _read_stale_rows(positions, pipeline)
    files = {
        item.first_routing_key: item.file.table_file
        for item in task.file_splits[positions.relation]
        if item.file.table_file
    }
    row_count = sum(len(stale_rows[index]) for index in files)
    old_vectors = map_concurrently(reader.read_deleted_rows, list(files.values()), lambda _: sink.path)
    merged_indexes = _choose_merged_files(files, sink.table.file_size_bytes * _SMALL_FILE_SHARE)
    changes: list[FileChange] = []
    rewritten_indexes = defaultdict(list)
    vectors = bytearray(deletion_vectors.FILE_HEADER)
    for (index, file), old_rows in zip(files.items(), old_vectors, strict=True):
        rows = stale_rows[index]
        change = FileChange(index, len(rows), restored_row_count=len(old_rows - rows))
        if index in merged_indexes or len(rows) > (0 if sink.table.purge_deleted else _get_deleted_row_limit(file)):
            changes.append(change)
            if len(rows) < file.row_count:
                rewritten_indexes[_get_directory(file)].append(index)
        elif rows != old_rows:
            data = deletion_vectors.serialize_bitmap(rows)
            changes.append(replace(change, vector_offset=len(vectors), vector_size_bytes=len(data)))
            vectors += deletion_vectors.frame_bitmap(data)
    output_files: list[OutputFile] = []
    for directory, indexes in rewritten_indexes.items():
        schema = (
            pipeline.session.get_cursor("sink").get_transport(select_stored_columns(sink, directory).columns).schema
        )
        batches = (batch for index in indexes for batch in reader.read_rows(files[index], stale_rows[index]))
        batches = (batch.rename_columns(schema.names).cast(schema) for batch in batches)
        output_files += write_directory(batches, sink, directory, pipeline)
    if changes:
        output_files.append(_write_vector_file(bytes(vectors), changes, task.key_range, context))
    return TaskResult(output_files=tuple(output_files), input_row_counts={positions.relation: row_count})


def _read_stale_rows(positions: FetchInput, pipeline: Pipeline) -> defaultdict[int, BitMap64]:
    """Returns the row indexes by file index."""
    exchange, task = pipeline.plan.exchanges[positions.exchange_index], pipeline.task
    files = task.exchange_files[positions.relation]
    reader = open_exchange(exchange, files, task.key_range, pipeline.session, pipeline.context, pipeline.stack)
    stale_rows: defaultdict[int, BitMap64] = defaultdict(BitMap64)
    for batch in reader.read_batches(task.key_range):
        file_indexes, row_indexes = np.divmod(np.sort(batch[positions.position_column].to_numpy()), 1 << ROW_INDEX_BITS)
        indexes, starts = np.unique(file_indexes, return_index=True)
        for index, rows in zip(indexes.tolist(), np.split(row_indexes, starts)[1:], strict=True):
            stale_rows[index].update(array("Q", rows.tobytes()))
    return stale_rows


def _choose_merged_files(files: Mapping[int, TableFile], max_bytes: float) -> set[int]:
    """Merges only files of similar size, so that a row is copied once for each tier."""
    groups = defaultdict(list)
    for index, file in files.items():
        if file.size_bytes < max_bytes:
            groups[_get_directory(file), file.size_tier].append(index)
    return {index for indexes in groups.values() if len(indexes) >= _MIN_MERGED_FILE_COUNT for index in indexes}


def _get_directory(file: TableFile) -> str:
    return REJECTED_DIRECTORY if file.is_rejected else format_partition_directory(file.partition_values)


def _get_deleted_row_limit(file: TableFile) -> float:
    share = np.interp(xxhash.xxh32_intdigest(file.log_path.encode()), (0, 1 << 32), _DELETED_SHARE_LIMITS)
    return float(share * file.row_count)


def _write_vector_file(data: bytes, changes: list[FileChange], key_range: KeyRange, context: TaskContext) -> OutputFile:
    """Each change counts as one row, and the final checksum as the footer."""
    path = context.allocate_file_path(".part")
    verifier = WriteVerifier(context.job_directory / path)
    with DurableFileWriter(context.job_directory / path, verifier.observe_buffer) as file:
        file.write(data)
        checksum = file.finish()
    verifier.verify_file(len(data), checksum)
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
