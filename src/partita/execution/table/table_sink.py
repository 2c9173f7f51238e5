"""Writes the data files of a table version, and the identities of the rows that a filter of the projection rejected."""

import itertools
import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from partita.execution.arrow.batches import distribute_indexes
from partita.execution.arrow.fingerprint import checksum_rows
from partita.execution.arrow.string_views import gather_rows, take_rows
from partita.execution.ledger import Ledger, checksum_batches
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.sink.sink import write_output
from partita.model.errors import OutputValueError
from partita.model.ledger import RowSetChecksum
from partita.model.plan import TableSink
from partita.model.table import HIDDEN_COLUMN_PREFIX, REJECTED_BY_COLUMN, REJECTED_DIRECTORY
from partita.model.task import OutputFile
from partita.storage.delta.schema import parse_partition_directory

_DELTA_TIME = re.compile(r"\d{4}-\d\d-\d\d( [\d:.]+)?")


def write_table_rows(batches: Batches, sink: TableSink, pipeline: Pipeline) -> tuple[OutputFile, ...]:
    rejected_batches: list[pa.RecordBatch] = []
    if sink.columns[-1].name == REJECTED_BY_COLUMN:
        batches = _remove_rejected_rows(batches, sink, rejected_batches, pipeline.ledger)
    files = _write_files((_check_constraints(batch, sink) for batch in batches), sink, pipeline)
    for directory in {file.partition_directory for file in files}:
        _check_partition_values(directory, sink)
    if rejected_batches:
        files += write_directory(iter(rejected_batches), sink, REJECTED_DIRECTORY, pipeline)
    return files


def select_stored_columns(sink: TableSink, directory: str) -> TableSink:
    """Returns the sink for rows that all belong in one directory, and so lack the partition columns."""
    prefix = HIDDEN_COLUMN_PREFIX if directory == REJECTED_DIRECTORY else ""
    columns = (c for c in sink.columns if c.name.startswith(prefix) and c.name not in sink.options.partition_by)
    return replace(sink, columns=tuple(columns), options=replace(sink.options, partition_by=()))


def write_directory(batches: Batches, sink: TableSink, directory: str, pipeline: Pipeline) -> tuple[OutputFile, ...]:
    """batches have the columns of select_stored_columns."""
    files = _write_files(batches, select_stored_columns(sink, directory), pipeline)
    return tuple(replace(file, partition_directory=directory) for file in files)


def _write_files(batches: Batches, sink: TableSink, pipeline: Pipeline) -> tuple[OutputFile, ...]:
    sink = replace(sink, options=replace(sink.options, file_size_bytes=sink.table.file_size_bytes))
    files = write_output(batches, sink, pipeline)
    return (
        tuple(replace(file, tag=layout.keyed_file_tag) for file in files)
        if (layout := sink.table.row_layout)
        else files
    )


def _remove_rejected_rows(
    batches: Batches, sink: TableSink, rejected_batches: list[pa.RecordBatch], ledger: Ledger
) -> Batches:
    """Appends their hidden columns to rejected_batches."""
    names = [column.name for column in select_stored_columns(sink, REJECTED_DIRECTORY).columns]

    def checksum_difference(rows: pa.Table) -> RowSetChecksum:
        """In the ledger, the hidden columns replace a rejected row."""
        if not len(indexes := np.flatnonzero(rows[REJECTED_BY_COLUMN].to_numpy())):
            return RowSetChecksum()
        pieces = itertools.starmap(gather_rows, distribute_indexes(rows.to_batches(), indexes))
        rejected_rows = pa.Table.from_batches(list(pieces))
        return checksum_rows(rejected_rows) - checksum_rows(rejected_rows.select(names))

    for batch in checksum_batches(batches, ledger.add_consumed_rows, measure=checksum_difference):
        is_rejected = batch[REJECTED_BY_COLUMN].to_numpy() > 0
        if is_rejected.any():
            rejected_batches.append(batch.select(names).filter(is_rejected))
            batch = pa.record_batch(take_rows(batch.columns, np.flatnonzero(~is_rejected)), batch.schema.names)
        yield batch


def _check_constraints(batch: pa.RecordBatch, sink: TableSink) -> pa.RecordBatch:
    """Returns batch. The fields of a NULL struct are exempt."""
    for constraint in sink.table.constraints:
        name, (column_index, *indexes) = constraint.name, constraint.child_indexes
        values, exempt_count = batch.column(column_index), 0
        for index in indexes:
            if pa.types.is_map(values.type):
                values = values.cast(pa.list_(pa.struct([values.type.key_field, values.type.item_field])))
            if pa.types.is_struct(values.type):
                values, exempt_count = values.flatten()[index], values.null_count
            else:
                values, exempt_count = values.flatten(), 0
        if constraint.is_not_null and values.null_count > exempt_count:
            raise OutputValueError(
                f"the column {name} of the table {sink.path} is NOT NULL, but the query returns NULL in it. "
                "Filter those rows, replace the values with coalesce, or drop the constraint."
            )
        if (max_length := constraint.max_length) is not None:
            length = pc.max(pc.utf8_length(values.cast(pa.large_string()))).as_py() or 0
            if length > max_length:
                raise OutputValueError(
                    f"the column {name} of the table {sink.path} holds at most {max_length} characters, but the query "
                    f"returns {length} in it. Filter those rows, shorten the values with left, or change the type."
                )
    return batch


def _check_partition_values(directory: str, sink: TableSink) -> None:
    types = {column.name: column.type for column in sink.columns}
    for name, value in parse_partition_directory(directory).items():
        if value == "" or (value and types[name] in ("DATE", "TIMESTAMP") and not _DELTA_TIME.fullmatch(value)):
            raise OutputValueError(
                f"the PARTITION_BY column {name} has the value '{value}', which a Delta table cannot store. "
                f"Replace it, for example with nullif({name}, '{value}')."
            )
