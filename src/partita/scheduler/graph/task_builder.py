"""Builds the description of a task that a worker executes."""

import itertools
from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from partita.model.plan import (
    ALL_KEYS,
    ROW_PART_INPUT,
    BucketedInput,
    ExchangeInput,
    FetchInput,
    KeyRange,
    Plan,
    ScanInput,
)
from partita.model.task import (
    CompactionTask,
    CopyTask,
    ExchangeFile,
    ExchangeRowCounts,
    FileSplit,
    GroupTask,
    MergeTask,
    OutputFile,
    PackedSplits,
    PrefixPolicy,
    QueryTask,
    SnapshotTask,
    SupersededResult,
    Task,
)
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph.indexes import RangeIndex
from partita.scheduler.graph.input_checks import build_check_task
from partita.scheduler.graph.layout import GroupSpec
from partita.scheduler.graph.task_set import TaskSet, TaskState
from partita.scheduler.sizing.grouping import list_key_ranges
from partita.scheduler.sizing.pricing import is_bundled
from partita.storage.layout import BUNDLE_SUFFIX


def build_task(task: TaskState, plan: Plan, config: SchedulerConfig) -> Task:
    """The inputs of the task's set must be resolved."""
    task_set, key_range = task.task_set.get_resolved(), task.spec.key_range
    if task.spec.group is not None:
        return _build_group_task(task, task.spec.group, plan)
    if task_set.kind == "snapshot":
        snapshots = task.superseded_manifest.result.snapshots if task.superseded_manifest else ()
        row_groups = {file.path: file.row_groups for file in snapshots if file.path in task_set.skipped_files}
        return replace(task_set.build_snapshot_task(key_range), row_groups=row_groups)
    if task_set.kind == "merge":
        return MergeTask(task_set.plan_index, key_range, select_exchange_files(task, 0), task.task_set.writes_run)
    if task_set.kind == "check":
        return build_check_task(task_set.pending_checks, key_range)
    if task_set.kind == "compaction":
        return CompactionTask(task_set.sink_files[key_range.start : key_range.end])
    file_splits: dict[str, tuple[FileSplit, ...] | PackedSplits] = {}
    exchange_files: dict[str, tuple[ExchangeFile, ...]] = {}
    for input_index, set_input in enumerate(task_set.inputs):
        declaration = set_input.declaration
        if isinstance(declaration, FetchInput) and declaration.is_sparse:
            ranges = _list_covered_ranges(select_exchange_files(task, input_index), key_range)
            splits = itertools.chain.from_iterable(map(set_input.source_index.select_row_groups, ranges))
            file_splits[declaration.relation] = tuple(splits)
        elif isinstance(declaration, ScanInput | FetchInput):
            file_splits[declaration.relation] = set_input.source_index.pack_splits(key_range)
        if isinstance(declaration, BucketedInput):
            file_splits[declaration.relation] = set_input.source_index.select_bucketed_files(key_range)
        if isinstance(declaration, ExchangeInput | FetchInput):
            exchange_files[declaration.relation] = select_exchange_files(task, input_index)
    superseded, suspect_path = _describe_superseded_result(task), min(task.suspect_defects, default=None)
    row_counts = None
    if len(task_set.inputs) == 1 and exchange_files:
        (item,) = task_set.inputs
        row_counts = ExchangeRowCounts(item.exchange_index.count_rows_below(key_range.start), item.row_count)
    return QueryTask(
        task_set.plan_index,
        key_range,
        file_splits,
        exchange_files,
        superseded,
        suspect_path,
        task.memory_failure_count,
        row_counts,
        task.task_set.writes_run,
        choose_prefix_policy(task, config),
        _compute_prefix_share(task),
        (task.spec.part_index, task.spec.part_count) if task.spec.divided_input_index == ROW_PART_INPUT else (0, 1),
        task_set.name + BUNDLE_SUFFIX if is_bundled(len(task.task_set.tasks), config) and not task.generation else "",
    )


