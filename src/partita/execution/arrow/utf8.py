"""Validates UTF-8 with NumPy's vector instructions. PyArrow's validator is fast only on text that is mostly ASCII."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

_BLOCK_BYTES = 256 << 10
"""The temporary arrays of a block stay in the core's cache."""
_SAMPLE_STRIDE_BYTES = 8191
_MIN_NON_ASCII_SHARE = 1 / 40
"""Below it, PyArrow is faster."""
_MIN_DENSE_SHARE = 1 / 3
"""From it, removing the ASCII segments saves less than it costs."""
_SEGMENT_BYTES = 64
"""One bit for each byte of a segment fills a 64-bit word."""
_MAX_CONTINUATION_COUNT = 3
_SECOND_BYTE_RULES = (
    (0xE0, np.less, 0xA0),  # Overlong.
    (0xED, np.greater, 0x9F),  # A surrogate.
    (0xF0, np.less, 0x90),  # Overlong.
    (0xF4, np.greater, 0x8F),  # Above U+10FFFF.
)
_SEPARATOR = np.zeros(1, np.uint8)
_Bytes = NDArray[np.uint8]


def validate_utf8(content: _Bytes) -> None:
    """Raises pa.ArrowInvalid. A sample of the bytes only chooses the fastest method."""
    sample = content[::_SAMPLE_STRIDE_BYTES]
    non_ascii_count = np.count_nonzero(sample >= 0x80)
    if non_ascii_count < _MIN_NON_ASCII_SHARE * len(sample):
        rest = pa.py_buffer(content if non_ascii_count else _remove_ascii_prefix(content))
        offsets = pa.py_buffer(np.array([0, len(rest)], np.int64))
        pa.LargeStringArray.from_buffers(1, offsets, rest).validate(full=True)
        return
    if non_ascii_count < _MIN_DENSE_SHARE * len(sample):
        content = np.concatenate([piece for block in _cut_blocks(content) for piece in _remove_ascii_segments(block)])
    if not all(map(_is_valid_block, _cut_blocks(content))):
        raise pa.ArrowInvalid("a string is not valid UTF-8")


def _remove_ascii_prefix(content: _Bytes) -> _Bytes:
    while len(content) and content[:_BLOCK_BYTES].max() < 0x80:
        content = content[_BLOCK_BYTES:]
    return content


def _cut_blocks(content: _Bytes) -> Iterator[_Bytes]:
    """Each block ends with a whole character, if content is valid."""
    start = 0
    while start < len(content):
        end = start + _BLOCK_BYTES
        while end < min(len(content), start + _BLOCK_BYTES + _MAX_CONTINUATION_COUNT) and content[end] & 0xC0 == 0x80:
            end += 1
        yield content[start:end]
        start = end


def _remove_ascii_segments(block: _Bytes) -> list[_Bytes]:
    """Returns pieces whose concatenation ends in ASCII, and is valid exactly if block is."""
    end = len(block) - len(block) % _SEGMENT_BYTES
    high_bits = np.packbits(block[:end] >= 0x80, bitorder="little").view("<i8")
    is_kept = high_bits != 0
    is_kept[1:] |= high_bits[:-1] < 0  # Without the next segment, a truncated character could be completed.
    return [block[:end].view(f"V{_SEGMENT_BYTES}").compress(is_kept).view(np.uint8), block[end:], _SEPARATOR]


def _is_valid_block(block: _Bytes) -> bool:
    max_byte = block.max()
    if max_byte < 0x80:
        return True
    must_continue = np.zeros(len(block) + _MAX_CONTINUATION_COUNT, bool)
    for distance, min_leading_byte in enumerate((0xC0, 0xE0, 0xF0), start=1):
        if max_byte >= min_leading_byte:
            must_continue[distance : distance + len(block)] |= block >= min_leading_byte
    must_continue[: len(block)] ^= block.view(np.int8) < -0x40
    return not (
        max_byte > 0xF4
        or np.count_nonzero(must_continue)
        or (block ^ 0xC0).min() < 2  # Overlong.
        or any(
            np.count_nonzero(is_leading & compare(block[1:], limit))
            for leading_byte, compare, limit in _SECOND_BYTE_RULES
            if leading_byte <= max_byte and np.count_nonzero(is_leading := block[:-1] == leading_byte)
        )
    )
