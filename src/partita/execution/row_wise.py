"""Runs a filter and projection over Arrow batches without copying the unchanged columns through DuckDB."""

from collections import deque
from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from partita.execution.arrow.batches import group_batches
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.string_views import take_rows
from partita.model.plan import ROW_INDEX_COLUMN, Column, Stage

_OUTPUT_RELATION = "__partita_selected"
_ROW_INDEX = Column(ROW_INDEX_COLUMN, "BIGINT")


def select_rows(
    cursor: Cursor,
    stage: Stage,
    batches: Iterator[pa.RecordBatch],
    input_columns: tuple[Column, ...],
    output_columns: tuple[Column, ...],
    routing_key: str | None,
    group_bytes: int,
) -> Iterator[pa.RecordBatch]:
    """Yields the output of a stage that has selection_sql, after the routing_key projection if there is one.

    Input and output are in transport encoding. Without a routing_key, they may have string views.
    One query, which costs about 2 ms, runs for each group_bytes of input.
    """
    assert stage.selection_sql is not None
    computed_columns = [column for index, column in enumerate(output_columns) if index not in stage.passthrough_columns]
    query = cursor.get_transport((_ROW_INDEX, *computed_columns)).build_encode_query(stage.selection_sql)
    for group in group_batches(batches, group_bytes):
        table = pa.Table.from_batches(group)
        table = table.append_column(ROW_INDEX_COLUMN, pa.arange(0, table.num_rows))
        relation = stage.inputs[0].relation
        cursor.define_stream_view(relation, (*input_columns, _ROW_INDEX), table.to_batches, view_schema=table.schema)
        selection = cursor.read_table(query)
        if (np.diff(selection[ROW_INDEX_COLUMN].to_numpy()) < 0).any():  # Sorting copies the computed columns.
            selection = selection.sort_by(ROW_INDEX_COLUMN)
        cursor.release_streams()
        del table
        outputs = _combine_columns(group, selection, stage.passthrough_columns, output_columns)
        yield from outputs if routing_key is None else _add_routing_keys(cursor, outputs, output_columns, routing_key)


def _combine_columns(
    group: deque[pa.RecordBatch], selection: pa.Table, passthrough_columns: dict[int, str], columns: tuple[Column, ...]
) -> Iterator[pa.RecordBatch]:
    """Empties group as it proceeds, so that the consumer's memory replaces that of the batches."""
    row_indexes = selection[ROW_INDEX_COLUMN].to_numpy()
    computed_indexes = [index for index in range(len(columns)) if index not in passthrough_columns]
    computed_arrays = [array.chunk(0) for array in selection.combine_chunks().columns[1:] if len(array)]
    first_row_index = 0
    while group:
        batch = group.popleft()
        start, end = np.searchsorted(row_indexes, [first_row_index, first_row_index + batch.num_rows]).tolist()
        if start < end:
            passed = take_rows(
                [batch[name] for name in passthrough_columns.values()], row_indexes[start:end] - first_row_index
            )
            computed = [array[start:end] for array in computed_arrays]
            arrays = dict(zip([*passthrough_columns, *computed_indexes], passed + computed, strict=True))
            yield pa.record_batch([arrays[index] for index in range(len(columns))], [column.name for column in columns])
        first_row_index += batch.num_rows


def _add_routing_keys(
    cursor: Cursor, batches: Iterator[pa.RecordBatch], columns: tuple[Column, ...], routing_key: str
) -> list[pa.RecordBatch]:
    batch_list = list(batches)
    if not batch_list:
        return []
    cursor.define_stream_view(_OUTPUT_RELATION, columns, lambda: batch_list)
    keys = cursor.read_table(f"SELECT {routing_key} FROM {_OUTPUT_RELATION}")
    return list(
        pa.Table.from_batches(batch_list).add_column(0, keys.field(0), keys.column(0).combine_chunks()).to_batches()
    )
