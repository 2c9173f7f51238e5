"""The state of the tasks of one source snapshot, merge level, stage or compaction."""

from __future__ import annotations

import bisect
import heapq
import math
from array import array
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

import msgspec

from partita.model.assignment import Attempt
from partita.model.error_limit import CallCounts, add_call_counts
from partita.model.job import TaskManifest
from partita.model.plan import ExchangeInput, FetchInput, KeyRange, StageInput
from partita.model.requirements import Requirements
from partita.model.status import BucketSummary
from partita.model.table import CHANGES_DIRECTORY, REJECTED_DIRECTORY
from partita.model.task import PendingCheck, TaskMetrics, WrittenExchange, add_metrics
from partita.scheduler.graph.indexes import ExchangeIndex
from partita.scheduler.graph.layout import TaskSpec, format_task_id
from partita.scheduler.graph.results import EMPTY_DICT, ResolvedSet, SetKind, SetResult
from partita.scheduler.graph.transitions import InputResults
from partita.scheduler.sizing.profile import BucketHistogram

_NO_METRICS = TaskMetrics()
_TIMING_SAMPLE_COUNT = 64
_MAX_FOUND_TASK_COUNT = 1024


@dataclass(eq=False, slots=True)
class RunningAttempt:
    attempt: Attempt
    worker_id: str
    kind: Literal["first", "retry", "speculative"]
    started_at: float
    reported_at: float
    progressed_at: float
    progress: float = 0.0
    task: TaskState | None = None
    """None while no task relies on the attempt: it was stopped, its worker is unhealthy, or its job is not loaded."""
    order_number: int = 0
    """Worker.start_order_count after its start, or 0 if it was adopted."""
    is_reported: bool = False
    """It has ended, and the driver is reading its record back."""
    subtask_count: int = 0
    """Of a group: 0 until it has started all its merges, then those that ran at the latest heartbeat, at least 1."""
    is_stopping: bool = False
    prefix_requested_at: float | None = None
    is_preempted: bool = False
    """Its slots are promised to a job of higher priority, and it has a few seconds to commit a prefix."""
    is_counted: bool = False
    is_adopted: bool = False
    """It was already running when its worker joined, so started_at is later than its real start."""
    blocked_paths: frozenset[str] = frozenset()
    first_progress: tuple[float, float] | None = None
    """The time and value of the first report of any progress."""
    is_rewrite: bool = False
    """It duplicates attempts that wait for writes."""

    @property
    def is_syncing(self) -> bool:
        """Whether it has waited for the fsync of its files or its record since progressed_at."""
        return self.progress == 1 and not self.is_group

    @property
    def is_group(self) -> bool:
        return self.task is not None and self.task.spec.group is not None

    def record_progress(self, progress: float, now: float) -> None:
        self.reported_at = now
        if progress != self.progress:
            if self.first_progress is None or progress < self.first_progress[1]:  # It falls at a function's first call.
                self.first_progress = (now, progress) if progress else None
            self.progress, self.progressed_at = progress, now


class WorkerLoss(NamedTuple):
    worker_ids: tuple[str, ...]
    """More than one if retries lost theirs in quick succession."""
    lost_at: float
    seconds: float
    """How long the attempt had run."""


