"""Gives free slots to jobs in proportion to their priorities, and duplicates slow tasks."""

import heapq
import itertools
import math
from collections.abc import Sequence
from typing import Literal

from partita.model.assignment import Assignment, Attempt
from partita.model.task import Task
from partita.scheduler.commands import StartAttempt
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch import affinity
from partita.scheduler.dispatch.borrowing import SlotLender
from partita.scheduler.dispatch.group_slots import has_room, release_idle_slots, restore_groups, shrink_groups
from partita.scheduler.dispatch.preemption import preempt_attempts
from partita.scheduler.dispatch.prefetching import Prefetcher
from partita.scheduler.dispatch.queueing import MIN_SUSPECT_LOSS_COUNT, QueuePolicy, fits_any_slot
from partita.scheduler.dispatch.queues import QueuedAttempt, WorkerQueue
from partita.scheduler.dispatch.shared_state import request_selections
from partita.scheduler.dispatch.shares import JobShares
from partita.scheduler.dispatch.sharing import ReadSharing
from partita.scheduler.dispatch.slow_writes import is_write_overdue
from partita.scheduler.dispatch.speculation import (
    MAX_CONCURRENT_ATTEMPTS,
    Straggler,
    find_stragglers,
    has_duplicate_budget,
    would_block,
)
from partita.scheduler.dispatch.workers import Worker, WorkerGroup
from partita.scheduler.graph.task_builder import build_task, count_files, list_intermediate_files
from partita.scheduler.graph.task_set import RunningAttempt, TaskSet, TaskState
from partita.scheduler.recovery.prefixes import request_prefixes_before_loss, request_prefixes_of_tail
from partita.scheduler.recovery.worker_losses import estimate_worker_lifetime
from partita.scheduler.resizing import is_oversized
from partita.scheduler.run import JobRun, stop_attempt

_BLOCKED_RECHECK_SECONDS = 1.0
_ASSUMED_SLOWDOWN_FACTOR = 10
_MAX_DEFERRED_TASK_COUNT = 16
"""Bounds the work per event when the tasks at the head of the queues fit no free worker."""
_MAX_INSPECTED_TASK_COUNT = 1024
"""Running tasks that one timer event looks at."""
_EVENT_BUDGET_FILE_COUNT = 16_384
"""One event builds assignments until they list this many files."""
_ATTEMPT_COST_FILE_COUNT = 256
_MAX_BATCH_SIZE = 16
_RUNS_PER_EVENT = 8
"""Work in proportion to the runs is done in fewer events if there are more of them."""


