"""Encodes long strings or blobs as plain pages, with one copy of each value. PyArrow's writer makes several."""

import itertools
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from partita.execution.arrow.fingerprint import NULL_ENDS, Digests, gather_ends, summarize_ends
from partita.execution.arrow.row_sizes import cut_by_size
from partita.execution.arrow.string_views import get_view_lengths, take_views
from partita.execution.file_writer import DurableFileWriter
from partita.execution.parquet import thrift
from partita.execution.parquet.assembly import describe_page_locations, describe_plain_chunk
from partita.execution.parquet.pages import encode_plain_page_header

_PAGE_BYTES = 4 << 20
"""zstd is 4% faster than with pages of 1 MiB."""


def write_text_chunk(
    name: str,
    column: pa.ChunkedArray,
    codec: pa.Codec,
    report: Callable[[Digests], None],
    file: DurableFileWriter,
    page_bytes: int | None = None,
    has_page_checksums: bool = False,
) -> thrift.Fields:
    """The column is optional and not nested. With page_bytes, the chunk gets an offset index.

    report receives the summaries of the values, which are taken from the bytes of the pages.
    """
    first_offset = file.size_bytes
    uncompressed_bytes = 0
    boundaries, levels, value_ends = [(first_offset, 0)], [], []
    for row_count, pieces in _list_pages(column.cast(pa.binary_view()).combine_chunks(), page_bytes or _PAGE_BYTES):
        values = pieces.cast(pa.large_binary())
        _, offset_buffer, content = values.buffers()
        offsets = np.frombuffer(offset_buffer, np.int64, len(values) + 1)
        page = np.frombuffer(content, np.uint8, offsets[-1])
        levels.append(np.unpackbits(page[: offsets[1]][-row_count // 8 :], count=row_count, bitorder="little"))
        value_ends.append(gather_ends(page, offsets[1::2]))
        compressed_page = codec.compress(page)
        file.write(header := encode_plain_page_header(row_count, len(page), compressed_page, has_page_checksums))
        file.write(compressed_page)
        uncompressed_bytes += len(header) + len(page)
        boundaries.append((file.size_bytes, boundaries[-1][1] + row_count))
        del values, content, page, compressed_page  # The next page reuses their memory while it is in the cache.
    ends = NULL_ENDS.repeat(len(column))
    ends[np.concatenate(levels).view(bool)] = np.concatenate(value_ends)
    report(summarize_ends(ends))
    metadata = describe_plain_chunk(name, codec.name, len(column), uncompressed_bytes, file.size_bytes - first_offset)
    return metadata | (describe_page_locations(boundaries) if page_bytes else {})


def _list_pages(values: pa.Array, page_bytes: int) -> list[tuple[int, pa.Array]]:
    """Returns each page's row count, and its content as views: the levels, and then each length and value."""
    lengths, is_valid = get_view_lengths(values), values.is_valid().to_numpy(zero_copy_only=False)
    row_slices = cut_by_size(lengths, page_bytes)
    length_views = np.zeros((len(values), 4), "<i4")
    length_views[:, 0], length_views[:, 1] = 4, lengths  # A view holds a short value itself.
    length_array = pa.Array.from_buffers(values.type, len(values), [None, pa.py_buffer(length_views)])
    levels = pa.array([_encode_levels(is_valid[row_slice]) for row_slice in row_slices], values.type)
    valid_indexes = np.flatnonzero(is_valid)
    pair_indexes = np.stack([valid_indexes, valid_indexes + len(values)], axis=1).ravel()
    page_starts, page_indexes = (
        2 * valid_indexes.searchsorted([rows.start for rows in row_slices]),
        np.arange(len(levels)),
    )
    order = np.insert(pair_indexes, page_starts, 2 * len(values) + page_indexes)
    pieces = take_views(pa.concat_arrays([length_array, values, levels]), order)
    bounds = itertools.pairwise([*(page_starts + page_indexes).tolist(), len(pieces)])
    return [(rows.stop - rows.start, pieces[start:end]) for rows, (start, end) in zip(row_slices, bounds, strict=True)]


def _encode_levels(is_valid: np.ndarray) -> bytes:
    """Returns one bit-packed run, after its length."""
    bitmap = np.packbits(is_valid, bitorder="little").tobytes()
    run = thrift.encode_varint(2 * len(bitmap) + 1) + bitmap
    return len(run).to_bytes(4, "little") + run