@dataclass(eq=False, slots=True)
class TaskState:
    task_set: TaskSet
    task_id: str
    spec: TaskSpec
    planned_range: KeyRange
    """That of the layout's task, of which this one may be a piece."""
    generation: int = 0
    attempts: tuple[RunningAttempt, ...] = ()
    wait_reason: Literal["backoff", "split", "bad_file", "queued"] | None = None
    is_queued: bool = False
    is_deferred: bool = False
    """A worker's read cache holds its input, so other workers take it last."""
    is_replaced: bool = False
    is_in_histogram: bool = False
    is_resizing_tried: bool = False
    worker_id: str = ""
    """Of its latest attempt that was no duplicate."""
    slot_count: int = 1
    needs_largest_worker: bool = False
    """Its attempts get all slots of the active worker with the most memory, in place of slot_count."""
    attempt_count: int = 0
    failure_count: int = 0
    input_failure_count: int = 0
    storage_failure_count: int = 0
    worker_losses: tuple[WorkerLoss, ...] = ()
    queue_loss_count: int = 0
    """The workers that were lost while the task was next in their queues."""
    recomputation_count: int = 0
    failed_worker_ids: tuple[str, ...] = ()
    memory_failure_count: int = 0
    """Of those that neither a split nor more slots can help."""
    suspect_defects: Mapping[str, str] = field(default_factory=lambda: EMPTY_DICT)
    """The input files that every attempt since the last reset of input_failure_count has found to be bad."""
    confirmed_paths: frozenset[str] = frozenset()
    superseded_manifest: TaskManifest | None = None
    """It was discarded because the task's inputs changed."""

    @property
    def manifest(self) -> TaskManifest | None:
        return self.task_set.manifests.get(self)

    @property
    def is_finished(self) -> bool:
        return self in self.task_set.manifests or self.is_replaced

    @property
    def needs_attempt(self) -> bool:
        return not (self.is_finished or self.attempts or self.wait_reason)


QueueEntry = tuple[int, int, str, TaskState]


class TaskBatch:
    """New tasks of one set. The constructor changes nothing in the set, so it may run as a computation."""

    def __init__(self, task_set: TaskSet, specs: Iterable[TaskSpec], parent: TaskState | None = None) -> None:
        self.task_set = task_set
        self.tasks: dict[str, TaskState] = {}
        self.queue: list[QueueEntry] = []
        self.first_keys = array("q")
        self.total_bytes = self.end = 0
        for spec in specs:
            task = TaskState(task_set, format_task_id(task_set.name, spec), spec, spec.key_range)
            if parent is not None:
                task.planned_range, task.slot_count = parent.planned_range, parent.slot_count
            self.tasks[task.task_id] = task
            self.first_keys.append(spec.key_range.start)
            self.total_bytes += spec.size_bytes
            self.end = max(self.end, spec.key_range.end)
            _push_task(self.queue, task)


def _push_task(queue: list[QueueEntry], task: TaskState) -> None:
    """The largest task comes first, after the children of splits: they show whether splitting helps."""
    task.is_queued = True
    rank = 1 if task.is_deferred and not task.attempt_count else -task.spec.split_depth - task.spec.is_resized
    heapq.heappush(queue, (rank, -task.spec.size_bytes, task.task_id, task))


@dataclass(eq=False)
class SetInput:
    """Where one input of a stage or merge level comes from."""

    declaration: StageInput
    snapshot_set: TaskSet | None
    file_sets: list[TaskSet]
    """The sets whose files the tasks open: the producers, or the last merge level."""

    def get_results(self) -> InputResults:
        snapshot = self.snapshot_set.get_result() if self.snapshot_set else None
        results = [task_set.get_result() for task_set in self.file_sets]
        if isinstance(self.declaration, ExchangeInput | FetchInput):
            results = [result.further_exchanges.get(self.declaration.exchange_index, result) for result in results]
        return InputResults(self.declaration, snapshot, results)


