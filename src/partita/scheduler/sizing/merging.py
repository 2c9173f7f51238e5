"""Decides whether and how to merge an exchange's files before a stage reads them.

P files read by C tasks cost P * C opens. A merge level cuts the keys into R ranges and the files into G parts, and
runs one task for each pair: P * R opens for the level and G * C for its readers, at the price of rewriting every byte.

A task that exceeds its memory reads its key range in sub-ranges, and for each of them decodes one block too many of
every file. That cost also grows with the number of files per task, so it is priced in opens too.

A level of groups has one task for each worker instead of each slot, so R * G is that much smaller.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from partita.model import thresholds
from partita.model.memory import divide_memory
from partita.model.plan import KeyRange
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph.indexes import RangeIndex
from partita.scheduler.graph.layout import TaskSpec, divide_task
from partita.scheduler.sizing import grouping
from partita.scheduler.sizing.pricing import Capacity, compute_open_cost_bytes, compute_read_share
from partita.scheduler.sizing.profile import SizeProfile
from partita.scheduler.sizing.sizing import grow_task_limit

_MAX_DEPTH = 3
_FEW_MERGE_TASK_COUNT = 512
_MIN_BUSY_SHARE = 0.75
"""A level's shape is rounded up, and should still fit the slots in one wave."""
_MERGE_GROUP_COST_FACTOR = 1.25
"""For the copy to local disk, and for the slots that wait for its end."""
_LEVEL_MARGIN_FACTOR = 3.6
"""That is the 3 s which StagePlanner requires before it gives a stage more tasks than can read directly."""
_OWN_OPEN_COST_SHARE = 0.5
"""Of open_cost_bytes. A task with 32 threads needs 4 ms for each file (journal/exchange-pricing.md)."""
_FILE_COST_SHARE = 1 / 8
"""Creating and deleting a file, relative to a task with one file and a manifest."""


class Reader(NamedTuple):
    """A task reads 1 / part_count of the files that overlap key_range."""

    key_range: KeyRange
    part_count: int


class LevelShape(NamedTuple):
    range_count: int
    part_count: int


class Levels(NamedTuple):
    cost: float
    """Of the levels and of their readers' opens, in opens."""
    shapes: tuple[LevelShape, ...]
    is_grouped: bool = False


class Step(NamedTuple):
    """One way to pass all rows through tasks that each write them again. Costs are in opens."""

    task_count: int
    is_grouped: bool
    file_count: int
    """The files that one task writes."""
    cost: float
    """Without that of the files that the tasks read."""
    weight: float
    """What the step costs for every file that one of its tasks reads."""


