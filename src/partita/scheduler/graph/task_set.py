"""The state of the tasks of one source snapshot, merge level, stage or compaction."""

from __future__ import annotations

import heapq
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Literal

import msgspec
import xxhash

from partita.model.assignment import Attempt
from partita.model.job import TaskManifest
from partita.model.plan import ALL_KEYS, ExchangeInput, KeyRange, StageInput
from partita.model.status import BucketSummary, LedgerEntry
from partita.model.task import OutputFile, TaskMetrics, merge_geometry_columns
from partita.scheduler.graph.indexes import ExchangeIndex, SourceIndex
from partita.scheduler.graph.layout import TaskSpec, format_task_id
from partita.scheduler.sizing.profile import BucketHistogram
from partita.storage.staging import select_output_files

_TIMING_SAMPLE_COUNT = 64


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
    is_stopping: bool = False
    is_counted: bool = False
    is_adopted: bool = False
    """It was already running when its worker joined, so started_at is later than its real start."""

    def record_progress(self, progress: float, now: float) -> None:
        self.reported_at = now
        if progress != self.progress:
            self.progress, self.progressed_at = progress, now


@dataclass(eq=False, slots=True)
class TaskState:
    task_set: TaskSet
    task_id: str
    spec: TaskSpec
    generation: int = 0
    manifest: TaskManifest | None = None
    attempts: tuple[RunningAttempt, ...] = ()
    wait_reason: Literal["backoff", "split"] | None = None
    is_queued: bool = False
    is_replaced: bool = False
    is_in_histogram: bool = False
    slot_count: int = 1
    attempt_count: int = 0
    failure_count: int = 0
    input_failure_count: int = 0
    storage_failure_count: int = 0
    worker_loss_count: int = 0
    worker_lost_at: float | None = None
    recomputation_count: int = 0
    failed_worker_ids: tuple[str, ...] = ()

    @property
    def is_finished(self) -> bool:
        return self.manifest is not None or self.is_replaced

    @property
    def needs_attempt(self) -> bool:
        return not (self.is_finished or self.attempts or self.wait_reason)


@dataclass(eq=False)
class SetInput:
    """Where one input of a stage or merge level comes from."""

    declaration: StageInput
    snapshot_set: TaskSet | None
    producer_sets: list[TaskSet]
    """The stages that write the exchange."""
    file_sets: list[TaskSet]
    """The sets whose files the tasks open: the producers, or the last merge level."""
    cached_index: ExchangeIndex | None = None

    @property
    def is_broadcast(self) -> bool:
        return isinstance(self.declaration, ExchangeInput) and self.declaration.is_broadcast

    def get_exchange_index(self) -> ExchangeIndex:
        """The file sets must be complete."""
        if self.cached_index is None:
            manifests = [manifest for task_set in self.file_sets for manifest in task_set.list_manifests()]
            files = [manifest.result.exchange_file for manifest in manifests]
            self.cached_index = ExchangeIndex([file for file in files if file is not None])
        return self.cached_index

    def get_source_index(self) -> SourceIndex:
        assert self.snapshot_set is not None
        return self.snapshot_set.get_source_index()


@dataclass
class SetStatistics:
    """Running totals, so that a status request costs nothing per task."""

    started_at: float | None = None
    finished_at: float | None = None
    total_bytes: int = 0
    committed_bytes: int = 0
    recovered_bytes: int = 0
    attempt_count: int = 0
    running_task_count: int = 0
    input_row_count: int = 0
    output_row_count: int = 0
    memory_failure_count: int = 0
    metrics: TaskMetrics = field(default_factory=TaskMetrics)
    """Of every accepted manifest, including those that were later recomputed."""
    timings: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=_TIMING_SAMPLE_COUNT))
    """Size and duration of the latest successful attempts."""


