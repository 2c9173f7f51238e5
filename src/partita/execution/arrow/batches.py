"""Groups small Arrow batches, because each call into PyArrow or DuckDB has a fixed cost."""

import itertools
from collections import deque
from collections.abc import Collection, Iterable, Iterator, MutableSequence, Sized
from operator import itemgetter
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from partita.execution.arrow.row_sizes import compute_row_sizes, cut_by_size
from partita.execution.arrow.string_views import (
    MAX_VIEW_BUFFER_BYTES,
    create_views,
    gather_rows,
    get_view_lengths,
    is_view_type,
)

_Part = TypeVar("_Part", bound=Sized)


def measure_batch(batch: pa.RecordBatch) -> int:
    """Returns the size of its buffers, or that of its text if string views repeat values."""
    view_indexes = [index for index, data_type in enumerate(batch.schema.types) if is_view_type(data_type)]
    return int(max(batch.get_total_buffer_size(), sum(get_view_lengths(batch[index]).sum() for index in view_indexes)))


def limit_buffer_sizes(batches: Iterable[pa.RecordBatch], size_bytes: int) -> Iterator[pa.RecordBatch]:
    """Copies a batch in pieces of size_bytes if string views, whose offsets have 32 bits, could not address it."""
    for batch in batches:
        if batch.get_total_buffer_size() <= MAX_VIEW_BUFFER_BYTES:
            yield batch
        else:
            for rows in cut_by_size(compute_row_sizes(batch), size_bytes):
                yield gather_rows(batch, np.arange(rows.start, rows.stop))


def group_batches(batches: Iterable[pa.RecordBatch], group_bytes: int) -> Iterator[deque[pa.RecordBatch]]:
    """A group ends with the batch that takes its size to group_bytes. The caller may empty it."""
    group: deque[pa.RecordBatch] = deque()
    byte_count = 0
    for batch in batches:
        group.append(batch)
        byte_count += measure_batch(batch)
        del batch
        if byte_count >= group_bytes:
            yield group
            group, byte_count = deque(), 0
    if group:
        yield group


def concatenate_batches(batches: MutableSequence[pa.RecordBatch], view_names: Collection[str] = ()) -> pa.RecordBatch:
    """Empties batches, to release their memory. Copies neither a single batch nor the text columns in view_names."""
    if view_names:
        for index in range(len(batches)):
            batches[index] = create_views(batches[index], view_names)
    result = pa.concat_batches(batches) if len(batches) > 1 else batches[0]
    batches.clear()
    return result


def group_by_first_column(batches: Iterable[pa.RecordBatch]) -> Iterator[tuple[Any, Iterator[pa.RecordBatch]]]:
    """Like itertools.groupby, yields each run of equal values with the other columns of its rows."""

    def cut_batch(batch: pa.RecordBatch) -> Iterator[tuple[Any, pa.RecordBatch]]:
        runs, rows = pc.run_end_encode(batch.column(0)), batch.remove_column(0)
        pieces = (rows[start:end] for start, end in itertools.pairwise([0, *runs.run_ends.to_pylist()]))
        return zip(runs.values.to_pylist(), pieces, strict=True)

    for value, pieces in itertools.groupby(itertools.chain.from_iterable(map(cut_batch, batches)), itemgetter(0)):
        yield value, map(itemgetter(1), pieces)


def distribute_indexes(parts: Iterable[_Part], row_indexes: np.ndarray) -> Iterator[tuple[_Part, np.ndarray]]:
    """Yields each part that holds some of the sorted row_indexes, with their indexes in it. Stops after the last."""
    first_index = 0
    for part in parts:
        if count := int(row_indexes.searchsorted(first_index + len(part))):
            yield part, row_indexes[:count] - first_index
            if not len(row_indexes := row_indexes[count:]):
                return
        first_index += len(part)
    raise ValueError("a column has fewer rows than its row group")


def zip_batches(left: Iterable[pa.RecordBatch], right: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    """Extends each batch of left by the columns of right. Only rows of right that span its batches are copied."""
    right_batch = pa.record_batch([])
    for batch in filter(len, left):
        pieces, row_count = [], len(batch)
        while row_count:
            if (right_batch := right_batch or next(right, None)) is None:
                raise ValueError("a column has fewer rows than the others")
            pieces.append(right_batch[:row_count])
            right_batch, row_count = right_batch[row_count:], row_count - len(pieces[-1])
        columns = concatenate_batches(pieces)
        yield pa.record_batch(batch.columns + columns.columns, pa.schema([*batch.schema, *columns.schema]))
