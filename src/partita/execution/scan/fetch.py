"""Late materialization: reads the source rows that a stream of positions names, and skips all other row groups."""

from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from partita.execution.arrow.batches import concatenate_batches
from partita.execution.arrow.string_views import take_rows
from partita.execution.scan.decoder import PYARROW_ERRORS, Decoder, RowGroup
from partita.execution.scan.read_ahead import ReadAhead
from partita.execution.scan.scan_sql import ROW_INDEX_BITS


@dataclass(frozen=True, slots=True)
class _Selection:
    """Row groups that are decoded together, and the rows that name them, sorted by position."""

    row_groups: list[RowGroup]
    rows: pa.RecordBatch
    row_indexes: np.ndarray
    """Of each of rows, among all rows of row_groups."""


def fetch_rows(
    position_batches: Iterator[pa.RecordBatch],
    position_column: str,
    row_groups: Mapping[int, RowGroup],
    decoder: Decoder,
    read_ahead: ReadAhead,
) -> Iterator[pa.RecordBatch]:
    """Yields each row of position_batches followed by the decoder's columns of its source row, in source order.

    position_batches are sorted by routing key, which is also the key of row_groups.
    """
    pending: deque[tuple[_Selection, int]] = deque()
    for selection in _build_selections(position_batches, position_column, row_groups, decoder.batch_bytes):
        size_bytes = sum(item.file.schedule_row_group(item.index) for item in selection.row_groups)
        pending.append((selection, size_bytes + selection.rows.get_total_buffer_size()))
        while pending and sum(size_bytes for _, size_bytes in pending) - pending[0][1] >= read_ahead.limit_bytes:
            yield from _read_selection(pending.popleft()[0], decoder)
    while pending:
        yield from _read_selection(pending.popleft()[0], decoder)


def _build_selections(
    batches: Iterator[pa.RecordBatch], position_column: str, row_groups: Mapping[int, RowGroup], min_bytes: int
) -> Iterator[_Selection]:
    pieces: list[pa.RecordBatch] = []
    routing_keys: list[int] = []
    decoded_bytes = 0.0
    for batch in batches:
        keys, first_indexes = np.unique(batch[position_column].to_numpy() >> ROW_INDEX_BITS, return_index=True)
        start = 0
        for key, first_index in zip(keys.tolist(), first_indexes.tolist(), strict=True):
            if routing_keys[-1:] == [key]:
                continue
            if decoded_bytes >= min_bytes:
                yield _sort_selection([*pieces, batch[start:first_index]], position_column, routing_keys, row_groups)
                pieces, routing_keys, decoded_bytes, start = [], [], 0, first_index
            routing_keys.append(key)
            decoded_bytes += row_groups[key].file.estimate_decoded_bytes(row_groups[key].index)
            decoded_bytes += row_groups[key].row_count * batch.get_total_buffer_size() / len(batch)
        pieces.append(batch[start:])
    if routing_keys:
        yield _sort_selection(pieces, position_column, routing_keys, row_groups)


def _sort_selection(
    pieces: list[pa.RecordBatch], position_column: str, routing_keys: list[int], row_groups: Mapping[int, RowGroup]
) -> _Selection:
    rows = concatenate_batches(pieces)
    rows = rows.take(np.argsort(rows[position_column].to_numpy(), kind="stable"))
    keys, row_indexes = np.divmod(rows[position_column].to_numpy().astype(np.int64), 1 << ROW_INDEX_BITS)
    selected = [row_groups[key] for key in routing_keys]
    first_row_indexes = np.cumsum([0, *(row_group.row_count for row_group in selected)])
    key_indexes = np.searchsorted(routing_keys, keys)
    assert (np.take(routing_keys, key_indexes) == keys).all(), "the positions are not sorted by routing key"
    return _Selection(selected, rows, row_indexes + first_row_indexes[key_indexes])


def _read_selection(selection: _Selection, decoder: Decoder) -> Iterator[pa.RecordBatch]:
    row_groups, rows, row_indexes = selection.row_groups, selection.rows, selection.row_indexes
    pyarrow_names = frozenset.intersection(*(decoder.choose_pyarrow_columns(item.file) for item in row_groups))
    first_row_index = start = 0
    try:
        for batch in decoder.decode_row_groups(row_groups, pyarrow_names):
            names = batch.schema.names
            # A position that occurs many times must not multiply the size of a batch.
            while count := int(row_indexes[start : start + len(batch)].searchsorted(first_row_index + len(batch))):
                arrays = take_rows(batch.columns, row_indexes[start : start + count] - first_row_index)
                yield pa.record_batch(rows.slice(start, count).columns + arrays, rows.schema.names + names)
                start += count
            if start == len(rows):
                return
            first_row_index += len(batch)
        raise AssertionError("a position lies beyond its row group")
    except PYARROW_ERRORS:
        if not decoder.reject_failing_column(row_groups, pyarrow_names):
            raise
        yield from _read_selection(_Selection(row_groups, rows[start:], row_indexes[start:]), decoder)
