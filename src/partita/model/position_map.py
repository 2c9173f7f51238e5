"""Translates the positions in a retained run into those of the current listing, and masks the rows of other files."""

import zlib
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from partita.model.plan import ROUTING_KEY_COUNT

Integers = NDArray[np.int64]
_MASKED = np.iinfo(np.int64).min + 1
"""No multiple of 2**32, so no shift of a position."""
_MAX_TABLE_BITS = 21


def build_segments(stored_keys: Integers, current_keys: Integers, row_group_counts: Integers) -> Integers:
    """Returns rows of (first stored row group, count, first current row group), in stored order.

    The arguments have one value for each file. Files that are adjacent in both listings share a row.
    """
    order = np.argsort(stored_keys)
    stored_keys, current_keys, counts = stored_keys[order], current_keys[order], row_group_counts[order]
    is_start = np.ones(len(order), bool)
    is_start[1:] = (np.diff(stored_keys) != counts[:-1]) | (np.diff(current_keys) != counts[:-1])
    starts = np.flatnonzero(is_start)
    return np.column_stack((stored_keys[starts], np.add.reduceat(counts, starts), current_keys[starts]))


def encode_maps(segments_by_run: Sequence[Integers]) -> bytes:
    return msgspec.msgpack.encode([zlib.compress(item.astype("<u4").tobytes(), 1) for item in segments_by_run])


def decode_map(content: bytes, run_index: int) -> "PositionMap":
    values = np.frombuffer(zlib.decompress(msgspec.msgpack.decode(content)[run_index]), "<u4")
    return PositionMap(values.astype(np.int64).reshape(-1, 3))


class PositionMap:
    """Finds a row's segment through a table over the top bits of its row group. A binary search is much slower."""

    def __init__(self, segments: Integers) -> None:
        starts, counts, current_starts = segments.T
        # Even indexes are the gaps before, between and after the segments.
        self._ends = np.append(np.column_stack((starts, starts + counts)).ravel(), ROUTING_KEY_COUNT)
        self._shifts = np.full(len(self._ends), _MASKED)
        self._shifts[1::2] = (current_starts - starts) << 32
        end = int(self._ends[-2])
        self._low_bit_count = max(end.bit_length() - _MAX_TABLE_BITS, 0)
        first_keys = np.arange((end >> self._low_bit_count) + 1) << self._low_bit_count
        self._first_indexes = self._ends.searchsorted(first_keys, "right").astype(np.int32)

    def translate_positions(
        self, positions: NDArray[np.uint64], skipped_ranges: Sequence[tuple[int, int]] = ()
    ) -> tuple[NDArray[np.uint64], NDArray[np.bool_]]:
        """Returns the current positions, and which of them are valid. skipped_ranges are sorted."""
        keys = (positions >> np.uint64(32)).view(np.int64)
        indexes = self._first_indexes.take(keys >> self._low_bit_count, mode="clip")
        while self._low_bit_count and (is_beyond := keys >= self._ends.take(indexes)).any():
            indexes += is_beyond
        shifts = self._shifts.take(indexes)
        positions, is_kept = positions + shifts.view(np.uint64), shifts != _MASKED
        if skipped_ranges:
            bounds = np.array(skipped_ranges, np.uint64).ravel()
            is_kept &= bounds.searchsorted(positions >> np.uint64(32), "right") % 2 == 0
        return positions, is_kept
