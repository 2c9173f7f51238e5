"""Sizes the tasks of Plan.has_fixed_tasks by their input alone."""

import math
from dataclasses import replace

import msgspec

from partita.model.memory import NOMINAL_TASK_MEMORY_BYTES
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph.results import ResolvedSet
from partita.scheduler.sizing.pricing import Capacity
from partita.scheduler.sizing.stage_planner import StagePlanner

_MIN_NOMINAL_SLOT_COUNT = 32


def apply_nominal_capacity(planner: StagePlanner, stage_set: ResolvedSet) -> StagePlanner:
    """Replaces the job's tuning options, and the cluster's slots, memory and measured storage, by nominal values."""
    total_bytes = sum(profile.total_bytes for profile in stage_set.profiles.values())
    slot_count = max(math.isqrt(int(total_bytes / planner.config.min_task_bytes)), _MIN_NOMINAL_SLOT_COUNT)
    tail_task_bytes = min(planner.config.tail_task_bytes, SchedulerConfig().tail_task_bytes)
    return replace(
        planner,
        settings=planner.settings.remove_tuning(),
        capacity=Capacity(slot_count, NOMINAL_TASK_MEMORY_BYTES),
        config=msgspec.structs.replace(
            planner.config,
            tail_task_bytes=tail_task_bytes,
            is_storage_remote=False,
            changes_per_second=None,
            min_bundled_task_count=None,
        ),
    )
