"""Collects the records of the next checkpoint."""

from collections import Counter

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from partita.model.histogram import decode_bucket_sizes, encode_histogram
from partita.model.job import TaskManifest, TaskRecord

_MAX_SNAPSHOT_COUNT = 100
"""Larger records are not copied: reading them takes longer than opening them."""


class CheckpointBuilder:
    """Gives one manifest of each stage the sum of that stage's histograms, and the others none.

    The histograms are nearly all of the bytes, and recovery needs only their sum. They guide task sizes only, so it is
    harmless if recovery discards the manifest that holds the sum.
    """

    def __init__(self) -> None:
        self.record_count = 0
        self._records: list[TaskRecord] = []
        self._sums: dict[str, tuple[TaskManifest, NDArray[np.uint64], Counter[int]]] = {}

    def add_record(self, record: TaskRecord, set_name: str, bucket_count: int) -> None:
        if isinstance(record, TaskManifest) and len(record.result.snapshots) > _MAX_SNAPSHOT_COUNT:
            return
        self.record_count += 1
        if not isinstance(record, TaskManifest) or (histogram := record.result.histogram) is None or not bucket_count:
            self._records.append(record)
            return
        if set_name in self._sums:
            self._records.append(replace(record, result=replace(record.result, histogram=None)))
        else:
            self._sums[set_name] = (record, np.zeros(bucket_count, np.uint64), Counter())
        _, sizes, hot_keys = self._sums[set_name]
        sizes += decode_bucket_sizes(histogram, bucket_count)
        hot_keys.update(histogram.hot_keys)

    def build_records(self) -> tuple[TaskRecord, ...]:
        manifests = [
            replace(manifest, result=replace(manifest.result, histogram=encode_histogram(sizes, dict(hot_keys))))
            for manifest, sizes, hot_keys in self._sums.values()
        ]
        return (*manifests, *self._records)
