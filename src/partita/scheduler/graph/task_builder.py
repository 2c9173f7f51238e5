"""Builds the description of a task that a worker executes."""

from collections.abc import Sequence

from partita.model.plan import ALL_KEYS, BucketedInput, ExchangeInput, FetchInput, InputFile, ScanInput
from partita.model.task import CompactionTask, ExchangeFile, FileSplit, MergeTask, QueryTask, SnapshotTask, Task
from partita.scheduler.graph.task_set import TaskState


def build_task(task: TaskState, listings: Sequence[tuple[InputFile, ...]]) -> Task:
    """The inputs of the task's set must be complete."""
    task_set, key_range = task.task_set, task.spec.key_range
    if task_set.kind == "snapshot":
        return SnapshotTask(task_set.plan_index, listings[task_set.plan_index][key_range.start : key_range.end])
    if task_set.kind == "merge":
        return MergeTask(task_set.plan_index, key_range, select_exchange_files(task, 0))
    if task_set.kind == "compaction":
        return CompactionTask(task_set.get_sink_files(key_range))
    file_splits: dict[str, tuple[FileSplit, ...]] = {}
    exchange_files: dict[str, tuple[ExchangeFile, ...]] = {}
    for input_index, set_input in enumerate(task_set.inputs):
        declaration = set_input.declaration
        if isinstance(declaration, ScanInput | FetchInput):
            file_splits[declaration.relation] = set_input.get_source_index().select_row_groups(key_range)
        if isinstance(declaration, BucketedInput):
            file_splits[declaration.relation] = set_input.get_source_index().select_bucketed_files(key_range)
        if isinstance(declaration, ExchangeInput | FetchInput):
            exchange_files[declaration.relation] = select_exchange_files(task, input_index)
    return QueryTask(task_set.plan_index, key_range, file_splits, exchange_files)


def select_exchange_files(task: TaskState, input_index: int) -> tuple[ExchangeFile, ...]:
    set_input, spec = task.task_set.inputs[input_index], task.spec
    index = set_input.get_exchange_index()
    if set_input.is_broadcast:
        return index.select_files(ALL_KEYS)
    if input_index == spec.divided_input_index:
        return index.select_files(spec.key_range, spec.part_index, spec.part_count)
    return index.select_files(spec.key_range)
