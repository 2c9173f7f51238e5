"""Compresses a block of narrow rows column by column, and each column of numbers byte by byte.

Each byte position of a number has its own distribution, and most are constant. See journal/retained-runs.md.

The result is one zstd frame: a header, the planes that vary, and the rest of the IPC message.
"""

import struct
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import zstandard

_COMPRESSOR = zstandard.ZstdCompressor(level=1)
_DECOMPRESSOR = pa.Codec("zstd")
_SIZES = struct.Struct("<QI")
"""Precedes the frame: the sizes of its content and of the header."""


class _Region(NamedTuple):
    """A buffer of the message that holds numbers."""

    offset: int
    value_count: int
    width: int
    is_delta: bool
    first_value: int = 0
    """Of a region whose planes hold the differences between adjacent values."""
    constant_bits: int = 0
    plane_indexes: tuple[int, ...] = ()

    @property
    def end(self) -> int:
        return self.offset + self.value_count * self.width


_HEADER_DECODER = msgspec.msgpack.Decoder(list[_Region])


def compress_planes(message: pa.Buffer, schema: pa.Schema) -> pa.Buffer:
    content = np.frombuffer(message, np.uint8)
    regions, pieces, end = [], [], 0
    for region in _list_regions(message, schema):
        values = content[region.offset : region.end].view(f"<u{region.width}")
        first_value = int(values[0])
        if region.is_delta:
            values = values - np.concatenate((values[:1], values[:-1]))
        varying_bits = int(np.bitwise_or.reduce(values ^ values[0]))
        indexes = tuple(index for index in range(region.width) if varying_bits >> 8 * index & 0xFF)
        pieces.append(content[end : region.offset])
        pieces += (values.view(np.uint8)[index :: region.width].copy() for index in indexes)
        regions.append(region._replace(first_value=first_value, constant_bits=int(values[0]), plane_indexes=indexes))
        end = region.end
    pieces = [np.frombuffer(msgspec.msgpack.encode(regions), np.uint8), *pieces, content[end:]]
    size_bytes = sum(map(len, pieces))
    compressor, chunks = _COMPRESSOR.compressobj(size_bytes), [_SIZES.pack(size_bytes, len(pieces[0]))]
    for piece in filter(len, pieces):  # Each zstd block has its own entropy tables.
        chunks += (compressor.compress(piece.data), compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK))
    return pa.py_buffer(b"".join((*chunks, compressor.flush())))


def decompress_planes(stored: pa.Buffer, message_bytes: int) -> pa.Buffer:
    size_bytes, start = _SIZES.unpack_from(stored)
    pieces = np.frombuffer(_DECOMPRESSOR.decompress(stored.slice(_SIZES.size), size_bytes), np.uint8)
    message = pa.allocate_buffer(message_bytes)
    content, end = np.frombuffer(message, np.uint8), 0
    for region in _HEADER_DECODER.decode(pieces[:start].data):
        offset, value_count, width, is_delta, first_value, constant_bits, plane_indexes = region
        content[end:offset] = pieces[start : (start := start + offset - end)]
        end = region.end
        values = content[offset:end].view(f"<u{width}")
        values[:] = constant_bits
        for index in plane_indexes:
            content[offset + index : end : width] = pieces[start : (start := start + value_count)]
        if is_delta:
            values[0] = first_value
            values.cumsum(dtype=values.dtype, out=values)
    content[end:] = pieces[start:]
    return message


def _list_regions(message: pa.Buffer, schema: pa.Schema) -> Iterator[_Region]:
    """The routing keys, which come first, and the offsets of strings are sorted."""
    for index, column in enumerate(pa.ipc.read_record_batch(message, schema).columns):
        if pa.types.is_large_string(column.type) or pa.types.is_large_binary(column.type):
            yield _Region(column.buffers()[1].address - message.address, len(column) + 1, 8, True)
        elif pa.types.is_primitive(column.type) and column.type != pa.null() and column.type.bit_width in (16, 32, 64):
            yield _Region(column.buffers()[1].address - message.address, len(column), column.type.byte_width, not index)
