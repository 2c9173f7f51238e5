"""A job's task sets and their dependencies: which tasks can start, and which saved results are still valid.

A set passes through three steps: its inputs are resolved, its tasks are planned, and its result is verified. Each takes
time in proportion to the set, so it runs as a computation outside the scheduler's events.
"""

import heapq
from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import replace
from functools import partial
from typing import Any

import msgspec

from partita.model import recursion
from partita.model.errors import IntegrityError, IterationLimitError
from partita.model.job import Resumption, TaskManifest, TaskRecord, TaskSplit
from partita.model.listing import PackedListing, pack_listing
from partita.model.paths import is_object_url
from partita.model.plan import FALLBACK_PREFIX, ROUTING_KEY_COUNT, FetchInput, Plan, TableSink
from partita.model.task import PendingCheck, Remainder
from partita.scheduler.graph import topology, transitions
from partita.scheduler.graph.input_checks import plan_check_tasks
from partita.scheduler.graph.iterations import LoopSets
from partita.scheduler.graph.layout import (
    FALLBACK_RECORD_NAME,
    cut_prefix,
    decode_children,
    decode_layout,
    parse_set_name,
)
from partita.scheduler.graph.results import (
    CommittedTask,
    ResolvedSet,
    SetResult,
    list_file_sizes,
    share_repeated_values,
)
from partita.scheduler.graph.snapshots import plan_snapshot_tasks
from partita.scheduler.graph.task_set import TaskBatch, TaskSet, TaskState
from partita.scheduler.recovery.storage_requests import Result, StorageRequests
from partita.storage.job_store import SavedWork
from partita.storage.state.selection import RunSelection, find_latest_selection

_MAX_INVALIDATIONS_PER_EVENT = 2048
_MAX_STEPS_PER_EVENT = 64
_MAX_PARKED_TASK_COUNT = 4096


class TaskDirectory:
    """Finds tasks by id. Adding a layout to one dictionary of all tasks would take too long for an event."""

    def __init__(self) -> None:
        self.sets_by_name: dict[str, TaskSet] = {}

    def __len__(self) -> int:
        return sum(len(task_set.tasks) for task_set in self.sets_by_name.values())

    def get(self, task_id: str) -> TaskState | None:
        task_set = self.sets_by_name.get(parse_set_name(task_id))
        return task_set.tasks.get(task_id) if task_set else None


