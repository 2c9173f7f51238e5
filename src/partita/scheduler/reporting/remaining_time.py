"""Estimates the remaining time from the durations of recent tasks (journal/web-ui.md)."""

from collections.abc import Collection

from partita.model.plan import ExchangeInput, Plan
from partita.scheduler.graph.task_set import SetStatistics, TaskSet
from partita.scheduler.run import JobRun

_MIN_OVERDUE_SECONDS = 15.0
_OVERDUE_DURATION_FACTOR = 3


def estimate_stage_seconds(statistics: SetStatistics, now: float) -> float | None:
    seconds_per_byte = _compute_seconds_per_byte(statistics.timings)
    if seconds_per_byte is None or not statistics.running_task_count or _is_overdue(statistics, now):
        return None
    return _estimate_task_seconds(statistics, seconds_per_byte, now) / statistics.running_task_count


def estimate_slot_seconds(run: JobRun, now: float) -> float | None:
    """A stage without a finished task gets the rate of the measured stage with the most bytes."""
    task_sets = _list_working_sets(run)
    measured = [task_set.statistics for task_set in task_sets if task_set.statistics.timings]
    largest = max(measured, key=lambda statistics: statistics.total_bytes, default=SetStatistics())
    default_rate = _compute_seconds_per_byte(largest.timings)
    if default_rate is None or any(_is_overdue(statistics, now) for statistics in measured):
        return None
    task_seconds = 0.0
    for task_set in task_sets:
        if task_set.tasks:
            rate = _compute_seconds_per_byte(task_set.statistics.timings) or default_rate
            task_seconds += _estimate_task_seconds(task_set.statistics, rate, now)
        else:
            task_seconds += default_rate * _estimate_stage_bytes(task_set, run.graph.plan)
    return task_seconds


def estimate_job_seconds(run: JobRun, now: float) -> float | None:
    if (task_seconds := estimate_slot_seconds(run, now)) is None:
        return None
    task_sets = _list_working_sets(run)
    # At the end of a stage few tasks run, but the next stage can use the free slots too.
    running_count = sum(task_set.statistics.running_task_count for task_set in task_sets)
    has_later_stage = any(not task_set.tasks for task_set in task_sets)
    return task_seconds / max(1, running_count + (run.count_free_slots() if has_later_stage else 0))


def _list_working_sets(run: JobRun) -> list[TaskSet]:
    return [item for item in run.graph.task_sets if item.kind == "query" or (item.tasks and item.kind != "snapshot")]


def _compute_seconds_per_byte(timings: Collection[tuple[int, float]]) -> float | None:
    total_bytes = sum(size_bytes for size_bytes, _ in timings)
    return sum(seconds for _, seconds in timings) / total_bytes if total_bytes else None


def _estimate_task_seconds(statistics: SetStatistics, seconds_per_byte: float, now: float) -> float:
    """The running tasks are credited with the time since the stage's latest commit."""
    total_seconds = seconds_per_byte * (statistics.total_bytes - statistics.committed_bytes)
    elapsed_seconds = statistics.running_task_count * (now - (statistics.finished_at or statistics.started_at or now))
    return max(total_seconds - elapsed_seconds, total_seconds / 4)


def _is_overdue(statistics: SetStatistics, now: float) -> bool:
    """No running task has committed for far longer than recent tasks took, so their rate no longer applies."""
    longest_seconds = max(seconds for _, seconds in statistics.timings)
    timeout_seconds = max(_MIN_OVERDUE_SECONDS, _OVERDUE_DURATION_FACTOR * longest_seconds)
    return statistics.running_task_count > 0 and now - (statistics.finished_at or now) > timeout_seconds


def _estimate_stage_bytes(task_set: TaskSet, plan: Plan) -> float:
    total_bytes = 0.0
    for declaration in plan.stages[task_set.plan_index].inputs:
        if isinstance(declaration, ExchangeInput):
            total_bytes += plan.exchanges[declaration.exchange_index].estimated_bytes
        else:
            source = plan.sources[declaration.source_index]
            total_bytes += source.estimated_row_count * source.estimate_row_width(declaration.column_names)
    return total_bytes
