"""Starts a single wave of prefetched tasks half at a time, for as long as its attempts wait for storage.

All at once, they would create their chunks within seconds, before the file service can tell its slow servers from the
others, and the slowest server would then decide the stage's duration (journal/write-pacing.md).
"""

from collections import defaultdict
from collections.abc import Iterable

from partita.scheduler.context import SchedulerContext
from partita.scheduler.graph.task_set import TaskSet, TaskState

_RUNNING_SHARE = 0.5
_MIN_WAITING_SHARE = 1 / 3
_MIN_FINAL_PROGRESS = 0.95
"""From this progress, and before its first, an attempt mostly waits for storage."""
_MAX_COMPUTE_SECONDS = 4.0
"""The limit ends if fewer than _MIN_WAITING_SHARE of the attempts have waited for this long."""
_MAX_PACED_SECONDS = 60.0


def is_paced(task_set: TaskSet, context: SchedulerContext) -> bool:
    """Only under a metadata server that syncs each change, which could not start all tasks much sooner anyway."""
    config, statistics = context.config, task_set.statistics
    is_one_wave = config.min_paced_task_count <= len(task_set.tasks) <= task_set.prefetch_slot_count
    if not is_one_wave or config.changes_per_second is None or task_set.requirements.versions:
        return False
    started_at = statistics.started_at or context.now
    is_waiting = context.now - max(statistics.storage_awaited_at, started_at) < _MAX_COMPUTE_SECONDS
    return is_waiting and context.now - started_at < _MAX_PACED_SECONDS


def is_at_limit(task_set: TaskSet, context: SchedulerContext) -> bool:
    is_half_running = task_set.statistics.running_task_count >= _RUNNING_SHARE * task_set.prefetch_slot_count
    return is_half_running and is_paced(task_set, context)


def record_storage_waits(tasks: Iterable[TaskState], now: float) -> None:
    """tasks is a sample of the running ones."""
    waits: defaultdict[TaskSet, list[bool]] = defaultdict(list)
    for task in tasks:
        if task.task_set.prefetch_slot_count:
            waits[task.task_set].append(not 0 < task.attempts[0].progress < _MIN_FINAL_PROGRESS)
    for task_set, items in waits.items():
        if sum(items) >= _MIN_WAITING_SHARE * len(items):
            task_set.statistics.storage_awaited_at = now
