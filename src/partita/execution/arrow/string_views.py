"""Selects rows of wide text columns without copying the text.

A string view array holds 16 bytes per row that point into shared buffers. DuckDB and PyArrow's Parquet writer read
that layout, but PyArrow has no take kernel for it.
"""

from collections.abc import Container, Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from partita.execution.arrow.utf8 import validate_utf8
from partita.model import thresholds

VIEW_TYPES = {pa.large_string(): pa.string_view(), pa.large_binary(): pa.binary_view()}
_COPY_TYPES = {view_type: copy_type for copy_type, view_type in VIEW_TYPES.items()}
_VIEW_TYPE_IDS = {view_type.id for view_type in _COPY_TYPES}
MAX_INLINE_BYTES = 12
MAX_VIEW_BUFFER_BYTES = (1 << 31) - 1
_MIN_SORTED_FRACTION = 0.75
"""The memory budget of a sort counts only the used part of a buffer."""
_MIN_USED_FRACTION = 0.25
"""Below this, copying the selected text is cheap, and frees the buffers of the rest."""


def is_text_field(field: pa.Field) -> bool:
    """Whether a field in transport encoding is a VARCHAR or a BLOB."""
    return not field.metadata and (pa.types.is_large_string(field.type) or pa.types.is_large_binary(field.type))


def apply_view_types(schema: pa.Schema, names: Container[str]) -> pa.Schema:
    """Returns a schema in transport encoding in which the text columns among names are views."""
    return pa.schema(f.with_type(VIEW_TYPES[f.type]) if f.name in names and is_text_field(f) else f for f in schema)


def is_view_type(data_type: pa.DataType) -> bool:
    return data_type.id in _VIEW_TYPE_IDS


def get_view_lengths(array: pa.Array) -> np.ndarray:
    return get_views(array)[:, 0]


def take_rows(arrays: list[pa.Array], indexes: np.ndarray) -> list[pa.Array]:
    """Selects the rows with the given sorted indexes from each array."""
    if not arrays or (len(indexes) == len(arrays[0]) and np.diff(indexes).all()):
        return arrays
    selected = _gather_arrays(arrays, indexes)
    return [_release_unused_text(array) if is_view_type(array.type) else array for array in selected]


def take_views(array: pa.Array, indexes: np.ndarray, is_valid: np.ndarray | None = None) -> pa.Array:
    """is_valid, for an array without NULLs, tells which results keep their value."""
    views = get_views(array).take(indexes, axis=0)
    if array.null_count:
        is_valid = array.is_valid().take(indexes).to_numpy(zero_copy_only=False)
    validity = None
    if is_valid is not None:
        views[~is_valid] = 0
        validity = pa.py_buffer(np.packbits(is_valid, bitorder="little"))
    return pa.Array.from_buffers(array.type, len(indexes), [validity, pa.py_buffer(views), *array.buffers()[2:]])


def get_unaligned_words(content: np.ndarray) -> np.ndarray:
    """Returns the 32-bit integer at each byte offset, without a copy."""
    return np.ndarray(max(len(content) - 3, 0), "<u4", content, strides=1)


def build_views(content: np.ndarray, starts: np.ndarray, lengths: np.ndarray) -> pa.Array:
    """After its length, a view holds a short value itself, or else a prefix, a buffer index and an offset."""
    views = np.zeros((len(starts), 4), "<u4")
    words = get_unaligned_words(content)
    views[:, 0], views[:, 1], views[:, 3] = lengths, words[starts.clip(max=len(words) - 1)], starts
    if len(short_indexes := np.flatnonzero(lengths <= MAX_INLINE_BYTES)):
        byte_indexes = np.arange(MAX_INLINE_BYTES)
        inline_bytes = content.take(starts[short_indexes, np.newaxis] + byte_indexes, mode="clip")
        views.view(np.uint8)[short_indexes, 4:] = inline_bytes * (byte_indexes < lengths[short_indexes, np.newaxis])
    return pa.Array.from_buffers(pa.binary_view(), len(views), [None, pa.py_buffer(views), pa.py_buffer(content)])


