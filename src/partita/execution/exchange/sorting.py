"""Orders rows by routing key in bounded memory. Every sort is stable, so the result does not depend on the bound."""

import itertools
import math
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from partita.execution.arrow.row_sizes import OFFSET_BYTES, compute_row_sizes
from partita.execution.arrow.string_views import VIEW_TYPES
from partita.execution.exchange.format import BlockIndex, get_routing_keys
from partita.execution.exchange.reader import ExchangeReader
from partita.model import thresholds
from partita.model.plan import KeyRange

_MAX_VIEW_BUFFER_BYTES = (1 << 31) - 1


class SortedRows:
    """Rows and the permutation that sorts them. The values are gathered later, a cache-sized block at a time."""

    def __init__(self, batches: list[pa.RecordBatch]) -> None:
        """Empties batches, so that their memory is released once it is copied."""
        table = pa.Table.from_batches(batches)
        batches.clear()
        self._schema = table.schema
        wide_indexes = [index for index, column in enumerate(table.columns) if _is_wide_string(column)]
        self._wide_columns = {index: _WideColumn(table.column(index)) for index in wide_indexes}
        narrow_indexes = [index for index in range(table.num_columns) if index not in self._wide_columns]
        (self._narrow_batch,) = table.select(narrow_indexes).combine_chunks().to_batches()
        del table
        self._order, self.keys = _sort_keys(get_routing_keys(self._narrow_batch))
        sizes = compute_row_sizes(self._narrow_batch)
        for column in self._wide_columns.values():
            sizes += column.compute_sizes()
        self.row_sizes = sizes[self._order]
        """In sorted order, like keys."""

    def __len__(self) -> int:
        return len(self.keys)

    def gather_rows(self, start: int, end: int) -> pa.RecordBatch:
        order = self._order[start:end]
        indexes = pa.Array.from_buffers(pa.uint32(), len(order), [None, pa.py_buffer(order)])
        batch = self._narrow_batch.take(indexes)
        for index, column in self._wide_columns.items():
            batch = batch.add_column(index, self._schema.field(index), column.gather_values(order, indexes))
        return batch


class _WideColumn:
    """Gathers long strings straight from their chunks. PyArrow's take would first copy all of them into one."""

    def __init__(self, column: pa.ChunkedArray) -> None:
        self._type = column.type
        views = pa.concat_arrays([chunk.cast(VIEW_TYPES[column.type]) for chunk in column.chunks])
        _, view_buffer, *self._data_buffers = views.buffers()
        self._views = np.frombuffer(view_buffer, "<u4", 4 * len(views)).reshape(-1, 4)  # The length comes first.
        self._is_valid = views.is_valid() if views.null_count else None

    def compute_sizes(self) -> NDArray[np.int64]:
        return self._views[:, 0].astype(np.int64) + OFFSET_BYTES

    def gather_values(self, order: NDArray[np.uint32], indexes: pa.Array) -> pa.Array:
        validity = None if self._is_valid is None else self._is_valid.take(indexes).buffers()[1]
        buffers = [validity, pa.py_buffer(self._views.take(order, axis=0)), *self._data_buffers]
        return pa.Array.from_buffers(VIEW_TYPES[self._type], len(order), buffers).cast(self._type)


def _is_wide_string(column: pa.ChunkedArray) -> bool:
    return (
        column.type in VIEW_TYPES
        and column.num_chunks > 1
        and column.nbytes >= thresholds.WIDE_SORTED_VALUE_BYTES * len(column)
        and all(chunk.get_total_buffer_size() <= _MAX_VIEW_BUFFER_BYTES for chunk in column.chunks)
    )


def _sort_keys(keys: NDArray[np.uint32]) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Returns the stable order and the sorted keys. NumPy vectorizes a sort of (key, index) words, but no argsort."""
    words = np.empty((len(keys), 2), "<u4")
    words[:, 0] = np.arange(len(keys), dtype=np.uint32)
    words[:, 1] = keys
    words.view("<u8").reshape(-1).sort()
    return words[:, 0].copy(), words[:, 1].copy()


def merge_files(reader: ExchangeReader, sort_bytes: int) -> Iterator[SortedRows]:
    """Yields all rows of the reader in routing key order, and in file order within a key."""
    for key_range in divide_key_range(reader.key_range, [reader.blocks], sort_bytes):
        if key_range.end - key_range.start == 1:  # One key may be larger than memory, but needs no sorting.
            yield from (SortedRows([batch]) for batch in reader.read_batches(key_range))
        elif batches := list(reader.read_batches(key_range)):
            yield SortedRows(batches)


def divide_key_range(key_range: KeyRange, indexes: Sequence[BlockIndex], limit_bytes: int) -> list[KeyRange]:
    """Cuts key_range into ranges that hold about limit_bytes at most, or one key.

    The keys of a block are assumed to be uniform, so the error is at most one block per file at each end of a range.
    """
    sizes, first_keys, last_keys = (
        np.concatenate([blocks[field] for blocks in indexes]).astype(np.int64)
        for field in ("decoded_bytes", "first_key", "last_key")
    )
    if sizes.sum() <= limit_bytes:
        return [key_range]
    # Between consecutive edges, every key holds the same number of bytes.
    densities = sizes / (last_keys + 1 - first_keys)
    block_edges = np.concatenate((first_keys, last_keys + 1)).clip(key_range.start, key_range.end)
    edges, edge_indexes = np.unique(block_edges, return_inverse=True)
    key_sizes = np.cumsum(np.bincount(edge_indexes, np.concatenate((densities, -densities))))[:-1].clip(0)
    is_hot = key_sizes > limit_bytes / 2
    boundaries = {key_range.start, key_range.end}
    for start, end in zip(edges[:-1][is_hot].tolist(), edges[1:][is_hot].tolist(), strict=True):
        boundaries.update(range(start, end + 1))
    offsets = np.concatenate(([0], np.cumsum(np.where(is_hot, 0, key_sizes) * np.diff(edges))))
    range_count = math.ceil(offsets[-1] / limit_bytes)
    targets = np.linspace(0, offsets[-1], range_count + 1)[1:-1]
    boundaries.update(np.interp(targets, offsets, edges).round().astype(np.int64).tolist())
    return [KeyRange(start, end) for start, end in itertools.pairwise(sorted(boundaries))]
