"""Selects rows of wide text columns without copying the text.

A string view array holds 16 bytes per row that point into shared buffers. DuckDB and PyArrow's Parquet writer read
that layout, but PyArrow has no take kernel for it.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

VIEW_TYPES = {pa.large_string(): pa.string_view(), pa.large_binary(): pa.binary_view()}
_COPY_TYPES = {view_type: copy_type for copy_type, view_type in VIEW_TYPES.items()}
_MIN_USED_FRACTION = 0.25
"""Below this, copying the selected text is cheap, and frees the buffers of the rest."""


def is_view_type(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_string_view(data_type) or pa.types.is_binary_view(data_type))


def get_view_lengths(array: pa.Array) -> np.ndarray:
    return _get_views(array)[:, 0]


def take_rows(arrays: list[pa.Array], indexes: np.ndarray) -> list[pa.Array]:
    """Selects the rows with the given sorted indexes from each array."""
    if not arrays or (len(indexes) == len(arrays[0]) and np.diff(indexes).all()):
        return arrays
    selected = _gather_arrays(arrays, indexes)
    return [_release_unused_text(array) if is_view_type(array.type) else array for array in selected]


def gather_rows(batch: pa.RecordBatch, indexes: np.ndarray) -> pa.RecordBatch:
    """RecordBatch.take for a batch that may have views."""
    return pa.record_batch(_gather_arrays(batch.columns, indexes), batch.schema)


def copy_views(batch: pa.RecordBatch) -> pa.RecordBatch:
    """Returns the batch in plain transport encoding."""
    if not any(map(is_view_type, batch.schema.types)):
        return batch
    arrays = [array.cast(_COPY_TYPES[array.type]) if is_view_type(array.type) else array for array in batch.columns]
    return pa.record_batch(arrays, batch.schema.names)


def _get_views(array: pa.Array) -> np.ndarray:
    return np.frombuffer(array.buffers()[1], "<i4", 4 * len(array), 16 * array.offset).reshape(-1, 4)


def _gather_arrays(arrays: list[pa.Array], indexes: np.ndarray) -> list[pa.Array]:
    index_array = pa.array(indexes)
    return [
        _take_views(array, indexes) if is_view_type(array.type) else pc.take(array, index_array) for array in arrays
    ]


def _take_views(array: pa.Array, indexes: np.ndarray) -> pa.Array:
    views = pa.py_buffer(_get_views(array).take(indexes, axis=0))
    validity = array.is_valid().take(indexes).buffers()[1] if array.null_count else None
    return pa.Array.from_buffers(array.type, len(indexes), [validity, views, *array.buffers()[2:]])


def _release_unused_text(array: pa.Array) -> pa.Array:
    if get_view_lengths(array).sum() < _MIN_USED_FRACTION * array.get_total_buffer_size():
        return array.cast(_COPY_TYPES[array.type]).cast(array.type)
    return array
