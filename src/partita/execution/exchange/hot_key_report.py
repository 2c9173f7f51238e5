"""Finds the most frequent keys among the rows that a task routes, for reporting only."""

from collections import Counter

import numpy as np
import pyarrow as pa

from partita.execution.external_sort import SortedRows
from partita.model.plan import Exchange
from partita.model.status import MAX_HOT_KEY_COUNT, MIN_HOT_KEY_SHARE

_MIN_ROW_COUNT = 256
_MAX_VALUE_LENGTH = 200


class HotKeyCounter:
    def __init__(self, exchange: Exchange) -> None:
        self._key_names = exchange.key_names
        self._written_row_counts: Counter[int] = Counter()
        self.dropped_row_counts: Counter[int] = Counter()
        """By routing key. The hot key filter completes it before the first call of add_rows."""
        self.values: dict[int, str] = {}

    def add_rows(self, rows: SortedRows) -> None:
        """A frequent key occurs twice among evenly spaced sorted keys, so the cost does not depend on len(rows)."""
        if not self._key_names:
            return
        keys = rows.routing_keys
        sample = keys[:: max(_MIN_ROW_COUNT, int(len(rows) * MIN_HOT_KEY_SHARE)) // 2]
        reduced_keys = [key for key, _ in self.dropped_row_counts.most_common(MAX_HOT_KEY_COUNT)]
        # The first key may continue from the previous call.
        for key in {*sample[1:][sample[1:] == sample[:-1]].tolist(), *reduced_keys, *self.values.keys() & {sample[0]}}:
            start, end = keys.searchsorted(np.uint32(key)), keys.searchsorted(np.uint32(key), "right")
            if start < end:
                self._written_row_counts[int(key)] += int(end - start)
                if key not in self.values:
                    index = int(start + end) // 2
                    row = rows.gather_rows(index, index + 1)
                    self.values[key] = ", ".join(_format_value(row[name]) for name in self._key_names)

    def get_row_counts(self, written_row_count: int) -> dict[int, tuple[int, int]]:
        """Returns TaskResult.hot_key_rows."""
        dropped = self.dropped_row_counts
        min_row_count = max(_MIN_ROW_COUNT, (written_row_count + dropped.total()) * MIN_HOT_KEY_SHARE)
        largest = (self._written_row_counts + dropped).most_common(MAX_HOT_KEY_COUNT)
        return {key: (row_count, dropped[key]) for key, row_count in largest if row_count >= min_row_count}


def _format_value(array: pa.Array) -> str:
    try:
        value = array[0].as_py()
    except Exception:  # Python lacks many Arrow values, such as infinite dates, and a report must not fail a task.
        return f"(a {array.type})"
    text = "NULL" if value is None else repr(value[:_MAX_VALUE_LENGTH]) if isinstance(value, str) else str(value)
    return text if len(text) <= _MAX_VALUE_LENGTH else f"{text[:_MAX_VALUE_LENGTH]}..."
