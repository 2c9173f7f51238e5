"""Validates UTF-8 with NumPy's vector instructions. PyArrow's validator is fast only on text that is mostly ASCII."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

_BLOCK_BYTES = 128 << 10
"""The temporary arrays of a block stay in the core's cache."""
_SAMPLE_STRIDE_BYTES = 8191
_MIN_NON_ASCII_SHARE = 1 / 16
"""Below it, PyArrow is faster."""
_MAX_CONTINUATION_COUNT = 3
_SECOND_BYTE_RULES = (
    (0xE0, np.less, 0xA0),  # Overlong.
    (0xED, np.greater, 0x9F),  # A surrogate.
    (0xF0, np.less, 0x90),  # Overlong.
    (0xF4, np.greater, 0x8F),  # Above U+10FFFF.
)


def validate_utf8(content: NDArray[np.uint8]) -> None:
    sample = content[::_SAMPLE_STRIDE_BYTES]
    if np.count_nonzero(sample >= 0x80) < _MIN_NON_ASCII_SHARE * len(sample):
        offsets = pa.py_buffer(np.array([0, len(content)], np.int64))
        pa.LargeStringArray.from_buffers(1, offsets, pa.py_buffer(content)).validate(full=True)
        return
    start = 0
    while start < len(content):
        end = start + _BLOCK_BYTES
        while end < min(len(content), start + _BLOCK_BYTES + _MAX_CONTINUATION_COUNT) and content[end] & 0xC0 == 0x80:
            end += 1
        if not _is_valid_block(content[start:end]):
            raise pa.ArrowInvalid("a string is not valid UTF-8")
        start = end


def _is_valid_block(block: NDArray[np.uint8]) -> bool:
    max_byte = block.max()
    if max_byte < 0x80:
        return True
    must_continue = np.zeros(len(block) + _MAX_CONTINUATION_COUNT, bool)
    for distance, min_leading_byte in enumerate((0xC0, 0xE0, 0xF0), start=1):
        if max_byte >= min_leading_byte:
            must_continue[distance : distance + len(block)] |= block >= min_leading_byte
    is_continuation = block.view(np.int8) < -0x40
    return not (
        max_byte > 0xF4
        or must_continue[len(block) :].any()
        or (must_continue[: len(block)] != is_continuation).any()
        or (block ^ 0xC0).min() < 2  # Overlong.
        or any(
            ((block[:-1] == leading_byte) & compare(block[1:], limit)).any()
            for leading_byte, compare, limit in _SECOND_BYTE_RULES
            if leading_byte <= max_byte
        )
    )
