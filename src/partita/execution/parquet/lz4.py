"""Decompresses a raw LZ4 block in pieces, which no library does.

The block is a series of sequences. Each has literals, and all but the last then copy earlier output.
"""

import io
from collections.abc import Iterator

from partita.duckdb_adapter.file_system import RangeReader
from partita.execution.parquet.piece_reader import PieceReader

_WINDOW_BYTES = 1 << 16
"""A copy has a distance of two bytes."""
_PIECE_BYTES = 256 << 10
_MIN_COPY_BYTES = 4
_EXTENDED_LENGTH = 15


def decompress_pieces(read_range: RangeReader, body: range, size_bytes: int) -> Iterator[memoryview]:
    """Raises ValueError or LookupError for corrupt content."""
    inputs = (read_range(start, min(start + _PIECE_BYTES, body.stop)) for start in body[::_PIECE_BYTES])
    read = io.BufferedReader(PieceReader(memoryview(piece).cast("B") for piece in inputs)).read
    output, start, remaining_bytes = bytearray(), 0, size_bytes
    """The output from the index start has not been yielded."""

    def extend_length(length: int) -> int:
        while (byte := read(1)[0]) == 255:
            length += byte
        return length + byte

    while remaining_bytes:
        literal_bytes, copy_bytes = divmod(read(1)[0], 16)
        literal_bytes = extend_length(literal_bytes) if literal_bytes == _EXTENDED_LENGTH else literal_bytes
        for is_copy in (False, True):
            length, distance = literal_bytes, 0
            if is_copy and remaining_bytes:
                distance = int.from_bytes(read(2), "little")
                length = _MIN_COPY_BYTES + (extend_length(copy_bytes) if copy_bytes == _EXTENDED_LENGTH else copy_bytes)
                if not 0 < distance <= len(output):
                    raise ValueError(f"an LZ4 page copies from the invalid distance {distance}")
            elif is_copy:
                break
            if (remaining_bytes := remaining_bytes - length) < 0:
                raise ValueError("an LZ4 page exceeds the size in its header")
            while length:
                count = min(length, _PIECE_BYTES)
                if not is_copy:
                    part: bytes | bytearray = read(count)
                elif count < distance:
                    part = output[-distance : count - distance]
                else:
                    part = (output[-distance:] * (count // distance + 1))[:count]
                if len(part) < count:
                    raise ValueError("an LZ4 page ends within its literals")
                output += part
                length -= count
                if len(output) - start >= _PIECE_BYTES:
                    yield memoryview(output[start:])
                    del output[:-_WINDOW_BYTES]
                    start = len(output)
    yield memoryview(output[start:])
