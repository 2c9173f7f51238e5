"""Decides what follows a failed attempt, and keeps the task's retry budgets."""

from typing import NamedTuple

from partita.model.assignment import AttemptFailure
from partita.model.memory import FALLBACK_FAILURE_COUNT, MAX_BATCH_REDUCTION_COUNT
from partita.model.plan import Plan
from partita.scheduler.config import SchedulerConfig, compute_backoff_seconds
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.workers import WorkerGroup
from partita.scheduler.graph.layout import TaskSpec
from partita.scheduler.graph.task_set import RunningAttempt, TaskState, WorkerLoss
from partita.scheduler.recovery.worker_losses import is_cause_of_losses, outlasts_workers
from partita.scheduler.sizing.grouping import ungroup_task
from partita.scheduler.sizing.splitting import split_task

_SPLITS_BEFORE_MORE_SLOTS = 2
_MAX_SPLIT_DEPTH = 5
_MAX_LOSS_SPLIT_DEPTH = 3
_MEMORY_FAILURES_BEFORE_RESIZE = 4
_MAX_AVOIDED_WORKER_COUNT = 3


class Retry(NamedTuple):
    delay_seconds: float = 0.0


class Split(NamedTuple):
    children: tuple[TaskSpec, ...]


class SkipFiles(NamedTuple):
    defects: dict[str, str]


class UseFallback(NamedTuple):
    reason: str


class Fail(NamedTuple):
    message: str


RecoveryAction = Retry | Split | SkipFiles | UseFallback | Fail


def should_ungroup(task: TaskState, failure: AttemptFailure) -> bool:
    """Ordinary tasks need no local disk, can be split or given more memory, and lose less work when they fail again."""
    is_repeated_crash = failure.kind == "crash" and task.failure_count > 0
    return task.spec.group is not None and (failure.kind in ("memory", "disk", "input") or is_repeated_crash)


def handle_failure(task: TaskState, worker_id: str, failure: AttemptFailure, config: SchedulerConfig) -> RecoveryAction:
    """For any kind but "memory"."""
    if failure.kind == "permanent":
        return Fail(failure.message)
    if failure.kind == "aborted":
        return Retry()
    if worker_id not in task.failed_worker_ids:
        task.failed_worker_ids = (*task.failed_worker_ids, worker_id)[-_MAX_AVOIDED_WORKER_COUNT:]
    if failure.kind in ("storage", "intermediate"):
        task.storage_failure_count += 1
        return Retry(compute_backoff_seconds(task.storage_failure_count, config))
    if failure.kind == "input":
        return _handle_input_failure(task, failure, config)
    task.failure_count += 1
    if task.failure_count >= config.max_task_failures:
        return Fail(f"task {task.task_id} failed {task.failure_count} times, last with: {failure.message}")
    return Retry(compute_backoff_seconds(task.failure_count, config))


def _handle_input_failure(task: TaskState, failure: AttemptFailure, config: SchedulerConfig) -> RecoveryAction:
    """A file counts as bad only if all attempts agree.

    An attempt reads the change time after the content, so only that of an earlier attempt cannot be a restored file's.
    """
    paths = failure.defects.keys()
    earlier_defects = task.suspect_defects if task.input_failure_count else failure.defects
    task.suspect_defects = {path: defect for path, defect in earlier_defects.items() if path in paths}
    if paths and not task.suspect_defects and task.failure_count < config.max_task_failures:
        task.suspect_defects, task.input_failure_count, task.failure_count = failure.defects, 0, task.failure_count + 1
    task.input_failure_count += 1
    if task.input_failure_count < config.max_task_input_failures:
        delay_count = task.input_failure_count - bool(paths)  # The whole job waits for the check of a bad file.
        return Retry(compute_backoff_seconds(delay_count, config) if delay_count else 0.0)
    if task.suspect_defects.keys() <= task.confirmed_paths:  # Skipping does not help, as for a missing schema file.
        return Fail(failure.message)
    task.confirmed_paths, task.input_failure_count = frozenset(task.suspect_defects), 0
    return SkipFiles(dict(sorted(task.suspect_defects.items())))


