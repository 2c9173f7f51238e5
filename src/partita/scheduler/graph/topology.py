"""Creates the task sets of a plan and the merge levels of a layout, and links producers with consumers."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from partita.model.ledger import StepStatus
from partita.model.plan import ExchangeInput, FetchInput, Plan
from partita.model.requirements import collect_requirements
from partita.model.status import BucketSummary
from partita.scheduler.graph.cached_results import CachedResults
from partita.scheduler.graph.layout import RunMerge, StageLayout
from partita.scheduler.graph.results import SetResult
from partita.scheduler.graph.retained import RetainedScan
from partita.scheduler.graph.task_set import SetInput, TaskBatch, TaskSet
from partita.scheduler.sizing.profile import BucketHistogram
from partita.storage.state.selection import RunSelection


class PreparedLayout(NamedTuple):
    tasks: TaskBatch
    merge_levels: list[tuple[int, TaskBatch]]
    """Each with the index of the stage's input."""
    buckets: BucketSummary | None
    run_merge: RunMerge


@dataclass(eq=False)
class RetainedStage:
    """A stage whose tasks scan only the files that its selection does not cover, or one with a ResultCache."""

    snapshot_set: TaskSet | None
    """None for cached results."""
    scan_set: TaskSet
    final_set: TaskSet
    """Its files become a run: scan_set, or the set that merges its files with the compacted runs."""
    selection: RunSelection | None = None
    requested_generation: int = -1
    requested_at: float = 0.0
    common_file_shares: dict["RetainedStage", float] = field(default_factory=dict)
    """For the stages of other jobs that were computing the same rows: the share of their files that this one lists."""
    retained_sets: list[TaskSet] = field(default_factory=list)
    compacted_sets: list[TaskSet] = field(default_factory=list)
    """The one of retained_sets that final_set reads, if any."""
    merge_sets: list[TaskSet] = field(default_factory=list)
    """The sets after scan_set, up to final_set, that have a layout of their own."""
    file_sizes: dict[str, int] = field(default_factory=dict)
    """Of the selection's files, by path."""
    lost_paths: set[str] = field(default_factory=set)
    is_invalid: bool = False
    """The selection was made for another snapshot."""
    published_result: SetResult | None = None

    @cached_property
    def reuse_steps(self) -> tuple[StepStatus, ...]:
        """The rows that the scan's own steps omit. Valid once the scan is complete."""
        if self.snapshot_set is None or self.selection is None or not self.selection.runs:
            return ()
        source_index = self.snapshot_set.get_result().source_index
        file_count = source_row_count = retained_row_count = 0
        for run in self.selection.runs:
            file_indexes, row_counts, _ = run.unpack_files()
            file_count += len(file_indexes)
            source_row_count += source_index.count_rows(file_indexes)
            retained_row_count += int(row_counts.sum())
        name = f"reuse this stage's result for {file_count:,} files"
        return (StepStatus(name, (source_row_count,) if source_row_count else (), retained_row_count, 0, 0.0),)

    @property
    def can_select(self) -> bool:
        return self.snapshot_set is None or self.snapshot_set.is_complete

    def describe_scan(self, plan: Plan) -> RetainedScan | CachedResults:
        if cache := plan.stages[self.scan_set.plan_index].result_cache:
            return CachedResults(plan, self.scan_set.plan_index, cache.fingerprint)
        assert self.snapshot_set is not None
        return RetainedScan(plan, self.scan_set.plan_index, self.snapshot_set.get_result().source_index)


