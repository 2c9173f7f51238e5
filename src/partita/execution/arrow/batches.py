"""Groups small Arrow batches, because each call into PyArrow or DuckDB has a fixed cost."""

import itertools
from collections import deque
from collections.abc import Iterable, Iterator
from typing import Protocol, TypeVar

import pyarrow as pa


class _HasBuffers(Protocol):
    def get_total_buffer_size(self) -> int: ...


_Batch = TypeVar("_Batch", bound=_HasBuffers)


def group_batches(batches: Iterable[_Batch], group_bytes: int) -> Iterator[deque[_Batch]]:
    """A group ends with the batch that takes the size of its buffers to group_bytes. The caller may empty it."""
    group: deque[_Batch] = deque()
    byte_count = 0
    for batch in batches:
        group.append(batch)
        byte_count += batch.get_total_buffer_size()
        del batch
        if byte_count >= group_bytes:
            yield group
            group, byte_count = deque(), 0
    if group:
        yield group


def concatenate_batches(batches: list[pa.RecordBatch]) -> pa.RecordBatch:
    """Does not copy a single batch."""
    return pa.concat_batches(batches) if len(batches) > 1 else batches[0]


def split_stream(batches: Iterable[pa.RecordBatch], size_bytes: int) -> Iterator[Iterator[pa.RecordBatch]]:
    """Yields streams of about size_bytes without holding their batches. Each must be read before the next."""
    end_offset = 0

    def compute_stream_index(batch: pa.RecordBatch) -> int:
        nonlocal end_offset
        start_offset, end_offset = end_offset, end_offset + batch.nbytes
        return start_offset // size_bytes

    return (stream for _, stream in itertools.groupby(batches, compute_stream_index))


def zip_batches(left: Iterable[pa.RecordBatch], right: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    """Joins the columns of two streams with the same number of rows, without copying them."""
    right_batch = pa.record_batch([])
    for batch in left:
        while batch:
            right_batch = right_batch or next(right)
            row_count = min(len(batch), len(right_batch))
            arrays = [*batch.slice(0, row_count).columns, *right_batch.slice(0, row_count).columns]
            yield pa.record_batch(arrays, pa.schema([*batch.schema, *right_batch.schema]))
            batch, right_batch = batch.slice(row_count), right_batch.slice(row_count)
