"""The slots that the driver reserves for groups. A worker gives subtasks every slot that no other attempt needs."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from partita.scheduler.dispatch.workers import Worker, WorkerPool
from partita.scheduler.graph.task_set import RunningAttempt, TaskState
from partita.scheduler.run import JobRun

_MAX_RELEASED_SLOT_COUNT = 64
"""For one job in one timer event."""


def has_room(worker: Worker, task: TaskState, slot_count: int) -> bool:
    """A group starts on any free slot and grows as other attempts end. A second group needs a quarter of its slots."""
    if task.spec.group is None:
        return worker.free_slot_count >= slot_count
    return worker.free_slot_count >= (slot_count / 4 if worker.has_group else 1)


def shrink_groups(
    groups: Sequence[tuple[JobRun, RunningAttempt]], weights: Mapping[JobRun, float], pool: WorkerPool
) -> None:
    """Free slots of groups for the job that is furthest below its share. Its attempts then preempt single subtasks."""
    waiting_runs = [run for run in weights if groups and run.graph.peek_ready_task()]
    run = min(waiting_runs, key=lambda run: run.busy_slot_count / weights[run], default=None)
    if run is None or (task := run.graph.peek_ready_task()) is None or pool.get_group(task.task_set).has_free_slot:
        return
    usable_ids, released_count = pool.get_group(task.task_set).active_workers, 0
    resources = task.task_set.requirements.resources
    max_count = min(len(task.task_set.queue), _MAX_RELEASED_SLOT_COUNT) if task.spec.group is None else 0
    for victim, running in groups:
        while victim is not run and running.task is not None and (worker := usable_ids.get(running.worker_id)):
            count = max(1 - worker.free_slot_count, 1)
            share = (run.busy_slot_count + released_count) / weights[run]
            is_due = share < (victim.busy_slot_count - count) / weights[victim]
            is_due &= worker.count_resource_tasks(resources, is_free=True) > 0
            if not is_due or released_count >= max_count or count >= running.attempt.slot_count:
                break
            _release_slots(victim, running, count, pool)
            running.subtask_count = 0  # A merge that is stopped must start again.
            released_count += 1


def restore_groups(
    groups: Sequence[tuple[JobRun, RunningAttempt]], weights: Mapping[JobRun, float], pool: WorkerPool
) -> None:
    """Undo shrink_groups for jobs that are now below their shares. A group then grows as other attempts end."""
    if not groups:
        return
    mean_usage = sum(run.busy_slot_count for run in weights) / sum(weights.values())
    waiting_usages = (run.busy_slot_count / weights[run] for run in weights if run.graph.peek_ready_task())
    max_usage = min(mean_usage, min(waiting_usages, default=mean_usage))
    for run, running in groups:
        if (task := running.task) is not None and not running.subtask_count:
            worker = pool.workers[running.worker_id]
            slot_count = min(pool.get_group(task.task_set).get_task_slot_count(task), worker.slot_count)
            count = min(slot_count - running.attempt.slot_count, int(max_usage * weights[run]) - run.busy_slot_count)
            if count > 0:
                _release_slots(run, running, -count, pool)


def release_idle_slots(groups: Sequence[tuple[JobRun, RunningAttempt]], pool: WorkerPool) -> None:
    """Free the slots that groups no longer need because their last merges have started."""
    for run, running in groups:
        if running.task is not None and 0 < running.subtask_count < running.attempt.slot_count:
            _release_slots(run, running, running.attempt.slot_count - running.subtask_count, pool)


def _release_slots(run: JobRun, running: RunningAttempt, count: int, pool: WorkerPool) -> None:
    """A negative count reserves slots."""
    running.attempt = replace(running.attempt, slot_count=running.attempt.slot_count - count)
    run.busy_slot_count -= count
    (worker := pool.workers[running.worker_id]).busy_slot_count -= count
    pool.update_worker(worker)