def create_task_sets(plan: Plan, prefix: str = "") -> tuple[list[TaskSet], list[TaskSet], TaskSet]:
    """Return the snapshot sets, the stages and the compaction set, all without tasks."""
    snapshot_sets = [
        TaskSet(f"snapshot{index}", "snapshot", index, f"Read the footers of {source.description}", (0, index))
        for index, source in enumerate(plan.sources)
    ]
    compaction_set = TaskSet(f"{prefix}compaction", "compaction", 0, "Concatenate small output files", (2,))
    producer_sets: list[list[TaskSet]] = [[] for _ in plan.exchanges]
    stage_sets = []
    for index, stage in enumerate(plan.stages):
        task_set = create_stage_set(plan, index, f"{prefix}stage{index}", (1, index, 1))
        for item in stage.inputs:
            snapshot_set = None if isinstance(item, ExchangeInput) else snapshot_sets[item.source_index]
            file_sets = producer_sets[item.exchange_index] if isinstance(item, ExchangeInput | FetchInput) else []
            if isinstance(item, ExchangeInput) and item.iterations:  # The first iteration reads only the anchor.
                file_sets = file_sets[: plan.exchanges[item.exchange_index].anchor_stage_count]
            task_set.inputs.append(SetInput(item, snapshot_set, file_sets))
        # If its merged files were deleted, skipping a bad file would repeat every scan task.
        if stage.retention or stage.result_cache:
            task_set.file_state, task_set.writes_run = "retained", True
        if stage.writes_output:
            compaction_set.sink_sets.append(task_set)
        for exchange_index in stage.output_exchange_indexes:
            producer_sets[exchange_index].append(task_set)
        stage_sets.append(task_set)
    kept_sets = [task_set for task_set in snapshot_sets if task_set.plan_index == plan.kept_source_index]
    for task_set in kept_sets:
        task_set.sink_sets, task_set.order = compaction_set.sink_sets, (1, len(stage_sets))
    for task_set in (*stage_sets, *kept_sets, compaction_set):
        for upstream_set in task_set.list_upstream_sets():
            upstream_set.consumer_sets.append(task_set)
    return snapshot_sets, stage_sets, compaction_set


def create_stage_set(plan: Plan, index: int, name: str, order: tuple[int, ...]) -> TaskSet:
    """The set has no inputs yet."""
    task_set = TaskSet(name, "query", index, plan.stages[index].description, order)
    functions, task_set.is_fixed = plan.list_functions(index), plan.has_fixed_tasks(index)
    task_set.requirements = collect_requirements(functions)
    task_set.function_memory_bytes = sum(function.memory_bytes for function in functions)
    for exchange in (plan.exchanges[item] for item in plan.stages[index].output_exchange_indexes):
        task_set.histograms.append(BucketHistogram(exchange.bucket_count, exchange.key_count, task_set.is_fixed))
    return task_set


def create_check_set(stage_set: TaskSet) -> TaskSet:
    description = f"Check that the last inputs of {stage_set.name} were not overwritten"
    name, order = f"{stage_set.name}-check", (*stage_set.order, 0)
    return TaskSet(name, "check", stage_set.plan_index, description, order, is_fixed=True)


def find_retained_stages(plan: Plan, stage_sets: list[TaskSet]) -> dict[int, RetainedStage]:
    stages = {}
    for index, (stage, task_set) in enumerate(zip(plan.stages, stage_sets, strict=True)):
        if stage.retention:
            stages[index] = RetainedStage(task_set.list_upstream_sets()[0], task_set, task_set)
        elif stage.result_cache:
            selection = RunSelection(0) if stage.result_cache.role == "store" else None
            stages[index] = RetainedStage(None, task_set, task_set, selection)
    return stages


def prepare_layout(stage_set: TaskSet, layout: StageLayout) -> PreparedLayout:
    """Changes nothing in the graph, so it may run as a computation."""
    file_sets = [set_input.file_sets for set_input in stage_set.inputs]
    depths: Counter[int] = Counter()
    merge_levels = []
    for level_index, level in enumerate(layout.merge_levels):
        index = level.input_index
        declaration = stage_set.inputs[index].declaration
        assert isinstance(declaration, ExchangeInput | FetchInput)
        depths[index] += 1
        exchange_input = ExchangeInput(declaration.relation, declaration.exchange_index, is_divisible=True)
        merge_set = TaskSet(
            f"{stage_set.name}-merge{index}-{depths[index]}",
            "merge",
            declaration.exchange_index,
            f"Merge the files of exchange {declaration.exchange_index}, level {depths[index]}",
            (*stage_set.order[:-1], stage_set.order[-1] - 1, level_index),
            [SetInput(exchange_input, None, file_sets[index])],
            is_fixed=stage_set.is_fixed,
        )
        file_sets[index] = [merge_set]
        merge_levels.append((index, TaskBatch(merge_set, level.tasks)))
    batch = TaskBatch(stage_set, layout.tasks)
    return PreparedLayout(batch, merge_levels, layout.buckets, layout.run_merge)