@dataclass
class SetStatistics:
    """Running totals, so that a status request costs nothing per task."""

    started_at: float | None = None
    finished_at: float | None = None
    attempt_ended_at: float = 0.0
    slot_wait_seconds: float = 0.0
    total_bytes: int = 0
    committed_bytes: int = 0
    attempt_count: int = 0
    running_task_count: int = 0
    input_row_count: int = 0
    output_row_count: int = 0
    member_row_counts: Counter[int] = field(default_factory=Counter)
    member_sizes: Counter[int] = field(default_factory=Counter)
    """These two count the output files, by member index."""
    table_metadata_row_count: int = 0
    """If the output is a table: the part of output_row_count that is rejected rows and changes of files."""
    memory_failure_count: int = 0
    longest_attempt_seconds: float = 0.0
    """Of those that have ended, with any outcome."""
    lost_worker_ids: set[str] = field(default_factory=set)
    """The workers that were lost while they ran a task, since the latest commit."""
    duplicate_count: int = 0
    """Speculative attempts that are running, or did not win clearly."""
    rewrite_count: int = 0
    """The duplicates of attempts that waited for writes, less the refunds for those that won. It can be negative."""
    rewrite_timings: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=_TIMING_SAMPLE_COUNT // 4))
    """Size and duration of the latest that won."""
    commit_times: deque[float] = field(default_factory=lambda: deque(maxlen=_TIMING_SAMPLE_COUNT))
    """Of its latest tasks, oldest first."""
    metrics: TaskMetrics = field(default_factory=TaskMetrics)
    """Of every accepted manifest, including those that were later recomputed."""
    call_counts: dict[tuple[str, str], CallCounts] = field(default_factory=dict)
    """The TaskResult.call_counts of the same manifests, by function name and worker id."""
    timings: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=_TIMING_SAMPLE_COUNT))
    """Size and duration of the latest successful attempts."""
    worker_timings: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=_TIMING_SAMPLE_COUNT))
    """The same without the time that their messages waited for the driver."""
    timings_without_sync: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=_TIMING_SAMPLE_COUNT))
    """The worker_timings without the final wait in fsync, which smaller tasks would only repeat more often."""

    def estimate_seconds(self, size_bytes: int) -> float | None:
        """The duration of a task at the mean rate of the committed ones, if there are any."""
        return self.metrics.wall_seconds * size_bytes / self.committed_bytes if self.committed_bytes else None


