"""Splits the tasks of a stage that turns out to be slow, so that idle slots help and a failure loses little work."""

import math
from collections.abc import Iterable, Sequence
from statistics import median

from partita.model.plan import Plan
from partita.scheduler.context import SchedulerContext
from partita.scheduler.graph.task_set import RunningAttempt, TaskSet, TaskState
from partita.scheduler.planning import TaskPlanner
from partita.scheduler.sizing.splitting import resize_task

_MIN_OBSERVATION_SECONDS = 15.0
_SLOW_BATCH_SECONDS = 60.0
_MAX_PENDING_SPLIT_COUNT = 32
_MIN_PIECE_SECONDS = 1.5
_MIN_SPREAD_SECONDS = 5.0
_MIN_GAIN_FACTOR = 1.5
_MAX_REMAINDER_PIECE_COUNT = 8
_MAX_RESIZED_SET_TASK_COUNT = 1 << 19
"""Bounds the driver's memory."""


class TaskResizer:
    """Judges a stage by its median task, because one slow worker or storage server is no reason for smaller tasks."""

    def __init__(self, plan: Plan, planner: TaskPlanner, context: SchedulerContext) -> None:
        self._plan = plan
        self._planner = planner
        self._context = context
        self._splitting_tasks: list[TaskState] = []

    @property
    def can_split(self) -> bool:
        self._splitting_tasks = [task for task in self._splitting_tasks if task.wait_reason == "split"]
        return len(self._splitting_tasks) < _MAX_PENDING_SPLIT_COUNT

    def inspect_running_tasks(self, tasks: Iterable[TaskState]) -> None:
        """Update the size limit of each stage, and split the tasks whose unread input still exceeds it."""
        tasks_by_set: dict[TaskSet, list[TaskState]] = {}
        for task in tasks:
            if task.task_set.kind == "query" and not task.task_set.is_fixed:
                tasks_by_set.setdefault(task.task_set, []).append(task)
        long_tasks = []
        for task_set, set_tasks in tasks_by_set.items():
            self._update_size_limit(task_set, set_tasks)
            if task_set.requirements.versions and task_set.has_current_inputs:
                self._spread_tasks(task_set, set_tasks)
            for task in filter(is_oversized, set_tasks):
                unread_share = 1 - max(running.progress for running in task.attempts)
                if unread_share * task.spec.size_bytes > task_set.max_task_bytes and not task.wait_reason:
                    long_tasks.append(task)
        for task in long_tasks[:_MAX_PENDING_SPLIT_COUNT]:
            if self.can_split:
                self.split_task(task)

    def split_task(self, task: TaskState) -> None:
        """The pieces have half of the size limit. A task that cannot be split is no longer is_oversized."""
        task.is_resizing_tried = True
        task_set = task.task_set
        piece_bytes = max(task_set.max_task_bytes / 2, task_set.statistics.total_bytes / _MAX_RESIZED_SET_TASK_COUNT)
        piece_count = round(task.spec.size_bytes / piece_bytes)
        self._resize_task(task, piece_count)

    def divide_remainder(self, task: TaskState) -> None:
        """Divide the remainder of a prefix among the idle slots, if its set has no other task for them."""
        task_set = task.task_set
        if not (task.needs_attempt and task_set.has_current_inputs and self.can_split):
            return
        waiting_count = len(task_set.tasks) - task_set.committed_count - task_set.statistics.running_task_count
        slot_count = self._context.pool.get_group(task_set).count_free_slots() - waiting_count + 1
        seconds = task_set.statistics.estimate_seconds(task.spec.size_bytes) or 0.0
        self._resize_task(task, min(slot_count, int(seconds / _MIN_PIECE_SECONDS), _MAX_REMAINDER_PIECE_COUNT))

    def _spread_tasks(self, task_set: TaskSet, running_tasks: Sequence[TaskState]) -> None:
        """Divide the idle slots among tasks that call Python functions, if starting again would end much earlier."""
        waiting_count = len(task_set.tasks) - task_set.committed_count - task_set.statistics.running_task_count
        group, now = self._context.pool.get_group(task_set), self._context.now
        if (idle_count := group.count_free_slots() // task_set.slot_count - waiting_count) <= 0:
            return
        if any(task.wait_reason == "split" for task in running_tasks):  # Its pieces will take the idle slots.
            return
        durations = {
            task: _project_duration(task.attempts[0], now, _MIN_PIECE_SECONDS) or 0.0 for task in running_tasks
        }
        total_seconds = sum(durations.values())
        for task, seconds in sorted(durations.items(), key=lambda item: -item[1]):
            running = task.attempts[0]
            if not (seconds and running.first_progress and self.can_split) or task.wait_reason:
                continue
            # Tasks that have no rate yet may need their share too.
            share = (
                seconds / total_seconds * sum(map(bool, durations.values())) / task_set.statistics.running_task_count
            )
            piece_count = min(1 + math.ceil(idle_count * share), int(seconds / _MIN_PIECE_SECONDS))
            start_seconds = running.first_progress[0] - running.started_at  # Each piece loads the model again.
            new_seconds = start_seconds + seconds / max(piece_count, 1)
            if seconds * (1 - running.progress) > max(_MIN_GAIN_FACTOR * new_seconds, _MIN_SPREAD_SECONDS):
                self._resize_task(task, piece_count)

    def _resize_task(self, task: TaskState, piece_count: int) -> None:
        if children := resize_task(task, piece_count, self._plan, self._context.config):
            self._planner.commit_split(task, children)
            self._splitting_tasks.append(task)

    def _update_size_limit(self, task_set: TaskSet, running_tasks: Sequence[TaskState]) -> None:
        """A limit only rises once it is set: if tasks are slow for a fixed cost, smaller ones would look slower."""
        timings = list(task_set.statistics.timings_without_sync)
        for task in running_tasks:
            if (seconds := _project_duration(task.attempts[0], self._context.now)) is not None:
                timings.append((task.spec.slot_bytes, seconds))
        if not timings:
            return
        task_set.is_rate_known = True
        max_seconds = self._context.config.max_task_seconds
        max_bytes = median(max(size_bytes, 1) * max_seconds / max(seconds, 1e-3) for size_bytes, seconds in timings)
        if task_set.max_task_bytes < math.inf:
            task_set.max_task_bytes = max(task_set.max_task_bytes, max_bytes)
        elif median(seconds for _, seconds in timings) > max_seconds:
            # One timing may be that of a slow worker. A task that has not started will give a second one.
            running_count = task_set.statistics.running_task_count
            if len(timings) > 1 or len(task_set.tasks) <= task_set.committed_count + running_count:
                task_set.max_task_bytes = max_bytes


def is_oversized(task: TaskState) -> bool:
    task_set = task.task_set
    return (
        task.spec.size_bytes > task_set.max_task_bytes
        and not (task.is_resizing_tried or task.spec.is_resized)
        and task_set.has_current_inputs
    )


def _project_duration(
    running: RunningAttempt, now: float, min_seconds: float = _MIN_OBSERVATION_SECONDS
) -> float | None:
    """Return None for an attempt that is new or blocked. Excludes the time before its first progress, and in fsync."""
    if running.first_progress is None or not running.progress or running.blocked_paths:
        return None
    observed_since, first_progress = running.first_progress
    if now - running.progressed_at >= _SLOW_BATCH_SECONDS and not running.is_syncing:
        return (now - observed_since) / running.progress  # A lower bound: progress counts rows once they are read.
    seconds, share = running.progressed_at - observed_since, running.progress - first_progress
    return seconds / share if seconds >= min_seconds and share > 0 else None