class Dispatcher:
    def __init__(self, attempt_id_prefix: str, context: SchedulerContext) -> None:
        self._attempt_id_prefix = attempt_id_prefix
        self._context = context
        self._attempt_numbers = itertools.count()
        self._remaining_budget = 0
        self._lender = SlotLender(context)
        self._sharing = ReadSharing(context)
        self._shares = JobShares(self._sharing)
        self._prefetcher = Prefetcher(self._sharing, context)
        self._queue_policy = QueuePolicy(self._sharing, context)
        self._timer_count = 0
        self._event_count = 0
        """Since the latest timer event."""

    def handle_timer(self, runs: Sequence[JobRun]) -> None:
        context = self._context
        context.pool.remove_unused_groups(task_set for run in runs for task_set in run.graph.stage_sets)
        preempt_attempts(runs, context)
        self._lender.reclaim_slots()
        self._queue_policy.handle_timer(runs)
        self._timer_count, self._event_count = self._timer_count + 1, 0
        if self._timer_count % _compute_period(runs) == 0:
            self._shares.update_weights(runs, context.now)
        lifetime = estimate_worker_lifetime(context.pool, context.now)
        groups = []
        period = _compute_period(runs)
        inspected_runs = runs[self._timer_count % period :: period]
        if self._timer_count % period == 0:
            self._lender.find_waiting_runs(runs, self._shares)
        for run in inspected_runs:
            tasks = run.sample_running_tasks(math.ceil(_MAX_INSPECTED_TASK_COUNT / len(inspected_runs)))
            run.resizer.inspect_running_tasks(tasks)
            request_prefixes_before_loss(tasks, lifetime, context)
            request_prefixes_of_tail(tasks, context)
            self._sharing.measure_scans(run, tasks)
            stragglers = find_stragglers(tasks, context.pool, context.now, context.config)
            run.stragglers = [straggler for straggler in stragglers if self._can_duplicate(run, straggler)]
            groups += [(run, running) for task in tasks if task.spec.group for running in task.attempts]
        release_idle_slots(groups, context.pool)
        weights = {run: self._shares.get_weight(run) for run in runs}
        shrink_groups(groups, weights, context.pool)
        restore_groups(groups, weights, context.pool)

    def fill_free_slots(self, runs: Sequence[JobRun]) -> bool:
        """Return False if the event's budget ran out first."""
        self._remaining_budget = _EVENT_BUDGET_FILE_COUNT * min(_compute_period(runs), 4)
        self._event_count += 1
        if (self._event_count - 1) % _compute_period(runs) == 0:
            request_selections(runs, self._context)
            self._sharing.update_scans(runs)
            self._prefetcher.send_hints(runs)
        runs_with_stragglers = [run for run in runs if run.stragglers]
        for run in runs_with_stragglers:
            self._start_duplicates(run, only_urgent=True)
        has_free_slot = self._context.pool.has_free_slot
        reserved_ids = self._start_ready_tasks([run for run in runs if has_free_slot and run.graph.peek_ready_task()])
        if self._remaining_budget > 0:
            for run, task, worker in self._lender.lend_slots(runs, self._shares):
                self._start_attempt(run, task, worker, 1, "first")
            for run in self._queue_policy.select_runs(runs, self._shares, reserved_ids):
                self._refill_queues(run)
        for run in runs_with_stragglers if not reserved_ids else ():
            self._start_duplicates(run, only_urgent=False)
        return self._remaining_budget > 0

    def _refill_queues(self, run: JobRun) -> None:
        policy = self._queue_policy
        while self._remaining_budget > 0 and (task := run.graph.peek_ready_task()) and policy.can_queue(task):
            if (is_oversized(task) and not run.resizer.can_split) or not (queue := policy.choose_queue(run, task)):
                return
            task.task_set.dequeue()
            if self._postpone_task(run, task):
                self._remaining_budget -= _ATTEMPT_COST_FILE_COUNT
            else:
                self._start_attempt(run, task, self._context.pool.workers[queue.worker_id], 1, "first", queue)

    def _start_ready_tasks(self, runs: list[JobRun]) -> list[str]:
        """Return the workers whose free slots are reserved for a task that needs more of them."""
        pool, now = self._context.pool, self._context.now
        reserved_ids: list[str] = []
        reserved_units: set[tuple[str, str]] = set()
        deferred_tasks: list[tuple[JobRun, TaskState]] = []
        waiting_sets: set[TaskSet] = set()
        batch_size = self._choose_batch_size(runs)
        compute_share = self._rank_by_task_size if batch_size > 1 and pool.is_mostly_free else self._compute_share
        heap = sorted((compute_share(run), index, run) for index, run in enumerate(runs))
        while runs and pool.has_free_slot and self._remaining_budget > 0:
            share, index, run = heap[0]
            if run not in runs:
                heapq.heappop(heap)
                continue
            if (current_share := compute_share(run)) != share:  # A share only grows in this loop.
                heapq.heapreplace(heap, (current_share, index, run))
                continue
            if (head := run.graph.peek_ready_task(waiting_sets)) is None:
                runs.remove(run)
                continue
            if not pool.get_group(head.task_set).has_free_slot:
                waiting_sets.add(head.task_set)
                reserved_units.update(_reserve_units(head.task_set, pool.get_group(head.task_set)))
                continue
            run, task, worker = self._sharing.choose_task(run, head, runs, reserved_ids)
            is_cached = worker is not None and self._sharing.prefers_worker(task)
            if worker is None and (
                self._sharing.should_wait(task) or affinity.should_await_readers(task, reserved_ids, self._context)
            ):
                waiting_sets.add(task.task_set)
                continue
            if is_oversized(task) and not run.resizer.can_split:
                runs.remove(run)
                continue
            if is_head := task is task.task_set.peek_ready_task():
                task.task_set.dequeue()
            if self._postpone_task(run, task):
                self._remaining_budget -= _ATTEMPT_COST_FILE_COUNT
                continue
            group = pool.get_group(task.task_set)
            _reserve_function_memory(task.task_set, group)
            slot_count = group.get_task_slot_count(task)
            holder_ids = [worker_id for worker_id, name in reserved_units if name in dict(group.resources)]
            excluded_ids = [*reserved_ids, *holder_ids, *_list_avoided_ids(task, slot_count, group)]
            worker = worker or affinity.find_preferred_worker(task, excluded_ids, self._context)
            if worker is None or worker.free_slot_count < slot_count or task.needs_largest_worker or holder_ids:
                worker = group.choose_worker(slot_count, excluded_ids, now)
            is_too_slow = worker is not None and worker.slow_until > now and self._is_faster_to_wait(run, task)
            if worker is not None and not is_too_slow:
                if has_room(worker, task, slot_count):
                    self._start_attempt(run, task, worker, slot_count, "retry" if task.attempt_count else "first")
                    if worker.slow_until <= now:
                        start_batch = self._start_cached_batch if is_cached else self._start_batch
                        start_batch(run, task.task_set, worker, min(batch_size - 1, worker.free_slot_count))
                    continue
                reserved_ids.append(worker.worker_id)
            deferred_tasks.append((run, task))
            if is_too_slow or not is_head or len(deferred_tasks) % _MAX_DEFERRED_TASK_COUNT == 0:
                runs.remove(run)
        for run, task in deferred_tasks:
            run.graph.enqueue(task)
        return reserved_ids

    def _choose_batch_size(self, runs: Sequence[JobRun]) -> int:
        """A batch is a small part of a job's share, and leaves ready tasks for all other workers."""
        pool = self._context.pool
        if not runs or not (capacity := pool.get_capacity()):
            return 1
        max_size = capacity.slot_count // (self._context.config.slots_per_batched_task * len(runs))
        tasks = (run.graph.peek_ready_task() for run in runs if max_size > 1)
        ready_count = sum(len(task.task_set.queue) for task in tasks if task)
        return max(min(max_size, ready_count // len(pool.active_workers), _MAX_BATCH_SIZE), 1)

    def _start_batch(self, run: JobRun, task_set: TaskSet, worker: Worker, task_count: int) -> None:
        """Starts further tasks on the worker. They share one choice of a job and a worker, and one socket write."""
        for _ in range(task_count):
            if not (task := task_set.peek_ready_task()) or is_oversized(task) or not self._queue_policy.is_plain(task):
                return
            task_set.dequeue()
            if not self._postpone_task(run, task):
                self._start_attempt(run, task, worker, 1, "first")

    def _start_cached_batch(self, run: JobRun, task_set: TaskSet, worker: Worker, task_count: int) -> None:
        """The same for the tasks that the worker has prefetched. A shared scan may owe each slot to another job."""
        scan = self._sharing.scans[task_set]
        for _ in range(0 if scan.peers else task_count):
            task = found[0] if (found := scan.find_task_of_worker(worker)) else None
            if not task or is_oversized(task) or not fits_any_slot(task) or self._postpone_task(run, task):
                return
            self._start_attempt(run, task, worker, 1, "first")

    def _rank_by_task_size(self, run: JobRun) -> tuple[float, float, int]:
        """While dispatch is scarcer than slots, long tasks fill the most slots. Each job first gets a few."""
        size_bytes = task.spec.size_bytes if (task := run.graph.peek_ready_task()) else 0
        return run.busy_slot_count >= _MAX_BATCH_SIZE, -run.weight, -size_bytes.bit_length()

    def _compute_share(self, run: JobRun) -> tuple[float, float, int]:
        """Ties go to the higher priority, and then to the job that has waited longest."""
        return self._shares.compute_usage(run, run.busy_slot_count), -run.weight, run.last_dispatch_number

    def _postpone_task(self, run: JobRun, task: TaskState) -> bool:
        """Return False if the task should start now."""
        if is_oversized(task):
            run.resizer.split_task(task)
        elif would_block(run.spec.job_id, task, self._context.pool, self._context.now):
            run.delay_task(task, _BLOCKED_RECHECK_SECONDS)
        return task.wait_reason is not None

    def _can_duplicate(self, run: JobRun, straggler: Straggler) -> bool:
        task, pool, now = straggler.task, self._context.pool, self._context.now
        if task.attempts != straggler.attempts or task.wait_reason or not task.task_set.has_current_inputs:
            return False
        if straggler.is_rewrite:
            is_overdue = is_write_overdue(task, pool, now, self._context.config.min_speculation_seconds)
            return is_overdue and not (
                straggler.is_urgent and would_block(run.spec.job_id, task, pool, now, is_rewrite=True)
            )
        has_budget = straggler.is_certain or has_duplicate_budget(task.task_set, pool)
        return has_budget and not would_block(run.spec.job_id, task, pool, now)

    def _start_duplicates(self, run: JobRun, only_urgent: bool) -> None:
        pool, now = self._context.pool, self._context.now
        for straggler in run.stragglers[:_MAX_DEFERRED_TASK_COUNT]:
            task = straggler.task
            if self._remaining_budget <= 0 or not pool.has_free_slot:
                return
            if only_urgent and not straggler.is_urgent:
                continue
            if not self._can_duplicate(run, straggler):
                run.stragglers.remove(straggler)
                continue
            group = pool.get_group(task.task_set)
            slot_count = group.get_task_slot_count(task)
            excluded_ids = [*task.failed_worker_ids, *(running.worker_id for running in task.attempts)]
            worker = group.choose_worker(slot_count, excluded_ids + group.list_undersized_ids(task), now)
            if worker is not None and worker.free_slot_count >= slot_count and worker.slow_until <= now:
                run.stragglers.remove(straggler)
                self._start_duplicate(run, straggler, worker, slot_count)

    def _start_duplicate(self, run: JobRun, straggler: Straggler, worker: Worker, slot_count: int) -> None:
        task, statistics = straggler.task, straggler.task.task_set.statistics
        self._start_attempt(run, task, worker, slot_count, "speculative")
        if not straggler.is_rewrite:
            statistics.duplicate_count += not straggler.is_certain
            return
        statistics.rewrite_count += 1
        task.attempts[-1].is_rewrite = True
        if len(task.attempts) > MAX_CONCURRENT_ATTEMPTS:
            oldest_duplicate = task.attempts[1]
            run.detach_attempt(oldest_duplicate, "superseded")
            stop_attempt(oldest_duplicate, self._context)

    def _is_faster_to_wait(self, run: JobRun, task: TaskState) -> bool:
        """Whether the other workers would finish the task's set before a slow worker finished this task."""
        if not run.busy_slot_count:
            return False  # Other jobs hold the other workers.
        statistics, now = task.task_set.statistics, self._context.now
        bytes_per_slot = (statistics.total_bytes - statistics.committed_bytes) / run.busy_slot_count
        is_short = bytes_per_slot < _ASSUMED_SLOWDOWN_FACTOR * task.spec.size_bytes
        workers = self._context.pool.get_group(task.task_set).active_workers.values()
        # The other jobs' tasks would follow a shared read to the slow worker.
        return (is_short or self._sharing.is_shared(task.task_set)) and any(item.slow_until <= now for item in workers)

    def is_own_attempt(self, attempt_id: str) -> bool:
        return attempt_id.rpartition("-")[0] == self._attempt_id_prefix

    def _start_attempt(
        self,
        run: JobRun,
        task: TaskState,
        worker: Worker,
        slot_count: int,
        kind: Literal["first", "retry", "speculative"],
        queue: WorkerQueue | None = None,
    ) -> None:
        now, description = self._context.now, build_task(task, run.graph.plan, self._context.config)
        self._remaining_budget -= _ATTEMPT_COST_FILE_COUNT + count_files(description)
        if not task.task_set.has_current_inputs and _reads_lost_file(run, description):
            run.graph.park_task(task)
            return
        run.last_dispatch_number = next(self._attempt_numbers)
        attempt_id = f"{self._attempt_id_prefix}-{run.last_dispatch_number}"
        resources = task.task_set.requirements.resources
        attempt = Attempt(
            run.spec.job_id, task.task_id, task.generation, attempt_id, slot_count, run.submission_id, resources
        )
        assignment = Assignment(
            attempt,
            description,
            task.task_set.get_resolved().get_lineage(task.spec),
            run.staging.offer_directory(task, attempt_id),
            run.spec.stall_timeout_seconds,
            task.task_set.function_memory_bytes,
            self._sharing.record_start(task, worker),
            self._prefetcher.is_prefetched(task),
            bool(task.task_set.requirements.versions),
            bool(run.graph.plan.functions),
            is_repeated=task.attempt_count > len(task.attempts),
        )
        if kind != "speculative":
            affinity.record_worker(task, worker)
        worker.start_order_count += 1
        running = RunningAttempt(attempt, worker.worker_id, kind, now, now, now, order_number=worker.start_order_count)
        pool = self._context.pool
        if len(task.worker_losses) >= MIN_SUSPECT_LOSS_COUNT:
            worker.suspect_attempt_id = attempt_id
        if queue is None:
            pool.add_attempt(worker, running)
            pool.job_queues[attempt.job_id].add_slot(worker.worker_id)
            run.attach_attempt(task, running)
        else:
            queued = QueuedAttempt(running)
            queued.hold_task(task, run.graph.enqueue)
            pool.job_queues[attempt.job_id].add_attempt(queue, queued)
        self._context.outbox.append(StartAttempt(worker.worker_id, assignment, queue.slot_count if queue else 0))


def _compute_period(runs: Sequence[JobRun]) -> int:
    return max(math.ceil(len(runs) / _RUNS_PER_EVENT), 1)


def _reserve_function_memory(task_set: TaskSet, group: WorkerGroup) -> None:
    """Gives the set's attempts enough slots for their functions and half a slot for everything else."""
    function_bytes = task_set.function_memory_bytes
    if function_bytes and not task_set.statistics.running_task_count and (capacity := group.get_capacity()):
        task_set.slot_count = max(task_set.slot_count, math.ceil(function_bytes / capacity.task_memory_bytes + 0.5))


def _reserve_units(task_set: TaskSet, group: WorkerGroup) -> list[tuple[str, str]]:
    """Returns pairs of a worker id and a resource name. Other tasks would take each unit as soon as it is free."""
    if not group.needs_several_units or task_set.statistics.running_task_count or not group.active_workers:
        return []
    worker = min(group.active_workers.values(), key=lambda item: item.count_missing_units(group.resources))
    return [(worker.worker_id, name) for name, _ in group.resources]


def _list_avoided_ids(task: TaskState, slot_count: int, group: WorkerGroup) -> Sequence[str]:
    """The workers with too little memory, and those on which the task failed as long as another could run it."""
    undersized_ids = group.list_undersized_ids(task)
    if not task.failed_worker_ids:
        return undersized_ids
    avoided_ids = [*task.failed_worker_ids, *undersized_ids]
    has_alternative = any(
        worker.worker_id not in avoided_ids and worker.slot_count >= slot_count
        for worker in group.active_workers.values()
    )
    return avoided_ids if has_alternative else undersized_ids


def _reads_lost_file(run: JobRun, description: Task) -> bool:
    return not all(run.graph.has_file(file.path) for file in list_intermediate_files(description))
