"""Prices an open by the bytes that the cluster would process while the metadata service handles it."""

import bisect
import itertools
import math
from collections.abc import Iterable
from typing import NamedTuple

from partita.scheduler.config import SchedulerConfig

_MAX_IDLE_SLOT_SHARE = 0.1
_MAX_BUNDLED_TASK_COUNT = 2048
"""The master announces each append to every mount that has opened the bundle."""
_BUNDLED_READS_PER_SECOND = 12_000
"""Each needs a lookup of a chunk at the master, which the readers on one worker share as they do first opens."""


class Capacity(NamedTuple):
    slot_count: int
    task_memory_bytes: int
    """The least of any worker."""
    group_slot_count: int = 1
    """The slots of a group. Nearly all slots are on workers that have at least as many."""
    max_wave_size: int = 1 << 30
    """The most tasks of a stage, other than groups, that the driver should start at once."""
    wait_seconds_per_byte: float = 0.0
    """How long a task waits for storage, per stored byte that it reads or writes."""
    stage_latency_factor: float = 1.0
    """The measured latency of a further stage, relative to the time of SchedulerConfig.min_merge_open_count opens."""


def choose_group_slot_count(worker_slot_counts: Iterable[int]) -> int:
    """The smaller workers run no group, and have at most _MAX_IDLE_SLOT_SHARE of the slots."""
    counts = sorted(worker_slot_counts)
    return counts[bisect.bisect_right(list(itertools.accumulate(counts)), _MAX_IDLE_SLOT_SHARE * sum(counts))]


def is_bundled(task_count: int, config: SchedulerConfig) -> bool:
    """Whether the task_count tasks of a stage, unless they are groups, append their exchange files to a bundle."""
    min_count = config.min_bundled_task_count
    return min_count is not None and min_count <= task_count <= _MAX_BUNDLED_TASK_COUNT


def compute_read_share(bundled_share: float, config: SchedulerConfig) -> float:
    """Return the mean cost, in opens, of reading from a file of an exchange. A bundle has bundled_share of them."""
    saved_share = 1 - min((config.changes_per_second or math.inf) / _BUNDLED_READS_PER_SECOND, 1)
    return 1 - bundled_share * saved_share


def compute_open_cost_bytes(capacity: Capacity, stored_share: float, config: SchedulerConfig) -> float:
    """Return decoded bytes of an exchange that stores stored_share of its decoded size."""
    seconds_per_byte = 1 / config.key_bytes_per_second + capacity.wait_seconds_per_byte * stored_share
    return max(capacity.slot_count / seconds_per_byte / config.opens_per_second, config.open_cost_bytes)
