"""Fingerprints rows for the ledger, in constant time per value.

The *digest* of a row is the sum of one hash for each column, so the digests of disjoint columns add up. A hash covers
the column's index and a fixed-width value; the length and the first and last four bytes of a string; each field of a
struct; the length and first element of a list. It does not depend on how Arrow lays the value out.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import xxhash
from numpy.typing import NDArray

from partita.execution.arrow.string_views import MAX_INLINE_BYTES, get_unaligned_words, get_views, is_view_type
from partita.model.ledger import Tally

DIGEST_BITS = 24
DIGEST_MASK = (1 << DIGEST_BITS) - 1
Digests = NDArray[np.uint64]
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_UPPER_HALF_MASK = np.uint64(0xFFFFFFFF << 32)
_HEAD_MASKS = np.array([0, 0xFF, 0xFFFF, 0xFFFFFF, 0xFFFFFFFF], np.uint32)
_MAX_COPIED_CHUNK_BYTES = 256 << 10


def tally_rows(rows: pa.Table | pa.RecordBatch) -> Tally:
    return tally_digests(digest_rows(rows))


def tally_exchange_rows(rows: pa.Table | pa.RecordBatch, digests: Digests | None = None) -> Tally:
    return Tally(len(rows), int(hash_exchange_rows(rows, digest_rows(rows) if digests is None else digests).sum()))


def tally_row_groups(rows: pa.Table | pa.RecordBatch) -> Tally:
    """Returns what tally_exchange_rows adds to tally_rows."""
    if not pa.types.is_uint64(rows.schema.types[1]):
        return Tally()
    return Tally(0, int((hash_exchange_rows(rows, digest_rows(rows)) >> 32).sum()) << 32)


def hash_exchange_rows(rows: pa.Table | pa.RecordBatch, digests: Digests) -> NDArray[np.int64]:
    """Multiplies each hash by 1 + 2**32 * the upper half of a UBIGINT after the routing key.

    Modulo 2**64, moving a file's positions by n row groups then multiplies their fingerprint by 1 + 2**32 * n.
    """
    hashes = hash_digests(digests)
    if pa.types.is_uint64(rows.schema.types[1]):
        positions = (rows[1].fill_null(0) if rows[1].null_count else rows[1]).to_numpy()
        hashes *= positions & _UPPER_HALF_MASK | 1
    return hashes.view(np.int64)


def tally_digests(digests: Digests) -> Tally:
    return Tally(len(digests), int(hash_digests(digests).sum()))


def hash_digests(digests: Digests) -> Digests:
    """The hash is not linear, so a value that moves to another row changes the sum."""
    hashes = (digests & np.uint64(DIGEST_MASK)) * _MULTIPLIER
    hashes ^= hashes >> 29
    hashes *= _MULTIPLIER
    hashes >>= 64 - DIGEST_BITS
    return hashes


def digest_rows(rows: pa.Table | pa.RecordBatch, column_indexes: Sequence[int] = ()) -> Digests:
    """rows are in transport encoding, and may have string views. column_indexes replace their own."""
    digests, hashes = np.zeros(len(rows), np.uint64), np.empty(len(rows), np.uint64)
    for index, column in zip(column_indexes or range(rows.num_columns), rows.columns, strict=True) if len(rows) else ():
        chunks = column.chunks if isinstance(column, pa.ChunkedArray) else [column]
        if len(chunks) > 1 and (is_view_type(column.type) or column.nbytes <= _MAX_COPIED_CHUNK_BYTES * len(chunks)):
            chunks = [pa.concat_arrays(chunks)]
        parts = [_summarize_values(chunk) for chunk in chunks if len(chunk)]
        factor = np.uint64(xxhash.xxh3_64_intdigest(b"", index) | 1)
        np.multiply(np.concatenate(parts) if parts[1:] else parts[0], factor, hashes)
        hashes >>= 64 - DIGEST_BITS
        digests += hashes
    return digests


def _summarize_values(array: pa.Array) -> Digests:
    data_type = array.type
    if isinstance(array, pa.ExtensionArray):
        return _summarize_values(array.storage)
    if array.null_count == len(array):
        return np.full(len(array), _MULTIPLIER)
    if is_view_type(data_type):
        values = _summarize_views(array)
    elif isinstance(array, pa.LargeStringArray | pa.LargeBinaryArray):
        values = _summarize_strings(array)
    elif pa.types.is_struct(data_type):
        values = np.zeros(len(array), np.uint64)
        for index in range(data_type.num_fields):
            values = values * _MULTIPLIER + _summarize_values(array.field(index))
    elif pa.types.is_nested(data_type):
        if pa.types.is_fixed_size_list(data_type):
            offsets = np.arange(array.offset, array.offset + len(array) + 1) * data_type.list_size
        else:
            offsets = array.offsets.to_numpy()
        lengths = np.diff(offsets).astype(np.uint64)
        values = _summarize_values(array.values.take(pa.array(offsets[:-1], mask=lengths == 0))) * _MULTIPLIER + lengths
    else:
        words = np.frombuffer(array.buffers()[1], f"V{data_type.byte_width}", array.offset + len(array))[array.offset :]
        values = words.view(f"<u{min(words.itemsize, 8)}").astype(np.uint64, copy=False)
        if words.itemsize > 8:
            values = values[::2] * _MULTIPLIER + values[1::2]
        elif pa.types.is_uint64(data_type):  # The reader of a retained run replaces the upper half of a position.
            values = values & np.uint64(0xFFFFFFFF)
    return np.where(array.is_valid().to_numpy(False), values, _MULTIPLIER) if array.null_count else values


def _summarize_strings(array: pa.Array) -> Digests:
    _, offset_buffer, content = array.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64, len(array) + 1, 8 * array.offset)
    content = content if content and len(content) >= 8 else bytes(content or b"").ljust(8)
    # The 8 bytes around an offset are the tail of one value and the head of the next.
    starts, max_start = offsets - 4, len(content) - 8
    first, last = slice(starts.searchsorted(0)), slice(starts.searchsorted(max_start), None)
    words = np.ndarray(max_start + 1, "<u8", content, strides=1)[starts.clip(0, max_start)]
    words[first] <<= (-8 * starts[first]).view(np.uint64)
    words[last] >>= (8 * (starts[last] - max_start)).view(np.uint64)
    halves = words.view(np.uint32)
    return _combine_ends(offsets[1:] - offsets[:-1], halves[1:-1:2], halves[2::2])


def _summarize_views(array: pa.Array) -> Digests:
    views = get_views(array)
    if array.null_count:
        views = views * array.is_valid().to_numpy(False)[:, np.newaxis]
    lengths, heads, buffer_indexes, starts = views.T.copy()
    tails, inline = np.empty(len(views), np.uint32), np.flatnonzero(lengths <= MAX_INLINE_BYTES)
    tails[inline] = get_unaligned_words(views.view(np.uint8).reshape(-1))[16 * inline + lengths[inline]]
    indexes, buffers = np.flatnonzero(lengths > MAX_INLINE_BYTES), array.buffers()[2:]
    indexes = indexes[buffer_indexes[indexes].argsort(kind="stable")]
    tail_starts = starts + lengths - 4
    for group in np.split(indexes, np.flatnonzero(np.diff(buffer_indexes[indexes])) + 1) if len(indexes) else ():
        content = np.frombuffer(buffers[buffer_indexes[group[0]]], np.uint8)
        tails[group] = get_unaligned_words(content)[tail_starts[group]]
    return _combine_ends(lengths, heads.view(np.uint32), tails)


def _combine_ends(lengths: np.ndarray, heads: np.ndarray, tails: np.ndarray) -> Digests:
    if lengths.min() < 4:
        heads, tails = heads & _HEAD_MASKS[np.minimum(lengths, 4)], tails * (lengths >= 4)
    words = np.empty((len(lengths), 2), np.uint32)
    words[:, 0], words[:, 1] = heads, tails
    values: Digests = words.view(np.uint64).reshape(-1)
    values *= _MULTIPLIER
    values += lengths.astype(np.int64, copy=False).view(np.uint64)
    return values
