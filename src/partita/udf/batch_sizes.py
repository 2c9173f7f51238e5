"""Chooses the rows in each call of an Arrow function, so that a slow one reports progress every few seconds."""

import math

from partita.model.functions import FIRST_BATCH_ROW_COUNT, MAX_BATCH_SIZE

_CALL_SECONDS = 4.0
_CALL_SECONDS_WITH_BATCH_SIZE = 10.0
"""A function that states its batch size may be inefficient with fewer rows."""
_FAST_GROWTH_FACTOR = 8
_NEGLIGIBLE_SECONDS = 0.1
_MIN_LINEAR_FACTOR = 1.8
"""If twice the rows take less than this multiple of the time, a call has a significant fixed cost."""


class BatchSizer:
    """Grows until calls are long and their fixed cost is small."""

    def __init__(self, batch_size: int) -> None:
        self._max_row_count = batch_size or MAX_BATCH_SIZE
        self._max_seconds = _CALL_SECONDS_WITH_BATCH_SIZE if batch_size else _CALL_SECONDS
        self.row_count = min(FIRST_BATCH_ROW_COUNT, self._max_row_count)
        self._durations: dict[int, float] = {}
        """Of the full calls, by row count."""
        self._has_returned = self._is_linear = False

    def record_call(self, row_count: int, seconds: float) -> None:
        is_first, self._has_returned, durations = not self._has_returned, True, self._durations
        is_full, is_fast = row_count == self.row_count, seconds * _FAST_GROWTH_FACTOR <= self._max_seconds
        if is_first and not is_fast:  # It may have loaded a model.
            return
        durations.update({row_count: seconds} if is_full else {})
        self._is_linear = self._is_linear or (
            seconds < _NEGLIGIBLE_SECONDS
            or any(durations.get(2 * count, 0) >= _MIN_LINEAR_FACTOR * half for count, half in durations.items())
        )
        if self._is_linear and seconds > 2 * self._max_seconds:
            row_count = math.ceil(row_count * self._max_seconds / seconds)
        elif not is_full or (self._is_linear and 2 * seconds > self._max_seconds):
            return
        elif is_fast or self._is_linear:
            row_count *= _FAST_GROWTH_FACTOR if is_fast else 2
        elif len(durations) == 1 and seconds > self._max_seconds:  # A smaller call shows the fixed cost too.
            row_count = math.ceil(row_count / 2)
        else:
            row_count = 2 * max(durations)
        self.row_count = min(row_count, self._max_row_count)
