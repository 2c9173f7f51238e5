"""Runs a filter and projection over Arrow batches without copying the unchanged columns through DuckDB."""

from collections import deque
from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from partita.execution.arrow.batches import group_batches
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.string_views import take_rows
from partita.execution.exchange.format import ROUTING_KEY_FIELD
from partita.model.plan import ROW_INDEX_COLUMN, Column, RowSelection

_ROW_INDEX = Column(ROW_INDEX_COLUMN, "BIGINT")


def select_rows(
    cursor: Cursor,
    selection: RowSelection,
    relation: str,
    batches: Iterator[pa.RecordBatch],
    input_columns: tuple[Column, ...],
    output_columns: tuple[Column, ...],
    routing_key: str | None,
    group_bytes: int,
) -> Iterator[pa.RecordBatch]:
    """Yields the output, after the routing_key projection if there is one, which reads no passthrough column.

    Input and output are in transport encoding, and may have string views.
    One query, which costs about 2 ms, runs for each group_bytes of input.
    """
    passthrough = {index + (routing_key is not None): name for index, name in selection.passthrough_columns.items()}
    computed_columns = [column for i, column in enumerate(output_columns) if i not in selection.passthrough_columns]
    query = cursor.get_transport((_ROW_INDEX, *computed_columns)).build_encode_query(selection.sql, routing_key)
    names = [ROUTING_KEY_FIELD.name] * (routing_key is not None) + [column.name for column in output_columns]
    for group in group_batches(batches, group_bytes):
        table = pa.Table.from_batches(group)
        table = table.append_column(ROW_INDEX_COLUMN, pa.arange(0, table.num_rows))
        cursor.define_stream_view(relation, (*input_columns, _ROW_INDEX), table.to_batches, len(table), table.schema)
        result = cursor.read_table(query)
        if (np.diff(result[ROW_INDEX_COLUMN].to_numpy()) < 0).any():  # Sorting copies the computed columns.
            result = result.sort_by(ROW_INDEX_COLUMN)
        cursor.release_stream(relation)
        del table
        yield from _combine_columns(group, result, passthrough, names)


def _combine_columns(
    group: deque[pa.RecordBatch], result: pa.Table, passthrough_columns: dict[int, str], names: list[str]
) -> Iterator[pa.RecordBatch]:
    """Empties group as it proceeds, so that the consumer's memory replaces that of the batches."""
    row_indexes = result[ROW_INDEX_COLUMN].to_numpy()
    computed_indexes = [index for index in range(len(names)) if index not in passthrough_columns]
    computed_columns = result.drop_columns(ROW_INDEX_COLUMN).combine_chunks().columns
    first_row_index = 0
    while group:
        batch = group.popleft()
        start, end = np.searchsorted(row_indexes, [first_row_index, first_row_index + batch.num_rows]).tolist()
        if start < end:
            passed = take_rows(
                [batch[name] for name in passthrough_columns.values()], row_indexes[start:end] - first_row_index
            )
            computed = [column.chunk(0)[start:end] for column in computed_columns]
            arrays = dict(zip([*passthrough_columns, *computed_indexes], passed + computed, strict=True))
            yield pa.record_batch([arrays[index] for index in range(len(names))], names)
        first_row_index += batch.num_rows
