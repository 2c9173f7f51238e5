"""Finds tasks that run much more slowly, per byte, than the finished tasks of their set."""

import bisect
import itertools
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from partita.scheduler.config import SchedulerConfig
from partita.scheduler.dispatch.slow_writes import (
    SPARE_DUPLICATE_SHARE,
    has_spare_slots,
    is_write_blocked,
    is_write_overdue,
)
from partita.scheduler.dispatch.workers import WorkerPool
from partita.scheduler.graph.task_set import RunningAttempt, TaskSet, TaskState

MAX_CONCURRENT_ATTEMPTS = 3
_MIN_GAIN_FACTOR = 1.5
"""A duplicate must be expected to need at most 1 / 1.5 of the time that the running attempt still needs."""
_OVERDUE_FACTOR = 3.0
"""After this multiple of its expected duration, an attempt is slow whatever progress it reports."""
_CERTAIN_FACTOR = 10.0
"""Queues at busy storage servers do not explain this multiple of the expected duration."""
_TAIL_SHARE = 0.05
_MIN_CERTAIN_COUNT = 8
"""A stalled metadata server delays all attempts by _CERTAIN_FACTOR. So until _NO_PROGRESS_SECONDS, that factor gives
duplicates to only this many tasks at once, or to _TAIL_SHARE of the set."""
_MIN_TAIL_SECONDS = 10.0
"""Nor do they explain an attempt that has run this long while only _TAIL_SHARE of its set's tasks are unfinished."""
_MIN_DUPLICATE_COUNT = 2
_DUPLICATE_SHARE = 0.01
"""On busy storage many attempts look slow, and duplicates slow the others down (journal/speculation.md)."""
_BLOCKED_RETRY_SECONDS = 300.0
"""A file can also block two workers because both their mounts hang, so the task is tried again in the end."""
_SLOW_WORKER_FACTOR = 4.0
"""A duplicate on an idle machine can be three times as fast as an attempt on a healthy, busy one."""
_NO_PROGRESS_SECONDS = 60.0
"""Without a finished task to compare with, an attempt is duplicated once its progress stands still for this long."""
_SLOW_SNAPSHOT_SECONDS = 2.0
"""The same for a snapshot, which precedes all other work, on a worker that has committed nothing, unlike others."""


class Straggler(NamedTuple):
    task: TaskState
    attempts: tuple[RunningAttempt, ...]
    """The attempts that were found to be slow."""
    is_urgent: bool
    """So slow that its duplicate goes ahead of queued tasks: at the stage's end it would add its whole duration."""
    is_certain: bool
    """Variation does not explain the delay, so the duplicate needs no budget."""
    is_rewrite: bool = False
    """Its attempts wait for writes. The rules and the budget of slow_writes.py apply instead."""


def find_stragglers(
    tasks: Sequence[TaskState], pool: WorkerPool, now: float, config: SchedulerConfig
) -> list[Straggler]:
    """Return the running tasks that deserve another attempt, the urgent and longest first."""
    rates: dict[TaskSet, tuple[float, float]] = {}
    duplicated_counts = Counter(task.task_set for task in tasks if len(task.attempts) > 1)
    stragglers = []
    for task in tasks:
        task_set = task.task_set
        if not task_set.has_current_inputs or task.wait_reason:
            continue
        if is_write_overdue(task, pool, now, config.min_speculation_seconds):
            is_urgent = is_write_blocked(task, pool)
            stragglers.append(Straggler(task, task.attempts, is_urgent, is_certain=False, is_rewrite=True))
            continue
        if len(task.attempts) >= MAX_CONCURRENT_ATTEMPTS:
            continue
        attempts = [running for running in task.attempts if not pool.workers[running.worker_id].is_unresponsive]
        has_single_attempt = len(task.attempts) == 1
        if not attempts:
            stragglers.append(Straggler(task, task.attempts, is_urgent=True, is_certain=True))
        elif not task_set.statistics.timings:
            is_unproven = pool.commit_count and not pool.workers[attempts[0].worker_id].committed_attempt_count
            is_suspect = is_unproven and task_set.kind == "snapshot" and not attempts[0].is_reported
            timeout_seconds = _SLOW_SNAPSHOT_SECONDS if is_suspect else _NO_PROGRESS_SECONDS
            if has_single_attempt and now - attempts[0].progressed_at >= timeout_seconds:
                stragglers.append(Straggler(task, task.attempts, is_urgent=False, is_certain=False))
        elif (seconds := now - attempts[-1].started_at) >= config.min_speculation_seconds:
            if task_set not in rates:
                rates[task_set] = _measure_rate(task_set)
            seconds_per_byte, min_seconds = rates[task_set]
            expected_seconds = max(seconds_per_byte * task.spec.size_bytes, min_seconds)
            lag_seconds = max(pool.workers[running.worker_id].measure_lag(now) for running in attempts)
            # An attempt may have ended since the latest message that the driver has read.
            # With spare slots, a duplicate is worth starting if it would end first at all.
            factor = 1 / _MIN_GAIN_FACTOR if has_single_attempt and has_spare_slots(task_set, pool) else 1
            if all(_is_slow(running, factor * expected_seconds + lag_seconds, now) for running in attempts):
                is_overdue = project_duration(attempts[0], now) > _OVERDUE_FACTOR * expected_seconds
                is_certain = seconds > _CERTAIN_FACTOR * max(expected_seconds, config.min_speculation_seconds)
                if is_certain and has_single_attempt and seconds < _NO_PROGRESS_SECONDS:
                    duplicated_counts[task_set] += 1
                    max_count = max(_MIN_CERTAIN_COUNT, _TAIL_SHARE * len(task_set.tasks))
                    is_certain = duplicated_counts[task_set] <= max_count
                is_certain |= all(pool.workers[running.worker_id].slow_until > now for running in attempts)
                is_tail = len(task_set.tasks) - len(task_set.manifests) <= _TAIL_SHARE * len(task_set.tasks)
                is_certain |= is_tail and seconds >= _MIN_TAIL_SECONDS
                stragglers.append(Straggler(task, task.attempts, has_single_attempt and is_overdue, is_certain))
    return sorted(stragglers, key=lambda item: (not item.is_urgent, -project_duration(item.attempts[0], now)))


