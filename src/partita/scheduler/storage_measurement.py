"""Derives the prices of a stage's layout from how long the job's earlier tasks waited (journal/open-price.md)."""

import math
from collections.abc import Sequence
from dataclasses import replace

import msgspec

from partita.model.plan import ScanInput
from partita.model.task import TaskMetrics
from partita.scheduler.config import TASK_COST_LOOKUP_COUNT, SchedulerConfig
from partita.scheduler.graph.graph import JobGraph
from partita.scheduler.graph.task_set import TaskSet
from partita.scheduler.sizing.pricing import Capacity
from partita.scheduler.sizing.stage_planner import StagePlanner

_NOMINAL = SchedulerConfig()
_NOMINAL_STAGE_SECONDS = _NOMINAL.min_merge_open_count / _NOMINAL.opens_per_second
_MAX_STAGE_SECONDS = 5.0
_SLOWEST_TASK_FACTOR = 4
_COMMITS_PER_STAGE = 3 * _SLOWEST_TASK_FACTOR
"""A stage commits its layout, then each task a file and a manifest. It ends with its slowest task."""
_MAX_LOOKUPS_PER_COMMIT = 100
"""A longer time was spent waiting for the driver, in a backlog that does not last."""
_SNAPSHOT_THREAD_COUNT = 32
_LOOKUPS_PER_SNAPSHOT_FILE = 8
_OPENS_PER_FIRST_OPEN = 2
"""The readers of an exchange share workers. More than two often do, but groups share none."""
_MIN_MEASURED_FILE_COUNT = 1000
"""Fewer files form no queue at a server, however long one of them takes."""


def apply_measured_task_cost(planner: StagePlanner, graph: JobGraph) -> StagePlanner:
    """The driver's one lookup time only bounds tail_task_bytes, because it varies twofold between its starts."""
    config = planner.config
    if not (config.is_storage_remote and config.lookup_seconds):
        return planner
    task_seconds = _measure_stage_seconds(graph, config) / _SLOWEST_TASK_FACTOR
    share = min(task_seconds / (TASK_COST_LOOKUP_COUNT * config.lookup_seconds), 1)
    tail_task_bytes = math.ceil(config.tail_task_bytes * share)
    return replace(planner, config=msgspec.structs.replace(config, tail_task_bytes=tail_task_bytes))


def apply_measured_storage(planner: StagePlanner, graph: JobGraph, has_functions: bool) -> StagePlanner:
    """Only a network mount changes the rate of opens and the latency of a stage.

    If the stage has_functions, its bytes do not tell how long a task takes, so its last tasks stay small.
    """
    config, capacity, stage_seconds = planner.config, planner.capacity, _NOMINAL_STAGE_SECONDS
    if config.is_storage_remote:
        stage_seconds = _measure_stage_seconds(graph, config)
        config = _limit_open_rate(config, _measure_open_rate(graph, capacity, config))
        if not has_functions:
            added_open_seconds = 1 / config.opens_per_second - 1 / planner.config.opens_per_second
            config = _grow_tail_tasks(config, capacity.slot_count, added_open_seconds)
    scan_metrics = [
        task_set.statistics.metrics
        for task_set, stage in zip(graph.stage_sets, graph.plan.stages, strict=True)
        if not stage.function_names and [type(item) for item in stage.inputs] == [ScanInput]
    ]  # A Python function may wait for other services than storage.
    # A short scan's wait for changes varies between equal jobs, and says nothing about bandwidth.
    file_seconds = _MAX_STAGE_SECONDS if config.changes_per_second else stage_seconds * config.is_storage_remote
    capacity = capacity._replace(
        wait_seconds_per_byte=measure_wait_seconds_per_byte(scan_metrics, file_seconds),
        stage_latency_factor=stage_seconds / _NOMINAL_STAGE_SECONDS,
    )
    return replace(planner, capacity=capacity, config=config)


def _list_measuring_sets(graph: JobGraph) -> list[TaskSet]:
    return [
        item
        for item in graph.input_snapshot_sets
        if not (item.statistics.metrics.object_request_count or graph.plan.sources[item.plan_index].is_replaced_table)
    ]


