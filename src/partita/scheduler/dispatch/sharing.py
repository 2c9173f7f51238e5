"""Runs different jobs' tasks for the same row groups on one worker, behind its read cache (journal/shared-reads.md)."""

import itertools
import math
import random
from collections import deque
from collections.abc import Container, Iterable, Sequence
from functools import partial
from typing import NamedTuple

from partita.model.assignment import CacheMode
from partita.model.memory import compute_cache_bytes
from partita.model.plan import FetchInput, KeyRange, ScanInput
from partita.scheduler.commands import ClearReadCache
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.scans import CachedRead, Scan, ScannedFiles
from partita.scheduler.dispatch.workers import Worker
from partita.scheduler.graph.task_set import TaskSet, TaskState
from partita.scheduler.run import JobRun

_REASSIGNMENT_AGE = 0.25
"""Once a read that a job still needs has this CachedRead.age, it gets the slots of the jobs ahead of it."""
_MAX_REASSIGNMENT_SLOWDOWN = 3.0
_MAX_COMPUTE_BOUND_SLOWDOWN = 1.5
_COMPUTE_BOUND_CPU_SHARE = 0.8
_MAX_WORKER_WAIT_SECONDS = 10.0
_PROPOSED_TASK_COUNT = 8
_MIN_PROPOSED_SIZE_SHARE = 0.7
_MAX_STEP_COUNT = 64
"""Bounds the tasks that one choice defers, and the earlier reads that one event gives to a new scan."""


class Choice(NamedTuple):
    run: JobRun
    task: TaskState
    worker: Worker | None = None
    """It has a free slot, and holds input of the task or is to read it."""


