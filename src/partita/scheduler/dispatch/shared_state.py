"""Lets a job wait for the retained run that another job is computing, instead of scanning the same files."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from partita.scheduler.commands import PublishRun
from partita.scheduler.context import SchedulerContext
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.topology import RetainedStage
from partita.scheduler.run import JobRun

_MIN_COMMON_FILE_SHARE = 0.5
_IDLE_TIMEOUT_SECONDS = 30.0


def request_selections(runs: Sequence[JobRun], context: SchedulerContext) -> None:
    """Only a stage that has stopped waiting is awaited, so there is no cycle."""
    for run in runs:
        for stage in run.graph.retained_stages.values():
            is_due = stage.selection is None and stage.requested_generation < 0 and stage.snapshot_set.is_complete
            if is_due and not (run.graph.plan.state_policy == "reuse" and _should_wait(run, stage, runs, context)):
                stage.common_file_shares.clear()
                run.retention.select_runs(stage, 0, ())


def _should_wait(run: JobRun, stage: RetainedStage, runs: Sequence[JobRun], context: SchedulerContext) -> bool:
    scan, shares, should_wait = stage.describe_scan(run.graph.plan), stage.common_file_shares, False
    for other_run in runs:
        for other in other_run.graph.retained_stages.values():
            has_begun = other.selection is not None or other.requested_generation >= 0
            if other_run is run or other_run.weight < run.weight or not has_begun or not other.snapshot_set.is_complete:
                continue
            other_scan = other.describe_scan(other_run.graph.plan)
            if other_scan.fingerprint != scan.fingerprint or shares.get(other, 1.0) < _MIN_COMMON_FILE_SHARE:
                continue
            if other.published_result is not None and not other_run.requests.is_pending(PublishRun):
                if other in shares:
                    return False
            elif _is_advancing(other, context):
                should_wait = True
                if other not in shares:
                    shares[other] = 1.0
                    compare = partial(_compute_common_share, other_scan.source_index, scan.source_index)
                    run.requests.compute(compare, partial(shares.__setitem__, other))
    return should_wait


def _is_advancing(stage: RetainedStage, context: SchedulerContext) -> bool:
    statistics = stage.scan_set.statistics, stage.final_set.statistics
    is_running = any(item.running_task_count for item in statistics) or stage.scan_set.is_complete
    timeout_seconds = 2 * context.config.max_task_seconds if is_running else _IDLE_TIMEOUT_SECONDS
    return context.now - max(stage.requested_at, *(item.finished_at or 0.0 for item in statistics)) < timeout_seconds


def _compute_common_share(index: SourceIndex, other_index: SourceIndex) -> float:
    """The share of the files of index that other_index has too."""
    return int(np.isin(index.version_ids, other_index.version_ids).sum()) / max(len(index.files), 1)
