"""Keeps storage busy during a job's key stages: idle slots copy the input of the fetch stage's first tasks.

These are only hints. They are not stored, and a task whose worker has no copy reads from storage.
"""

from collections import deque
from functools import partial

from partita.model.job import JobSpec
from partita.model.plan import FetchInput, KeyRange, Plan
from partita.scheduler.commands import PrefetchInput
from partita.scheduler.context import SchedulerContext
from partita.scheduler.graph.graph import JobGraph
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.task_set import TaskSet, TaskState
from partita.scheduler.graph.transitions import InputResults, resolve_set
from partita.scheduler.recovery.storage_requests import StorageRequests
from partita.scheduler.sizing.stage_planner import StagePlanner

_MIN_FETCHED_WIDTH_SHARE = 0.8
_MIN_POSITIONS_PER_ROW_GROUP = 8
_POSITION_COLUMN_BYTES = 32
"""A generous width of one column of a position exchange, which turns its estimated size into rows."""
_MAX_HINTS_PER_EVENT = 256


class Prefetcher:
    def __init__(self, spec: JobSpec, graph: JobGraph, requests: StorageRequests, context: SchedulerContext) -> None:
        self._spec = spec
        self._plan = graph.plan
        self._requests = requests
        self._context = context
        stage_sets = graph.stage_sets if context.config.is_storage_remote else ()
        self._stage_set = next((item for item in stage_sets if _fetches_most_columns(item, graph.plan)), None)
        self._source_index: SourceIndex | None = None
        self._unsent_ranges: deque[KeyRange] = deque()
        self._worker_ids: dict[KeyRange, str] = {}

    def get_worker_id(self, task: TaskState) -> str | None:
        """The worker that was asked to copy the task's input."""
        return self._worker_ids.get(task.spec.key_range) if task.task_set is self._stage_set else None

    def send_hints(self) -> None:
        """Call only while no other job runs: that job would use both the storage and the slots."""
        stage_set = self._stage_set
        if stage_set is None or stage_set.is_planned:
            return
        if self._source_index is None:
            self._predict_first_tasks(stage_set)
            return
        for _ in range(min(len(self._unsent_ranges), _MAX_HINTS_PER_EVENT)):
            key_range = self._unsent_ranges.popleft()
            splits = self._source_index.select_row_groups(key_range)
            self._context.outbox.append(PrefetchInput(self._worker_ids[key_range], self._spec.job_id, splits))

    def _predict_first_tasks(self, stage_set: TaskSet) -> None:
        set_input = stage_set.inputs[0]
        snapshot = set_input.snapshot_set and set_input.snapshot_set.result
        if snapshot and (capacity := self._context.pool.get_capacity()):
            self._source_index = snapshot.source_index
            planner = StagePlanner(self._plan, self._spec.settings, capacity, self._context.config)
            fetch = InputResults(set_input.declaration, snapshot, ())
            self._requests.compute(
                partial(_list_first_ranges, planner, stage_set.plan_index, fetch), self._assign_ranges
            )

    def _assign_ranges(self, key_ranges: list[KeyRange]) -> None:
        workers = self._context.pool.active_workers.values()
        slot_worker_ids = (worker.worker_id for worker in workers for _ in range(worker.slot_count))
        self._worker_ids = dict(zip(key_ranges, slot_worker_ids, strict=False))
        self._unsent_ranges.extend(self._worker_ids)


def _fetches_most_columns(stage_set: TaskSet, plan: Plan) -> bool:
    match [set_input.declaration for set_input in stage_set.inputs]:
        case [FetchInput(is_sparse=False) as fetch] if plan.sources[fetch.source_index].format == "parquet":
            source = plan.sources[fetch.source_index]
            row_width = sum(source.estimated_column_widths.values())
            return source.estimate_row_width(fetch.column_names) >= _MIN_FETCHED_WIDTH_SHARE * row_width
    return False


def _list_first_ranges(planner: StagePlanner, stage_index: int, fetch: InputResults) -> list[KeyRange]:
    """Return the largest tasks, one for each slot, or none if the fetch is expected to skip row groups."""
    assert isinstance(fetch.declaration, FetchInput) and fetch.snapshot is not None
    exchange = planner.plan.exchanges[fetch.declaration.exchange_index]
    position_count = exchange.estimated_bytes / (_POSITION_COLUMN_BYTES * len(exchange.columns))
    row_group_count = sum(file.row_groups.count for file in fetch.snapshot.source_index.files)
    if position_count < _MIN_POSITIONS_PER_ROW_GROUP * row_group_count:
        return []
    task_set = resolve_set("", "query", stage_index, [fetch], (), planner.plan)
    specs = planner.plan_scan_tasks(task_set, task_set.inputs[0], task_set.profiles[0])
    specs.sort(key=lambda spec: -spec.size_bytes)
    return [spec.key_range for spec in specs[: planner.capacity.slot_count]]