def _build_group_task(task: TaskState, group: GroupSpec, plan: Plan) -> GroupTask:
    task_set, key_range = task.task_set.get_resolved(), task.spec.key_range
    index, ranges = task_set.plan_index, list_key_ranges(key_range, group.cuts)
    loads: list[QueryTask | CopyTask]
    if task_set.kind == "merge":
        files = select_exchange_files(task, 0)
        count = min(len(files), len(ranges))
        bounds = [number * len(files) // max(count, 1) for number in range(count + 1)]
        loads = [CopyTask(key_range, files[start:end]) for start, end in itertools.pairwise(bounds)]
    else:
        relation, source = task_set.inputs[0].declaration.relation, task_set.inputs[0].source_index
        loads = [QueryTask(index, item, {relation: source.pack_splits(item)}, {}) for item in ranges]
        index, ranges = plan.stages[index].output_exchange_indexes[0], list_key_ranges(ALL_KEYS, group.exchange_cuts)
    merges = tuple(MergeTask(index, item, (), task.task_set.writes_run) for item in ranges)
    return GroupTask(tuple(loads), merges, max(task.spec.slot_bytes // 2, 1))


def choose_prefix_policy(task: TaskState, config: SchedulerConfig) -> PrefixPolicy:
    """A prefix of a recomputed task would change the digest of its set, and all consumers would run again."""
    task_set, statistics = task.task_set, task.task_set.statistics
    if task_set.kind != "query" or task_set.is_fixed or task.spec.group:
        return "never"
    if task.generation and len(task.worker_losses) < 2:
        return "never"
    if (seconds := statistics.estimate_seconds(task.spec.size_bytes)) is not None and not task.worker_losses:
        return "always" if seconds >= config.min_prefix_task_seconds else "never"
    seconds = max([statistics.longest_attempt_seconds, *(loss.seconds for loss in task.worker_losses)])
    return "always" if seconds >= config.min_prefix_task_seconds else "if_cheap"


def _compute_prefix_share(task: TaskState) -> float:
    """A request by time comes a query too late, because a sink buffers a row group before it compresses it."""
    seconds = task.task_set.statistics.estimate_seconds(task.spec.size_bytes)
    return min(task.task_set.checkpoint_seconds / seconds, 1.0) if seconds else 1.0


def _list_covered_ranges(files: Iterable[ExchangeFile], key_range: KeyRange) -> list[KeyRange]:
    """Return the disjoint parts of key_range that the files' ranges cover, in order."""
    ranges: list[KeyRange] = []
    for file_range in sorted(file.key_range for file in files):
        start, end = max(file_range.start, key_range.start), min(file_range.end, key_range.end)
        if ranges and start <= ranges[-1].end:
            start, end = ranges[-1].start, max(ranges.pop().end, end)
        ranges.append(KeyRange(start, end))
    return ranges


def _describe_superseded_result(task: TaskState) -> SupersededResult | None:
    """Only if that manifest differs from the task in nothing but its positions."""
    if (manifest := task.superseded_manifest) is None or task.spec.part_count > 1:
        return None
    exchange_lineage, _, source_lineage = manifest.lineage_digest.partition("-")
    files = task.task_set.position_files.get(exchange_lineage)
    if files is None or source_lineage != task.task_set.get_resolved().get_lineage(task.spec).partition("-")[2]:
        return None
    return SupersededResult(
        files.select_files(task.spec.key_range), manifest.result.output_files, manifest.result.step_metrics
    )


def list_intermediate_files(task: Task) -> Sequence[ExchangeFile | OutputFile]:
    """The files of other tasks that the task reads."""
    if isinstance(task, QueryTask):
        return list(itertools.chain.from_iterable(task.exchange_files.values()))
    if isinstance(task, MergeTask | CopyTask):
        return task.exchange_files
    if isinstance(task, GroupTask):
        return [file for load in task.loads for file in list_intermediate_files(load)]
    return task.output_files if isinstance(task, CompactionTask) else ()


def count_files(task: Task) -> int:
    """The size of the task's description, and the time to build and send it, are proportional to this."""
    if isinstance(task, QueryTask):
        return sum(map(len, (*task.file_splits.values(), *task.exchange_files.values())))
    if isinstance(task, GroupTask):
        return sum(map(count_files, task.loads))
    return len(task.files if isinstance(task, SnapshotTask) else list_intermediate_files(task))


def select_exchange_files(task: TaskState, input_index: int) -> tuple[ExchangeFile, ...]:
    set_input, spec = task.task_set.get_resolved().inputs[input_index], task.spec
    index = set_input.exchange_index
    if set_input.declaration.is_broadcast:
        return index.select_files(ALL_KEYS)
    if input_index == spec.divided_input_index:
        return index.select_files(spec.key_range, spec.part_index, spec.part_count)
    return index.select_files(spec.key_range)


def find_readers(tasks: Iterable[TaskState], producers: Collection[TaskState]) -> list[TaskState]:
    """Return the tasks whose key ranges overlap a file of the committed producers."""
    ranges: dict[TaskSet, list[KeyRange]] = {}
    for producer in producers:
        files = producer.manifest.result.exchange_files if producer.manifest else []
        ranges.setdefault(producer.task_set, []).extend([file.key_range for file in files] or [ALL_KEYS])
    tasks_by_set: dict[TaskSet, list[TaskState]] = {}
    for task in tasks:
        tasks_by_set.setdefault(task.task_set, []).append(task)
    readers = []
    for task_set, set_tasks in tasks_by_set.items():
        if not ranges.keys().isdisjoint(task_set.sink_sets):
            readers += set_tasks
        for set_input in task_set.inputs:
            index = RangeIndex(
                [key_range for file_set in set_input.file_sets for key_range in ranges.get(file_set, ())]
            )
            read_ranges = [
                ALL_KEYS if set_input.declaration.is_broadcast else task.spec.key_range for task in set_tasks
            ]
            readers += itertools.compress(set_tasks, index.count_overlapping(read_ranges).tolist())
    return list(dict.fromkeys(readers))