@dataclass(eq=False)
class TaskSet:
    name: str
    kind: SetKind
    plan_index: int
    """The index of the source, exchange or stage, by kind."""
    description: str
    order: tuple[int, ...]
    """Unique in the job, and greater than that of each upstream set."""
    inputs: list[SetInput] = field(default_factory=list)
    sink_sets: list[TaskSet] = field(default_factory=list)
    """The inputs of the compaction set: the stages that write output files."""
    consumer_sets: list[TaskSet] = field(default_factory=list)
    awaited_sets: list[TaskSet] = field(default_factory=list)
    """The set starts only once the tasks of these can, so that it does not take their slots or opens."""
    check_set: TaskSet | None = None
    """Exists once a result of the stage has had pending checks. It is no consumer, because it reads no file of it."""
    checks_due_at: float = 0.0
    """When the pending checks of all its committed tasks may run."""
    pending_checks: tuple[PendingCheck, ...] = ()
    """The input of a check set."""
    histograms: list[BucketHistogram] = field(default_factory=list)
    """Parallel to Stage.output_exchange_indexes."""
    resolved: ResolvedSet | None = None
    """Tasks can start while this is set. It outlasts the loss of an input file, for the tasks that do not read that."""
    has_current_inputs: bool = False
    """All upstream sets are complete, and resolved describes their results."""
    result: SetResult | None = None
    computation: object = None
    """Identifies the running computation of resolved or result."""
    is_planned: bool = False
    is_being_planned: bool = False
    planned_end: int = 0
    """The tasks cover the routing keys below this one. Under a LIMIT, further rounds of tasks may follow."""
    writes_run: bool = False
    layout_generation: int = 0
    """That of the stage's RunSelection. Another selection leaves other files to scan, and needs other tasks."""
    position_files: dict[str, ExchangeIndex] = field(default_factory=dict)
    """By lineage, for a stage whose tasks can add to the output of a superseded manifest."""
    tasks: dict[str, TaskState] = field(default_factory=dict)
    """A split task is replaced by its children."""
    tasks_by_key: list[TaskState] = field(default_factory=list)
    """Sorted, if the stage scans a source. A split task stays, followed by its children."""
    first_keys: array[int] = field(default_factory=lambda: array("q"))
    """Parallel to tasks_by_key."""
    manifests: dict[TaskState, TaskManifest] = field(default_factory=dict)
    queue: list[QueueEntry] = field(default_factory=list)
    latest_worker_ids: dict[int, str] = field(default_factory=dict)
    """By TaskSpec.part_index: the worker of the latest such attempt."""
    is_marked_ready: bool = False
    parked_tasks: list[TaskState] = field(default_factory=list)
    unchecked_tasks: list[TaskState] = field(default_factory=list)
    """They committed while the inputs were not current, so their lineage may be outdated."""
    file_state: Literal["present", "deleted", "restored", "retained"] = "present"
    is_fixed: bool = False
    """No task may be split: Plan.has_fixed_tasks holds for the stage, or for the consumer of the merge level."""
    requirements: Requirements = field(default_factory=Requirements)
    function_memory_bytes: int = 0
    """These two come from the Python functions that the tasks call."""
    slot_count: int = 1
    """The slots that each attempt gets at least."""
    prefetch_slot_count: int = 0
    """The cluster's slots when the tasks were predicted for a prefetch."""
    is_rate_known: bool = False
    """Committed or running tasks have shown whether max_task_bytes needs a finite value."""
    max_task_bytes: float = math.inf
    """A larger task would take too long at the measured rate."""
    checkpoint_seconds: float = math.inf
    """While workers are lost often, a new attempt commits the prefix that takes this long at the measured rate."""
    buckets: BucketSummary | None = None
    statistics: SetStatistics = field(default_factory=SetStatistics)

    @property
    def is_complete(self) -> bool:
        return self.result is not None

    @property
    def may_complete_run(self) -> bool:
        """Whether the set is of a kind that can lie between a complete scan and the publication of its run."""
        return self.kind in ("check", "merge")

    @property
    def next_layout_name(self) -> str:
        name = f"{self.name}-layout{self.layout_generation}" if self.layout_generation else self.name
        return f"{name}-from{self.planned_end}" if self.planned_end else name

    @property
    def committed_count(self) -> int:
        return len(self.manifests)

    @property
    def has_unfinished_tasks(self) -> bool:
        return not self.is_planned or len(self.manifests) < len(self.tasks)

    @property
    def is_needed(self) -> bool:
        """Whether an unfinished consumer, or the output, needs the set's files."""
        return any(consumer.has_unfinished_tasks or not consumer.tasks for consumer in self.consumer_sets)

    def is_consumed(self, depth: int) -> bool:
        """Whether the set is complete, and so are depth levels of consumers."""
        if depth == 0 or not self.is_complete:
            return self.is_complete
        return bool(self.consumer_sets) and all(consumer.is_consumed(depth - 1) for consumer in self.consumer_sets)

    def is_outdated(self, task: TaskState, manifest: TaskManifest) -> bool:
        return self.has_current_inputs and not self.get_resolved().is_current(task.spec, manifest)

    def get_resolved(self) -> ResolvedSet:
        assert self.resolved is not None
        return self.resolved

    def get_result(self) -> SetResult:
        assert self.result is not None
        return self.result

    def list_upstream_sets(self) -> list[TaskSet]:
        snapshot_sets = [set_input.snapshot_set for set_input in self.inputs if set_input.snapshot_set]
        file_sets = [task_set for set_input in self.inputs for task_set in set_input.file_sets]
        return [*snapshot_sets, *file_sets, *self.sink_sets]

    def find_tasks(self, key_range: KeyRange) -> list[TaskState]:
        """Return the first tasks of a scan that overlap key_range. They may include split tasks."""
        start = max(bisect.bisect_right(self.first_keys, key_range.start) - 1, 0)
        end = bisect.bisect_left(self.first_keys, key_range.end)
        return self.tasks_by_key[start : min(end, start + _MAX_FOUND_TASK_COUNT)]

    def add_tasks(self, batch: TaskBatch) -> None:
        if tasks := list(batch.tasks.values()):
            index = bisect.bisect_right(self.first_keys, batch.first_keys[0])
            self.tasks_by_key[index:index] = tasks
            self.first_keys[index:index] = batch.first_keys
        self.is_planned, self.planned_end = True, max(self.planned_end, batch.end)
        self.tasks.update(batch.tasks)
        self.statistics.total_bytes += batch.total_bytes
        shorter_queue, self.queue = sorted((self.queue, batch.queue), key=len)
        for entry in shorter_queue:
            heapq.heappush(self.queue, entry)

    def remove_task(self, task: TaskState) -> None:
        task.is_replaced = True
        del self.tasks[task.task_id]
        self.statistics.total_bytes -= task.spec.size_bytes

    def commit_task(self, task: TaskState, manifest: TaskManifest) -> None:
        """Keeps only the parts of the manifest that the running totals do not cover."""
        result = manifest.result
        written = (result.histogram, *(item.histogram for item in result.further_exchanges))
        for total, histogram in zip(self.histograms, written, strict=False):
            if histogram is not None and not task.is_in_histogram:
                total.add(histogram)
        task.is_in_histogram, task.superseded_manifest = True, None
        self.statistics.lost_worker_ids.clear()
        self.statistics.metrics = add_metrics(self.statistics.metrics, result.metrics)
        for name, counts in result.call_counts.items():
            add_call_counts(self.statistics.call_counts, (name, manifest.worker_id), counts)
        self._count_task(task, manifest, 1)
        exchanges = tuple(WrittenExchange(item.file) for item in result.further_exchanges)
        call_counts = {  # find_retry_error needs the errors without those of recomputed tasks.
            name: msgspec.structs.replace(counts, first_error="")
            for name, counts in result.call_counts.items()
            if counts.error_count or counts.retried_error_count
        }
        result = msgspec.structs.replace(
            result, histogram=None, call_counts=call_counts, further_exchanges=exchanges, metrics=_NO_METRICS
        )
        lineage = manifest.lineage_digest
        lineage = self.resolved.lineage if self.resolved and self.resolved.lineage == lineage else lineage
        self.manifests[task] = TaskManifest(task.task_id, manifest.generation, "", lineage, result)
        if not self.has_current_inputs:
            self.unchecked_tasks.append(task)

    def start_next_generation(self, task: TaskState) -> None:
        if (manifest := self.manifests.pop(task, None)) is not None:
            self._count_task(task, manifest, -1)
        task.generation += 1

    def enqueue(self, task: TaskState) -> None:
        if not task.is_queued:
            _push_task(self.queue, task)

    def peek_ready_task(self) -> TaskState | None:
        while self.queue and self.resolved is not None:
            if (task := self.queue[0][-1]).needs_attempt:
                return task
            self.dequeue()
        return None

    def dequeue(self) -> None:
        heapq.heappop(self.queue)[-1].is_queued = False

    def defer_head(self) -> None:
        task = heapq.heappop(self.queue)[-1]
        task.is_deferred = True
        _push_task(self.queue, task)

    def prune_queue(self) -> None:
        """Drops all tasks that need no attempt. peek_ready_task takes ten times as long for each."""
        for entry in self.queue:
            entry[-1].is_queued = entry[-1].needs_attempt
        self.queue = [entry for entry in self.queue if entry[-1].is_queued]
        heapq.heapify(self.queue)

    def _count_task(self, task: TaskState, manifest: TaskManifest, sign: int) -> None:
        self.statistics.committed_bytes += sign * task.spec.size_bytes
        self.statistics.input_row_count += sign * sum(manifest.result.input_row_counts.values())
        self.statistics.output_row_count += sign * manifest.result.output_row_count
        for file in manifest.result.output_files:
            self.statistics.member_row_counts[file.member_index] += sign * file.row_count
            self.statistics.member_sizes[file.member_index] += sign * file.size_bytes
            if file.partition_directory in (CHANGES_DIRECTORY, REJECTED_DIRECTORY):
                self.statistics.table_metadata_row_count += sign * file.row_count