class ReadSharing:
    def __init__(self, context: SchedulerContext) -> None:
        self.scans: dict[TaskSet, Scan] = {}
        self._context = context
        self._random = random.Random(0)
        self.runs: dict[Scan, JobRun] = {}
        self._unindexed_sets: dict[JobRun, list[TaskSet]] = {}
        self._runs_without_snapshot: list[JobRun] = []
        self._reads: dict[Worker, deque[CachedRead]] = {}

    def update_scans(self, runs: Sequence[JobRun]) -> None:
        if not self._context.config.is_storage_remote:
            return
        ended_runs = self._unindexed_sets.keys() - runs
        self._runs_without_snapshot = [
            run for run in runs if not all(task_set.is_complete for task_set in run.graph.input_snapshot_sets)
        ]
        if any(not runs or run.graph.plan.state_policy == "purge" for run in ended_runs):
            self._clear_caches()
        for scan, run in list(self.runs.items()):
            if run in ended_runs or run not in self._unindexed_sets or not scan.task_set.has_unfinished_tasks:
                self._remove_scan(scan)
            for _ in range(min(len(scan.new_reads), _MAX_STEP_COUNT)):
                if any(peer.files is scan.new_reads[0].files for peer in scan.peers):
                    scan.add_read(scan.new_reads[0])
                scan.new_reads.popleft()
        self._unindexed_sets = {
            run: [
                item
                for item in self._unindexed_sets.get(run, run.graph.stage_sets)
                if not self._index_set(run, item, len(runs) == 1)
            ]
            for run in runs
        }

    def measure_scans(self, run: JobRun, running_tasks: Iterable[TaskState]) -> None:
        """Running tasks count too, so that a slow stage is known before any of its tasks ends."""
        timings = {
            scan.task_set: list(scan.task_set.statistics.timings)
            for scan, owner in self.runs.items()
            if owner is run and scan.peers
        }
        for task in running_tasks:
            if task.task_set in timings:
                running = task.attempts[0]
                seconds = running.reported_at - running.started_at
                timings[task.task_set].append((round(running.progress * task.spec.size_bytes), seconds))
        for task_set, items in timings.items():
            scan, share = self.scans[task_set], sum(size for size, _ in items) / max(task_set.statistics.total_bytes, 1)
            stored_bytes = share * scan.files.index.size_bytes
            scan.seconds_per_byte = sum(seconds for _, seconds in items) / stored_bytes if stored_bytes else math.inf

    def is_shared(self, task_set: TaskSet) -> bool:
        return task_set in self.scans and bool(self.scans[task_set].peers)

    def prefers_worker(self, task: TaskState) -> bool:
        scan = self.scans.get(task.task_set)
        return scan is not None and (bool(scan.peers) or scan.is_cached(task))

    def list_peer_runs(self, run: JobRun) -> list[JobRun]:
        return [self.runs[peer] for scan, owner in self.runs.items() if owner is run for peer in scan.peers]

    def choose_task(
        self, run: JobRun, head: TaskState, runs: Container[JobRun], reserved_ids: Container[str]
    ) -> Choice:
        """Use a slot that is due to run, whose queue starts with head. It may be reassigned to one of runs."""
        scan, now = self.scans.get(head.task_set), self._context.now
        if scan is None or head.attempt_count or not head.task_set.has_current_inputs:
            return Choice(run, head)
        for peer in scan.peers:
            found = self.runs[peer] in runs and peer.find_cached_task(reserved_ids, now, _REASSIGNMENT_AGE)
            if found and self._can_reassign_slot(peer, run):
                return Choice(self.runs[peer], found[0], found[1].worker)
        if found := scan.find_cached_task(reserved_ids, now):
            return Choice(run, found[0], found[1].worker)
        head, worker = _find_uncached_task(scan) or head, scan.worker_group.choose_worker(1, reserved_ids, now)
        if worker is None or not scan.peers or head.is_deferred:
            return Choice(run, head)
        # A late job first reads what earlier jobs still need, and afterwards what they have passed.
        earlier_peers = [peer for peer in scan.peers if _get_start_time(peer) < _get_start_time(scan)]
        for other in (*sorted(earlier_peers, key=_get_start_time), scan):
            for other_task in self._propose_tasks(other, worker):
                key_range = scan.files.translate_range(other.files, other_task.spec.key_range)
                for task in scan.list_new_tasks(key_range)[:_MAX_STEP_COUNT] if key_range else ():
                    if task.needs_attempt and not scan.is_cached(task):
                        return Choice(run, task, worker)
        return Choice(run, head)

    def should_wait(self, task: TaskState) -> bool:
        """Whether a busy worker holds the task's input, and the task should wait for it."""
        scan = self.scans.get(task.task_set)
        if scan is None or scan.is_sparse or task.attempt_count or not scan.is_cached(task):
            return False
        scan.waiting_since = scan.waiting_since or self._context.now
        is_overdue = self._context.now - scan.waiting_since >= _MAX_WORKER_WAIT_SECONDS
        # While half of the slots are busy, storage probably is too, and a second read would only delay them.
        busy_slot_count = sum(run.busy_slot_count for run in self._unindexed_sets)
        return not is_overdue and scan.worker_group.count_free_slots() < busy_slot_count

    def record_start(self, task: TaskState, worker: Worker) -> CacheMode:
        """With the cache, a retry could confirm a cached fault, and a duplicate make a healthy worker look slow."""
        scan = self.scans.get(task.task_set)
        if scan is None or task.failed_worker_ids or task.attempts:
            return "bypass"
        # The pieces of a split task stay on one worker, because other jobs' tasks are split elsewhere.
        planned_range = KeyRange(
            task.planned_range.start, min(task.planned_range.end, scan.files.index.row_group_count)
        )
        new_range = scan.subtract_cached_ranges(planned_range, worker)
        if new_range != planned_range or not scan.is_cached(task):
            scan.waiting_since = None
        if not self._may_be_needed(scan, planned_range):
            return "bypass" if new_range == planned_range else "read"
        if new_range is not None:
            self.record_read(scan, new_range, worker)
        return "read_write"

    def record_read(self, scan: Scan, key_range: KeyRange, worker: Worker, max_bytes: float = math.inf) -> None:
        read = CachedRead(scan.files, key_range, worker, worker.cached_bytes)
        worker.cached_bytes += min(scan.files.estimate_stored_bytes(key_range), max_bytes)
        reads = self._reads.setdefault(worker, deque())
        reads.append(read)
        while reads and reads[0].is_evicted:
            reads.popleft()
        for item in (scan, *scan.peers):
            item.add_read(read)

    def _clear_caches(self) -> None:
        for worker in self._context.pool.workers.values():
            worker.cached_bytes += compute_cache_bytes(worker.slot_count, worker.task_memory_bytes)
            self._context.outbox.append(ClearReadCache(worker.worker_id))

    def _propose_tasks(self, scan: Scan, worker: Worker) -> list[TaskState]:
        """Return large queued tasks: the one after the worker's last read, then some that are far apart.

        Jobs cut their tasks at different row groups, so each end of a worker's sequence of reads is read twice.
        """
        if (head := _find_uncached_task(scan)) is None or head.is_deferred:
            return []
        tasks, queue = [], scan.task_set.queue
        if (reads := self._reads.get(worker)) and (last := scan.files.translate_range(*reads[-1][:2])):
            tasks += scan.list_new_tasks(KeyRange(last.end, last.end + 1))
        if head.planned_range == head.spec.key_range:
            tasks += (entry[-1] for entry in self._random.choices(queue, k=_PROPOSED_TASK_COUNT))
        min_bytes = _MIN_PROPOSED_SIZE_SHARE * head.spec.size_bytes
        return [
            task
            for task in (*tasks, head)
            if task.needs_attempt and (task.spec.size_bytes >= min_bytes or task.spec.is_resized)
        ]

    def _may_be_needed(self, scan: Scan, key_range: KeyRange) -> bool:
        """Whether another job will read these row groups, or does not know its files yet."""
        has_unknown_files = any(run is not self.runs[scan] for run in self._runs_without_snapshot)
        return has_unknown_files or any(peer.find_needed_range(scan.files, key_range) for peer in scan.peers)

    def _can_reassign_slot(self, scan: Scan, owner: JobRun) -> bool:
        """The jobs then advance at one rate. The fastest must not lose too much against its own share of the slots."""
        run, metrics = self.runs[scan], scan.task_set.statistics.metrics
        if run.weight < owner.weight or scan.seconds_per_byte == math.inf:
            return False
        costs = [item.seconds_per_byte / self.runs[item].weight for item in (scan, *scan.peers)]
        costs = [cost for cost in costs if cost <= costs[0]]
        is_compute_bound = metrics.cpu_seconds > _COMPUTE_BOUND_CPU_SHARE * metrics.wall_seconds
        is_compute_bound |= bool(run.graph.plan.stages[scan.task_set.plan_index].function_names)
        limit = _MAX_COMPUTE_BOUND_SLOWDOWN if is_compute_bound else _MAX_REASSIGNMENT_SLOWDOWN
        return sum(costs) / len(costs) <= limit * min(costs)

    def _index_set(self, run: JobRun, task_set: TaskSet, is_only_run: bool) -> bool:
        """Have a scan built for the stage if it reads most of a Parquet source. Return False if it is too early."""
        plan, retained_stage = run.graph.plan, run.graph.retained_stages.get(task_set.plan_index)
        for set_input in () if task_set.requirements.resources else task_set.inputs:
            match set_input.declaration:
                case (ScanInput() | FetchInput()) as item if set_input.snapshot_set:
                    source, snapshot = plan.sources[item.source_index], set_input.snapshot_set.result
                    if not source.has_row_groups or plan.stages[task_set.plan_index].row_limit is not None:
                        break
                    selection = retained_stage and retained_stage.selection
                    if snapshot is None or (retained_stage and selection is None):
                        return False
                    consumer_sets = set_input.snapshot_set.consumer_sets
                    if is_only_run and not any(consumer.is_planned for consumer in consumer_sets):
                        return (
                            False  # The computation would delay the first stage, for ten seconds at ten million files.
                        )
                    if snapshot.source_index.row_group_count and not (selection and selection.runs):
                        arguments = snapshot.source_index, source.estimated_column_widths, item.column_names
                        run.requests.compute(partial(ScannedFiles, *arguments), partial(self._add_scan, run, task_set))
        return True

    def _add_scan(self, run: JobRun, task_set: TaskSet, files: ScannedFiles) -> None:
        if task_set in self.scans:
            return
        scan = Scan(task_set, files, self._context.pool)
        for other, other_run in self.runs.items():
            if other_run is not run and not (scan.is_sparse or other.is_sparse) and files.has_common_bytes(other.files):
                scan.peers.append(other)
                other.peers.append(scan)
        scan.new_reads.extend(itertools.chain.from_iterable(self._reads.values()) if scan.peers else ())
        self.scans[task_set], self.runs[scan] = scan, run

    def _remove_scan(self, scan: Scan) -> None:
        del self.scans[scan.task_set], self.runs[scan]
        for peer in scan.peers:
            peer.peers.remove(scan)
        self._reads = {
            worker: kept_reads
            for worker, reads in self._reads.items()
            if (kept_reads := deque(read for read in reads if read.files is not scan.files))
        }


def _find_uncached_task(scan: Scan) -> TaskState | None:
    """Move the tasks whose input a worker holds to the end of the queue, and return its head."""
    for _ in range(_MAX_STEP_COUNT):
        task = scan.task_set.peek_ready_task()
        if task is None or task.is_deferred or task.attempt_count or not scan.is_cached(task):
            return task
        scan.task_set.defer_head()
    return scan.task_set.peek_ready_task()


def _get_start_time(scan: Scan) -> float:
    return scan.task_set.statistics.started_at or math.inf
