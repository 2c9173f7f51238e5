"""Stops attempts of lower priority, so that a job starts at once on a full cluster."""

import heapq
from collections.abc import Sequence

from partita.scheduler.context import SchedulerContext
from partita.scheduler.graph.task_set import RunningAttempt
from partita.scheduler.run import JobRun

_MIN_GUARANTEED_SLOT_COUNT = 16
_GUARANTEED_SLOT_SHARE = 1 / 16
"""A job gets the rest of its share as tasks end, which wastes no work."""


def preempt_attempts(runs: Sequence[JobRun], context: SchedulerContext) -> None:
    """Free slots for the waiting job of the highest priority. The newest attempts are stopped: they lose the least."""
    waiting_runs = [run for run in runs if run.graph.peek_ready_task() is not None]
    if context.pool.has_free_slot or not waiting_runs:
        return
    busy_count = sum(run.busy_slot_count for run in runs)
    guaranteed_count = max(_MIN_GUARANTEED_SLOT_COUNT, round(busy_count * _GUARANTEED_SLOT_SHARE))
    for run in sorted(waiting_runs, key=lambda run: -run.weight):
        victims = [other for other in runs if other.weight < run.weight and other.busy_slot_count]
        if victims and run.busy_slot_count < guaranteed_count:
            victim = max(victims, key=lambda other: other.busy_slot_count / other.weight)
            if _take_slots(run, victim, guaranteed_count, context):
                return


def _take_slots(run: JobRun, victim: JobRun, guaranteed_count: int, context: SchedulerContext) -> bool:
    """Return whether run has fewer slots than it should."""
    task = run.graph.peek_ready_task()
    assert task is not None
    fair_count = (run.busy_slot_count + victim.busy_slot_count) * run.weight / (run.weight + victim.weight)
    missing_count = min(min(max(int(fair_count), 1), guaranteed_count) - run.busy_slot_count, len(task.task_set.queue))
    stopping_count = sum(
        running.is_stopping for worker in context.pool.active_workers.values() for running in worker.attempts.values()
    )
    attempts = (running for item in victim.running_tasks.values() for running in item.attempts)
    usable_attempts = (running for running in attempts if running.worker_id in context.pool.active_workers)
    for running in heapq.nlargest(missing_count - stopping_count, usable_attempts, key=_rank_attempt):
        victim.preempt_attempt(running, run.spec.job_id)
    return missing_count > 0


def _rank_attempt(running: RunningAttempt) -> tuple[bool, float]:
    return running.kind == "speculative", running.started_at
