"""Plans the tasks of each set and the splits of tasks, and commits those decisions before any task uses them."""

import dataclasses
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from partita.model.job import JobSpec, TaskSplit
from partita.scheduler.commands import CommitLayout, CommitSplit
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch_rate import fit_to_dispatch_rate
from partita.scheduler.events import LayoutCommitted
from partita.scheduler.graph.graph import JobGraph
from partita.scheduler.graph.layout import RunMerge, StageLayout, TaskSpec, encode_decision
from partita.scheduler.graph.results import ResolvedSet
from partita.scheduler.graph.snapshots import restrict_to_round
from partita.scheduler.graph.task_set import TaskSet, TaskState
from partita.scheduler.graph.topology import PreparedLayout, prepare_layout
from partita.scheduler.recovery.storage_requests import StorageRequests
from partita.scheduler.sizing.compaction import plan_compaction_tasks
from partita.scheduler.sizing.fixed_tasks import apply_nominal_capacity
from partita.scheduler.sizing.stage_planner import StagePlanner
from partita.scheduler.storage_measurement import apply_measured_storage, apply_measured_task_cost
from partita.storage.state.selection import RunSelection, SelectedRun

_AWAITED_MERGE_OPEN_FACTOR = 20
_BACKGROUND_DURATION_DIVISOR = 8
"""A run's merge can last beyond its consumers if further stages follow them, but each of its changes delays those."""