def insert_merge_set(merge_set: TaskSet, stage_set: TaskSet, input_index: int) -> None:
    for upstream_set in merge_set.list_upstream_sets():
        upstream_set.consumer_sets.remove(stage_set)
        upstream_set.consumer_sets.append(merge_set)
    stage_set.inputs[input_index].file_sets = [merge_set]
    merge_set.consumer_sets.append(stage_set)


def insert_retained_sets(stage: RetainedStage, selection: RunSelection) -> list[TaskSet]:
    """Give the stage's consumers up to two more producers, without tasks: the compacted runs, and the others."""
    scan_set, retained_sets = stage.scan_set, stage.retained_sets
    for is_compacted in sorted({run.is_compacted for run in selection.runs}):
        runs = [run for run in selection.runs if run.is_compacted == is_compacted]
        rows = f"rows of {sum(run.file_count for run in runs):,} files" if stage.snapshot_set else "cached results"
        retained_set = TaskSet(
            f"{scan_set.name}-{'compacted' if is_compacted else 'retained'}",
            "retained",
            scan_set.plan_index,
            f"Reuse the {rows} from {len(runs)} retained runs",
            (1, scan_set.plan_index, 2, is_compacted),
            scan_set.inputs,
            is_planned=True,
            file_state="retained",
        )
        if stage.snapshot_set:
            stage.snapshot_set.consumer_sets.append(retained_set)
        _replace_producers([scan_set], [scan_set, retained_set])
        stage.compacted_sets += [retained_set] if is_compacted else []
        retained_sets.append(retained_set)
    return retained_sets


def insert_run_sets(stage: RetainedStage, plan: Plan, run_merge: RunMerge) -> list[TaskSet]:
    """Their tasks are planned like those of a stage, once the sizes of their input files are known."""
    scan_set, producers = stage.scan_set, [stage.scan_set, *stage.compacted_sets]
    exchange_index = plan.stages[scan_set.plan_index].output_exchange_index
    assert exchange_index is not None

    def add_merge_set(suffix: str, target: str, order: tuple[int, ...], file_sets: list[TaskSet]) -> TaskSet:
        merge_set = TaskSet(
            f"{scan_set.name}-{suffix}",
            "merge",
            exchange_index,
            f"Merge the files of exchange {exchange_index} into {target}",
            (1, scan_set.plan_index, *order),
            [SetInput(ExchangeInput("rows", exchange_index, is_divisible=True), None, file_sets)],
            layout_generation=scan_set.layout_generation,
            file_state="retained",
        )
        stage.merge_sets.append(merge_set)
        return merge_set

    if run_merge == "twice_before_consumers":
        producers[0] = add_merge_set("ranges", "disjoint key ranges", (2, 3), [scan_set])
        _replace_producers([scan_set], producers[:1])
        scan_set.consumer_sets = producers[:1]
    run_set = stage.final_set = add_merge_set("run", "a retained run", (4,), producers)
    scan_set.writes_run, run_set.writes_run = False, True
    consumers = scan_set.consumer_sets
    if run_merge != "beside_consumers":
        _replace_producers(producers, [run_set])
        consumers = []
    else:
        run_set.awaited_sets = consumers
        run_set.order = (1, max(item.order[1] for item in run_set.awaited_sets), 5, scan_set.plan_index, 1)
    for producer in producers:
        producer.consumer_sets = [*consumers, run_set]
    return stage.merge_sets


def discard_consumed_runs(task_set: TaskSet, stages: Mapping[int, RetainedStage]) -> bool:
    """Mark as lost the runs that task_set reads, directly or through merges. Return whether there are any."""
    has_runs = False
    for upstream_set in task_set.list_upstream_sets():
        if upstream_set.kind == "merge":
            has_runs |= discard_consumed_runs(upstream_set, stages)
        elif upstream_set.kind == "retained":
            stage, has_runs = stages[upstream_set.plan_index], True
            stage.lost_paths.update(stage.file_sizes)
    return has_runs


def _replace_producers(old_sets: list[TaskSet], new_sets: list[TaskSet]) -> None:
    consumers = old_sets[0].consumer_sets
    for set_input in (item for consumer in dict.fromkeys(consumers) for item in consumer.inputs):
        if old_sets[0] in set_input.file_sets:
            set_input.file_sets = [item for item in set_input.file_sets if item not in old_sets] + new_sets
    for new_set in new_sets:
        new_set.consumer_sets = consumers.copy()
