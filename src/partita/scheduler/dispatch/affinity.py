"""Starts a task on a worker that has opened its files, if the metadata server syncs each first open on a mount.

These are only preferences, and are not stored (journal/first-opens.md).
"""

from collections import Counter
from collections.abc import Container, Iterator, Sequence
from itertools import islice

from partita.model.plan import ExchangeInput, KeyRange, ScanInput
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.workers import Worker
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.task_set import TaskSet, TaskState

_MIN_SHARED_FILE_COUNT = 8
"""A reader of fewer exchange files gains more from an idle worker's network than from opens."""
_MAX_INSPECTED_WORKER_COUNT = 128


def record_worker(task: TaskState, worker: Worker) -> None:
    task.worker_id = task.task_set.latest_worker_ids[task.spec.part_index] = worker.worker_id


def find_preferred_worker(task: TaskState, excluded_ids: Container[str], context: SchedulerContext) -> Worker | None:
    """Returns a worker with a free slot, or None if any worker is as good."""
    if context.config.changes_per_second is None or task.attempt_count or task.spec.group:
        return None
    group = context.pool.get_group(task.task_set)
    for worker_id in islice(_iterate_preferred_ids(task), _MAX_INSPECTED_WORKER_COUNT):
        worker = group.active_workers.get(worker_id)
        is_usable = worker and group.count_usable_slots(worker) > 0 and worker.slow_until <= context.now
        if is_usable and worker_id not in excluded_ids:
            return worker
    return None


def should_await_readers(task: TaskState, excluded_ids: Container[str], context: SchedulerContext) -> bool:
    """Whether a merge of a retained run should wait for a worker of its consumers, which has opened the same files.

    It waits only for the slots of those consumers, and of the merges of their inputs.
    """
    if context.config.changes_per_second is None or task.attempt_count or task.spec.group:
        return False
    readers, workers = _list_reader_sets(task.task_set), context.pool.active_workers
    if not readers or find_preferred_worker(task, excluded_ids, context):
        return False
    running_sets = (
        running.task.task_set
        for reader in readers
        for item in reader.tasks_by_key
        if (worker := workers.get(item.worker_id)) and worker.slow_until <= context.now
        for running in worker.attempts.values()
        if running.task
    )
    return any(item in readers or item.awaited_sets == task.task_set.awaited_sets for item in running_sets)


def assign_slots(
    snapshot_set: TaskSet, index: SourceIndex, key_ranges: Sequence[KeyRange], slots: Sequence[Worker]
) -> list[Worker]:
    """Returns one of slots for each of key_ranges, if possible on the worker that has opened its files."""
    free_counts, workers = Counter(slots), {worker.worker_id: worker for worker in slots}
    chosen_workers: list[Worker | None] = []
    for key_range in key_ranges:
        worker = workers.get(_find_snapshot_worker_id(snapshot_set, index, key_range))
        if worker and free_counts[worker]:
            free_counts[worker] -= 1
            chosen_workers.append(worker)
        else:
            chosen_workers.append(None)
    other_slots = free_counts.elements()
    return [worker or next(other_slots) for worker in chosen_workers]


def _find_snapshot_worker_id(snapshot_set: TaskSet, index: SourceIndex, key_range: KeyRange) -> str:
    """That of the middle file of key_range."""
    middle = sum(index.find_files(key_range)) // 2
    return next((task.worker_id for task in snapshot_set.find_tasks(KeyRange(middle, middle + 1))), "")


def _iterate_preferred_ids(task: TaskState) -> Iterator[str]:
    task_set = task.task_set
    if task_set.kind not in ("query", "merge"):
        return
    inputs = list(zip(task_set.inputs, task_set.get_resolved().inputs, strict=True))
    for set_input, resolved in inputs:
        if isinstance(set_input.declaration, ScanInput) and set_input.snapshot_set:
            yield _find_snapshot_worker_id(set_input.snapshot_set, resolved.source_index, task.spec.key_range)
    for reader_set in _list_reader_sets(task_set):
        yield from (item.worker_id for item in reader_set.tasks_by_key)
    indexes = (item.exchange_index for _, item in inputs if isinstance(item.declaration, ExchangeInput))
    counts = (len(item.ranges.find_overlapping(task.spec.key_range)) * (1 - item.bundled_share) for item in indexes)
    file_count = sum(counts) / task.spec.part_count
    if file_count >= _MIN_SHARED_FILE_COUNT and not task_set.requirements.versions:
        yield task_set.latest_worker_ids.get(task.spec.part_index, "")
        if len(task_set.tasks) <= _MAX_INSPECTED_WORKER_COUNT:  # For the remainder of a prefix.
            yield from (item.worker_id for item in task_set.tasks_by_key if item.spec.part_count == 1)


def _list_reader_sets(run_set: TaskSet) -> list[TaskSet]:
    """The consumers beside which run_set merges, unless all read a bundle. A function could hold a slot for hours."""
    if not run_set.awaited_sets or run_set.get_resolved().inputs[0].exchange_index.bundled_share == 1:
        return []
    return [
        consumer
        for consumer in run_set.awaited_sets
        if not consumer.requirements.versions
        and len(consumer.tasks) <= _MAX_INSPECTED_WORKER_COUNT
        and any(item.file_sets[:1] == run_set.inputs[0].file_sets[:1] for item in consumer.inputs)
    ]
