"""Writes the data files of a table version, and the origins of the fetched rows that the stage's filters rejected."""

import re
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from partita.execution.arrow.cursor import Cursor
from partita.execution.context import TaskContext
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.sink.sink import write_output
from partita.execution.table.positions import OriginMap, concatenate_positions, find_unmatched
from partita.model.errors import PermanentTaskError
from partita.model.plan import KeyRange, TableSink
from partita.model.table import ORIGIN_COLUMNS, REJECTED_DIRECTORY
from partita.model.task import OutputFile, QueryTask
from partita.storage.delta.schema import parse_partition_directory

_DELTA_TIME = re.compile(r"\d{4}-\d\d-\d\d( [\d:.]+)?")


def write_table_rows(batches: Batches, sink: TableSink, pipeline: Pipeline) -> tuple[OutputFile, ...]:
    task, cursor, context = pipeline.task, pipeline.session.get_cursor("sink"), pipeline.context
    if sink.table.row_signature:
        files = _write_with_origins(batches, pipeline.fetched_positions, task, sink, cursor, context)
    else:
        files = _write_files(batches, sink, task.key_range, cursor, context)
    for directory in {file.partition_directory for file in files}:
        _check_partition_values(directory, sink)
    return files


def select_stored_columns(sink: TableSink, directory: str) -> TableSink:
    """Returns the sink for rows that all belong in one directory, and so lack the partition columns."""
    columns = tuple(column for column in sink.columns if column.name not in sink.options.partition_by)
    columns = columns[-len(ORIGIN_COLUMNS) :] if directory == REJECTED_DIRECTORY else columns
    return replace(sink, columns=columns, options=replace(sink.options, partition_by=()))


def write_directory(
    batches: Iterator[pa.RecordBatch],
    sink: TableSink,
    directory: str,
    key_range: KeyRange,
    cursor: Cursor,
    context: TaskContext,
) -> tuple[OutputFile, ...]:
    """batches have the columns of select_stored_columns."""
    files = _write_files(batches, select_stored_columns(sink, directory), key_range, cursor, context)
    return tuple(replace(file, partition_directory=directory) for file in files)


def _write_files(
    batches: Iterator[pa.RecordBatch], sink: TableSink, key_range: KeyRange, cursor: Cursor, context: TaskContext
) -> tuple[OutputFile, ...]:
    sink = replace(sink, options=replace(sink.options, file_size_bytes=sink.table.file_size_bytes))
    return write_output(batches, sink, key_range, cursor, context)


def _write_with_origins(
    batches: Batches,
    fetched_arrays: list[pa.Array],
    task: QueryTask,
    sink: TableSink,
    cursor: Cursor,
    context: TaskContext,
) -> tuple[OutputFile, ...]:
    """The stage has one fetch, and returns each row's position in both origin columns."""
    (splits,) = task.file_splits.values()
    origins = OriginMap(splits)
    written_arrays: list[pa.Array] = []

    def convert_batch(batch: pa.RecordBatch) -> pa.RecordBatch:
        positions = concatenate_positions(batch.columns[-1:])
        written_arrays.append(pa.array(positions))
        arrays = batch.columns[: -len(ORIGIN_COLUMNS)] + origins.convert_positions(positions)
        return pa.record_batch(arrays, batch.schema)

    files = _write_files(map(convert_batch, batches), sink, task.key_range, cursor, context)
    fetched, written = (np.sort(concatenate_positions(arrays)) for arrays in (fetched_arrays, written_arrays))
    rejected = pa.record_batch(origins.convert_positions(fetched[find_unmatched(fetched, written)]), [*ORIGIN_COLUMNS])
    if len(rejected):
        files += write_directory(iter([rejected]), sink, REJECTED_DIRECTORY, task.key_range, cursor, context)
    return files


def _check_partition_values(directory: str, sink: TableSink) -> None:
    types = {column.name: column.type for column in sink.columns}
    for name, value in parse_partition_directory(directory).items():
        if value == "" or (value and types[name] in ("DATE", "TIMESTAMP") and not _DELTA_TIME.fullmatch(value)):
            raise PermanentTaskError(
                f"the PARTITION_BY column {name} has the value '{value}', which a Delta table cannot store. "
                f"Replace it, for example with nullif({name}, '{value}')."
            )