class TaskPlanner:
    def __init__(
        self,
        spec: JobSpec,
        graph: JobGraph,
        requests: StorageRequests,
        context: SchedulerContext,
        handle_new_tasks: Callable[[], None],
    ) -> None:
        self.slot_count = 0
        """Of the cluster, when the latest stage was planned."""
        self._spec = spec
        self._graph = graph
        self._requests = requests
        self._context = context
        self._handle_new_tasks = handle_new_tasks

    def plan_resolved_sets(self) -> None:
        """A stage waits until a worker is active, because its layout depends on the slots."""
        unplanned_sets, pool = self._graph.unplanned_sets, self._context.pool
        while unplanned_sets:
            task_set = unplanned_sets[0]
            if task_set.has_current_inputs and not task_set.is_planned and not task_set.is_being_planned:
                if task_set.kind == "compaction":
                    self._plan_compaction(task_set)
                elif capacity := pool.get_group(task_set).get_capacity() or pool.get_capacity():
                    self.slot_count = capacity.slot_count
                    if abs(capacity.slot_count - task_set.prefetch_slot_count) <= capacity.slot_count // 8:
                        # One slot more or less would shift all tasks against the ranges that the workers hold.
                        capacity = capacity._replace(slot_count=task_set.prefetch_slot_count)
                    planner = StagePlanner(self._graph.plan, self._spec.settings, capacity, self._context.config)
                    if task_set.is_fixed:
                        planner = apply_nominal_capacity(planner, task_set.get_resolved())
                    else:
                        total_bytes = sum(item.total_bytes for item in task_set.get_resolved().profiles.values())
                        planner = self.fit_planner(planner, task_set, total_bytes)
                    stage = self._graph.find_retained_stage(task_set)
                    selection = stage.selection if stage else None
                    arguments = planner, task_set.get_resolved(), task_set.planned_end, selection
                    self._requests.compute(
                        partial(self._plan_round, *arguments), partial(self._commit_layout, task_set)
                    )
                else:
                    return
                task_set.is_being_planned = True
            unplanned_sets.popleft()

    def handle_layout(self, event: LayoutCommitted) -> None:
        stage_set = next(task_set for task_set in self._graph.task_sets if task_set.name == event.set_name)
        self._requests.compute(partial(prepare_layout, stage_set, event.layout), self._apply_layout)

    def commit_split(self, task: TaskState, children: tuple[TaskSpec, ...]) -> None:
        task.wait_reason = "split"
        record = TaskSplit(task.task_id, task.generation, encode_decision(children))
        self._requests.issue(CommitSplit(self._spec.job_id, record), self._context.now)

    def fit_planner(self, planner: StagePlanner, task_set: TaskSet, total_bytes: float) -> StagePlanner:
        """Adapts planner to the cluster and the measured storage, for a task_set of total_bytes."""
        planner, has_functions = apply_measured_task_cost(planner, self._graph), bool(task_set.requirements.versions)
        if not has_functions:  # The bytes do not tell how long a function takes.
            planner = self._fit_to_cluster(planner, total_bytes)
        planner = apply_measured_storage(planner, self._graph, has_functions)
        is_followed = any(item not in self._graph.compaction_set.sink_sets for item in task_set.awaited_sets)
        if is_followed and planner.config.changes_per_second:
            bytes_per_second = planner.config.key_bytes_per_second * _BACKGROUND_DURATION_DIVISOR
            planner = dataclasses.replace(
                planner, config=replace(planner.config, key_bytes_per_second=bytes_per_second)
            )
        return planner

    def _fit_to_cluster(self, planner: StagePlanner, total_bytes: float) -> StagePlanner:
        """Plans for the job's share of the whole cluster, because the scheduler's lease follows its tasks."""
        own_sizes, job_size = self._context.job_sizes, self._context.job_sizes[self._spec.job_id]
        own_count, job_count = (
            sum(min(size / job_size, 1) for size in sizes.values())  # A smaller job counts as a fraction.
            for sizes in (own_sizes, self._context.cluster_job_sizes | own_sizes)
        )
        slot_count = max(planner.capacity.slot_count, self._context.cluster_slot_count)
        planner = dataclasses.replace(planner, capacity=planner.capacity._replace(slot_count=slot_count))
        return fit_to_dispatch_rate(planner, total_bytes, job_count, own_count / job_count)

    def _plan_compaction(self, task_set: TaskSet) -> None:
        arguments = task_set.get_resolved().sink_files, self._graph.plan.sink, self._context.config
        self._requests.compute(
            lambda: prepare_layout(task_set, StageLayout(tuple(plan_compaction_tasks(*arguments)))), self._apply_layout
        )

    def _commit_layout(self, task_set: TaskSet, layout: StageLayout) -> None:
        command = CommitLayout(self._spec.job_id, task_set.name, task_set.next_layout_name, layout)
        self._requests.issue(command, self._context.now)

    def _plan_round(
        self, planner: StagePlanner, stage_set: ResolvedSet, start: int, selection: RunSelection | None
    ) -> StageLayout:
        """A computation. selection is that of a retained stage."""
        layout = restrict_to_round(planner.plan_stage(stage_set), stage_set, start, planner.plan)
        if selection is None:
            return layout
        run_merge = self._choose_run_merge(len(layout.tasks), [run for run in selection.runs if run.is_compacted])
        if run_merge == "before_consumers" and not planner.should_await_run(stage_set, len(layout.tasks)):
            run_merge = "beside_consumers"
        return replace(layout, run_merge=run_merge)

    def _choose_run_merge(self, file_count: int, compacted_runs: list[SelectedRun]) -> RunMerge:
        """Consumers wait for the merge only if they would otherwise need a merge level of their own."""
        config = self._context.config
        if file_count <= config.max_unmerged_run_file_count and not compacted_runs:
            return "none"
        open_count = file_count * max(file_count, self.slot_count)
        if open_count <= _AWAITED_MERGE_OPEN_FACTOR * config.min_merge_open_count:
            return "beside_consumers"
        compacted_file_count = sum(len(run.exchange_files) for run in compacted_runs)
        return "twice_before_consumers" if compacted_file_count > file_count else "before_consumers"

    def _apply_layout(self, layout: PreparedLayout) -> None:
        layout.tasks.task_set.is_being_planned = False
        self._graph.apply_layout(layout)
        self._handle_new_tasks()
