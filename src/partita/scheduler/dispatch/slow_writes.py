"""Repeats the tasks that wait for their writes, because a new file is placed on other storage servers.

The set ends with its slowest task, so one duplicate for each gains nothing: some land on a slow server again. And on
saturated storage every duplicate only adds load. So a few probe the storage, and each clear win permits several more
(journal/slow-writes.md).
"""

import math
import statistics

from partita.scheduler.dispatch.workers import WorkerPool
from partita.scheduler.graph.task_set import RunningAttempt, TaskState

_MAX_ATTEMPT_COUNT = 8
_MAX_UNFINISHED_SHARE = 0.5
"""Of one wave of tasks. With more, most servers are still busy."""
_PROBE_SHARE = 0.01
"""Of a wave or of the idle slots: the duplicates that need no earlier win, for each doubling of a task's duration."""
_BLOCKED_BUDGET_SECONDS = 60.0
"""Duplicates that are blocked too are never refunded, so the budget grows with each doubling beyond this duration."""
_OVERDUE_FACTOR = 1.5
_CLEAR_WIN_FACTOR = 2.0
_CLEAR_WIN_REFUND = 4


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
    if is_blocked:  # The cause may be one worker's mount, so the budget covers the attempts of one worker.
        budget = max(probe_count, pool.workers[first.worker_id].slot_count)
        doubling_count = math.log2(max((now - first.started_at) / _BLOCKED_BUDGET_SECONDS, 1))
        return task_set.statistics.rewrite_count < budget * (1 + doubling_count)
    if len(task_set.tasks) - task_set.committed_count > _MAX_UNFINISHED_SHARE * wave_size:
        return False
    totals, size_bytes = task_set.statistics, task.spec.size_bytes
    usual_seconds = max(totals.estimate_seconds(size_bytes) or 0.0, min_seconds)
    doubling_count = math.log2(max((now - first.started_at) / usual_seconds, 1))
    if totals.rewrite_count >= probe_count * (1 + doubling_count):
        return False
    expected_seconds = usual_seconds
    if totals.rewrite_timings:  # They ran on storage as it is now.
        expected_seconds = statistics.median(
            seconds * max(size_bytes / max(size, 1), 1) for size, seconds in totals.rewrite_timings
        )
    # A new attempt must first repeat the work that preceded the fsync.
    min_wait_seconds = max(latest.progressed_at - latest.started_at, min_seconds)
    known_at = now - pool.workers[latest.worker_id].measure_lag(now)
    is_late = known_at - latest.started_at > _OVERDUE_FACTOR * expected_seconds
    return is_late and known_at - latest.progressed_at >= min_wait_seconds


def record_rewrite_outcome(task: TaskState, winner: RunningAttempt, now: float) -> None:
    """Call it before the task's attempts are detached. A duplicate that loses is never refunded."""
    first, totals = task.attempts[0], task.task_set.statistics
    if winner.is_rewrite and winner is not first:
        seconds = now - winner.started_at
        is_clear = now - first.progressed_at >= _CLEAR_WIN_FACTOR * seconds
        totals.rewrite_count -= _CLEAR_WIN_REFUND if is_clear else 1
        totals.rewrite_timings.append((task.spec.size_bytes, seconds))
