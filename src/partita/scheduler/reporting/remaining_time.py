"""Estimates the remaining time from the durations of recent tasks (journal/web-ui.md)."""

from collections.abc import Collection
from itertools import islice

from partita.model.plan import ExchangeInput, FetchInput, Plan, ScanInput
from partita.scheduler.graph.task_set import SetStatistics, TaskSet
from partita.scheduler.run import JobRun

_MIN_OVERDUE_SECONDS = 15.0
_OVERDUE_DURATION_FACTOR = 3
_COST_PER_ROW = 500
_COST_PER_WRITTEN_BYTE = 1.7
"""The unit of both costs is the time to read one decoded byte."""
_MIN_EXCHANGE_ROW_BYTES = 32
_MAX_FAST_ZSTD_LEVEL = 3
_MAX_PROJECTED_TASK_COUNT = 64
_MIN_PROJECTED_PROGRESS = 0.1


def estimate_stage_seconds(statistics: SetStatistics, now: float) -> float | None:
    seconds_per_byte = _compute_seconds_per_byte(statistics.timings)
    if seconds_per_byte is None or not statistics.running_task_count or _is_overdue(statistics, now):
        return None
    return _estimate_task_seconds(statistics, seconds_per_byte, now) / statistics.running_task_count


def estimate_slot_seconds(run: JobRun, now: float) -> float | None:
    """For the division of slots. A stage without a finished task gets the rate of the largest measured stage."""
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
    """For users. A stage without timings takes its modeled cost, at the speed of the stages that have some."""
    task_sets, plan = _list_working_sets(run), run.graph.plan
    task_seconds = unmeasured_cost = measured_cost = measured_seconds = 0.0
    for task_set in task_sets:
        statistics = task_set.statistics
        if statistics.timings and _is_overdue(statistics, now):
            return None
        if (rate := _compute_seconds_per_byte(statistics.timings or _project_timings(task_set, run))) is not None:
            task_seconds += _estimate_task_seconds(statistics, rate, now)
            if task_set.kind == "query" and _has_cost_model(task_set, plan):
                measured_seconds += rate * statistics.total_bytes
                measured_cost += _estimate_stage_cost(task_set, plan)
        elif task_set.kind == "query" and task_set.has_unfinished_tasks:
            if not _has_cost_model(task_set, plan):
                return None
            unmeasured_cost += _estimate_stage_cost(task_set, plan)
    if unmeasured_cost and not measured_cost:
        return None
    task_seconds += unmeasured_cost and unmeasured_cost * measured_seconds / measured_cost
    # At the end of a stage few tasks run, but the next stage can use the free slots too.
    running_count = sum(task_set.statistics.running_task_count for task_set in task_sets)
    has_later_stage = any(not task_set.tasks for task_set in task_sets)
    return task_seconds / max(1, running_count + (run.count_free_slots() if has_later_stage else 0))


def _project_timings(task_set: TaskSet, run: JobRun) -> list[tuple[int, float]]:
    """The size and the expected duration of some running tasks, from the progress that they have reported."""
    return [
        (task.spec.size_bytes, (running.reported_at - running.started_at) / running.progress)
        for task in islice(run.running_tasks.values(), _MAX_PROJECTED_TASK_COUNT)
        for running in task.attempts
        if task.task_set is task_set and running.progress >= _MIN_PROJECTED_PROGRESS and not running.is_adopted
    ]


def _has_cost_model(task_set: TaskSet, plan: Plan) -> bool:
    """False for a stage that reads an unknown part of its source, calls a Python function or uses a slow codec."""
    stage = plan.stages[task_set.plan_index]
    has_partial_input = any(
        (isinstance(item, FetchInput) and item.is_sparse)
        or (isinstance(item, ScanInput) and plan.sources[item.source_index].row_group_sample)
        for item in stage.inputs
    )
    has_slow_codec = stage.writes_output and any(
        sink.options.compression in ("gzip", "brotli") or (sink.options.compression_level or 0) > _MAX_FAST_ZSTD_LEVEL
        for sink in plan.sink.outputs
    )
    return not (has_partial_input or has_slow_codec or any(function.name in stage.sql for function in plan.functions))


def _estimate_stage_cost(task_set: TaskSet, plan: Plan) -> float:
    stage, input_bytes = plan.stages[task_set.plan_index], max(1.0, _estimate_stage_bytes(task_set, plan))
    max_row_count = max((source.estimated_row_count for source in plan.sources), default=0)
    row_count = sum(
        min(max_row_count, plan.exchanges[item.exchange_index].estimated_bytes // _MIN_EXCHANGE_ROW_BYTES)
        if isinstance(item, ExchangeInput)
        else plan.sources[item.source_index].estimated_row_count
        for item in stage.inputs
    )
    index = stage.output_exchange_index
    written_bytes = input_bytes if index is None else plan.exchanges[index].estimated_bytes
    cost = input_bytes + _COST_PER_ROW * row_count + _COST_PER_WRITTEN_BYTE * written_bytes
    return cost * (task_set.statistics.total_bytes or input_bytes) / input_bytes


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
