"""Decompresses a Snappy block in pieces, which no library does.

The block is a sequence of elements: literals, and copies of earlier output. Any run of elements is a valid block after
a literal with the output that precedes it.
"""

from collections.abc import Iterator

import cramjam

from partita.duckdb_adapter.file_system import RangeReader
from partita.execution.parquet import thrift

_WINDOW_BYTES = 1 << 16
"""Compressors copy only from this much of the preceding output."""
_INPUT_PIECE_BYTES = 256 << 10
"""A piece grows by a factor of 22 at most."""
_MAX_TAG_BYTES = 5
_LONG_LITERAL_TAG = 63 << 2
"""A length of four bytes follows."""


def decompress_pieces(read_range: RangeReader, body: range, size_bytes: int) -> Iterator[memoryview]:
    """Raises ValueError for corrupt content."""
    header = read_range(body.start, min(body.start + _MAX_TAG_BYTES, body.stop)).to_pybytes()
    stated_bytes, header_bytes = thrift.read_varint(header, 0)
    offset, window, remaining_bytes = body.start + header_bytes, b"", size_bytes
    while offset < body.stop:
        content = read_range(offset, min(offset + _INPUT_PIECE_BYTES + _MAX_TAG_BYTES, body.stop)).to_pybytes()
        input_bytes, output_bytes = _measure_elements(content, min(len(content), _INPUT_PIECE_BYTES))
        remaining_bytes -= output_bytes
        is_consistent = remaining_bytes > 0 if (end := offset + input_bytes) < body.stop else remaining_bytes == 0
        if stated_bytes != size_bytes or end > body.stop or not is_consistent:
            raise ValueError("a Snappy page differs from the size in its header")
        prefix = thrift.encode_varint(len(window) + output_bytes)
        if window:
            prefix += bytes([_LONG_LITERAL_TAG]) + (len(window) - 1).to_bytes(4, "little") + window
        block = prefix + read_range(offset, end).to_pybytes()
        try:
            output = memoryview(cramjam.snappy.decompress_raw(block))
        except cramjam.DecompressionError as error:
            raise ValueError(str(error)) from error
        yield output[len(window) :]
        offset, window = end, bytes(output[-_WINDOW_BYTES:])


def _measure_elements(content: bytes, end: int) -> tuple[int, int]:
    """Returns the compressed and the decompressed size of the elements that start before end."""
    offset = output_bytes = 0
    while offset < end:
        kind, length = content[offset] & 3, content[offset] >> 2
        if kind == 1:
            offset, output_bytes = offset + 2, output_bytes + (length & 7) + 4
        elif kind:
            offset, output_bytes = offset + 2 * kind - 1, output_bytes + length + 1
        else:
            if (length_bytes := length - 59) > 0:
                length = int.from_bytes(content[offset + 1 : offset + 1 + length_bytes], "little")
                offset += length_bytes
            offset, output_bytes = offset + length + 2, output_bytes + length + 1
    return offset, output_bytes
