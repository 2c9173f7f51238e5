"""Keeps storage busy during the key stages: idle slots read the input of the first fetch tasks into the read cache."""

import bisect
import math
from collections import Counter, deque
from collections.abc import Sequence
from functools import partial
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from partita.model.assignment import PREFETCH_MEMORY_SHARE
from partita.model.plan import FetchInput, KeyRange, Plan
from partita.scheduler.commands import PrefetchInput
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.affinity import assign_slots
from partita.scheduler.dispatch.scans import Scan
from partita.scheduler.dispatch.sharing import ReadSharing
from partita.scheduler.dispatch.workers import Worker
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.task_set import TaskSet, TaskState
from partita.scheduler.graph.transitions import InputResults, resolve_set
from partita.scheduler.run import JobRun
from partita.scheduler.sizing.stage_planner import StagePlanner

_MIN_FETCHED_WIDTH_SHARE = 0.8
_MIN_POSITIONS_PER_ROW_GROUP = 8
_POSITION_COLUMN_BYTES = 32
"""A generous width of one column of a position exchange, which turns its estimated size into rows."""
_MAX_HINTS_PER_EVENT = 64
_CHANGES_PER_HINT = 16
"""A metadata server that syncs each change gets time for this many per hint. The hint's opens are about a third."""
_MAX_BURST_SECONDS = 0.5


class _Hint(NamedTuple):
    job_id: str
    scan: Scan
    key_range: KeyRange
    worker: Worker
    interval_seconds: float = 0.0
    """If it is positive, the next hint follows after this long, and this one waits until its worker is idle."""
    awaited_sets: Sequence[TaskSet] = ()


