"""Ends attempts of lower priority, so that a job starts within seconds on a full cluster."""

import heapq
from collections.abc import Sequence

from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.workers import Worker, WorkerGroup
from partita.scheduler.graph.task_builder import choose_prefix_policy
from partita.scheduler.graph.task_set import RunningAttempt, TaskState
from partita.scheduler.recovery.prefixes import request_prefix
from partita.scheduler.run import JobRun

_MIN_GUARANTEED_SLOT_COUNT = 16
_GUARANTEED_SLOT_SHARE = 1 / 16
"""A job gets the rest of its share as tasks end, which wastes no work."""
_PREFIX_TIMEOUT_SECONDS = 5.0


def preempt_attempts(runs: Sequence[JobRun], context: SchedulerContext) -> None:
    """Free slots for the waiting job of the highest priority. The newest attempts end: they have the least to lose."""
    busy_count = sum(run.busy_slot_count for run in runs)
    guaranteed_count = max(_MIN_GUARANTEED_SLOT_COUNT, round(busy_count * _GUARANTEED_SLOT_SHARE))
    for run in sorted(runs, key=lambda run: -run.weight):
        victims = [other for other in runs if other.weight < run.weight and other.busy_slot_count]
        if not victims or run.busy_slot_count >= guaranteed_count or (task := run.graph.peek_ready_task()) is None:
            continue
        victims.sort(key=lambda other: -other.busy_slot_count / other.weight)
        group = context.pool.get_group(task.task_set)
        if group.get_task_slot_count(task) > 1 or task.needs_largest_worker:
            if not run.busy_slot_count and _take_worker(run, task, victims, group, context):
                return
        elif not group.has_free_slot and any(
            _take_slots(run, task, each, guaranteed_count, group, context) for each in victims
        ):
            return
        if group.needs_several_units and not run.busy_slot_count and _take_units(run, victims, group, context):
            return


def _take_slots(
    run: JobRun, task: TaskState, victim: JobRun, guaranteed_count: int, group: WorkerGroup, context: SchedulerContext
) -> bool:
    """Return whether slots are being freed for run. A victim that fell below its share would get them back."""
    borrowed_count = sum(worker.free_slot_count < 0 for worker in group.active_workers.values())
    fair_count = (
        (run.busy_slot_count + victim.busy_slot_count - borrowed_count) * run.weight / (run.weight + victim.weight)
    )
    missing_count = min(min(max(int(fair_count), 1), guaranteed_count) - run.busy_slot_count, len(task.task_set.queue))
    if missing_count <= 0:
        return False
    attempts = [running for item in victim.running_tasks.values() if not item.spec.group for running in item.attempts]
    _stop_overdue_attempts(attempts, victim, run, context)
    freed_count = sum(_count_freed_slots(worker, group) for worker in group.active_workers.values())
    usable_attempts = (item for item in attempts if _frees_usable_slot(item, group) and not item.is_preempted)
    for running in heapq.nlargest(missing_count - freed_count, usable_attempts, key=_rank_attempt):
        if freed_count + running.attempt.slot_count <= missing_count or not (freed_count or run.busy_slot_count):
            _end_attempt(running, victim, run, context)
            freed_count += running.attempt.slot_count
    return freed_count > 0


def _take_worker(
    run: JobRun, task: TaskState, victims: Sequence[JobRun], group: WorkerGroup, context: SchedulerContext
) -> bool:
    """Return whether one worker's slots are being freed for task, which needs several."""
    slot_count, victims_by_id = group.get_task_slot_count(task), {victim.spec.job_id: victim for victim in victims}
    avoided_ids = {*task.failed_worker_ids, *group.list_undersized_ids(task)}
    for worker in sorted(group.active_workers.values(), key=lambda item: _count_freed_slots(item, group), reverse=True):
        attempts = [each for each in worker.attempts.values() if each.task and each.attempt.job_id in victims_by_id]
        attempts = [running for running in attempts if _frees_usable_slot(running, group)]
        slot_counts = (running.attempt.slot_count for running in attempts if not running.is_preempted)
        possible_count = _count_freed_slots(worker, group) + sum(slot_counts)
        if possible_count >= slot_count and worker.worker_id not in avoided_ids:
            for running in sorted(attempts, key=_rank_attempt, reverse=True):
                victim = victims_by_id[running.attempt.job_id]
                _stop_overdue_attempts([running], victim, run, context)
                if _count_freed_slots(worker, group) < slot_count and not running.is_preempted:
                    _end_attempt(running, victim, run, context)
            return True
    return False


def _take_units(run: JobRun, victims: Sequence[JobRun], group: WorkerGroup, context: SchedulerContext) -> bool:
    """Return whether one worker's units are being freed for a task that needs those of several attempts."""
    resources, victims_by_id = group.resources, {victim.spec.job_id: victim for victim in victims}
    workers = group.active_workers.values()
    for worker in sorted(workers, key=lambda item: item.count_missing_units(resources, _list_ending_attempts(item))):
        ending = _list_ending_attempts(worker)
        attempts = [each for each in worker.attempts.values() if each.task and each.attempt.job_id in victims_by_id]
        if worker.count_missing_units(resources, {*ending, *attempts}):
            continue
        for running in sorted(attempts, key=_rank_attempt, reverse=True):
            victim = victims_by_id[running.attempt.job_id]
            _stop_overdue_attempts([running], victim, run, context)
            if worker.count_missing_units(resources, {*ending, running}) < worker.count_missing_units(
                resources, ending
            ):
                _end_attempt(running, victim, run, context)
                ending.append(running)
        return bool(ending)
    return False


def _end_attempt(running: RunningAttempt, victim: JobRun, run: JobRun, context: SchedulerContext) -> None:
    """An attempt that would lose more than a few seconds commits a prefix, and any other is stopped."""
    is_long = context.now - running.started_at >= _PREFIX_TIMEOUT_SECONDS
    if is_long and running.task is not None and choose_prefix_policy(running.task, context.config) != "never":
        running.is_preempted = True
        victim.recall_assignments(running.worker_id)
        request_prefix(running, context)
    else:
        victim.preempt_attempt(running, run.spec.job_id)


def _stop_overdue_attempts(
    attempts: Sequence[RunningAttempt], victim: JobRun, run: JobRun, context: SchedulerContext
) -> None:
    for running in attempts:
        if running.is_preempted and context.now - (running.prefix_requested_at or 0.0) >= _PREFIX_TIMEOUT_SECONDS:
            victim.preempt_attempt(running, run.spec.job_id)


def _frees_usable_slot(running: RunningAttempt, group: WorkerGroup) -> bool:
    if (worker := group.active_workers.get(running.worker_id)) is None:
        return False
    held = dict(running.attempt.resources)
    missing = tuple((name, count - held.get(name, 0)) for name, count in group.resources if count > held.get(name, 0))
    return worker.count_resource_tasks(missing, is_free=True) > 0


def _count_freed_slots(worker: Worker, group: WorkerGroup) -> int:
    """Includes those of stopped and preempted attempts that have not ended yet. Without resources, none is usable."""
    ending = _list_ending_attempts(worker)
    has_units = worker.count_resource_tasks(group.resources, is_free=True) > 0
    if not (has_units or any(_frees_usable_slot(each, group) for each in ending)):
        return 0
    return worker.free_slot_count + sum(each.attempt.slot_count for each in ending)


def _list_ending_attempts(worker: Worker) -> list[RunningAttempt]:
    return [each for each in worker.attempts.values() if each.is_stopping or each.is_preempted]


def _rank_attempt(running: RunningAttempt) -> tuple[bool, float]:
    return running.kind == "speculative", running.started_at
