"""Encodes long strings or blobs as plain pages, with one copy of each value. PyArrow's writer makes several."""

import numpy as np
import pyarrow as pa

from partita.execution.arrow.row_sizes import cut_by_size
from partita.execution.arrow.string_views import get_view_lengths, take_views
from partita.execution.file_writer import DurableFileWriter
from partita.execution.parquet import thrift
from partita.execution.parquet.assembly import describe_plain_chunk
from partita.execution.parquet.pages import encode_plain_page_header

_PAGE_BYTES = 4 << 20
"""zstd is 4% faster than with pages of 1 MiB."""


def write_text_chunk(name: str, column: pa.ChunkedArray, codec: pa.Codec, file: DurableFileWriter) -> thrift.Fields:
    """The column is optional and not nested."""
    views = column.cast(pa.binary_view()).combine_chunks()
    first_offset = file.size_bytes
    uncompressed_bytes = 0
    for row_slice in cut_by_size(get_view_lengths(views), _PAGE_BYTES):
        page = _build_page(values := views[row_slice])
        compressed_page = codec.compress(page)
        header = encode_plain_page_header(len(values), len(page), len(compressed_page))
        file.write(header)
        file.write(compressed_page)
        uncompressed_bytes += len(header) + len(page)
    return describe_plain_chunk(name, codec.name, len(views), uncompressed_bytes, file.size_bytes - first_offset)


def _build_page(values: pa.Array) -> pa.Buffer:
    """Lists the levels, the lengths and the values as views in the page's order, and lets a cast concatenate them."""
    is_valid = values.is_valid().to_numpy(zero_copy_only=False)
    bitmap = np.packbits(is_valid, bitorder="little").tobytes()
    levels = thrift.encode_varint(2 * len(bitmap) + 1) + bitmap  # One bit-packed run.
    length_views = np.zeros((len(values), 4), "<i4")
    length_views[:, 0], length_views[:, 1] = 4, get_view_lengths(values)  # A view holds a short value itself.
    lengths = pa.Array.from_buffers(values.type, len(values), [None, pa.py_buffer(length_views)])
    pieces = pa.concat_arrays([lengths, values, pa.array([len(levels).to_bytes(4, "little") + levels], values.type)])
    pairs = np.flatnonzero(is_valid)[:, np.newaxis] + [0, len(values)]
    page = take_views(pieces, np.append(len(pieces) - 1, pairs)).cast(pa.large_binary())
    return page.buffers()[2][: page.total_values_length]