class Prefetcher:
    def __init__(self, sharing: ReadSharing, context: SchedulerContext) -> None:
        self._sharing = sharing
        self._context = context
        self._unsent_hints: deque[_Hint] = deque()
        self._next_hint_at = 0.0

    def is_prefetched(self, task: TaskState) -> bool:
        scan = self._sharing.scans.get(task.task_set)
        if scan is None or scan.is_sparse:
            return scan is not None
        # The ranges were predicted before the stage was planned, so a task may overlap any part of one.
        index = bisect.bisect_left(scan.prefetched_ranges, task.spec.key_range.end, key=attrgetter("start"))
        return index > 0 and scan.prefetched_ranges[index - 1].overlaps(task.spec.key_range)

    def send_hints(self, runs: Sequence[JobRun]) -> None:
        """Only if all jobs will read these bytes and none has begun to: any other job would keep storage busy."""
        for scan, run in self._sharing.runs.items():
            group = (scan, *scan.peers)
            if (
                not any(item.is_prefetched or item.task_set.is_planned for item in group)
                and len({self._sharing.runs[item] for item in group}) == len(runs)
                and _fetches_most_columns(scan.task_set, run.graph.plan)
            ):
                (self._predict_added_rows if scan.is_sparse else self._predict_first_tasks)(run, scan)
        now = self._context.now
        for _ in range(min(len(self._unsent_hints), _MAX_HINTS_PER_EVENT)):
            job_id, scan, key_range, worker, interval_seconds, awaited_sets = hint = self._unsent_hints[0]
            is_needed = scan in self._sharing.runs and not scan.task_set.is_planned
            if is_needed and (self._next_hint_at > now or any(item.has_unfinished_tasks for item in awaited_sets)):
                break
            self._unsent_hints.popleft()
            if is_needed and interval_seconds and worker.attempts:
                self._unsent_hints.append(hint)
            elif is_needed:
                self._next_hint_at = max(self._next_hint_at, now - _MAX_BURST_SECONDS) + interval_seconds
                self._sharing.record_read(scan, key_range, worker, PREFETCH_MEMORY_SHARE * worker.task_memory_bytes)
                bisect.insort(scan.prefetched_ranges, key_range, key=attrgetter("start"))
                splits = scan.files.index.select_row_groups(key_range)
                self._context.outbox.append(PrefetchInput(worker.worker_id, job_id, splits))

    def _predict_first_tasks(self, run: JobRun, scan: Scan) -> None:
        set_input = scan.task_set.inputs[0]
        snapshot = set_input.snapshot_set and set_input.snapshot_set.result
        if snapshot and (capacity := scan.worker_group.get_capacity()):
            scan.is_prefetched, scan.task_set.prefetch_slot_count = True, capacity.slot_count
            planner = StagePlanner(run.graph.plan, run.spec.settings, capacity, self._context.config)
            planner = run.planner.fit_planner(planner, scan.task_set, snapshot.source_index.size_bytes)
            fetch = InputResults(set_input.declaration, snapshot, ())
            list_ranges = partial(_list_first_ranges, planner, scan.task_set.plan_index, fetch)
            run.requests.compute(list_ranges, partial(self._assign_ranges, run.spec.job_id, scan))

    def _predict_added_rows(self, run: JobRun, scan: Scan) -> None:
        """A refresh fetches mostly from the files that no retained run covers."""
        for stage in run.graph.retained_stages.values():
            is_selected = stage.selection and stage.selection.runs and stage.scan_set.has_current_inputs
            if is_selected and stage.snapshot_set is scan.task_set.inputs[0].snapshot_set:
                scan.is_prefetched, index = True, stage.scan_set.get_resolved().inputs[0].source_index
                arguments = index, len(_list_slots(scan)), self._context.config.min_refresh_task_bytes
                run.requests.compute(
                    partial(_divide_read_files, *arguments), partial(self._assign_ranges, run.spec.job_id, scan)
                )
                return

    def _assign_ranges(self, job_id: str, scan: Scan, key_ranges: list[KeyRange]) -> None:
        """A large cluster's hints follow the scan of the keys, whose writes they would delay, and leave gradually."""
        slots, config = _list_slots(scan), self._context.config
        count = min(len(key_ranges), len(slots))
        hints = [_Hint(job_id, scan, key_ranges[i], slots[i * len(slots) // count]) for i in range(count)]
        if config.changes_per_second and len(slots) >= config.min_large_wave_size and not scan.is_sparse:
            snapshot_set, seconds = scan.task_set.inputs[0].snapshot_set, _CHANGES_PER_HINT / config.changes_per_second
            scan_sets = [item for item in snapshot_set.consumer_sets if item.is_planned] if snapshot_set else []
            if snapshot_set and count == len(slots):  # Fewer tasks are better spread over the workers.
                workers = assign_slots(snapshot_set, scan.files.index, key_ranges[:count], slots)
                hints = [hint._replace(worker=worker) for hint, worker in zip(hints, workers, strict=True)]
            hints = [hint._replace(interval_seconds=seconds, awaited_sets=scan_sets) for hint in _interleave(hints)]
        self._unsent_hints += hints[: config.max_prefetched_task_count]


def _interleave(hints: list[_Hint]) -> list[_Hint]:
    """Return the first hint of each worker, then the second of each, and so on."""
    counts, ranks = Counter[Worker](), {}
    for hint in hints:
        counts[hint.worker] += 1
        ranks[hint] = counts[hint.worker]
    return sorted(hints, key=ranks.__getitem__)


def _list_slots(scan: Scan) -> list[Worker]:
    return [worker for worker in scan.worker_group.active_workers.values() for _ in range(worker.slot_count)]


def _divide_read_files(index: SourceIndex, max_count: int, min_bytes: int) -> list[KeyRange]:
    """Return ranges that have equally many row groups of the files with is_read."""
    keys = np.flatnonzero(index.is_read.repeat(np.diff(index.first_keys)))
    count = min(max_count, len(keys), math.ceil(index.size_bytes / min_bytes))
    return [KeyRange(int(part[0]), int(part[-1]) + 1) for part in np.array_split(keys, count)] if count else []


def _fetches_most_columns(stage_set: TaskSet, plan: Plan) -> bool:
    match [set_input.declaration for set_input in stage_set.inputs]:
        case [FetchInput() as fetch] if plan.sources[fetch.source_index].has_row_groups:
            source = plan.sources[fetch.source_index]
            row_width = sum(source.estimated_column_widths.values())
            return source.estimate_row_width(fetch.column_names) >= _MIN_FETCHED_WIDTH_SHARE * row_width
    return False


def _list_first_ranges(planner: StagePlanner, stage_index: int, fetch: InputResults) -> list[KeyRange]:
    """Return the largest tasks, one for each slot, or none if the fetch is expected to skip row groups."""
    assert isinstance(fetch.declaration, FetchInput) and fetch.snapshot is not None
    exchange = planner.plan.exchanges[fetch.declaration.exchange_index]
    position_count = exchange.estimated_bytes / (_POSITION_COLUMN_BYTES * len(exchange.columns))
    if position_count < _MIN_POSITIONS_PER_ROW_GROUP * fetch.snapshot.source_index.row_group_count:
        return []
    task_set = resolve_set("", "query", stage_index, [fetch], (), planner.plan)
    specs = planner.plan_scan_tasks(task_set, task_set.inputs[0], task_set.profiles[0])
    specs.sort(key=lambda spec: -spec.size_bytes)
    return sorted(spec.key_range for spec in specs[: planner.capacity.slot_count])
