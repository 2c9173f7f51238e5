"""A stage that reads Parquet files, and which of its row groups the workers' read caches hold.

These are only hints. They are not stored, and a task whose worker lacks the bytes reads them from storage.
"""

from __future__ import annotations

import bisect
import itertools
import math
from array import array
from collections import deque
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from partita.model.identifiers import fold_case
from partita.model.memory import compute_cache_bytes
from partita.model.plan import FetchInput, KeyRange
from partita.scheduler.dispatch.workers import Worker, WorkerGroup, WorkerPool
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.task_set import TaskSet, TaskState

_SAMPLED_FILE_COUNT = 256
_MIN_COMMON_WIDTH_SHARE = 1 / 3
_MIN_COMMON_ROW_GROUP_SHARE = 1 / 8
_MAX_CACHE_AGE = 0.75
"""The rest of a cache allows for errors in the estimated sizes."""
_MAX_INSPECTED_RANGE_COUNT = 8
_MAX_INSPECTED_WORKER_COUNT = 8


class ScannedFiles:
    """The files and columns that a stage reads. The constructor takes time in proportion to the files."""

    def __init__(self, index: SourceIndex, column_widths: dict[str, float], column_names: Iterable[str]) -> None:
        self.index = index
        self._widths = {fold_case(name): column_widths[name] for name in column_names if name in column_widths}
        self._digest = xxh3_64_intdigest(index.version_ids.tobytes())
        self._id_order = index.version_ids.argsort()
        self._sorted_ids = index.version_ids[self._id_order]
        share = sum(self._widths.values()) / max(sum(column_widths.values()), 1.0)
        self._first_keys = index.first_keys.astype(np.float64)
        self._offsets = np.append(0, index.file_sizes.cumsum()) * share

    def estimate_stored_bytes(self, key_range: KeyRange) -> float:
        start, end = np.interp([key_range.start, key_range.end], self._first_keys, self._offsets)
        return float(end - start)

    def has_common_bytes(self, other: ScannedFiles) -> bool:
        """Whether enough of the other stage's columns, and some of its files, are read by this one too."""
        common_width = sum(width for name, width in other._widths.items() if name in self._widths)
        if common_width <= _MIN_COMMON_WIDTH_SHARE * max(sum(item._widths.values()) for item in (self, other)):
            return False
        smaller, larger = sorted((self, other), key=lambda item: len(item._sorted_ids))
        return bool(larger._find_files(smaller._sorted_ids[:_SAMPLED_FILE_COUNT])[0].any())

    def translate_range(self, other: ScannedFiles, key_range: KeyRange) -> KeyRange | None:
        """Return the routing keys that span the row groups of key_range in other, or None if few of those occur."""
        if self._digest == other._digest and key_range.end <= self.index.row_group_count:
            return key_range
        other_keys, keys = other.index.first_keys, self.index.first_keys
        first_index, end_index = other.index.find_files(key_range)
        is_found, indexes = self._find_files(other.index.version_ids[first_index:end_index])
        if not len(indexes):
            return None
        bounds = other_keys[first_index : end_index + 1]
        shifts, bounds = keys[indexes] - bounds[:-1][is_found], bounds.clip(key_range.start, key_range.end)
        starts, ends = bounds[:-1][is_found] + shifts, bounds[1:][is_found] + shifts
        start, end = int(starts.min()), int(ends.max())
        return KeyRange(start, end) if (ends - starts).sum() > _MIN_COMMON_ROW_GROUP_SHARE * (end - start) else None

    def _find_files(self, version_ids: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return which of version_ids occur, and the index of each that does."""
        positions = self._sorted_ids.searchsorted(version_ids) % len(self._sorted_ids)
        is_found = self._sorted_ids[positions] == version_ids
        return is_found, self._id_order[positions[is_found]]


class CachedRead(NamedTuple):
    """Row groups that a worker was told to read into its cache."""

    files: ScannedFiles
    key_range: KeyRange
    worker: Worker
    cache_offset: float
    """worker.cached_bytes before the read."""

    @property
    def age(self) -> float:
        """The share of the worker's cache that this read and later ones fill."""
        worker = self.worker
        cache_bytes = compute_cache_bytes(worker.slot_count, worker.task_memory_bytes)
        return (worker.cached_bytes - self.cache_offset) / cache_bytes

    @property
    def is_evicted(self) -> bool:
        return self.age > _MAX_CACHE_AGE


@dataclass(eq=False, slots=True)
class CachedRange:
    key_range: KeyRange
    """In the routing keys of the scan that holds this range."""
    read: CachedRead


class Scan:
    def __init__(self, task_set: TaskSet, files: ScannedFiles, pool: WorkerPool) -> None:
        self.task_set = task_set
        self.files = files
        declarations = [item.declaration for item in task_set.inputs]
        self.is_sparse = any(isinstance(item, FetchInput) and item.is_sparse for item in declarations)
        """The fetch of a refresh. It has no peers, and its tasks wait for no worker."""
        self.peers: list[Scan] = []
        """The unfinished scans of other jobs that read some of the same bytes."""
        self.new_reads: deque[CachedRead] = deque()
        """Earlier reads of the peers, which await add_read."""
        self.seconds_per_byte = math.inf
        """Slot time per stored byte of the source."""
        self.is_prefetched = False
        self.prefetched_ranges: list[KeyRange] = []
        """Disjoint and sorted."""
        self.waiting_since: float | None = None
        """Since then, only busy workers have held the input of the queued tasks."""
        self._pool = pool
        self._ranges: list[CachedRange] = []
        self._starts, self._ends = array("q"), array("q")
        """Parallel to _ranges, so that a search touches few objects."""
        self._ranges_by_worker: dict[Worker, deque[CachedRange]] = {}

    @property
    def worker_group(self) -> WorkerGroup:
        return self._pool.get_group(self.task_set)

    def find_needed_range(self, files: ScannedFiles, other_range: KeyRange) -> KeyRange | None:
        """Translate other_range of files, unless all tasks that read those row groups have finished."""
        key_range = self.files.translate_range(files, other_range)
        if key_range is None or not self.task_set.is_planned:
            return key_range
        return None if all(task.is_finished for task in self.task_set.find_tasks(key_range)) else key_range

    def add_read(self, read: CachedRead) -> None:
        while (ranges := self._ranges_by_worker.get(read.worker)) and ranges[0].read.is_evicted:
            self._remove_range(ranges[0])
        if not read.is_evicted and (key_range := self.find_needed_range(read.files, read.key_range)):
            index, cached = bisect.bisect_right(self._starts, key_range.start), CachedRange(key_range, read)
            self._ranges.insert(index, cached)
            self._starts.insert(index, key_range.start)
            self._ends.insert(index, key_range.end)
            self._ranges_by_worker.setdefault(read.worker, deque()).append(cached)

    def find_cached_task(
        self, excluded_ids: Container[str], now: float, min_age: float = -1.0
    ) -> tuple[TaskState, CachedRead] | None:
        """Return a task that has never started and that overlaps a read of a free worker, the oldest read first."""
        if not self._ranges or not (self.task_set.is_planned and self.task_set.has_current_inputs):
            return None
        workers = filter(self._ranges_by_worker.__contains__, self.worker_group.iterate_free_workers())
        # Under min_age a worker can fail to match again and again. Otherwise its ranges are then removed.
        for worker in itertools.islice(workers, _MAX_INSPECTED_WORKER_COUNT if min_age > 0 else None):
            if worker.slow_until > now or worker.worker_id in excluded_ids:
                continue
            if found := self.find_task_of_worker(worker, min_age):
                return found
        return None

    def find_task_of_worker(self, worker: Worker, min_age: float = -1.0) -> tuple[TaskState, CachedRead] | None:
        ranges, index = self._ranges_by_worker.get(worker, ()), 0
        while index < min(len(ranges), _MAX_INSPECTED_RANGE_COUNT):
            if (cached := ranges[index]).read.age <= min_age:
                break
            tasks = [] if cached.read.is_evicted else self.list_new_tasks(cached.key_range)
            tasks = [task for task in tasks if self._get_matched_range(task).overlaps(cached.key_range)]
            if task := next((task for task in tasks if task.needs_attempt), None):
                return task, cached.read
            if tasks:
                index += 1  # They are being split.
            else:
                self._remove_range(cached)
        return None

    def list_new_tasks(self, key_range: KeyRange) -> list[TaskState]:
        return [task for task in self.task_set.find_tasks(key_range) if not (task.attempt_count or task.is_finished)]

    def is_cached(self, task: TaskState) -> bool:
        """Whether a worker that can run the task holds some of the task's row groups."""
        workers = self.worker_group.active_workers
        holders = (cached.read.worker for cached in self._iterate_ranges(self._get_matched_range(task)))
        return any(workers.get(worker.worker_id) is worker for worker in holders)

    def subtract_cached_ranges(self, key_range: KeyRange, worker: Worker) -> KeyRange | None:
        """Remove from both ends of key_range what the worker holds. Return None if nothing remains."""
        start, end = key_range.start, key_range.end
        ranges = self._iterate_ranges(key_range, _MAX_INSPECTED_RANGE_COUNT**2)
        for other in (cached.key_range for cached in ranges if cached.read.worker is worker):
            if other.start <= start < other.end:
                start = other.end
            elif other.start < end <= other.end:
                end = other.start
        return KeyRange(start, end) if start < end else None

    def _get_matched_range(self, task: TaskState) -> KeyRange:
        """A task that is shifted against the predicted ones belongs to the prefetch that holds its middle row group."""
        key_range = task.spec.key_range
        if self.peers or self.is_sparse or not self.prefetched_ranges:
            return key_range
        middle = (key_range.start + min(key_range.end, self.files.index.row_group_count)) // 2
        return KeyRange(middle, middle + 1)

    def _iterate_ranges(
        self, key_range: KeyRange, max_count: int = _MAX_INSPECTED_RANGE_COUNT
    ) -> Iterator[CachedRange]:
        """Of the last max_count ranges that start below key_range.end, yield the cached ones that overlap it."""
        end_index = bisect.bisect_left(self._starts, key_range.end)
        for index in range(max(end_index - max_count, 0), end_index):
            if self._ends[index] > key_range.start and not self._ranges[index].read.is_evicted:
                yield self._ranges[index]

    def _remove_range(self, cached: CachedRange) -> None:
        index = self._ranges.index(cached, bisect.bisect_left(self._starts, cached.key_range.start))
        del self._ranges[index], self._starts[index], self._ends[index]
        ranges = self._ranges_by_worker[cached.read.worker]
        ranges.remove(cached)
        if not ranges:
            del self._ranges_by_worker[cached.read.worker]
