"""Chooses task sizes, and cuts the routing keys into ranges of those sizes."""

import math
from collections.abc import Iterable

import numpy as np

from partita.model import thresholds
from partita.model.plan import ROUTING_KEY_COUNT, KeyRange
from partita.model.table import TableOutput
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph.layout import TaskSpec
from partita.scheduler.sizing.profile import Keys, SizeProfile

_TAIL_TASKS_PER_SLOT_SHARE = 32
"""The last tasks are 1/32 to 1/16 of a slot's share of the stage, which bounds the idle time at its end."""
LAST_WAVE_SHARE = 1 / 3
_TASK_BYTES_PER_REPEATED_BYTE = 8
_DECODED_BYTES_PER_STORED_BYTE = 2


def choose_task_sizes(
    total_bytes: float, slot_count: int, max_bytes: float, config: SchedulerConfig, repeated_bytes: float = 0
) -> list[float]:
    """Return decreasing sizes that sum to total_bytes. Each wave of slot_count tasks takes half of the remainder.

    Every task also reads repeated_bytes, whatever its size.
    """
    if total_bytes < slot_count * config.min_task_bytes:
        task_count = max(int(total_bytes // config.min_task_bytes), 1)
        return [total_bytes / task_count] * task_count
    remaining_bytes = total_bytes / slot_count
    min_bytes = max(config.tail_task_bytes, _TASK_BYTES_PER_REPEATED_BYTE * repeated_bytes)
    tail_bytes = min(max(remaining_bytes / _TAIL_TASKS_PER_SLOT_SHARE, min_bytes), max_bytes / 2)
    sizes: list[float] = []
    while remaining_bytes >= 2 * tail_bytes:
        size_bytes = min(remaining_bytes / 2, max_bytes)
        sizes += [size_bytes] * slot_count
        remaining_bytes -= size_bytes
    return sizes + [remaining_bytes] * slot_count


def limit_wave_size(total_bytes: float, slot_count: int, config: SchedulerConfig) -> int:
    """Halve slot_count while half as many tasks still wait longer for their own files than they compute."""
    max_count = _compute_break_even_task_count(total_bytes, config.task_cost_open_count // 2, config)
    return slot_count >> max(int(math.log2(slot_count / max(max_count, 1))), 0)


def grow_task_limit(max_bytes: float, total_bytes: float, max_task_count: int, config: SchedulerConfig) -> float:
    grown_bytes = min(total_bytes / max_task_count, config.max_grown_task_bytes)
    return max(max_bytes, grown_bytes, config.min_task_bytes)


def limit_reader_count(
    sizes: list[float], file_count: int, slot_count: int, max_bytes: float, config: SchedulerConfig
) -> list[float]:
    """Each task opens file_count files. Return fewer tasks if their opens take longer than their computation."""
    total_bytes = sum(sizes)
    best_count = _compute_break_even_task_count(total_bytes, file_count, config)
    min_count = max(total_bytes / max_bytes, config.min_merge_open_count / max(file_count, 1))
    if max(best_count, min_count) > slot_count:
        wave_count = max(round(best_count / slot_count), math.ceil(min_count / slot_count))
        return limit_wave_count(sizes, slot_count, wave_count, max_bytes)
    return reduce_task_count(sizes, math.ceil(max(best_count, min_count, 1)))


def limit_producer_count(sizes: list[float], slot_count: int, max_bytes: float, config: SchedulerConfig) -> list[float]:
    """Every reader opens each task's file. Return fewer tasks if there are many that are small."""
    min_bytes = min(config.tail_task_bytes / 2, max_bytes / 2, thresholds.SMALL_PRODUCER_BYTES)
    task_count = sum(sizes) / min_bytes
    if task_count > config.max_stage_task_count:
        wave_count = math.ceil(max(config.max_stage_task_count, sum(sizes) / max_bytes) / slot_count)
        return limit_wave_count(sizes, slot_count, wave_count, max_bytes)
    return reduce_task_count(sizes, max(math.isqrt(config.min_merge_open_count), math.ceil(task_count), 1))


def limit_retained_scan_count(
    sizes: list[float], slot_count: int, max_bytes: float, config: SchedulerConfig
) -> list[float]:
    """The consumers of a few new files are sized by the retained runs, so every slot may open each task's file."""
    cheap_count = max(config.min_merge_open_count // (2 * slot_count), int(2 * sum(sizes) / config.tail_task_bytes))
    if config.is_storage_remote:  # tail_task_bytes grows with the latency, which idle slots do not shorten.
        cheap_count = max(cheap_count, int(_compute_break_even_task_count(2 * sum(sizes), slot_count, config)))
    task_count = max(min(cheap_count, config.max_retained_scan_task_count), math.ceil(sum(sizes) / max_bytes), 1)
    return reduce_task_count(sizes, task_count + (-task_count % slot_count if task_count > slot_count else 0))


def limit_refresh_task_count(
    sizes: list[float], file_count: int, slot_count: int, table: TableOutput, config: SchedulerConfig
) -> list[float]:
    """Each task opens file_count files, and leaves one in the table, which burdens every later refresh."""
    total_bytes = sum(sizes)
    full_count = total_bytes / (_DECODED_BYTES_PER_STORED_BYTE * table.file_size_bytes)
    best_count = min(
        total_bytes / config.min_refresh_task_bytes, _compute_break_even_task_count(total_bytes, file_count, config)
    )
    return reduce_task_count(sizes, math.ceil(max(full_count, min(best_count, slot_count), 1)))


def _compute_break_even_task_count(total_bytes: float, file_count: int, config: SchedulerConfig) -> float:
    """Return the task count at which all opens take as long as one task's computation."""
    return math.sqrt(total_bytes / config.key_bytes_per_second * config.opens_per_second / max(file_count, 1))


def limit_wave_count(sizes: list[float], slot_count: int, wave_count: int, max_bytes: float) -> list[float]:
    if len(sizes) <= wave_count * slot_count:
        return sizes
    wave_sizes = list_wave_sizes(sum(sizes), slot_count, wave_count)
    return wave_sizes if wave_sizes[0] <= max_bytes else reduce_task_count(sizes, len(wave_sizes))


def list_wave_sizes(total_bytes: float, slot_count: int, wave_count: int) -> list[float]:
    """The tasks of the last wave are shorter, and fill the slots that finish first."""
    size_bytes = total_bytes / slot_count / (wave_count - 1 + LAST_WAVE_SHARE)
    return [size_bytes] * slot_count * (wave_count - 1) + [size_bytes * LAST_WAVE_SHARE] * slot_count


def reduce_task_count(sizes: list[float], task_count: int) -> list[float]:
    return sizes if len(sizes) <= task_count else [sum(sizes) / task_count] * task_count


def cut_by_sizes(profile: SizeProfile, sizes: Iterable[float]) -> Keys:
    return profile.find_keys(np.cumsum(list(sizes))[:-1])


def cut_evenly(profile: SizeProfile, key_range: KeyRange, piece_count: int) -> Keys:
    """The keys strictly inside key_range that cut it into piece_count pieces of equal size."""
    first_offset, last_offset = profile.get_bytes_below([key_range.start, key_range.end])
    keys = profile.find_keys(np.linspace(first_offset, last_offset, piece_count + 1)[1:-1])
    return keys[(keys > key_range.start) & (keys < key_range.end)]


def pack_row_groups(row_group_sizes: Iterable[int], task_size_bytes: int) -> Keys:
    """Give each task as many consecutive row groups as fit in task_size_bytes, and at least one."""
    cuts, task_bytes = [], 0
    for index, size_bytes in enumerate(row_group_sizes):
        task_bytes += size_bytes
        if index and task_bytes > task_size_bytes:
            cuts.append(index)
            task_bytes = size_bytes
    return np.array(cuts, np.int64)


def snap_cuts(profile: SizeProfile, cuts: Keys, boundaries: Keys, max_shift_bytes: float) -> Keys:
    """Move each cut to the nearest of the sorted boundaries, unless that moves more than max_shift_bytes."""
    offsets = profile.get_bytes_below(cuts)
    boundary_offsets = profile.get_bytes_below(boundaries)
    nearest = np.rint(np.interp(offsets, boundary_offsets, np.arange(len(boundaries)))).astype(np.int64)
    return np.where(np.abs(boundary_offsets[nearest] - offsets) <= max_shift_bytes, boundaries[nearest], cuts)


def build_task_specs(profile: SizeProfile, cuts: Keys, key_range: KeyRange | None = None) -> list[TaskSpec]:
    """Cover key_range, or all keys, with one task between adjacent cuts. An empty range joins its predecessor."""
    start, end = (key_range.start, key_range.end) if key_range else (0, ROUTING_KEY_COUNT)
    boundaries = np.unique(np.concatenate(([start, end], cuts[(cuts > start) & (cuts < end)])))
    starts = boundaries[:-1][profile.get_range_sizes(boundaries) >= 0.5]
    edges = [start, *starts[1:].tolist(), end]
    sizes = profile.get_range_sizes(edges).tolist()
    return [TaskSpec(KeyRange(edges[index], edges[index + 1]), math.ceil(size)) for index, size in enumerate(sizes)]