@dataclass(frozen=True)
class MergePlanner:
    """Plans the merges of one exchange."""

    total_bytes: float
    stored_bytes: float
    other_input_bytes: float
    """The readers' other inputs add sub-ranges, in each of which they read this input too."""
    capacity: Capacity
    config: SchedulerConfig
    bundled_share: float = 0
    """Of the exchange's files."""

    @cached_property
    def _open_cost_bytes(self) -> float:
        return compute_open_cost_bytes(self.capacity, self.stored_bytes / max(self.total_bytes, 1), self.config)

    @cached_property
    def stage_cost(self) -> float:
        """The latency of one more serial stage."""
        return self.config.min_merge_open_count * self.capacity.stage_latency_factor

    @cached_property
    def _level_margin(self) -> float:
        """What a stage must save by more tasks and their merges."""
        return _LEVEL_MARGIN_FACTOR * self.config.min_merge_open_count

    @cached_property
    def _min_file_weight(self) -> float:
        """However few tasks read a file, they wait as long for its open as the server needs for this many."""
        share = (
            self.config.is_storage_remote * _OWN_OPEN_COST_SHARE * self.config.open_cost_bytes / self._open_cost_bytes
        )
        return share * self.capacity.slot_count

    @cached_property
    def _busy_slot_count(self) -> int:
        slot_count = self.capacity.slot_count * _MIN_BUSY_SHARE
        return max(int(min(slot_count, self.total_bytes / self.config.min_task_bytes)), 1)

    @cached_property
    def group_steps(self) -> list[Step]:
        counts = grouping.iterate_group_counts(self.total_bytes, self.capacity, self.config)
        return [self.price_step(count, is_grouped=True) for count in counts]

    def price_step(self, task_count: int, is_grouped: bool = False, is_scan: bool = False) -> Step:
        """A scan reads and writes these bytes too. Its groups then pass them once more, through local disk."""
        config, file_count, slot_count, busy_count = self.config, 1, task_count, self._busy_slot_count
        cost = 2 * self.total_bytes / self._open_cost_bytes
        if is_scan:
            busy_count = self.capacity.slot_count
        if is_grouped:
            slot_count, busy_count = task_count * self.capacity.group_slot_count, self.capacity.slot_count
            file_count = self.capacity.group_slot_count
            file_count *= grouping.count_subtask_waves(self.total_bytes / slot_count, config)
            cost *= 2 if is_scan else _MERGE_GROUP_COST_FACTOR
        cost *= max(busy_count / slot_count, 1)
        cost += is_grouped * self.stage_cost  # A group's two phases add the latency of a level.
        cost += task_count * config.task_cost_open_count * (1 + (file_count - 1) * _FILE_COST_SHARE)
        weight = max(task_count, self._min_file_weight * task_count / slot_count)
        weight += self._price_blocks(self.total_bytes, task_count * (file_count - 1))
        return Step(task_count, is_grouped, file_count, cost, weight)

    def plan_levels(self, files: RangeIndex, profile: SizeProfile, readers: Sequence[Reader]) -> list[list[TaskSpec]]:
        """Return the tasks of each level, or no level if direct reads are cheaper. readers are in key order."""
        overlap_counts = files.count_overlapping([reader.key_range for reader in readers]).tolist()
        open_count = sum(count / reader.part_count for count, reader in zip(overlap_counts, readers, strict=True))
        if open_count < self.config.min_merge_open_count:
            return []
        part_counts = {reader.key_range: reader.part_count for reader in readers}
        chosen = self.choose_levels(math.ceil(open_count / len(readers)), len(readers), len(part_counts))
        levels = []
        for shape in chosen.shapes:
            if chosen.is_grouped:
                slot_count = self.capacity.group_slot_count
                levels.append(grouping.build_merge_groups(files, profile, *shape, slot_count, self.config))
            else:
                levels.append(_build_level(files, profile, part_counts, shape, self.config))
            files = RangeIndex([spec.key_range for spec in levels[-1]])
        return levels

    def choose_levels(self, file_count: int, reader_count: int, max_range_count: int) -> Levels:
        """Return the cheapest sequence of up to _MAX_DEPTH levels. Each reader overlaps file_count files."""
        config, total_bytes, busy_count = self.config, self.total_bytes, self._busy_slot_count
        block_cost = self._price_blocks(total_bytes + self.other_input_bytes)
        reader_weight = max(reader_count, self._min_file_weight) + block_cost
        read_share = compute_read_share(self.bundled_share, config)
        max_bytes = grow_task_limit(config.max_task_bytes, total_bytes, config.max_reader_task_count, config)
        few_count = min(busy_count, max(min(reader_count, file_count), _FEW_MERGE_TASK_COUNT))
        counts = {few_count, busy_count, *(few_count // 3**n for n in range(5) if config.is_storage_remote)}
        min_count = max(math.ceil(total_bytes / max_bytes), 1)
        steps = [self.price_step(count) for count in {max(min_count, count) for count in counts}]
        candidates = [Levels(file_count * (max(reader_count * read_share, self._min_file_weight) + block_cost), ())]
        for step, depth in itertools.product(steps + self.group_steps, range(1, _MAX_DEPTH + 1)):
            shapes: list[LevelShape] = []
            cost = depth * (self.stage_cost + step.cost)
            range_count, part_count = 1, file_count
            max_fan_in = config.max_merge_fan_in * (self.capacity.group_slot_count if step.is_grouped else 1)
            for remaining_depth in range(depth, 0, -1):
                # The product of the remaining steps' costs is fixed, so their sum is least when they are equal.
                read_count = part_count * (
                    1 if shapes else max(read_share, min(self._min_file_weight / step.weight, 1))
                )
                step_cost = (read_count * reader_weight * step.weight**remaining_depth) ** (1 / (remaining_depth + 1))
                range_cost = read_count / step.task_count * step.weight
                range_count = min(max(round(step_cost / range_cost), range_count), max_range_count)
                # One group too many would need a wave of its own, and too few would leave workers idle.
                count = (math.floor if step.is_grouped else math.ceil)(step.task_count / range_count)
                part_count = min(max(count, math.ceil(part_count / max_fan_in)), part_count)
                if step.is_grouped:
                    range_count = min(max(step.task_count // part_count, 1), max_range_count)
                cost += range_count * range_cost
                shapes.append(LevelShape(range_count, part_count))
            further_file_count = range_count * (step.file_count - 1)
            cost += part_count * (reader_weight + further_file_count * reader_count / max_range_count)
            candidates.append(Levels(cost, tuple(shapes), step.is_grouped))
        return min(candidates)

    def choose_run_step(self, file_count: int) -> tuple[float, Step]:
        """Return the cheapest merge into disjoint key ranges, with its cost and that of the levels before it."""
        steps = [*map(self.price_step, self._list_reader_counts(self.total_bytes)), *self.group_steps]
        return min((step.cost + self.choose_levels(file_count, *[step.task_count] * 2).cost, step) for step in steps)

    def estimate_read_cost(self, file_count: int) -> float:
        """For a stage that is not planned yet. It reads its inputs once, and writes little."""
        total_bytes, slot_count = self.total_bytes + self.other_input_bytes, self.capacity.slot_count
        return min(
            total_bytes / self._open_cost_bytes * max(slot_count / count, 1)
            + count * self.config.task_cost_open_count
            + (levels := self.choose_levels(file_count, count, count)).cost
            + bool(levels.shapes) * self._level_margin
            for count in self._list_reader_counts(total_bytes)
        )

    def _list_reader_counts(self, total_bytes: float) -> list[int]:
        config = self.config
        max_bytes = grow_task_limit(2 * config.max_task_bytes, total_bytes, config.max_reader_task_count, config)
        max_count = min(self.capacity.slot_count, int(total_bytes / config.min_task_bytes))
        return list_task_counts(math.ceil(total_bytes / max_bytes), max_count)

    def _price_blocks(self, size_bytes: float, further_range_count: int = 0) -> float:
        """The cost of one block for each sub-range of size_bytes."""
        range_count = size_bytes / divide_memory(self.capacity.task_memory_bytes).query_input_bytes
        return (range_count + further_range_count) * thresholds.MAX_EXCHANGE_BLOCK_BYTES / self._open_cost_bytes


def list_task_counts(min_count: int, max_count: int) -> list[int]:
    """Return max_count, halved again and again, and min_count. A cost changes by 6% at most between two of them."""
    return sorted({max(max_count >> shift, min_count, 1) for shift in range(max_count.bit_length() + 1)})


def _build_level(
    files: RangeIndex,
    profile: SizeProfile,
    part_counts: dict[KeyRange, int],
    shape: LevelShape,
    config: SchedulerConfig,
) -> list[TaskSpec]:
    """Each range is a run of the readers' ranges. One with more bytes, or with a divided reader, has more parts."""
    reader_ranges = list(part_counts)
    runs = [
        reader_ranges[
            index * len(reader_ranges) // shape.range_count : (index + 1) * len(reader_ranges) // shape.range_count
        ]
        for index in range(shape.range_count)
    ]
    ranges = [KeyRange(run[0].start, run[-1].end) for run in runs]
    sizes = profile.get_range_sizes([0, *(key_range.end for key_range in ranges)]).tolist()
    task_bytes = max(profile.total_bytes, 1) / (shape.range_count * shape.part_count)
    specs = []
    for run, key_range, size_bytes, file_count in zip(
        runs, ranges, sizes, files.count_overlapping(ranges).tolist(), strict=True
    ):
        part_count = max(
            round(size_bytes / task_bytes),
            math.ceil(file_count / config.max_merge_fan_in),
            *(part_counts[reader_range] for reader_range in run),
        )
        specs += divide_task(TaskSpec(key_range, math.ceil(size_bytes)), 0, max(min(part_count, file_count), 1))
    return specs
