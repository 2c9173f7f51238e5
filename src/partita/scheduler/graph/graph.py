"""A job's task sets and their dependencies: which tasks can start, and which saved results are still valid."""

import math
from collections.abc import Iterable, Sequence

from partita.model.job import TaskManifest, TaskRecord, TaskSplit
from partita.model.plan import ROUTING_KEY_COUNT, ExchangeInput, FetchInput, KeyRange, Plan, Stage, StageInput
from partita.scheduler.graph.layout import StageLayout, TaskSpec, decode_children
from partita.scheduler.graph.task_set import SetInput, TaskSet, TaskState, compute_digest, list_file_sizes
from partita.scheduler.sizing.profile import BucketHistogram

_MIN_SNAPSHOT_FILE_COUNT = 8
_MAX_SNAPSHOT_FILE_COUNT = 500


class JobGraph:
    def __init__(self, plan: Plan, file_counts: Sequence[int], saved_records: Iterable[TaskRecord] = ()) -> None:
        """saved_records are ordered by generation. Each is applied when its task is created."""
        self.plan = plan
        self.task_sets: list[TaskSet] = []
        """In topological order."""
        self.tasks: dict[str, TaskState] = {}
        self.tasks_by_path: dict[str, TaskState] = {}
        self.needs_refresh = True
        self.recovered_task_count = 0
        self.recomputed_task_count = 0
        self.split_task_count = 0
        self._saved_records = {record.task_id: record for record in saved_records}

        self.snapshot_sets = [
            TaskSet(f"snapshot{index}", "snapshot", index, f"Read the footers of {source.description}", [])
            for index, source in enumerate(plan.sources)
        ]
        self.task_sets += self.snapshot_sets
        for task_set, file_count in zip(self.snapshot_sets, file_counts, strict=True):
            self._add_tasks(task_set, _plan_snapshot_tasks(file_count))
        self.stage_sets: list[TaskSet] = []
        for index, stage in enumerate(plan.stages):
            self.stage_sets.append(self._create_stage_set(index, stage))
        self.task_sets += self.stage_sets
        self.sink_sets = [
            item for item in self.stage_sets if plan.stages[item.plan_index].output_exchange_index is None
        ]
        self.compaction_set = TaskSet(
            "compaction", "compaction", 0, "Concatenate small output files", [], sink_sets=self.sink_sets
        )
        """In task_sets only if it has tasks."""

    @property
    def is_complete(self) -> bool:
        return all(task_set.is_complete for task_set in self.task_sets)

    def apply_layout(self, stage_set: TaskSet, layout: StageLayout) -> None:
        for level in layout.merge_levels:
            stage_input = stage_set.inputs[level.input_index]
            declaration = stage_input.declaration
            assert isinstance(declaration, ExchangeInput | FetchInput)
            prefix = f"{stage_set.name}-merge{level.input_index}-"
            depth = 1 + sum(task_set.name.startswith(prefix) for task_set in self.task_sets)
            exchange_input = ExchangeInput(declaration.relation, declaration.exchange_index, is_divisible=True)
            merge_set = TaskSet(
                f"{prefix}{depth}",
                "merge",
                declaration.exchange_index,
                f"Merge the files of exchange {declaration.exchange_index}, level {depth}",
                [SetInput(exchange_input, None, stage_input.producer_sets, stage_input.file_sets)],
            )
            self.task_sets.insert(self.task_sets.index(stage_set), merge_set)
            self._add_tasks(merge_set, level.tasks)
            stage_input.file_sets = [merge_set]
            stage_set.lineage = None
        stage_set.buckets = layout.buckets
        self._add_tasks(stage_set, layout.tasks)
        self.needs_refresh = True

    def add_compaction_tasks(self, specs: Sequence[TaskSpec]) -> None:
        self.task_sets.append(self.compaction_set)
        self._add_tasks(self.compaction_set, specs)
        self.needs_refresh = True

    def apply_record(self, task: TaskState, record: TaskRecord) -> None:
        """Accept the record that holds the name of the task's current generation."""
        task_set = task.task_set
        task.wait_reason = None
        if isinstance(record, TaskSplit):
            task_set.remove_task(task)
            del self.tasks[task.task_id]
            self.split_task_count += 1
            for child in self._add_tasks(task_set, decode_children(record.content)):
                child.slot_count = task.slot_count
        elif isinstance(record, TaskManifest) and task_set.lineage in (None, record.lineage_digest):
            task_set.commit_task(task, record)
            for path, _ in list_file_sizes(record):
                self.tasks_by_path[path] = task
        else:
            self.invalidate_task(task)
        self.needs_refresh |= not task_set.has_unfinished_tasks

    def invalidate_task(self, task: TaskState) -> None:
        if task.manifest is not None:
            for path, _ in list_file_sizes(task.manifest):
                del self.tasks_by_path[path]
        task.task_set.start_next_generation(task)
        self.recomputed_task_count += 1
        self.needs_refresh = True

    def refresh(self) -> list[TaskSet]:
        """Propagate completion and loss along the dependencies. Return the sets that have just become complete."""
        completed_sets = []
        while self.needs_refresh:
            self.needs_refresh = False
            for task_set in self.task_sets:
                self._update_lineage(task_set)
                if task_set.lineage is not None and not task_set.has_unfinished_tasks and not task_set.is_complete:
                    task_set.content_digest = task_set.compute_content_digest()
                    completed_sets.append(task_set)
            self._restore_deleted_inputs()
        return [task_set for task_set in completed_sets if task_set.is_complete]

    def release_unneeded_files(self) -> list[str]:
        """Mark as deleted, and return, the files whose consumers' own files have been consumed.

        Until then, the loss of a consumer's file would need them. A restored set is kept to the end of the job, so that
        recomputation cannot cycle.
        """
        paths = []
        for task_set in self.task_sets:
            if task_set.kind != "snapshot" and task_set.file_state == "present" and self._is_consumed(task_set, 2):
                task_set.file_state = "deleted"
                paths += [path for manifest in task_set.list_manifests() for path, _ in list_file_sizes(manifest)]
        return paths

    def list_needed_paths(self) -> list[str]:
        """The files that an unfinished consumer or the output needs."""
        needed_sets = set(filter(self._is_needed, self.task_sets))
        return [path for path, task in self.tasks_by_path.items() if task.task_set in needed_sets]

    def find_needed_file_size(self, path: str) -> int | None:
        task = self.tasks_by_path.get(path)
        if task is None or task.manifest is None or not self._is_needed(task.task_set):
            return None
        return dict(list_file_sizes(task.manifest))[path]

    def _is_needed(self, task_set: TaskSet) -> bool:
        consumers = (*self.task_sets, self.compaction_set)
        return any(other.has_unfinished_tasks and task_set in other.list_upstream_sets() for other in consumers)

    def _is_consumed(self, task_set: TaskSet, depth: int) -> bool:
        if depth == 0 or not task_set.is_complete:
            return task_set.is_complete
        consumers = [other for other in self.task_sets if task_set in other.list_upstream_sets()]
        return bool(consumers) and all(self._is_consumed(consumer, depth - 1) for consumer in consumers)

    def _update_lineage(self, task_set: TaskSet) -> None:
        digests = [upstream_set.content_digest for upstream_set in task_set.list_upstream_sets()]
        lineage = None if None in digests else compute_digest(digests)
        if lineage == task_set.lineage:
            return
        task_set.set_lineage(lineage)
        if lineage is not None:
            for task in task_set.tasks.values():
                if task.manifest is not None and task.manifest.lineage_digest != lineage:
                    self.invalidate_task(task)

    def _restore_deleted_inputs(self) -> None:
        for task_set in reversed(self.task_sets):
            for upstream_set in task_set.list_upstream_sets() if task_set.has_unfinished_tasks else ():
                if upstream_set.file_state == "deleted":
                    upstream_set.file_state = "restored"
                    for task in upstream_set.tasks.values():
                        if task.manifest is not None and list_file_sizes(task.manifest):
                            self.invalidate_task(task)

    def _add_tasks(self, task_set: TaskSet, specs: Iterable[TaskSpec]) -> list[TaskState]:
        tasks = [task_set.add_task(spec) for spec in specs]
        for task in tasks:
            self.tasks[task.task_id] = task
            if (record := self._saved_records.pop(task.task_id, None)) is not None:
                task.generation = record.generation
                self.apply_record(task, record)
            if task.manifest is not None:
                self.recovered_task_count += 1
                task_set.statistics.attempt_count += 1
                task_set.statistics.recovered_bytes += task.spec.size_bytes
            task_set.enqueue(task)
        return tasks

    def _create_stage_set(self, index: int, stage: Stage) -> TaskSet:
        task_set = TaskSet(
            f"stage{index}", "query", index, stage.description, list(map(self._bind_input, stage.inputs))
        )
        if stage.output_exchange_index is not None:
            task_set.histogram = BucketHistogram(self.plan.exchanges[stage.output_exchange_index].bucket_count)
        return task_set

    def _bind_input(self, declaration: StageInput) -> SetInput:
        snapshot_set = None if isinstance(declaration, ExchangeInput) else self.snapshot_sets[declaration.source_index]
        producer_sets = []
        if isinstance(declaration, ExchangeInput | FetchInput):
            producer_sets = [
                task_set
                for task_set in self.stage_sets
                if self.plan.stages[task_set.plan_index].output_exchange_index == declaration.exchange_index
            ]
        return SetInput(declaration, snapshot_set, producer_sets, producer_sets)


def _plan_snapshot_tasks(file_count: int) -> list[TaskSpec]:
    """The keys are indexes in the listing. The tasks depend only on file_count, so they need no decision record."""
    step = min(max(math.isqrt(4 * file_count), _MIN_SNAPSHOT_FILE_COUNT), _MAX_SNAPSHOT_FILE_COUNT)
    return [
        TaskSpec(
            KeyRange(start, start + step if start + step < file_count else ROUTING_KEY_COUNT),
            min(step, file_count - start),
        )
        for start in range(0, max(file_count, 1), step)
    ]