def _limit_open_rate(config: SchedulerConfig, opens_per_second: float) -> SchedulerConfig:
    """min_merge_open_count stands for a duration, so it falls with the rate."""
    share = min(opens_per_second / config.opens_per_second, 1)
    return msgspec.structs.replace(
        config,
        opens_per_second=math.ceil(config.opens_per_second * share),
        min_merge_open_count=math.ceil(config.min_merge_open_count * share),
    )


def _grow_tail_tasks(config: SchedulerConfig, slot_count: int, added_open_seconds: float) -> SchedulerConfig:
    """A wave must compute for as long as a slow server delays its tasks (journal/exchange-on-machines.md)."""
    wave_seconds = slot_count * config.task_cost_open_count * added_open_seconds
    wave_bytes = round(wave_seconds * config.key_bytes_per_second)
    tail_task_bytes = max(config.tail_task_bytes, wave_bytes)
    max_task_bytes = max(config.max_task_bytes, min(2 * wave_bytes, config.max_grown_task_bytes))
    return msgspec.structs.replace(config, tail_task_bytes=tail_task_bytes, max_task_bytes=max_task_bytes)


def _measure_open_rate(graph: JobGraph, capacity: Capacity, config: SchedulerConfig) -> float:
    """Snapshot tasks open all input files at once. What they wait beyond their round trips, they wait in a queue.

    file_count includes the files of unfinished tasks, which were in the same queue. Those can only raise the result.
    """
    if config.changes_per_second is not None:  # opens_per_second is the job's share of the nominal rate.
        rate = config.changes_per_second * min(capacity.group_slot_count, _OPENS_PER_FIRST_OPEN)
        return rate * config.opens_per_second / _NOMINAL.opens_per_second
    task_sets = _list_measuring_sets(graph)
    file_count = sum(graph.plan.sources[item.plan_index].file_count for item in task_sets)
    if file_count < _MIN_MEASURED_FILE_COUNT:
        return math.inf
    task_count = sum(item.committed_count for item in task_sets)
    round_trip_count = (file_count / _SNAPSHOT_THREAD_COUNT + task_count) * _LOOKUPS_PER_SNAPSHOT_FILE
    wait_seconds = sum(_get_wait_seconds(item.statistics.metrics) for item in task_sets)
    queue_seconds = (wait_seconds - round_trip_count * config.lookup_seconds) / max(
        min(task_count, capacity.slot_count), 1
    )
    return file_count / queue_seconds if queue_seconds > 0 else math.inf


def measure_wait_seconds_per_byte(scan_metrics: Sequence[TaskMetrics], file_seconds: float) -> float:
    """Only scans measure bandwidth, and only by their waits beyond file_seconds for each file that they write."""
    seconds = sum(_get_wait_seconds(item) - item.files_created * file_seconds for item in scan_metrics)
    size_bytes = sum(item.input_bytes + item.shuffle_write_bytes for item in scan_metrics)
    return max(seconds, 0) / size_bytes if size_bytes else 0.0


def _measure_stage_seconds(graph: JobGraph, config: SchedulerConfig) -> float:
    """An attempt's time outside its task is its dispatch and commit."""
    if config.changes_per_second is not None:  # The commits have waited behind the snapshot's own opens.
        return _NOMINAL_STAGE_SECONDS
    task_sets, lookup_seconds = _list_measuring_sets(graph), config.lookup_seconds
    commit_seconds = sorted(
        seconds - task_seconds
        for item in task_sets
        for (_, seconds), (_, task_seconds) in zip(
            item.statistics.timings, item.statistics.worker_timings, strict=False
        )
    )
    quartile_seconds = commit_seconds[len(commit_seconds) // 4] if commit_seconds else 0
    stage_seconds = _COMMITS_PER_STAGE * min(quartile_seconds, _MAX_LOOKUPS_PER_COMMIT * lookup_seconds)
    return min(max(stage_seconds, _NOMINAL_STAGE_SECONDS), _MAX_STAGE_SECONDS)


def _get_wait_seconds(metrics: TaskMetrics) -> float:
    return metrics.wall_seconds - metrics.cpu_seconds - metrics.core_wait_seconds
