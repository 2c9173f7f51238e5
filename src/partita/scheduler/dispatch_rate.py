"""Sizes a stage's tasks so that one driver can dispatch them as fast as the slots run them (journal/dispatch.md)."""

import math
from dataclasses import replace

import msgspec

from partita.scheduler.sizing.stage_planner import StagePlanner

_START_SECONDS = 0.00025
_RESULT_SECONDS = 0.00075
"""The driver's time for each task, with its share of the heartbeats."""
_SMALL_CLUSTER_SLOT_COUNT = 256
"""These slots run about 2,000 tasks of SchedulerConfig.tail_task_bytes a second, which a driver sustains briefly."""
_SATURATING_SLOT_COUNT = 32_000
"""With tasks of SchedulerConfig.max_grown_task_bytes, these slots take all of one scheduler's time."""
_MAX_GROWTH_FACTOR = 2
"""Larger tasks would approach SchedulerConfig.max_task_seconds, from which they are split."""
_SHARE_MARGIN = 1.5
"""A stage can use more than its job's share while other jobs wait between stages."""


def fit_to_dispatch_rate(
    planner: StagePlanner, total_bytes: float, competing_job_count: float, scheduler_share: float = 1
) -> StagePlanner:
    """Returns a planner for a stage of total_bytes, whose job is one of competing_job_count equal ones.

    The job's scheduler has scheduler_share of those jobs.
    """
    config, slot_count = planner.config, planner.capacity.slot_count
    if slot_count <= _SMALL_CLUSTER_SLOT_COUNT:
        return planner
    share = min(_SHARE_MARGIN / competing_job_count, 1)
    # A larger wave takes longer to start than one of its tasks runs. Other jobs start and finish tasks meanwhile.
    start_seconds = _START_SECONDS + (competing_job_count * scheduler_share - 1) * (_START_SECONDS + _RESULT_SECONDS)
    wave_size = math.sqrt(total_bytes / config.key_bytes_per_second / start_seconds)
    # Several schedulers permit shorter tasks, but each task also costs a file (journal/scheduler-processes.md).
    tail_bytes = int(config.tail_task_bytes * slot_count * math.cbrt(scheduler_share)) // _SMALL_CLUSTER_SLOT_COUNT
    growth_factor = min(max(slot_count * scheduler_share / _SATURATING_SLOT_COUNT, 1), _MAX_GROWTH_FACTOR)
    tail_bytes = max(config.tail_task_bytes, int(growth_factor * min(tail_bytes, config.max_grown_task_bytes // 2)))
    config = msgspec.structs.replace(
        config,
        tail_task_bytes=tail_bytes,
        max_task_bytes=max(config.max_task_bytes, 2 * tail_bytes),
        max_grown_task_bytes=int(growth_factor * config.max_grown_task_bytes),
        opens_per_second=math.ceil(config.opens_per_second * share),
    )
    capacity = planner.capacity._replace(
        slot_count=max(math.ceil(slot_count * share), planner.capacity.group_slot_count),
        max_wave_size=math.ceil(max(wave_size, _SMALL_CLUSTER_SLOT_COUNT * share)),
    )
    return replace(planner, capacity=capacity, config=config)