def has_duplicate_budget(task_set: TaskSet, pool: WorkerPool) -> bool:
    share = SPARE_DUPLICATE_SHARE if has_spare_slots(task_set, pool) else _DUPLICATE_SHARE
    return task_set.statistics.duplicate_count < max(_MIN_DUPLICATE_COUNT, len(task_set.tasks) * share)


def would_block(job_id: str, task: TaskState, pool: WorkerPool, now: float, *, is_rewrite: bool = False) -> bool:
    """Whether another attempt of the task would probably wait for the same storage as those that occupy slots now.

    A rewrite has a budget, so it need not wait for a duplicate whose mount froze before it reached the task's files.
    """
    attempts = [
        running
        for running in pool.attempt_index.list_attempts(job_id, task)
        if not pool.workers[running.worker_id].is_unresponsive
    ]
    if is_rewrite:
        attempts[1:] = [
            running
            for running in attempts[1:]
            if running.progress or running.blocked_paths or not pool.workers[running.worker_id].has_only_slow_writes
        ]
    if not attempts:
        return False
    seconds = now - attempts[-1].started_at
    if any(map(pool.attempt_index.is_waiting_for_server, attempts)):
        return seconds < _BLOCKED_RETRY_SECONDS * len(attempts)
    return seconds < _NO_PROGRESS_SECONDS * (2.0 ** (len(attempts) - 1) - 1)


def _measure_rate(task_set: TaskSet) -> tuple[float, float]:
    """Return the seconds per byte, and the shortest duration, which stands for a task's fixed cost.

    The rate is the median over bytes, not over tasks, because a tiny task's rate shows only its fixed cost.
    """
    timings = task_set.statistics.timings
    rates = sorted((seconds / max(size_bytes, 1), size_bytes) for size_bytes, seconds in timings)
    offsets = list(itertools.accumulate(size_bytes for _, size_bytes in rates))
    return rates[bisect.bisect_left(offsets, offsets[-1] / 2)][0], min(seconds for _, seconds in timings)


def is_on_slow_worker(loser: RunningAttempt, winner: RunningAttempt, share: float, now: float) -> bool:
    """share is the part of the task that winner has committed. A wait in fsync is not the worker's fault."""
    seconds = loser.progressed_at - loser.started_at if loser.is_syncing else project_duration(loser, now)
    return share * seconds > _SLOW_WORKER_FACTOR * (now - winner.started_at)


def _is_slow(running: RunningAttempt, expected_seconds: float, now: float) -> bool:
    elapsed_seconds = now - running.started_at
    if elapsed_seconds > _OVERDUE_FACTOR * expected_seconds:
        return True
    if running.reported_at - running.started_at < expected_seconds:
        return False  # An attempt waits for opens and its first read, so its early progress projects far too long.
    return project_duration(running, now) - elapsed_seconds > _MIN_GAIN_FACTOR * expected_seconds


def project_duration(running: RunningAttempt, now: float) -> float:
    """At least the time that has already passed."""
    projected_seconds = (running.reported_at - running.started_at) / running.progress if running.progress > 0 else 0.0
    return max(projected_seconds, now - running.started_at)