@dataclass(eq=False)
class TaskSet:
    name: str
    kind: Literal["snapshot", "merge", "query", "compaction"]
    plan_index: int
    """The index of the source, exchange or stage, by kind."""
    description: str
    inputs: list[SetInput]
    histogram: BucketHistogram | None = None
    sink_sets: Sequence[TaskSet] = ()
    """The inputs of a compaction set: the stages that write output files."""
    tasks: dict[str, TaskState] = field(default_factory=dict)
    """Empty until the layout is committed. A split task is replaced by its children."""
    committed_count: int = 0
    lineage: str | None = None
    """The digest of the inputs' content, or None while an input is incomplete and no task can start."""
    content_digest: str | None = None
    """Set while every task has a manifest of the current lineage."""
    file_state: Literal["present", "deleted", "restored"] = "present"
    is_layout_requested: bool = False
    slot_count: int = 1
    """The slots that each attempt gets at least."""
    buckets: BucketSummary | None = None
    ledger: tuple[LedgerEntry, ...] = ()
    statistics: SetStatistics = field(default_factory=SetStatistics)
    _queue: list[tuple[int, int, str, TaskState]] = field(default_factory=list)
    _source_index: SourceIndex | None = None
    _sink_files: tuple[OutputFile, ...] | None = None

    @property
    def is_complete(self) -> bool:
        return self.content_digest is not None

    @property
    def has_unfinished_tasks(self) -> bool:
        return not self.tasks or self.committed_count < len(self.tasks)

    def list_upstream_sets(self) -> list[TaskSet]:
        snapshot_sets = [set_input.snapshot_set for set_input in self.inputs if set_input.snapshot_set]
        file_sets = [task_set for set_input in self.inputs for task_set in set_input.file_sets]
        return [*snapshot_sets, *file_sets, *self.sink_sets]

    def set_lineage(self, lineage: str | None) -> None:
        self.lineage = lineage
        self.content_digest = self._sink_files = None
        for set_input in self.inputs:
            set_input.cached_index = None

    def list_manifests(self) -> list[TaskManifest]:
        """In task id order, which is key order."""
        return [manifest for task_id in sorted(self.tasks) if (manifest := self.tasks[task_id].manifest)]

    def get_source_index(self) -> SourceIndex:
        """For a complete snapshot set."""
        if self._source_index is None:
            files = [file for manifest in self.list_manifests() for file in manifest.result.snapshots]
            self._source_index = SourceIndex(files)
        return self._source_index

    def get_sink_files(self, indexes: KeyRange = ALL_KEYS) -> tuple[OutputFile, ...]:
        """For a compaction set whose inputs are complete."""
        if self._sink_files is None:
            self._sink_files = list_sink_files(self.sink_sets)
        return self._sink_files[indexes.start : indexes.end]

    def add_task(self, spec: TaskSpec) -> TaskState:
        task = TaskState(self, format_task_id(self.name, spec), spec)
        self.tasks[task.task_id] = task
        self.statistics.total_bytes += spec.size_bytes
        return task

    def remove_task(self, task: TaskState) -> None:
        task.is_replaced = True
        del self.tasks[task.task_id]
        self.statistics.total_bytes -= task.spec.size_bytes

    def commit_task(self, task: TaskState, manifest: TaskManifest) -> None:
        result = manifest.result
        if result.histogram is not None:
            if self.histogram is not None and not task.is_in_histogram:
                self.histogram.add(result.histogram)
            manifest = msgspec.structs.replace(manifest, result=msgspec.structs.replace(result, histogram=None))
        task.is_in_histogram = True
        task.manifest = manifest
        self._count_task(task, manifest, 1)
        self.statistics.metrics = add_metrics(self.statistics.metrics, result.metrics)

    def start_next_generation(self, task: TaskState) -> None:
        """Discard the task's manifest, if it has one. Its next attempt competes for a new name."""
        if task.manifest is not None:
            self._count_task(task, task.manifest, -1)
        task.manifest = None
        task.generation += 1
        self.content_digest = None
        self._source_index = None
        self.enqueue(task)

    def enqueue(self, task: TaskState) -> None:
        if task.needs_attempt and not task.is_queued:
            task.is_queued = True
            heapq.heappush(self._queue, (-task.spec.split_depth, -task.spec.size_bytes, task.task_id, task))

    def pop_ready_task(self) -> TaskState | None:
        """Return the largest task that can start. Children of a split come first: they show whether splitting helps."""
        while self._queue and self.lineage is not None:
            task = heapq.heappop(self._queue)[-1]
            task.is_queued = False
            if task.needs_attempt:
                return task
        return None

    def compute_content_digest(self) -> str:
        """Paths are left out, so a recomputed file with the same checksum leaves the digest unchanged."""
        return compute_digest(
            (
                manifest.task_id,
                manifest.result.snapshots,
                (file := manifest.result.exchange_file) and file.checksum,
                *((output.partition_directory, output.checksum) for output in manifest.result.output_files),
            )
            for manifest in self.list_manifests()
        )

    def _count_task(self, task: TaskState, manifest: TaskManifest, sign: int) -> None:
        self.committed_count += sign
        self.statistics.committed_bytes += sign * task.spec.size_bytes
        self.statistics.input_row_count += sign * sum(manifest.result.input_row_counts.values())
        self.statistics.output_row_count += sign * manifest.result.output_row_count


def compute_digest(items: Iterable[object]) -> str:
    digest = xxhash.xxh3_128()
    for item in items:
        digest.update(msgspec.msgpack.encode(item))
    return digest.hexdigest()


def add_metrics(first: TaskMetrics, second: TaskMetrics) -> TaskMetrics:
    total = TaskMetrics(*map(sum, zip(msgspec.structs.astuple(first), msgspec.structs.astuple(second), strict=True)))
    return msgspec.structs.replace(total, peak_memory_bytes=max(first.peak_memory_bytes, second.peak_memory_bytes))


def list_sink_files(sink_sets: Iterable[TaskSet]) -> tuple[OutputFile, ...]:
    """The files that belong in the output, by partition directory and then in row order."""
    manifests = [manifest for task_set in sink_sets for manifest in task_set.list_manifests()]
    files = select_output_files([file for manifest in manifests for file in manifest.result.output_files])
    if geometry_columns := merge_geometry_columns(file.geometry_columns for file in files):
        for index, file in enumerate(files):
            if any(file.geometry_columns.get(name, "") != entry for name, entry in geometry_columns.items()):
                files[index] = msgspec.structs.replace(
                    file, geometry_columns=geometry_columns, has_outdated_footer=True
                )
    return tuple(sorted(files, key=lambda file: file.partition_directory))


def list_file_sizes(manifest: TaskManifest) -> list[tuple[str, int]]:
    """The path and size of each file that the attempt wrote."""
    files = [manifest.result.exchange_file, *manifest.result.output_files]
    return [(file.path, file.size_bytes) for file in files if file is not None]
