"""Builds a run's status from running totals, in time proportional to the number of stages."""

import functools
from typing import Literal

from partita.model.plan import SinkGroup, TableSink
from partita.model.status import JobState, JobStatus, MemberStatus, StageStatus
from partita.model.task import add_metrics
from partita.scheduler.graph.task_set import TaskSet
from partita.scheduler.reporting.projection import project_sample
from partita.scheduler.reporting.remaining_time import (
    RemainingWork,
    compute_job_seconds,
    compute_stage_seconds,
    estimate_remaining_work,
)
from partita.scheduler.run import JobRun


def build_job_status(run: JobRun, state: JobState, now: float) -> JobStatus:
    graph, work = run.graph, estimate_remaining_work(run, now)
    stages = tuple(
        _build_stage_status(task_set, run, work, now)
        for task_set in graph.task_sets
        if task_set.tasks or task_set.kind != "compaction"
    )
    sink_sets = graph.compaction_set.sink_sets
    metrics = functools.reduce(add_metrics, (task_set.statistics.metrics for task_set in graph.task_sets))
    selections = (stage.selection for stage in graph.retained_stages.values() if stage.snapshot_set)
    totals = run.timeline.add_totals(run.totals.loaded)
    return JobStatus(
        job_id=run.spec.job_id,
        state=state,
        output_path=run.spec.output_path,
        priority=run.spec.priority,
        started_at=run.first_started_at,
        wall_seconds=now - run.first_started_at,
        remaining_seconds=compute_job_seconds(work, run),
        error=run.error,
        task_count=len(graph.tasks),
        committed_task_count=sum(stage.committed_task_count for stage in stages),
        recovered_task_count=graph.recovered_task_count,
        attempt_count=sum(stage.attempt_count for stage in stages) + run.totals.loaded.uncommitted_attempt_count,
        failed_attempt_count=totals.failed_attempt_count,
        speculative_attempt_count=totals.speculative_attempt_count,
        lost_attempt_count=totals.lost_attempt_count,
        recomputed_task_count=graph.recomputed_task_count,
        split_task_count=graph.split_task_count,
        reused_file_count=sum(run.file_count for selection in selections if selection for run in selection.runs),
        input_bytes=metrics.input_bytes,
        shuffle_bytes=metrics.shuffle_write_bytes,
        shuffle_read_bytes=metrics.shuffle_read_bytes,
        output_bytes=sum(task_set.statistics.member_sizes.total() for task_set in sink_sets),
        output_row_count=sum(
            task_set.statistics.member_row_counts.total() - _count_metadata_rows(task_set, run)
            for task_set in sink_sets
        ),
        members={
            member.name: MemberStatus(
                sum(task_set.statistics.member_row_counts[index] for task_set in sink_sets),
                sum(task_set.statistics.member_sizes[index] for task_set in sink_sets),
            )
            for index, member in enumerate(graph.plan.sink.outputs)
            if isinstance(graph.plan.sink, SinkGroup)
        },
        files_created=metrics.files_created,
        files_opened=metrics.files_opened,
        object_request_count=metrics.object_request_count,
        peak_task_memory_bytes=metrics.peak_memory_bytes,
        cpu_seconds=metrics.cpu_seconds,
        function_error_count=metrics.function_error_count,
        stages=stages,
        ledger=tuple(entry for task_set in graph.task_sets if task_set.result for entry in task_set.result.ledger),
        skipped_files=dict(graph.skipped_files),
        fallback_reason=graph.fallback_reason,
        sample=project_sample(graph, run.planner.slot_count),
    )


def _count_metadata_rows(task_set: TaskSet, run: JobRun) -> int:
    return task_set.statistics.table_metadata_row_count if isinstance(run.graph.plan.sink, TableSink) else 0


def _build_stage_status(task_set: TaskSet, run: JobRun, work: RemainingWork | None, now: float) -> StageStatus:
    statistics = task_set.statistics
    state: Literal["waiting", "running", "complete"] = "waiting"
    if not task_set.has_unfinished_tasks:
        state = "complete"
    elif statistics.running_task_count or (task_set.tasks and task_set.has_current_inputs):
        state = "running"
    saved_start, saved_finish = run.saved_set_times.get(task_set.name, (None, None))
    started_at = (saved_start if state != "waiting" else None) or statistics.started_at
    finished_at = (statistics.finished_at or saved_finish) if state == "complete" else None
    wall_seconds = 0.0 if started_at is None else max(0.0, (finished_at or now) - started_at)
    off_cpu_seconds = max(0.0, statistics.metrics.wall_seconds - statistics.metrics.cpu_seconds)
    is_waiting_for_slot = state == "running" and not statistics.running_task_count and bool(task_set.queue)
    input_times = (each.statistics.finished_at or 0.0 for each in task_set.list_upstream_sets())
    ready_at = max(run.started_at, statistics.attempt_ended_at, *input_times)
    steps = task_set.result.steps if task_set.result else ()
    # Unlike the tasks' total, the steps count a broadcast input once.
    input_row_counts = [step.output_row_count for step in steps if not step.input_row_counts]
    for retained_stage in run.graph.retained_stages.values():
        if retained_stage.scan_set is task_set and steps:
            steps = (*retained_stage.reuse_steps, *steps)
    return StageStatus(
        name=task_set.name,
        kind=task_set.kind,
        description=task_set.description,
        input_names=tuple(dict.fromkeys(upstream_set.name for upstream_set in task_set.list_upstream_sets())),
        state=state,
        task_count=len(task_set.tasks),
        committed_task_count=task_set.committed_count,
        running_task_count=statistics.running_task_count,
        attempt_count=statistics.attempt_count,
        progress=1.0 if state == "complete" else statistics.committed_bytes / max(statistics.total_bytes, 1),
        started_at=started_at,
        finished_at=finished_at,
        wall_seconds=wall_seconds,
        cpu_seconds=statistics.metrics.cpu_seconds,
        remaining_seconds=compute_stage_seconds(work, task_set),
        input_row_count=sum(input_row_counts) if input_row_counts else statistics.input_row_count,
        output_row_count=statistics.output_row_count - _count_metadata_rows(task_set, run),
        buckets=task_set.buckets,
        off_cpu_seconds=off_cpu_seconds,
        core_wait_seconds=min(statistics.metrics.core_wait_seconds, off_cpu_seconds),
        slot_wait_seconds=statistics.slot_wait_seconds + is_waiting_for_slot * (now - ready_at),
        is_waiting_for_slot=is_waiting_for_slot,
        steps=steps,
        hot_keys=task_set.result.hot_keys if task_set.result else (),
    )
