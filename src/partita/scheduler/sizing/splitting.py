"""Splits a task that exceeded its memory limit or takes too long."""

import itertools
from collections.abc import Collection

import msgspec
import numpy as np

from partita.model import thresholds
from partita.model.plan import ROW_PART_INPUT, Plan
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph.layout import TaskSpec, divide_task
from partita.scheduler.graph.task_builder import select_exchange_files
from partita.scheduler.graph.task_set import TaskState
from partita.scheduler.sizing.grouping import ungroup_task
from partita.scheduler.sizing.input_sizes import (
    count_broadcast_bytes,
    find_scanned_input,
    list_divisible_inputs,
    requires_single_task,
)
from partita.scheduler.sizing.profile import add_profiles
from partita.scheduler.sizing.sizing import build_task_specs, cut_evenly
from partita.scheduler.sizing.skew import isolate_hot_keys

_CHILD_COUNT = 4
_MAX_PIECE_COUNT = 64
_MAX_GROUP_PIECE_COUNT = 16
"""For each slot. A group on busy disks takes minutes. Beside a still slower scan, opens do not matter."""


def isolate_files(task: TaskState, paths: Collection[str]) -> tuple[TaskSpec, ...]:
    """Give each of these input files a task of its own. Return () for a fixed task, no scan, or no other file."""
    scanned_input = task.task_set.resolved and find_scanned_input(task.task_set.resolved)
    if not scanned_input or task.spec.part_count > 1 or task.task_set.is_fixed:
        return ()
    splits = scanned_input.source_index.select_row_groups(task.spec.key_range)
    cuts = [
        right.first_routing_key
        for left, right in itertools.pairwise(splits)
        if left.file.path in paths or right.file.path in paths
    ]
    profile = add_profiles(list(task.task_set.get_resolved().profiles.values()))
    children = build_task_specs(profile, np.array(cuts, np.int64), task.spec.key_range)
    children = [msgspec.structs.replace(child, split_depth=max(task.spec.split_depth, 1)) for child in children]
    return tuple(children) if len(children) > 1 else ()


def split_task(task: TaskState, plan: Plan) -> tuple[TaskSpec, ...]:
    """Return tasks that together cover what the task covers, or none if it cannot be split.

    The inputs of the task's set must be resolved.
    """
    task_set, spec = task.task_set.get_resolved(), task.spec
    if spec.group is not None:
        return ungroup_task(spec)
    is_single = task_set.kind == "query" and requires_single_task(task_set, plan)
    if task_set.kind == "snapshot" or task.task_set.is_fixed or is_single:
        return ()
    children = (_split_by_key(task, _CHILD_COUNT) if task_set.kind == "query" else []) or _divide_files(task, plan)
    return tuple(msgspec.structs.replace(child, split_depth=spec.split_depth + 1) for child in children)


def resize_task(task: TaskState, piece_count: int, plan: Plan, config: SchedulerConfig) -> tuple[TaskSpec, ...]:
    """Like split_task, with up to piece_count pieces. Each has more rows to process than its fixed cost is worth."""
    if task.spec.group is not None:
        return ungroup_task(task.spec) if piece_count >= _MAX_GROUP_PIECE_COUNT * task.spec.group.slot_count else ()
    task_set = task.task_set.get_resolved()
    file_count = sum(len(item.exchange_index.ranges.find_overlapping(task.spec.key_range)) for item in task_set.inputs)
    min_bytes = max(
        config.min_task_bytes, count_broadcast_bytes(task_set), file_count * thresholds.MIN_SPLIT_FILE_BYTES
    )
    stage, piece_count = plan.stages[task_set.plan_index], min(piece_count, _MAX_PIECE_COUNT)
    if not stage.function_names:  # Their time does not follow from the bytes.
        piece_count = min(piece_count, int(task.spec.size_bytes / min_bytes))
    if piece_count < 2 or requires_single_task(task_set, plan):
        return ()
    # Parts of the rows are equal, unlike row groups, but each reads the whole piece.
    is_read_fast = stage.has_part_filter and task.spec.size_bytes * task.spec.part_count <= config.key_bytes_per_second
    pieces = ([] if is_read_fast else _split_by_key(task, piece_count)) or [task.spec]
    if stage.has_part_filter:
        total_bytes = max(sum(piece.size_bytes for piece in pieces), 1)
        factors = (round(piece_count * piece.size_bytes / total_bytes) for piece in pieces)
        pieces = [
            part
            for piece, factor in zip(pieces, factors, strict=True)
            for part in (divide_task(piece, ROW_PART_INPUT, factor) if factor > 1 else [piece])
        ]
    return tuple(msgspec.structs.replace(piece, is_resized=True) for piece in pieces) if len(pieces) > 1 else ()


def _split_by_key(task: TaskState, piece_count: int) -> list[TaskSpec]:
    spec = task.spec
    profile = add_profiles(list(task.task_set.get_resolved().profiles.values()))
    range_bytes = float(profile.get_range_sizes([spec.key_range.start, spec.key_range.end])[0])
    cuts = [cut_evenly(profile, spec.key_range, piece_count), isolate_hot_keys(profile, range_bytes / piece_count)]
    pieces = build_task_specs(profile, np.concatenate(cuts), spec.key_range)
    if len(pieces) == 1:
        return []
    return [
        msgspec.structs.replace(spec, key_range=piece.key_range, size_bytes=piece.size_bytes // spec.part_count)
        for piece in pieces
    ]


def _divide_files(task: TaskState, plan: Plan) -> list[TaskSpec]:
    spec = task.spec
    candidates = (
        [spec.divided_input_index] if spec.part_count > 1 else list_divisible_inputs(task.task_set.get_resolved(), plan)
    )
    if not candidates or spec.divided_input_index == ROW_PART_INPUT:
        return []
    file_count, input_index = max((len(select_exchange_files(task, index)), index) for index in candidates)
    return divide_task(spec, input_index, min(file_count, _CHILD_COUNT)) if file_count > 1 else []
