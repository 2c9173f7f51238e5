"""Groups small Arrow batches, because each call into PyArrow or DuckDB has a fixed cost."""

from collections import deque
from collections.abc import Iterable, Iterator, MutableSequence

import pyarrow as pa


def group_batches(batches: Iterable[pa.RecordBatch], group_bytes: int) -> Iterator[deque[pa.RecordBatch]]:
    """A group ends with the batch that takes the size of its buffers to group_bytes. The caller may empty it."""
    group: deque[pa.RecordBatch] = deque()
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


def concatenate_batches(batches: MutableSequence[pa.RecordBatch]) -> pa.RecordBatch:
    """Empties batches, to release their memory. Does not copy a single batch."""
    result = pa.concat_batches(batches) if len(batches) > 1 else batches[0]
    batches.clear()
    return result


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