def validate_string_views(array: pa.Array) -> pa.Array:
    """Returns binary views as string views, or raises pa.ArrowInvalid. In their buffers, ASCII separates the values."""
    if _has_unused_text(array):
        copy = array.cast(pa.large_binary())
        if ((get_views(array)[:, 1] & 0xC0) == 0x80).any():  # The previous value could complete a character with it.
            raise pa.ArrowInvalid("a string starts with a UTF-8 continuation byte")
        array, buffers = copy.cast(array.type), [copy.buffers()[2][: copy.total_values_length]]
    else:
        buffers = array.buffers()[2:]
    for buffer in buffers:
        validate_utf8(np.frombuffer(buffer, np.uint8))
    return pa.Array.from_buffers(pa.string_view(), len(array), array.buffers(), offset=array.offset)


def gather_rows(batch: pa.RecordBatch, indexes: np.ndarray) -> pa.RecordBatch:
    """RecordBatch.take for a batch that may have views."""
    return pa.record_batch(_gather_arrays(batch.columns, indexes), batch.schema)


def cast_text(batch: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
    """schema differs only in its string views. RecordBatch.cast would also damage a list of NULLs."""
    pairs = zip(batch.columns, schema.types, strict=True)
    return pa.record_batch([array if array.type == target else array.cast(target) for array, target in pairs], schema)


def create_views(batch: pa.RecordBatch, names: Iterable[str]) -> pa.RecordBatch:
    """Casts the text columns among names to views, without creating a Python object for each other column."""
    for index in [index for name in names for index in batch.schema.get_all_field_indices(name)]:
        if is_text_field(field := batch.field(index)):
            view_type = VIEW_TYPES[field.type]
            batch = batch.set_column(index, field.with_type(view_type), batch.column(index).cast(view_type))
    return batch


def copy_views(batch: pa.RecordBatch) -> pa.RecordBatch:
    """Returns the batch in plain transport encoding."""
    if not any(map(is_view_type, batch.schema.types)):
        return batch
    arrays = [array.cast(_COPY_TYPES[array.type]) if is_view_type(array.type) else array for array in batch.columns]
    return pa.record_batch(arrays, batch.schema.names)


def compact_views(batch: pa.RecordBatch) -> pa.RecordBatch:
    """Copies each column of views whose buffers are small or partly unused. Its type stays."""
    arrays = batch.columns
    for index, array in enumerate(arrays):
        if is_view_type(array.type):
            buffer_bytes = max(array.get_total_buffer_size(), thresholds.MIN_VIEW_BUFFER_BYTES * len(array.buffers()))
            if get_view_lengths(array).sum() < min(_MIN_SORTED_FRACTION * buffer_bytes, MAX_VIEW_BUFFER_BYTES):
                arrays[index] = array.cast(_COPY_TYPES[array.type]).cast(array.type)
    return pa.record_batch(arrays, batch.schema)


def get_views(array: pa.Array) -> np.ndarray:
    return np.frombuffer(array.buffers()[1], "<i4", 4 * len(array), 16 * array.offset).reshape(-1, 4)


def _gather_arrays(arrays: list[pa.Array], indexes: np.ndarray) -> list[pa.Array]:
    index_array = pa.array(indexes)
    return [take_views(array, indexes) if is_view_type(array.type) else pc.take(array, index_array) for array in arrays]


def _has_unused_text(array: pa.Array) -> bool:
    return bool(get_view_lengths(array).sum() < _MIN_USED_FRACTION * array.get_total_buffer_size())


def _release_unused_text(array: pa.Array) -> pa.Array:
    return array.cast(_COPY_TYPES[array.type]).cast(array.type) if _has_unused_text(array) else array
