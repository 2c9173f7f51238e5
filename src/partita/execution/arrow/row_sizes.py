"""Measures the decoded size of each row of an Arrow batch from its offsets, without reading values."""

import itertools
import sys
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from partita.execution.arrow.string_views import get_view_lengths, is_view_type

Sizes = NDArray[np.int64]
OFFSET_BYTES = 8


def compute_row_sizes(batch: pa.RecordBatch) -> Sizes:
    return _sum_value_sizes(batch.columns, batch.num_rows)


def compute_array_size(array: pa.Array) -> int:
    """Array.nbytes, except that string views count their values instead of their buffers."""
    return int(get_view_lengths(array).sum() + OFFSET_BYTES * len(array) if is_view_type(array.type) else array.nbytes)


def cut_by_size(sizes: Sizes, size_bytes: int) -> list[slice]:
    """Returns slices that each exceed size_bytes by one row at most."""
    slice_indexes = (np.cumsum(sizes) - sizes) // max(size_bytes, 1)
    boundaries = [0, *(np.flatnonzero(np.diff(slice_indexes)) + 1).tolist(), len(sizes)]
    return list(itertools.starmap(slice, itertools.pairwise(boundaries)))


def cut_batches(
    batches: Iterable[pa.RecordBatch], size_bytes: int, row_limit: int = sys.maxsize
) -> Iterator[list[pa.RecordBatch]]:
    """A group ends at row_limit, or with the row that takes it to size_bytes, whatever the boundaries of batches."""
    pending: list[pa.RecordBatch] = []
    row_count = byte_count = 0
    for batch in batches:
        offsets = np.concatenate([[0], np.cumsum(compute_row_sizes(batch))])
        start = 0
        while start < len(batch):
            end = int(offsets.searchsorted(offsets[start] + size_bytes - byte_count))
            end = min(end, start + row_limit - row_count, len(batch))
            pending.append(batch[start:end])
            row_count += end - start
            byte_count += offsets[end] - offsets[start]
            start = end
            if row_count >= row_limit or byte_count >= size_bytes:
                yield pending
                pending, row_count, byte_count = [], 0, 0
    if pending:
        yield pending


def _sum_value_sizes(arrays: list[pa.Array], row_count: int) -> Sizes:
    fixed_bytes = 0
    sizes = np.zeros(row_count, np.int64)
    for array in arrays:
        array_sizes = _compute_value_sizes(array)
        if isinstance(array_sizes, int):
            fixed_bytes += array_sizes
        else:
            sizes += array_sizes
    sizes += fixed_bytes
    return sizes


def _compute_value_sizes(array: pa.Array) -> Sizes | int:
    """Returns one integer if all values have the same size."""
    if isinstance(array, pa.ExtensionArray):
        array = array.storage
    data_type = array.type
    if len(array) == 0 or pa.types.is_null(data_type):
        return 0
    if pa.types.is_large_string(data_type) or pa.types.is_large_binary(data_type):
        offsets = np.frombuffer(array.buffers()[1], np.int64, len(array) + 1, array.offset * 8)
        return offsets[1:] - offsets[:-1] + OFFSET_BYTES
    if is_view_type(data_type):
        return get_view_lengths(array).astype(np.int64) + OFFSET_BYTES
    if pa.types.is_struct(data_type):
        return _sum_value_sizes([array.field(index) for index in range(data_type.num_fields)], len(array))
    if pa.types.is_fixed_size_list(data_type):
        return _sum_element_sizes(array.values, (np.arange(len(array) + 1) + array.offset) * data_type.list_size)
    if pa.types.is_large_list(data_type) or pa.types.is_map(data_type):
        return _sum_element_sizes(array.values, array.offsets.to_numpy().astype(np.int64)) + OFFSET_BYTES
    return max(int(data_type.bit_width) // 8, 1)


def _sum_element_sizes(elements: pa.Array, offsets: Sizes) -> Sizes:
    element_sizes = _compute_value_sizes(elements)
    if isinstance(element_sizes, int):
        return np.diff(offsets) * element_sizes
    return np.diff(np.concatenate(([0], np.cumsum(element_sizes)))[offsets])
