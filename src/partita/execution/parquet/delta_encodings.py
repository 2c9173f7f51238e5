"""Reads the values of a DELTA_LENGTH_BYTE_ARRAY or DELTA_BYTE_ARRAY page one by one."""

import itertools
from collections.abc import Iterator

import pyarrow as pa

_MAX_BLOCK_VALUE_COUNT = 1 << 16
_MAX_BIT_WIDTH = 64


def read_delta_values(stream: pa.NativeFile, value_count: int, has_prefixes: bool) -> Iterator[bytes]:
    """With has_prefixes, each value starts with some bytes of its predecessor. Raises ValueError or LookupError."""
    prefix_lengths = _read_lengths(stream, value_count) if has_prefixes else [0] * value_count
    value = b""
    for prefix_length, length in zip(prefix_lengths, _read_lengths(stream, value_count), strict=True):
        if len(value := value[:prefix_length] + stream.read(length)) != prefix_length + length:
            raise ValueError("a value exceeds its page or its predecessor")
        yield value


def _read_lengths(stream: pa.NativeFile, count: int) -> list[int]:
    """Decodes DELTA_BINARY_PACKED integers, whose sums wrap at 32 bits."""
    block_size, miniblock_count, stated_count = (_read_varint(stream) for _ in range(3))
    if stated_count != count or not 0 < miniblock_count <= block_size <= _MAX_BLOCK_VALUE_COUNT:
        raise ValueError(f"the header of a page's {count} lengths is invalid")
    deltas, miniblock_size = [_read_signed_varint(stream)], block_size // miniblock_count
    while len(deltas) < count:
        min_delta = _read_signed_varint(stream)
        for bit_width in stream.read(miniblock_count):
            if len(deltas) >= count:  # The remaining miniblocks have a bit width, but no content.
                break
            if bit_width > _MAX_BIT_WIDTH:
                raise ValueError(f"the lengths of a page have a width of {bit_width} bits")
            bits, mask = int.from_bytes(stream.read(miniblock_size * bit_width // 8), "little"), (1 << bit_width) - 1
            deltas += [min_delta + (bits >> index * bit_width & mask) for index in range(miniblock_size)]
    lengths = [length & 0xFFFFFFFF for length in itertools.accumulate(deltas[:count])]
    if max(lengths) >> 31:
        raise ValueError("a page has a value of negative length")
    return lengths


def _read_varint(stream: pa.NativeFile) -> int:
    value = 0
    for shift in range(0, _MAX_BIT_WIDTH, 7):
        byte: int = stream.read(1)[0]
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value
    raise ValueError("a variable-length integer exceeds 64 bits")


def _read_signed_varint(stream: pa.NativeFile) -> int:
    value = _read_varint(stream)
    return value >> 1 ^ -(value & 1)
