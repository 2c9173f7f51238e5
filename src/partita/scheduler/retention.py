"""Has the runs of each retained stage selected, the stage's own run published, and lost runs replaced."""

import os
from collections.abc import Collection

from partita.model.job import JobSpec
from partita.model.plan import TableSink
from partita.scheduler.commands import PublishRun, SelectRuns, TrimState
from partita.scheduler.context import SchedulerContext
from partita.scheduler.graph.cached_results import CachedResults
from partita.scheduler.graph.call_errors import find_call_error
from partita.scheduler.graph.graph import JobGraph
from partita.scheduler.graph.retained import RetainedScan
from partita.scheduler.graph.topology import RetainedStage
from partita.scheduler.recovery.storage_requests import StorageRequests
from partita.storage.reserve import NO_SPACE_ERRNOS
from partita.storage.state.selection import SelectionRequest


class RetentionManager:
    def __init__(self, spec: JobSpec, graph: JobGraph, requests: StorageRequests, context: SchedulerContext) -> None:
        self._job_id = spec.job_id
        self._graph = graph
        self._requests = requests
        self._context = context
        self._table_path = graph.plan.sink.path if isinstance(graph.plan.sink, TableSink) else ""

    def advance(self) -> None:
        for stage in self._graph.retained_stages.values():
            if (check_set := stage.scan_set.check_set) and not check_set.is_complete:
                continue  # Another job would reuse the rows without reading the files.
            if stage.selection is not None and stage.final_set.result not in (None, stage.published_result):
                stage.published_result = stage.final_set.get_result()
                plan_stage = self._graph.plan.stages[stage.scan_set.plan_index]
                is_store = plan_stage.result_cache and plan_stage.result_cache.role == "store"
                if is_store and find_call_error(self._graph.task_sets, plan_stage.function_names):
                    continue  # The next job would take these errors for retries, which a task or worker may repeat.
                results = stage.scan_set.get_result(), stage.published_result
                scan, max_bytes = self._describe_scan(stage), self._context.config.max_state_bytes
                command = PublishRun(self._job_id, scan, stage.selection, *results, self._table_path, max_bytes)
                self._requests.issue(command, self._context.now)

    def estimate_publication_delay(self) -> float | None:
        """The seconds until the checks of complete scans are due, or None if all their runs are published."""
        delays = [0.0] if self._requests.is_pending(PublishRun) else []
        for stage in self._graph.retained_stages.values():
            if stage.published_result is None and stage.scan_set.is_complete:
                delays.append(max(stage.scan_set.checks_due_at - self._context.now, 0.0))
        return max(delays, default=None)

    def record_lost_files(self, paths: Collection[str]) -> None:
        for stage in self._graph.retained_stages.values():
            stage.lost_paths.update(path for path in paths if path in stage.file_sizes)

    def replace_selections(self) -> bool:
        """Select again for each stage whose runs are lost or invalid. Return whether the graph is now outdated."""
        stages = [
            (stage, stage.selection)
            for stage in self._graph.retained_stages.values()
            if stage.selection and (stage.lost_paths or stage.is_invalid) and stage.can_select
        ]
        for stage, selection in stages:
            runs = (run for run in selection.runs if any(file.path in stage.lost_paths for file in run.exchange_files))
            self.select_runs(stage, selection.generation + 1, (*selection.discarded_names, *(r.name for r in runs)))
        return bool(stages)

    def handle_storage_failure(self, message: str) -> None:
        """If storage is full, evict all state that no unfinished job uses: a cache must not stall a job."""
        is_full = any(os.strerror(code) in message for code in NO_SPACE_ERRNOS)
        if is_full and self._graph.plan.uses_state and not self._requests.is_pending(TrimState):
            self._requests.issue(
                TrimState(self._job_id, (), self._context.now, 0, has_job_ended=False), self._context.now
            )

    def build_trim_command(self) -> TrimState:
        stages = (stage for stage in self._graph.retained_stages.values() if stage.final_set.is_complete)
        scans = tuple(map(self._describe_scan, stages))
        return TrimState(self._job_id, scans, self._context.now, self._context.config.max_state_bytes)

    def select_runs(self, stage: RetainedStage, generation: int, discarded_names: tuple[str, ...]) -> None:
        if stage.requested_generation < generation:
            stage.requested_generation, stage.requested_at = generation, self._context.now
            policy, scan = self._graph.plan.state_policy, self._describe_scan(stage)
            request = SelectionRequest(
                stage.scan_set.name,
                scan.fingerprint,
                generation,
                discarded_names,
                policy == "reuse",
                self._table_path,
                policy != "purge",
                str(self._graph.run_mismatch or "a file is lost or damaged") if stage.lost_paths else "",
            )
            self._requests.issue(SelectRuns(self._job_id, scan, request), self._context.now)

    def _describe_scan(self, stage: RetainedStage) -> RetainedScan | CachedResults:
        return stage.describe_scan(self._graph.plan)
