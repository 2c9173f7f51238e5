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
    # NumPy compares half as fast as it does arithmetic, so these arrays hold their flags in the highest bit.
    errors = np.zeros(len(block) + _MAX_CONTINUATION_COUNT, np.uint8)
    is_leading = np.bitwise_and(block, block + block, out=errors[1 : 1 + len(block)])
    is_continuation = block ^ is_leading
    for distance, min_leading_byte in ((2, 0xE0), (3, 0xF0)):
        if max_byte >= min_leading_byte:
            is_leading = is_leading & (is_leading + is_leading)  # Of a character with more than distance bytes.
            errors[distance : distance + len(block)] |= is_leading
    errors[: len(block)] ^= is_continuation
    first, second = block[:-1], block[1:]
    return not (
        max_byte > 0xF4
        or errors.max() >= 0x80
        or (block ^ 0xC0).min() < 2  # Overlong.
        # E0 80 to E0 9F are overlong, and ED A0 to ED BF are surrogates.
        or (max_byte >= 0xE0 and _has_pair(first, second & 0x20, 0xE0, 0xED))
        # F0 80 to F0 8F are overlong, and F4 90 to F4 BF are above U+10FFFF.
        or (max_byte >= 0xF0 and _has_pair(first, second & 0x30, 0xF0, 0xF4))
    )


def _has_pair(first: NDArray[np.uint8], bits: np.ndarray, before_zero: int, before_other: int) -> bool:
    """Whether first is before_zero where bits is 0, or before_other where it is 16 or more. Overwrites bits."""
    np.minimum(bits, np.full_like(bits, before_zero ^ before_other), out=bits)
    bits ^= first
    bits ^= before_zero
    return not bits.min()