def handle_worker_loss(
    task: TaskState, running: RunningAttempt, plan: Plan, context: SchedulerContext
) -> RecoveryAction:
    """Losses in quick succession count once: after a shared fault, a retry can go to a worker that is already dead."""
    now, config, lost_ids = context.now, context.config, task.task_set.statistics.lost_worker_ids
    lost_ids.add(running.worker_id)
    if task.worker_losses and now < (last := task.worker_losses[-1]).lost_at + config.unresponsive_seconds:
        task.worker_losses = (*task.worker_losses[:-1], last._replace(worker_ids=(*last.worker_ids, running.worker_id)))
        return Retry(config.unresponsive_seconds)
    task.worker_losses += (WorkerLoss((running.worker_id,), now, now - running.started_at),)
    if task.spec.group is not None and len(task.worker_losses) > 1 and task.wait_reason != "split":
        return Split(ungroup_task(task.spec))
    message = f"{len(task.worker_losses)} workers were lost while they ran task {task.task_id}"
    if is_cause_of_losses(task.worker_losses, context.pool, now, config):
        return Fail(message)
    if len(task.worker_losses) >= config.max_task_worker_losses and len(lost_ids) >= config.max_set_worker_losses:
        return Fail(f"{message}, and its stage has lost {len(lost_ids)} workers without committing any work")
    if len(task.worker_losses) >= config.max_explained_worker_losses:
        return Fail(f"{message}, and none lived long enough to finish a part of it. Resume the job on other workers.")
    can_split = (
        task.needs_attempt and task.task_set.has_current_inputs and task.spec.split_depth < _MAX_LOSS_SPLIT_DEPTH
    )
    if can_split and outlasts_workers(task.worker_losses, context.pool, now) and (children := split_task(task, plan)):
        return Split(children)
    return Retry()


def handle_spill_limit(
    task: TaskState,
    running: RunningAttempt,
    failure: AttemptFailure,
    group: WorkerGroup,
    plan: Plan,
    config: SchedulerConfig,
) -> RecoveryAction:
    """Another worker is tried first. If the task returns to a full disk, a split or more memory makes it spill less."""
    if running.worker_id in task.failed_worker_ids:
        action = handle_memory_failure(task, running, failure.message, group, plan)
        if not isinstance(action, Fail):
            return action
    return handle_failure(task, running.worker_id, failure, config)


def handle_memory_failure(
    task: TaskState, running: RunningAttempt, message: str, group: WorkerGroup, plan: Plan
) -> RecoveryAction:
    """Split first, which keeps all slots in use.

    Then double the slots, split further, use the worker with the most memory, use smaller batches, and switch to the
    fallback plan, which loses the saved work.
    A fixed task only gets more memory.
    """
    task_set, slot_count = task.task_set, running.attempt.slot_count
    max_slot_count = slot_count if task.needs_largest_worker else group.get_max_slot_count()
    if task_set.resolved is None:
        return Retry()
    if slot_count < min(task_set.slot_count, max_slot_count):
        return Retry()
    max_depth = _SPLITS_BEFORE_MORE_SLOTS if slot_count < max_slot_count else _MAX_SPLIT_DEPTH
    children = split_task(task, plan) if task.spec.split_depth < max_depth else ()
    if slot_count == task_set.slot_count < max_slot_count and (task.spec.split_depth or not children):
        # When splitting does not help most tasks, the cause is something that all hold, such as a broadcast input.
        task_set.statistics.memory_failure_count += 1
        if task_set.statistics.memory_failure_count >= task_set.committed_count + _MEMORY_FAILURES_BEFORE_RESIZE:
            task_set.statistics.memory_failure_count = 0
            task_set.slot_count = min(2 * slot_count, max_slot_count)
            return Retry()
    if children:
        return Split(children)
    if slot_count < max_slot_count:
        task.slot_count = min(2 * slot_count, max_slot_count)
        return Retry()
    if group.has_more_memory(running):
        task.needs_largest_worker = True
        return Retry()
    if task_set.is_fixed:
        return Fail(
            f"task {task.task_id} ran out of memory with all {slot_count} slots of a worker: {message}. A job with "
            "--shards cannot split it. Start workers with a larger --task-memory, or write the shards in a second job."
        )
    if task_set.kind == "query":
        stage = plan.stages[task_set.plan_index]
        can_switch = stage.has_unbounded_state and plan.fallback is not None and plan.fallback.bounds_state
        # Stage.fallback_sql would sort all rows of a hot key on local disk, and then need as much state.
        max_count = FALLBACK_FAILURE_COUNT - 1 if can_switch and stage.fallback_sql else MAX_BATCH_REDUCTION_COUNT
        if task.memory_failure_count < max_count:
            task.memory_failure_count += 1
            return Retry()
        if can_switch:
            return UseFallback(f"task {task.task_id} ({task_set.description}) did not fit on a worker: {message}")
    return Fail(
        f"task {task.task_id} ran out of memory with all {slot_count} slots of a worker, and splitting it does not "
        f"help: {message}. A single value, such as the list or string_agg of a hot key, must fit in memory several "
        "times. Start workers with a larger --task-memory."
    )
