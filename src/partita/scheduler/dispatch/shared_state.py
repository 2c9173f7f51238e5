"""Lets a job wait for the retained run that another job is computing, instead of scanning the same files."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from partita.scheduler.commands import PublishRun
from partita.scheduler.context import SchedulerContext
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.retained import RetainedScan
from partita.scheduler.graph.topology import RetainedStage
from partita.scheduler.run import JobRun

_MIN_COMMON_FILE_SHARE = 0.5
_IDLE_TIMEOUT_SECONDS = 30.0


def request_selections(runs: Sequence[JobRun], context: SchedulerContext) -> None:
    """A job waits only for older jobs of its priority and for those of a higher one, so there is no cycle."""
    runs = sorted(runs, key=lambda run: -run.weight)
    for index, run in enumerate(runs):
        earlier_runs = runs[:index] if run.graph.plan.state_policy == "reuse" else ()
        for stage in run.graph.retained_stages.values():
            is_due = stage.selection is None and stage.requested_generation < 0 and stage.can_select
            if is_due and not _should_wait(run, stage, earlier_runs, context):
                stage.common_file_shares.clear()
                run.retention.select_runs(stage, 0, ())


def _should_wait(run: JobRun, stage: RetainedStage, earlier_runs: Sequence[JobRun], context: SchedulerContext) -> bool:
    scan, shares, should_wait = stage.describe_scan(run.graph.plan), stage.common_file_shares, False
    if not isinstance(scan, RetainedScan):
        return False
    for other_run in earlier_runs:
        plan = other_run.graph.plan
        for stage_index, other in other_run.graph.retained_stages.items():
            if other.snapshot_set is None:
                continue
            retention, source = plan.stages[stage_index].retention, plan.sources[other.snapshot_set.plan_index]
            share = shares.get(other, len(scan.source_index.files) / max(source.file_count, 1))
            if retention is None or retention.fingerprint != scan.fingerprint or share < _MIN_COMMON_FILE_SHARE:
                continue
            if other.published_result is not None and not other_run.requests.is_pending(PublishRun):
                if other in shares:
                    return False
            elif _is_advancing(other_run, other, context):
                should_wait = True
                if other not in shares and (snapshot := other.snapshot_set.result):
                    shares[other] = share
                    compare = partial(_compute_common_share, snapshot.source_index, scan.source_index)
                    run.requests.compute(compare, partial(shares.__setitem__, other))
    return should_wait


def _is_advancing(run: JobRun, stage: RetainedStage, context: SchedulerContext) -> bool:
    statistics = [item.statistics for item in (stage.snapshot_set, stage.scan_set, *stage.merge_sets) if item]
    is_running = any(item.running_task_count for item in statistics) or stage.scan_set.is_complete
    timeout_seconds = 2 * context.config.max_task_seconds if is_running else _IDLE_TIMEOUT_SECONDS
    advanced_at = max(run.started_at, stage.requested_at, *(item.finished_at or 0.0 for item in statistics))
    return context.now - advanced_at < timeout_seconds


def _compute_common_share(index: SourceIndex, other_index: SourceIndex) -> float:
    """The share of the files of index that other_index has too."""
    return int(np.isin(index.version_ids, other_index.version_ids).sum()) / max(len(index.files), 1)
