"""Finds tasks that run much more slowly, per byte, than the finished tasks of their set."""

import bisect
import itertools
from collections.abc import Container, Iterable
from typing import NamedTuple

from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph.task_set import RunningAttempt, TaskSet, TaskState

_MAX_CONCURRENT_ATTEMPTS = 3
_MIN_GAIN_FACTOR = 1.5
"""A duplicate must be expected to need at most 1 / 1.5 of the time that the running attempt still needs."""
_OVERDUE_FACTOR = 3.0
"""After this multiple of its expected duration, an attempt is slow whatever progress it reports."""
_SLOW_WORKER_FACTOR = 4.0
"""A duplicate on an idle machine can be three times as fast as an attempt on a healthy, busy one."""
_NO_PROGRESS_SECONDS = 60.0
"""Without a finished task to compare with, an attempt is duplicated once its progress stands still for this long."""


class Straggler(NamedTuple):
    task: TaskState
    is_urgent: bool
    """So slow that its duplicate goes ahead of queued tasks: at the stage's end it would add its whole duration."""


def find_stragglers(
    tasks: Iterable[TaskState], unresponsive_ids: Container[str], now: float, config: SchedulerConfig
) -> list[Straggler]:
    """Return the running tasks that deserve another attempt, the largest first."""
    rates: dict[TaskSet, tuple[float, float]] = {}
    stragglers = []
    for task in tasks:
        task_set = task.task_set
        if not task_set.has_current_inputs or task.wait_reason or len(task.attempts) >= _MAX_CONCURRENT_ATTEMPTS:
            continue
        attempts = [running for running in task.attempts if running.worker_id not in unresponsive_ids]
        has_single_attempt = len(task.attempts) == 1
        if not attempts:
            stragglers.append(Straggler(task, is_urgent=True))
        elif not task_set.statistics.timings:
            if has_single_attempt and now - attempts[0].progressed_at >= _NO_PROGRESS_SECONDS:
                stragglers.append(Straggler(task, is_urgent=False))
        elif now - max(running.started_at for running in attempts) >= config.min_speculation_seconds:
            if task_set not in rates:
                rates[task_set] = _measure_rate(task_set)
            seconds_per_byte, min_seconds = rates[task_set]
            expected_seconds = max(seconds_per_byte * task.spec.size_bytes, min_seconds)
            if all(_is_slow(running, expected_seconds, now) for running in attempts):
                is_overdue = _project_duration(attempts[0], now) > _OVERDUE_FACTOR * expected_seconds
                stragglers.append(Straggler(task, has_single_attempt and is_overdue))
    return sorted(stragglers, key=lambda straggler: -straggler.task.spec.size_bytes)


def _measure_rate(task_set: TaskSet) -> tuple[float, float]:
    """Return the seconds per byte, and the shortest duration, which stands for a task's fixed cost.

    The rate is the median over bytes, not over tasks, because a tiny task's rate shows only its fixed cost.
    """
    timings = task_set.statistics.timings
    rates = sorted((seconds / max(size_bytes, 1), size_bytes) for size_bytes, seconds in timings)
    offsets = list(itertools.accumulate(size_bytes for _, size_bytes in rates))
    return rates[bisect.bisect_left(offsets, offsets[-1] / 2)][0], min(seconds for _, seconds in timings)


def is_on_slow_worker(loser: RunningAttempt, winner: RunningAttempt, now: float) -> bool:
    return _project_duration(loser, now) > _SLOW_WORKER_FACTOR * (now - winner.started_at)


def _is_slow(running: RunningAttempt, expected_seconds: float, now: float) -> bool:
    elapsed_seconds = now - running.started_at
    if elapsed_seconds > _OVERDUE_FACTOR * expected_seconds:
        return True
    if running.reported_at - running.started_at < expected_seconds:
        return False  # An attempt waits for opens and its first read, so its early progress projects far too long.
    return _project_duration(running, now) - elapsed_seconds > _MIN_GAIN_FACTOR * expected_seconds


def _project_duration(running: RunningAttempt, now: float) -> float:
    """At least the time that has already passed."""
    projected_seconds = (running.reported_at - running.started_at) / running.progress if running.progress > 0 else 0.0
    return max(projected_seconds, now - running.started_at)
