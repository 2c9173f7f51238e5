"""Creates the task sets of a plan and the merge levels of a layout, and links producers with consumers."""

from collections import Counter
from typing import NamedTuple

from partita.model.plan import ExchangeInput, FetchInput, Plan
from partita.model.status import BucketSummary
from partita.scheduler.graph.layout import StageLayout
from partita.scheduler.graph.task_set import SetInput, TaskBatch, TaskSet
from partita.scheduler.sizing.profile import BucketHistogram


class PreparedLayout(NamedTuple):
    tasks: TaskBatch
    merge_levels: list[tuple[int, TaskBatch]]
    """Each with the index of the stage's input."""
    buckets: BucketSummary | None


def create_task_sets(plan: Plan) -> tuple[list[TaskSet], list[TaskSet], TaskSet]:
    """Return the snapshot sets, the stages and the compaction set, all without tasks."""
    snapshot_sets = [
        TaskSet(f"snapshot{index}", "snapshot", index, f"Read the footers of {source.description}", (0, index))
        for index, source in enumerate(plan.sources)
    ]
    compaction_set = TaskSet("compaction", "compaction", 0, "Concatenate small output files", (2,))
    producer_sets: list[list[TaskSet]] = [[] for _ in plan.exchanges]
    stage_sets = []
    for index, stage in enumerate(plan.stages):
        task_set = TaskSet(f"stage{index}", "query", index, stage.description, (1, index, 1))
        for item in stage.inputs:
            snapshot_set = None if isinstance(item, ExchangeInput) else snapshot_sets[item.source_index]
            file_sets = producer_sets[item.exchange_index] if isinstance(item, ExchangeInput | FetchInput) else []
            task_set.inputs.append(SetInput(item, snapshot_set, file_sets))
        if stage.writes_output:
            compaction_set.sink_sets.append(task_set)
        if stage.output_exchange_index is not None:
            task_set.histogram = BucketHistogram(plan.exchanges[stage.output_exchange_index].bucket_count)
            producer_sets[stage.output_exchange_index].append(task_set)
        stage_sets.append(task_set)
    for task_set in (*stage_sets, compaction_set):
        for upstream_set in task_set.list_upstream_sets():
            upstream_set.consumer_sets.append(task_set)
    return snapshot_sets, stage_sets, compaction_set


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
            (1, stage_set.plan_index, 0, level_index),
            [SetInput(exchange_input, None, file_sets[index])],
        )
        file_sets[index] = [merge_set]
        merge_levels.append((index, TaskBatch(merge_set, level.tasks)))
    return PreparedLayout(TaskBatch(stage_set, layout.tasks), merge_levels, layout.buckets)


def insert_merge_set(merge_set: TaskSet, stage_set: TaskSet, input_index: int) -> None:
    for upstream_set in merge_set.list_upstream_sets():
        upstream_set.consumer_sets.remove(stage_set)
        upstream_set.consumer_sets.append(merge_set)
    stage_set.inputs[input_index].file_sets = [merge_set]
    merge_set.consumer_sets.append(stage_set)
