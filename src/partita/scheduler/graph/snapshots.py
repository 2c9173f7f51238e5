"""Cuts the snapshot of a source into tasks, and the scan under a LIMIT into rounds over ever more files."""

import math

from msgspec.structs import replace

from partita.model.plan import ROUTING_KEY_COUNT, KeyRange, Plan, ScanInput
from partita.scheduler.graph.layout import StageLayout, TaskSpec
from partita.scheduler.graph.results import ResolvedSet

_MIN_TASK_FILE_COUNT = 8
_MAX_TASK_FILE_COUNT = 16_384
_MAX_DIRECTORY_TASK_COUNT = 48
"""Each of these tasks lists the directory, because FUSE serializes the lookups in it."""
_MAX_TASK_COUNT = 20_000
_SCANNED_TASK_BYTES = 1 << 30
_MAX_SCANNED_TASK_COUNT = 256
"""A scan may adopt the ranges and workers of the snapshot's tasks, so a source of large files gets more of them."""
_TEXT_TASK_BYTES = 64 << 20
_FIRST_ROUND_FILE_COUNT = 32
_FIRST_ROUND_TEXT_FILE_COUNT = 2
_FILE_GROWTH_FACTOR = 4
_ROW_GROUP_GROWTH_FACTOR = 16


def plan_snapshot_tasks(plan: Plan, source_index: int, start: int = 0) -> list[TaskSpec]:
    """Cover the listing from index start to its end, or to that of the next round.

    The keys are indexes in the listing. The tasks depend only on the plan, so they need no decision record.
    """
    source = plan.sources[source_index]
    end = source.file_count
    if has_limited_scan(plan, source_index):
        first_count = _FIRST_ROUND_TEXT_FILE_COUNT if source.is_text else _FIRST_ROUND_FILE_COUNT
        end = min(end, start * _FILE_GROWTH_FACTOR or first_count)
    step = max(math.isqrt(4 * end if source.is_text else end), _MIN_TASK_FILE_COUNT)
    if source.is_text:  # These files are read completely.
        step = min(step // 4, _TEXT_TASK_BYTES * source.file_count // max(source.estimated_bytes, 1))
        step = max(step, end // _MAX_TASK_COUNT, 1)
    else:
        files_per_scan = _SCANNED_TASK_BYTES * source.file_count // max(source.estimated_bytes, 1)
        step = min(step, max(files_per_scan, end // _MAX_SCANNED_TASK_COUNT, _MIN_TASK_FILE_COUNT))
        directory_step = min(source.max_directory_entry_count, end) // _MAX_DIRECTORY_TASK_COUNT
        step = min(max(step, directory_step), _MAX_TASK_FILE_COUNT)
    ranges = [(index, min(index + step, end)) for index in range(start, max(end, 1), step)]
    return [
        TaskSpec(KeyRange(first, last if last < source.file_count else ROUTING_KEY_COUNT), last - first)
        for first, last in ranges
    ]


def has_limited_scan(plan: Plan, source_index: int) -> bool:
    inputs = (item for stage in plan.stages if stage.row_limit is not None for item in stage.inputs)
    return any(isinstance(item, ScanInput) and item.source_index == source_index for item in inputs)


def restrict_to_round(layout: StageLayout, stage_set: ResolvedSet, start: int, plan: Plan) -> StageLayout:
    """Keep the next round of row groups from routing key start, within the files that have a snapshot so far."""
    if plan.stages[stage_set.plan_index].row_limit is None:
        return layout
    ((scan, index),) = [
        (item.declaration, item.source_index) for item in stage_set.inputs if isinstance(item.declaration, ScanInput)
    ]
    end = min(max(start * _ROW_GROUP_GROWTH_FACTOR, 1), index.row_group_count)
    if end == index.row_group_count and len(index.files) == plan.sources[scan.source_index].file_count:
        end = ROUTING_KEY_COUNT
    tasks = tuple(
        replace(spec, key_range=KeyRange(max(spec.key_range.start, start), min(spec.key_range.end, end)))
        for spec in layout.tasks
        if start < spec.key_range.end and spec.key_range.start < end
    )
    return replace(layout, tasks=tasks, merge_levels=() if start else layout.merge_levels)
