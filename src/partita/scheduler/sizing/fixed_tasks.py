"""Makes the tasks of a sharded job independent of the workers, because ties and rounding follow task boundaries."""

import math
from dataclasses import replace

import msgspec

from partita.model.plan import Plan, ShardedSink
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph.results import ResolvedSet
from partita.scheduler.sizing.stage_planner import Capacity, StagePlanner

_MIN_NOMINAL_SLOT_COUNT = 32
_NOMINAL_TASK_MEMORY_BYTES = 1 << 30


def has_fixed_tasks(plan: Plan, stage_index: int) -> bool:
    """Whether this or a later stage may combine rows for shards. The stage that writes them sorts by a total order."""
    stages = plan.stages[stage_index:] if isinstance(plan.sink, ShardedSink) else ()
    return any(not (stage.is_row_wise or stage.writes_output) for stage in stages)


def apply_nominal_capacity(planner: StagePlanner, stage_set: ResolvedSet) -> StagePlanner:
    """For a stage with fixed tasks, replaces the cluster's slots, memory and storage latency by nominal values."""
    if stage_set.kind != "query" or not has_fixed_tasks(planner.plan, stage_set.plan_index):
        return planner
    total_bytes = sum(profile.total_bytes for profile in stage_set.profiles.values())
    slot_count = max(math.isqrt(int(total_bytes / planner.config.min_task_bytes)), _MIN_NOMINAL_SLOT_COUNT)
    tail_task_bytes = min(planner.config.tail_task_bytes, SchedulerConfig().tail_task_bytes)
    config = msgspec.structs.replace(planner.config, tail_task_bytes=tail_task_bytes)
    return replace(planner, capacity=Capacity(slot_count, _NOMINAL_TASK_MEMORY_BYTES), config=config)
