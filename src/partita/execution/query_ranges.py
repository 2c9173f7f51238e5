"""Divides a task into queries of bounded duration, so that it can end after any of them and commit a prefix."""

import bisect
import itertools
import math
import time
from collections.abc import Callable, Iterator, Sequence

from partita.model import thresholds
from partita.model.plan import KeyRange
from partita.model.task import Remainder

_LAST_QUERY_FACTOR = 1.5
_REPEATED_BYTES_PER_QUERY = 32 << 20
"""Building a hash table of this size takes about a tenth of thresholds.QUERY_SECONDS."""
_MAX_QUERY_COUNT = 64
"""Where the fixed cost of a query exceeds thresholds.QUERY_SECONDS, the queries would shrink to one unit each."""
_MIN_REMAINDER_SHARE = 1 / 4
"""Of a query. A shorter remainder would take longer as a task of its own."""


class QueryRanges:
    """Iterates over the key ranges of a task's queries. The caller completes each query before it takes the next."""

    def __init__(
        self,
        key_ranges: Sequence[KeyRange],
        units: Sequence[tuple[int, float]],
        repeated_bytes: int,
        is_prefix_requested: Callable[[], bool],
        prefix_share: float = 1.0,
    ) -> None:
        """key_ranges cover the task in order, and no query spans two. units are the start keys and the decoded bytes of
        the parts that no query divides, in key order. With fewer than two, the queries are key_ranges.
        Each query reads repeated_bytes of broadcast inputs again. prefix_share is that of QueryTask.
        """
        self.remainder: Remainder | None = None
        """Set if the iteration has ended before the last key."""
        self._key_ranges = key_ranges
        self._query_seconds = thresholds.QUERY_SECONDS * (1 + repeated_bytes / _REPEATED_BYTES_PER_QUERY)
        self._start_keys = [key for key, _ in units]
        self._offsets = list(itertools.accumulate((max(size, 1) for _, size in units), initial=0))
        self._is_prefix_requested = is_prefix_requested
        is_cut = prefix_share * _LAST_QUERY_FACTOR < 1
        self._prefix_bytes = prefix_share * self._offsets[-1] if is_cut else math.inf

    @property
    def is_divided(self) -> bool:
        return len(self._key_ranges) > 1 or len(self._start_keys) > 1

    def __iter__(self) -> Iterator[KeyRange]:
        if len(self._start_keys) < 2:
            yield from self._key_ranges
            return
        started_at, total_bytes = time.monotonic(), self._offsets[-1]
        for key_range in self._key_ranges:
            start = key_range.start
            while start < key_range.end:
                done_bytes = self._offsets[index := bisect.bisect_left(self._start_keys, start)]
                query_bytes = self._query_seconds * done_bytes / max(time.monotonic() - started_at, 1e-6)
                has_remainder = total_bytes - done_bytes > _MIN_REMAINDER_SHARE * query_bytes
                if index and (self._is_prefix_complete(index) or (has_remainder and self._is_prefix_requested())):
                    self.remainder = Remainder(KeyRange(start, self._key_ranges[-1].end), 1 - done_bytes / total_bytes)
                    return
                # A sink buffers a row group before it compresses it, so the first queries look too fast.
                query_bytes = min(query_bytes, max(done_bytes, thresholds.OUTPUT_ROW_GROUP_BYTES))
                query_bytes = max(query_bytes, total_bytes / _MAX_QUERY_COUNT if index else 0)
                query_bytes = min(query_bytes, max(self._prefix_bytes - done_bytes, 0))
                end = min(self._find_end_key(index, query_bytes), key_range.end)
                yield KeyRange(start, start := end)

    def _is_prefix_complete(self, index: int) -> bool:
        """Whether the start of the unit at index is nearer to the end of the planned prefix than its end is."""
        return index < len(self._start_keys) and sum(self._offsets[index : index + 2]) / 2 > self._prefix_bytes

    def _find_end_key(self, index: int, query_bytes: float) -> int:
        """Returns the end of a query that takes the unit at index, and further ones up to query_bytes."""
        end_index = max(bisect.bisect_right(self._offsets, self._offsets[index] + query_bytes) - 1, index + 1)
        is_last = self._offsets[-1] - self._offsets[index] <= _LAST_QUERY_FACTOR * query_bytes
        return (
            self._key_ranges[-1].end if is_last or end_index >= len(self._start_keys) else self._start_keys[end_index]
        )
