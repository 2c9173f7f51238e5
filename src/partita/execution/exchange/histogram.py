"""Summarizes how a task's output is distributed over routing keys."""

from collections import Counter

import numpy as np
from numpy.typing import NDArray

from partita.model.histogram import encode_histogram
from partita.model.task import KeyHistogram

_HOT_KEY_SHARE = 1 / 512
_MAX_HOT_KEY_COUNT = 16


class HistogramBuilder:
    """Receives all rows in routing key order."""

    def __init__(self, bucket_count: int, total_bytes: int, key_count: int) -> None:
        self._key_count = key_count
        self._bucket_sizes = np.zeros(bucket_count, np.int64)
        self._hot_key_bytes = total_bytes * _HOT_KEY_SHARE
        self._key_sizes: Counter[int] = Counter()

    def add_rows(self, keys: NDArray[np.uint32], row_sizes: NDArray[np.int64]) -> None:
        starts = np.concatenate(([0], np.flatnonzero(keys[1:] != keys[:-1]) + 1))
        distinct_keys = keys[starts]
        key_sizes = np.add.reduceat(row_sizes, starts)
        bucket_indexes = distinct_keys.astype(np.int64) * len(self._bucket_sizes) // self._key_count
        np.add.at(self._bucket_sizes, bucket_indexes.clip(max=len(self._bucket_sizes) - 1), key_sizes)
        # The first and last key may continue in the neighbouring calls, so their totals are not known yet.
        is_candidate = (key_sizes >= self._hot_key_bytes) & (key_sizes > row_sizes[starts])
        is_candidate[[0, -1]] = True
        for key, size in zip(distinct_keys[is_candidate].tolist(), key_sizes[is_candidate].tolist(), strict=True):
            self._key_sizes[key] += size

    def build_histogram(self) -> KeyHistogram:
        largest_keys = self._key_sizes.most_common(_MAX_HOT_KEY_COUNT)
        hot_keys = {key: size for key, size in largest_keys if size >= self._hot_key_bytes}
        return encode_histogram(self._bucket_sizes, hot_keys)
