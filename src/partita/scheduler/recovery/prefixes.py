"""Asks running attempts to commit the prefix that they have finished. Each prefix adds a file, so none is routine."""

import math
from collections.abc import Iterable

from partita.model import thresholds
from partita.scheduler.commands import RequestPrefix
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.speculation import project_duration
from partita.scheduler.graph.task_set import RunningAttempt, TaskState

_PREFIX_COST_SECONDS = 0.4
"""The commit of a prefix and the start of its remainder."""
_MIN_ATTEMPT_SECONDS = 1.0
_MIN_TAIL_SECONDS = 4.0
_MIN_STRAGGLER_TAIL_SHARE = 0.05
_MIN_ORDINARY_TAIL_SHARE = 0.25
"""Of the time that the stage has run. With less, most tasks of every last wave would commit a prefix."""
_STRAGGLER_FACTOR = 2.0
_CHANGES_PER_CUT = 30
"""Of metadata, for the pieces of one remainder."""


def request_prefix(running: RunningAttempt, context: SchedulerContext) -> None:
    """The attempt stays attached to its task, and ends as any other does."""
    if running.prefix_requested_at is None:
        running.prefix_requested_at = context.now
        context.outbox.append(RequestPrefix(running.worker_id, running.attempt.attempt_id))


def request_prefixes_before_loss(tasks: Iterable[TaskState], lifetime: float, context: SchedulerContext) -> None:
    """Limits the work that a lost worker discards. lifetime is the estimated mean of the workers, in seconds.

    The limit is Young's checkpoint interval. A retry also ends within half of the time that the lost attempt had.
    """
    interval = math.sqrt(2 * _PREFIX_COST_SECONDS * lifetime)
    for task in tasks:
        task.task_set.checkpoint_seconds = interval
        max_seconds = min(interval, task.worker_losses[-1].seconds / 2) if task.worker_losses else interval
        for running in task.attempts:
            # An attempt first completes its current query.
            if context.now - running.started_at >= max(max_seconds - thresholds.QUERY_SECONDS, _MIN_ATTEMPT_SECONDS):
                request_prefix(running, context)


def request_prefixes_of_tail(tasks: Iterable[TaskState], context: SchedulerContext) -> None:
    """Ends the attempts that keep a stage waiting while slots are idle. TaskResizer then divides their remainders."""
    now = context.now
    for task in tasks:
        task_set = task.task_set
        unfinished_count = len(task_set.tasks) - task_set.committed_count
        if unfinished_count > task_set.committed_count or task.wait_reason or task_set.kind != "query":
            continue
        if context.pool.get_group(task_set).count_free_slots() < unfinished_count:
            continue
        # Of several attempts, the fastest decides. A slow one's prefix would discard the work of its duplicate.
        running = min(task.attempts, key=lambda item: project_end(item, task, now))
        if context.pool.workers[running.worker_id].measure_lag(now):
            continue  # It may have ended, and further tasks would delay a driver that is behind.
        end, expected_seconds = project_end(running, task, now), _estimate_seconds(task)
        is_straggler = task.attempt_count > 1 or end - running.started_at > _STRAGGLER_FACTOR * expected_seconds
        share = _MIN_STRAGGLER_TAIL_SHARE if is_straggler else _MIN_ORDINARY_TAIL_SHARE
        min_seconds = max(_MIN_TAIL_SECONDS, share * (now - (task_set.statistics.started_at or now)))
        is_measured = now - running.started_at >= _MIN_ATTEMPT_SECONDS
        if changes_per_second := context.config.changes_per_second:
            # The estimate for a new attempt includes the set's waits in fsync, which further tasks would not shorten.
            is_measured = _has_rate(running)
            min_seconds = max(min_seconds, unfinished_count * _CHANGES_PER_CUT / changes_per_second)
        if is_measured and end > now + min_seconds:
            request_prefix(running, context)


def project_end(running: RunningAttempt, task: TaskState, now: float) -> float:
    return running.started_at + (project_duration(running, now) if _has_rate(running) else _estimate_seconds(task))


def _has_rate(running: RunningAttempt) -> bool:
    return running.progress > 0 and running.reported_at - running.started_at >= _MIN_TAIL_SECONDS


def _estimate_seconds(task: TaskState) -> float:
    return task.task_set.statistics.estimate_seconds(task.spec.size_bytes) or 0.0
