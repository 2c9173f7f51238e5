"""Repeats the tasks that wait for their writes, because a new file is placed on other storage servers.

The set ends with its slowest task, so one duplicate for each gains nothing: some land on a slow server again. And on
saturated storage every duplicate only adds load. So a few probe the storage, and each clear win permits several more
(journal/slow-writes.md).
"""

import math
import statistics

from partita.scheduler.dispatch.workers import WorkerPool
from partita.scheduler.graph.task_set import RunningAttempt, TaskSet, TaskState

_MAX_ATTEMPT_COUNT = 8
_MAX_UNFINISHED_SHARE = 0.5
"""Of one wave of tasks. With more, most servers are still busy."""
_PROBE_SHARE = 0.01
"""Of a wave or of the idle slots: the duplicates that need no earlier win, for each doubling of a task's duration."""
_STALLED_TAIL_SHARE = 0.25
"""Of a wave. If the commits have nearly stopped with no more tasks unfinished, each may have a duplicate at once."""
_RATE_SAMPLE_SHARE = 1 / 8
"""The rate of commits is measured over as many as this share of the unfinished tasks."""
_MIN_SATURATING_WAVE_SIZE = 128
"""The tasks of such a wave mostly wait for each other's writes, which a duplicate in its tail no longer does."""
_UNSATURATED_CPU_FACTOR = 2.0
"""That duplicate takes about this multiple of a task's CPU time (journal/durable-scale.md)."""
_BLOCKED_BUDGET_SECONDS = 60.0
"""Duplicates that are blocked too are never refunded, so the budget grows with each doubling beyond this duration."""
_OVERDUE_FACTOR = 1.5
_CLEAR_WIN_FACTOR = 2.0
_CLEAR_WIN_REFUND = 4
_SPARE_SLOTS_PER_TASK = 1.5
_MIN_SPARE_SLOT_COUNT = 128
SPARE_DUPLICATE_SHARE = 1 / 8
"""Of a set that has_spare_slots: the duplicates that need no earlier win."""


def has_spare_slots(task_set: TaskSet, pool: WorkerPool) -> bool:
    """Whether the set is so small beside the idle slots that its duplicates hardly load the cluster or its storage."""
    return pool.get_group(task_set).count_free_slots() >= max(
        _SPARE_SLOTS_PER_TASK * len(task_set.tasks), _MIN_SPARE_SLOT_COUNT
    )


def is_write_blocked(task: TaskState, pool: WorkerPool) -> bool:
    """Whether the storage probes of all its workers are overdue, and an attempt has not reached its fsync."""
    is_overdue = all(pool.workers[running.worker_id].has_only_slow_writes for running in task.attempts)
    return is_overdue and not all(running.is_syncing for running in task.attempts)


def is_write_overdue(task: TaskState, pool: WorkerPool, now: float, min_seconds: float) -> bool:
    """Whether all attempts wait for writes, a new one would probably end first, and the set's budget permits it."""
    task_set, first, latest = task.task_set, task.attempts[0], task.attempts[-1]
    is_blocked = is_write_blocked(task, pool)
    if not (is_blocked or all(item.is_syncing for item in task.attempts)) or task.attempt_count >= _MAX_ATTEMPT_COUNT:
        return False
    capacity = pool.get_group(task_set).get_capacity()
    wave_size = min(len(task_set.tasks), capacity.slot_count if capacity else 0)
    probe_count = max(_PROBE_SHARE * max(wave_size, pool.count_free_slots()), 1)
    if is_spare := has_spare_slots(task_set, pool):
        probe_count = max(probe_count, SPARE_DUPLICATE_SHARE * len(task_set.tasks))
    if is_blocked:  # The cause may be one worker's mount, so the budget covers the attempts of one worker.
        budget = max(probe_count, pool.workers[first.worker_id].slot_count)
        doubling_count = math.log2(max((now - first.started_at) / _BLOCKED_BUDGET_SECONDS, 1))
        return task_set.statistics.rewrite_count < budget * (1 + doubling_count)
    if (unfinished_count := len(task_set.tasks) - task_set.committed_count) > _MAX_UNFINISHED_SHARE * wave_size:
        return False
    totals, size_bytes = task_set.statistics, task.spec.size_bytes
    usual_seconds = max(totals.estimate_seconds(size_bytes) or 0.0, min_seconds)
    doubling_count = math.log2(max((now - _estimate_start(first, task_set, usual_seconds)) / usual_seconds, 1))
    is_tail = task.attempt_count == 1 and unfinished_count <= _STALLED_TAIL_SHARE * wave_size
    is_stalled = is_tail and _is_stalled(task_set, unfinished_count, wave_size, now)
    if not is_stalled and totals.rewrite_count >= probe_count * (1 + doubling_count):
        return False
    expected_seconds = usual_seconds
    if totals.rewrite_timings:  # They ran on storage as it is now.
        expected_seconds = statistics.median(
            seconds * max(size_bytes / max(size, 1), 1) for size, seconds in totals.rewrite_timings
        )
    # A new attempt must first repeat the work that preceded the fsync.
    min_wait_seconds = max((latest.progressed_at - latest.started_at) / (2 if is_spare else 1), min_seconds)
    known_at = now - pool.workers[latest.worker_id].measure_lag(now)
    elapsed_seconds = known_at - _estimate_start(latest, task_set, usual_seconds)
    is_late = elapsed_seconds > (1 if is_stalled or is_spare else _OVERDUE_FACTOR) * expected_seconds
    return is_late and known_at - latest.progressed_at >= min_wait_seconds


def _estimate_start(running: RunningAttempt, task_set: TaskSet, usual_seconds: float) -> float:
    """An adopted attempt counts as having run for usual_seconds at its adoption, or since the start of its set."""
    if not running.is_adopted:
        return running.started_at
    return max(running.started_at - usual_seconds, min(task_set.statistics.started_at or math.inf, running.started_at))


def _is_stalled(task_set: TaskSet, unfinished_count: int, wave_size: int, now: float) -> bool:
    """Whether, at the recent rate of commits, the unfinished tasks would need longer than a new attempt."""
    commit_times, metrics = task_set.statistics.commit_times, task_set.statistics.metrics
    total_seconds = metrics.wall_seconds
    if wave_size >= _MIN_SATURATING_WAVE_SIZE and metrics.cpu_seconds:
        total_seconds = min(total_seconds, _UNSATURATED_CPU_FACTOR * metrics.cpu_seconds)
    mean_seconds = total_seconds / max(task_set.committed_count, 1)
    count = min(math.ceil(unfinished_count * _RATE_SAMPLE_SHARE), len(commit_times))
    return count > 0 and now - commit_times[-count] > mean_seconds * count / unfinished_count


def record_rewrite_outcome(task: TaskState, winner: RunningAttempt, now: float) -> None:
    """Call it before the task's attempts are detached. A duplicate that loses is never refunded."""
    first, totals = task.attempts[0], task.task_set.statistics
    if winner.is_rewrite and winner is not first:
        seconds = now - winner.started_at
        is_clear = now - first.progressed_at >= _CLEAR_WIN_FACTOR * seconds
        totals.rewrite_count -= _CLEAR_WIN_REFUND if is_clear else 1
        totals.rewrite_timings.append((task.spec.size_bytes, seconds))