class JobGraph:
    def __init__(
        self,
        plan: Plan,
        listings: Iterable[PackedListing],
        saved_work: SavedWork,
        skipped_files: Mapping[str, str],
        options: Resumption,
        requests: StorageRequests,
    ) -> None:
        """Takes time in proportion to saved_work, and does not use requests yet, so it may run as a computation."""
        self.fallback_reason = saved_work.adaptive_records.get(FALLBACK_RECORD_NAME, b"").decode() or None
        plan, prefix = (plan.apply_fallback(), FALLBACK_PREFIX) if self.fallback_reason else (plan, "")
        self.plan = plan
        self.listings = [_replace_versions(listing, options) for listing in listings]
        self.max_bad_files = options.max_bad_files
        # Under a lower limit than that of an earlier run, tasks check all files again.
        self.skipped_files = skipped_files if len(skipped_files) <= options.max_bad_files else {}
        """The defect of each, by path. They are durable once the snapshot tasks have committed them."""
        self.snapshot_sets, self.stage_sets, self.compaction_set = topology.create_task_sets(plan, prefix)
        self.task_sets = sorted([*self.snapshot_sets, *self.stage_sets, self.compaction_set], key=lambda s: s.order)
        """In topological order."""
        self.retained_stages = topology.find_retained_stages(plan, self.stage_sets)
        """By stage index."""
        self.loops = [LoopSets(plan, loop, self.stage_sets) for loop in recursion.find_loops(plan)]
        self.tasks = TaskDirectory()
        self.tasks_by_path: dict[str, TaskState] = {}
        self.unplanned_sets: deque[TaskSet] = deque()
        """Their inputs were resolved, and the caller must now plan their tasks."""
        self.completed_sets: deque[TaskSet] = deque()
        """Their results were verified since the caller last emptied this."""
        self.integrity_error: IntegrityError | None = None
        self.run_mismatch: IntegrityError | None = None
        """It has discarded the retained runs that the task set reads, instead of failing the job."""
        self.is_outdated = False
        """A recomputation has changed the files that the compaction tasks index, or has ended a recursion earlier."""
        self.has_loaded_tasks = False
        """An iteration got its tasks from a saved layout since the caller last reset this. Some may be running."""
        self._is_halted = False
        self._sink_layout_digest = ""
        self.recovered_task_count = 0
        self.recomputed_task_count = 0
        self.split_task_count = 0
        self._requests = requests
        self._saved_work = saved_work if self.loops else None
        self._saved_records = {record.task_id: record for record in saved_work.task_records}
        saved_work.task_records.clear()  # Each record is freed once it is applied, not all at once in an event.
        self._changed_sets = deque(self.task_sets)
        self._outdated_manifests: deque[TaskManifest] = deque()
        self._delayed_check_sets: dict[TaskSet, TaskSet] = {}
        """Each with the stage that it checks."""
        self._check_delays: dict[TaskSet, float] = {}
        """The longest of each stage's pending checks that were committed since the latest call of start_due_checks."""
        self._ready_sets: list[tuple[tuple[int, ...], TaskSet]] = []
        for task_set in self.snapshot_sets:
            self._extend_snapshot(task_set)
        for task_set in self.stage_sets:
            stage = self.retained_stages.get(task_set.plan_index)
            if stage is None:
                self._apply_saved_layouts(task_set, saved_work)
            elif selection := stage.selection or find_latest_selection(saved_work, task_set.name):
                self.apply_selection(stage, selection)
                self._apply_saved_layouts(task_set, saved_work)
                for merge_set in stage.merge_sets:
                    self._apply_saved_layouts(merge_set, saved_work)
        for task_set in self.task_sets:
            task_set.prune_queue()

    @property
    def is_complete(self) -> bool:
        return self.compaction_set.is_complete and all(task_set.is_complete for task_set in self.task_sets)

    @property
    def input_snapshot_sets(self) -> list[TaskSet]:
        """Omits the check of a table's kept files, which follows the last stage."""
        return [task_set for task_set in self.snapshot_sets if not task_set.sink_sets]

    @property
    def needs_refresh(self) -> bool:
        return bool(self._changed_sets or self._outdated_manifests)

    def apply_selection(self, stage: topology.RetainedStage, selection: RunSelection) -> None:
        stage.selection, stage.scan_set.layout_generation = selection, selection.generation
        stage.file_sizes = {file.path: file.size_bytes for run in selection.runs for file in run.exchange_files}
        stage.file_sizes[selection.map_path] = selection.map_size_bytes
        self._changed_sets.append(stage.scan_set)
        self._add_sets(topology.insert_retained_sets(stage, selection))

    def apply_layout(self, layout: topology.PreparedLayout) -> None:
        stage_set = layout.tasks.task_set
        for input_index, batch in layout.merge_levels:
            topology.insert_merge_set(batch.task_set, stage_set, input_index)
            self.task_sets.insert(self.task_sets.index(stage_set), batch.task_set)
            stage_set.resolved, stage_set.has_current_inputs, stage_set.computation = None, False, None
            self.add_tasks(batch)
        stage_set.buckets = layout.buckets
        if (stage := self.find_retained_stage(stage_set)) and layout.run_merge != "none":
            self._add_sets(topology.insert_run_sets(stage, self.plan, layout.run_merge))
        self._changed_sets += (task_set for task_set in self.task_sets if stage_set in task_set.awaited_sets)
        self.add_tasks(layout.tasks)

    def add_tasks(self, batch: TaskBatch) -> None:
        self._apply_saved_records(self._insert_tasks(batch))

    def apply_record(self, task: TaskState, record: TaskRecord) -> list[TaskState]:
        """Accept the record that holds the name of the task's current generation. Return the tasks that replace it."""
        children = self._accept_record(task, record)
        self._apply_saved_records(children)
        return children

    def _insert_tasks(self, batch: TaskBatch) -> list[TaskState]:
        task_set = batch.task_set
        task_set.add_tasks(batch)
        self.tasks.sets_by_name[task_set.name] = task_set
        self._changed_sets.append(task_set)
        self._mark_ready(task_set)
        return list(batch.tasks.values())

    def _apply_saved_records(self, tasks: Iterable[TaskState]) -> None:
        """A loop, because the remainders of a task can be nested deeper than the recursion limit."""
        pending_tasks = deque(tasks if self._saved_records else ())
        while pending_tasks:
            if (record := self._saved_records.pop((task := pending_tasks.popleft()).task_id, None)) is not None:
                task.generation = record.generation
                pending_tasks += (children := self._accept_record(task, record))
                saved_count = sum(item.manifest is not None for item in (task, *children))
                self.recovered_task_count += saved_count
                task.task_set.statistics.attempt_count += saved_count

    def _replace_by_prefix(self, task: TaskState, manifest: TaskManifest, remainder: Remainder) -> list[TaskState]:
        """manifest also stands for the prefix's own first generation, so only a later one has a record on storage."""
        task.task_set.remove_task(task)
        children = self._insert_tasks(TaskBatch(task.task_set, cut_prefix(task.spec, remainder), task))
        for child in children:
            child.is_in_histogram, child.memory_failure_count = task.is_in_histogram, task.memory_failure_count
            child.needs_largest_worker = task.needs_largest_worker
        if (prefix := children[0]).task_id not in self._saved_records:
            self._accept_record(prefix, msgspec.structs.replace(manifest, task_id=prefix.task_id, generation=0))
        return children

    def _accept_record(self, task: TaskState, record: TaskRecord) -> list[TaskState]:
        task_set = task.task_set
        task.wait_reason = None
        if isinstance(record, TaskSplit):
            task_set.remove_task(task)
            self.split_task_count += 1
            return self._insert_tasks(TaskBatch(task_set, decode_children(record.content), task))
        remainder = record.result.remainder if isinstance(record, TaskManifest) else None
        if isinstance(record, TaskManifest) and remainder and remainder.key_range.start < task.spec.key_range.end:
            return self._replace_by_prefix(task, record, remainder)
        if isinstance(record, TaskManifest) and not task_set.is_outdated(task, record):
            task_set.commit_task(task, share_repeated_values(record, task.spec))
            for check in record.result.pending_checks:
                self._check_delays[task_set] = max(self._check_delays.get(task_set, 0), check.delay_seconds)
            for path, _ in list_file_sizes(record):
                self.tasks_by_path[path] = task
            if not task_set.has_unfinished_tasks:
                self._changed_sets.append(task_set)
        else:
            task.superseded_manifest = record if isinstance(record, TaskManifest) else None
            self.invalidate_task(task)
        return []

    def skip_files(self, defects: Mapping[str, str], waiting_tasks: Iterable[TaskState]) -> None:
        """Run the snapshot tasks of the files again. The lineage then decides what else must run again."""
        self.skipped_files = defects
        for task in waiting_tasks:
            task.task_set.parked_tasks.append(task)
        for task_set in self.snapshot_sets:
            self._withdraw_result(task_set)
            task_set.has_current_inputs, task_set.computation = False, None

    def invalidate_task(self, task: TaskState) -> None:
        """Discard the task's manifest, if it has one. Its next attempt competes for a new name."""
        if task.manifest is not None:
            for path, _ in list_file_sizes(task.manifest):
                del self.tasks_by_path[path]
        task.task_set.start_next_generation(task)
        self.recomputed_task_count += 1
        self.enqueue(task)
        self._withdraw_result(task.task_set)

    def enqueue(self, task: TaskState) -> None:
        if task.needs_attempt:
            task.task_set.enqueue(task)
            self._mark_ready(task.task_set)

    def peek_ready_task(self, excluded_sets: Collection[TaskSet] = ()) -> TaskState | None:
        """Upstream sets come first, because more work waits for them."""
        if self._is_halted:
            excluded_sets = {*excluded_sets, *(item for item in self.task_sets if not item.may_complete_run)}
        if excluded_sets:
            tasks = (item.peek_ready_task() for _, item in sorted(self._ready_sets) if item not in excluded_sets)
            return next(filter(None, tasks), None)
        while self._ready_sets:
            if (task := self._ready_sets[0][1].peek_ready_task()) is not None:
                return task
            heapq.heappop(self._ready_sets)[1].is_marked_ready = False
        return None

    def halt_queries(self) -> None:
        """For a job that is about to fail. Only the tasks that complete its runs start, and await no other set."""
        self._is_halted = True
        for task_set in self.task_sets:
            if task_set.awaited_sets:
                task_set.awaited_sets = []
                self._changed_sets.append(task_set)

    def park_task(self, task: TaskState) -> None:
        """Hold a task that would read a lost file until its set's inputs are complete again."""
        task_set = task.task_set
        task_set.parked_tasks.append(task)
        if len(task_set.parked_tasks) >= _MAX_PARKED_TASK_COUNT:
            task_set.resolved = None

    def refresh(self) -> None:
        """Propagate completion and loss along the dependencies. A call is bounded, so needs_refresh may stay set."""
        for _ in range(min(len(self._outdated_manifests), _MAX_INVALIDATIONS_PER_EVENT)):
            manifest = self._outdated_manifests.popleft()
            if (task := self.tasks.get(manifest.task_id)) is not None and task.manifest is manifest:
                task.superseded_manifest = manifest
                self.invalidate_task(task)
        for _ in range(_MAX_STEPS_PER_EVENT):
            if self._outdated_manifests or not self._changed_sets:
                break
            self._start_next_step(self._changed_sets.popleft())

    def start_due_checks(self, now: float) -> None:
        """Each delay starts when its record has arrived, and passes here, where it takes no slot."""
        for stage_set, seconds in self._check_delays.items():
            stage_set.checks_due_at = max(stage_set.checks_due_at, now + seconds)
        self._check_delays.clear()
        for task_set, stage_set in list(self._delayed_check_sets.items()):
            if now >= stage_set.checks_due_at:
                del self._delayed_check_sets[task_set]
                self._changed_sets.append(task_set)

    def release_unneeded_files(self, completed_set: TaskSet) -> list[str]:
        """Mark as deleted, and return, the files whose consumers' own files have been consumed.

        Until then, the loss of a consumer's file would need them. A restored set is kept to the end of the job, so that
        recomputation cannot cycle.
        """
        paths = []
        # Each iteration of a recursion with UNION reads all earlier ones, so the cheapest conditions come first.
        consumers = (consumer for consumer in completed_set.list_upstream_sets() if consumer.is_consumed(1))
        for task_set in dict.fromkeys(item for consumer in consumers for item in consumer.list_upstream_sets()):
            if task_set.file_state != "present" or any(map(self._may_repeat, reversed(task_set.consumer_sets))):
                continue
            results = [task_set.result, *task_set.result.further_exchanges.values()] if task_set.result else []
            if (files := [file for result in results for file in result.exchange_files]) and task_set.is_consumed(2):
                task_set.file_state = "deleted"
                paths += sorted({file.bundle_entry.path for file in files if file.bundle_entry})
                paths += [file.path for file in files]
        return paths

    def find_retained_stage(self, task_set: TaskSet) -> topology.RetainedStage | None:
        return self.retained_stages.get(task_set.plan_index) if task_set.kind in ("query", "retained") else None

    def has_file(self, path: str) -> bool:
        return path in self.tasks_by_path or any(path in stage.file_sizes for stage in self.retained_stages.values())

    def list_needed_paths(self) -> list[str]:
        needed_sets = {task_set for task_set in self.task_sets if task_set.is_needed}
        paths = (path for path, task in self.tasks_by_path.items() if task.task_set in needed_sets)
        is_uploaded = is_object_url(self.plan.sink.path)  # The output files are then not in the job directory.
        return [path for path in paths if not (is_uploaded and path.endswith(".part"))]

    def find_needed_file_size(self, path: str) -> int | None:
        for stage in self.retained_stages.values():
            if path in stage.file_sizes and any(task_set.is_needed for task_set in stage.retained_sets):
                return stage.file_sizes[path]
        task = self.tasks_by_path.get(path)
        if task is None or task.manifest is None or not task.task_set.is_needed:
            return None
        return dict(list_file_sizes(task.manifest))[path]

    def free_memory(self) -> None:
        """A computation for a graph that is no longer used. Freeing millions of objects at once would hold the GIL."""
        containers: list[Any] = [self.tasks_by_path, self._saved_records]
        for task_set in self.task_sets:
            task_set.resolved = task_set.result = None
            containers += [task_set.queue, task_set.tasks_by_key, task_set.tasks, task_set.manifests]
        for container in containers:
            remove_item = container.popitem if isinstance(container, dict) else container.pop
            while container:
                remove_item()
            container.clear()

    def _apply_saved_layouts(self, task_set: TaskSet, saved_work: SavedWork) -> None:
        while (content := saved_work.adaptive_records.get(task_set.next_layout_name)) is not None:
            self.apply_layout(topology.prepare_layout(task_set, decode_layout(content)))

    def _add_sets(self, task_sets: list[TaskSet]) -> None:
        self.task_sets = sorted(self.task_sets + task_sets, key=lambda task_set: task_set.order)
        self._changed_sets += task_sets

    def _start_next_step(self, task_set: TaskSet) -> None:
        if task_set.has_unfinished_tasks:
            self._restore_deleted_inputs(task_set)
        if task_set.computation is not None or task_set.is_complete or task_set in self._delayed_check_sets:
            return
        if not all(item.tasks and (item.has_current_inputs or task_set.tasks) for item in task_set.awaited_sets):
            return
        if not task_set.has_current_inputs:
            if all(upstream_set.is_complete for upstream_set in task_set.list_upstream_sets()):
                if stage := self.find_retained_stage(task_set):
                    self._resolve_retained_inputs(task_set, stage)
                elif (snapshot_set := self._find_short_snapshot(task_set)) is None:
                    self._resolve_inputs(task_set)
                else:
                    self._extend_snapshot(snapshot_set)
        elif not task_set.has_unfinished_tasks:
            row_limit = self._get_row_limit(task_set) or 0
            if task_set.statistics.output_row_count >= row_limit or task_set.planned_end == ROUTING_KEY_COUNT:
                self._verify_result(task_set)
            else:
                task_set.is_planned = task_set.has_current_inputs = False
                self._changed_sets.append(task_set)

    def _get_row_limit(self, task_set: TaskSet) -> int | None:
        return self.plan.stages[task_set.plan_index].row_limit if task_set.kind == "query" else None

    def _find_short_snapshot(self, task_set: TaskSet) -> TaskSet | None:
        """The snapshot of a stage under a LIMIT, if it must cover more files before the stage's tasks can run."""
        required_count = task_set.planned_end + (not task_set.is_planned)
        for item in task_set.inputs if self._get_row_limit(task_set) is not None else ():
            if (snapshot_set := item.snapshot_set) is not None and snapshot_set.planned_end < ROUTING_KEY_COUNT:
                return snapshot_set if snapshot_set.get_result().source_index.row_group_count < required_count else None
        return None

    def _extend_snapshot(self, task_set: TaskSet) -> None:
        self._withdraw_result(task_set)
        self.add_tasks(TaskBatch(task_set, plan_snapshot_tasks(self.plan, task_set.plan_index, task_set.planned_end)))

    def _resolve_retained_inputs(self, task_set: TaskSet, stage: topology.RetainedStage) -> None:
        """The scan waits for the retained sets, which check that the selection is valid for the current snapshot."""
        if (selection := stage.selection) is None or stage.is_invalid:
            return
        scan = stage.describe_scan(self.plan)

        def apply_result(result: SetResult | None) -> None:
            stage.is_invalid |= result is None
            if result is not None:
                self._apply_result(task_set, result)
                self._changed_sets.append(stage.scan_set)

        if task_set.kind == "retained":
            is_compacted = task_set in stage.compacted_sets
            self._compute(task_set, partial(scan.build_result, task_set.name, selection, is_compacted), apply_result)
        elif all(retained_set.is_complete for retained_set in stage.retained_sets):
            self._resolve_inputs(task_set, selection)

    def _resolve_inputs(self, task_set: TaskSet, selection: RunSelection | None = None) -> None:
        inputs = [set_input.get_results()._replace(selection=selection) for set_input in task_set.inputs]
        sinks = [sink_set.get_result() for sink_set in task_set.sink_sets]
        manifests = task_set.manifests.copy()
        task_set.unchecked_tasks.clear()
        skipped_files, pending_checks = self.skipped_files, task_set.pending_checks

        def resolve() -> tuple[ResolvedSet, list[TaskManifest], str]:
            resolved = transitions.resolve_set(
                task_set.name, task_set.kind, task_set.plan_index, inputs, sinks, self.plan
            )
            if task_set.kind == "snapshot":
                listing = self.listings[task_set.plan_index]
                resolved = replace(resolved, listing=listing, skipped_files=skipped_files)
            elif task_set.kind == "check":
                resolved = replace(resolved, pending_checks=pending_checks)
            items = manifests.items()
            outdated = [item for task, item in items if not resolved.is_current(task.spec, item)]
            return resolved, outdated, resolved.digest_sink_layout()

        self._compute(task_set, resolve, lambda outcome: self._apply_inputs(task_set, *outcome))

    def _apply_inputs(
        self, task_set: TaskSet, resolved: ResolvedSet, outdated_manifests: list[TaskManifest], sink_layout_digest: str
    ) -> None:
        if task_set.kind == "compaction":
            if (task_set.tasks or task_set.is_being_planned) and sink_layout_digest != self._sink_layout_digest:
                self.is_outdated = True
                return
            self._sink_layout_digest = sink_layout_digest
        task_set.resolved, task_set.has_current_inputs = resolved, True
        self._outdated_manifests += outdated_manifests
        for task in task_set.unchecked_tasks:
            if task.manifest is not None and task_set.is_outdated(task, task.manifest):
                self._outdated_manifests.append(task.manifest)
        while task_set.parked_tasks:
            if (task := task_set.parked_tasks.pop()).wait_reason == "bad_file":
                task.wait_reason = None
            self.enqueue(task)
        if _can_add_to_output(task_set, self.plan):
            task_set.position_files[resolved.lineage] = resolved.inputs[0].exchange_index
        self._mark_ready(task_set)
        self._changed_sets += (item for item in self.task_sets if task_set in item.awaited_sets)
        if not task_set.is_planned:
            self.unplanned_sets.append(task_set)

    def _verify_result(self, task_set: TaskSet) -> None:
        resolved, manifests = task_set.get_resolved(), task_set.manifests.copy()

        def verify() -> SetResult | IntegrityError:
            tasks = [CommittedTask(task.spec, manifest) for task, manifest in manifests.items()]
            try:
                return transitions.build_set_result(resolved, tasks, histograms, self.plan)
            except IntegrityError as error:
                return error

        histograms = [histogram.copy() for histogram in task_set.histograms]
        self._compute(task_set, verify, partial(self._apply_result, task_set))

    def _apply_result(self, task_set: TaskSet, result: SetResult | IntegrityError) -> None:
        if isinstance(result, IntegrityError):
            if topology.discard_consumed_runs(task_set, self.retained_stages):
                self.run_mismatch = result
            else:
                self.integrity_error = result
        else:
            task_set.result = result
            self.completed_sets.append(task_set)
            self._changed_sets += task_set.consumer_sets
            if result.pending_checks or task_set.check_set:
                self._delay_checks(task_set, result.pending_checks)
            for loop in self.loops:
                self._continue_loop(loop, task_set)

    def _delay_checks(self, stage_set: TaskSet, checks: tuple[PendingCheck, ...]) -> None:
        """The lineage decides which saved check tasks cover checks."""
        if (task_set := stage_set.check_set) is None:
            task_set = stage_set.check_set = topology.create_check_set(stage_set)
            self._add_sets([task_set])
            self.add_tasks(TaskBatch(task_set, plan_check_tasks(checks)))
        task_set.resolved = task_set.result = task_set.computation = None
        task_set.pending_checks, task_set.has_current_inputs = checks, False
        self._delayed_check_sets[task_set] = stage_set

    def _may_repeat(self, task_set: TaskSet) -> bool:
        """Whether a further iteration may read the inputs of task_set."""
        return any(loop.has_set(task_set, -1) for loop in self.loops)

    def _continue_loop(self, loop: LoopSets, completed_set: TaskSet) -> None:
        """Runs before any reader of the recursion can find its inputs complete."""
        indexes = range(len(loop.iterations))
        if (index := next((item for item in reversed(indexes) if loop.has_set(completed_set, item)), None)) is None:
            return
        row_count = loop.count_rows(index)
        if index != indexes[-1]:
            self.is_outdated |= row_count == 0
        elif row_count and len(indexes) >= recursion.MAX_ITERATION_COUNT:
            self.integrity_error = IterationLimitError(recursion.describe_iteration_limit(loop.name, len(indexes)))
            completed_set.result = None
        elif row_count and self._saved_work:
            self._add_sets(task_sets := loop.append_iteration())
            for task_set in task_sets:
                self._apply_saved_layouts(task_set, self._saved_work)
                self.has_loaded_tasks |= bool(task_set.tasks)

    def _compute(self, task_set: TaskSet, function: Callable[[], Result], apply: Callable[[Result], None]) -> None:
        """The result is discarded if the set's computation is reset before it arrives."""

        def apply_if_current(result: Result) -> None:
            if task_set.computation is token:
                task_set.computation = None
                self._changed_sets.append(task_set)
                apply(result)

        task_set.computation = token = object()
        self._requests.compute(function, apply_if_current)

    def _withdraw_result(self, task_set: TaskSet) -> None:
        """Each set downstream keeps its manifests, which stay valid if the new result has the same content."""
        if task_set.has_current_inputs:
            task_set.computation = None
        if not self._changed_sets or self._changed_sets[-1] is not task_set:
            self._changed_sets.append(task_set)
        incomplete_sets = [task_set]
        while incomplete_sets:
            incomplete_set = incomplete_sets.pop()
            for consumer in incomplete_set.consumer_sets if incomplete_set.is_complete else ():
                consumer.has_current_inputs, consumer.computation = False, None
                incomplete_sets.append(consumer)
            incomplete_set.result = None
        if not self.compaction_set.has_current_inputs and not self.compaction_set.tasks:
            self.compaction_set.is_planned = False

    def _restore_deleted_inputs(self, task_set: TaskSet) -> None:
        for upstream_set in task_set.list_upstream_sets():
            if upstream_set.file_state == "deleted":
                upstream_set.file_state = "restored"
                self._outdated_manifests += (
                    item for item in upstream_set.manifests.values() if item.result.exchange_files
                )
                self._withdraw_result(upstream_set)
                task_set.resolved = None

    def _mark_ready(self, task_set: TaskSet) -> None:
        if not task_set.is_marked_ready:
            task_set.is_marked_ready = True
            heapq.heappush(self._ready_sets, (task_set.order, task_set))


def _can_add_to_output(task_set: TaskSet, plan: Plan) -> bool:
    """Whether each row that the stage writes depends on one position only, and may lie in any file."""
    if task_set.kind != "query" or plan.sink.is_ordered or plan.sink.bucketing or isinstance(plan.sink, TableSink):
        return False
    stage = plan.stages[task_set.plan_index]
    return stage.output_exchange_index is None and stage.is_row_wise and isinstance(stage.inputs[0], FetchInput)


def _replace_versions(listing: PackedListing, options: Resumption) -> PackedListing:
    if not (versions := options.replaced_files):
        return listing
    files = (msgspec.structs.replace(f, planned_version=versions[f.path]) if f.path in versions else f for f in listing)
    return pack_listing(files)
