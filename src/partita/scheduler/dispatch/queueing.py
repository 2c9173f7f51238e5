"""Decides which tasks are assigned ahead of time, and recalls those that would delay other work."""

import math
from collections.abc import Sequence

from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.queues import JobQueues, WorkerQueue
from partita.scheduler.dispatch.shares import JobShares
from partita.scheduler.dispatch.sharing import ReadSharing
from partita.scheduler.dispatch.workers import Worker
from partita.scheduler.graph.task_set import TaskState
from partita.scheduler.run import JobRun

MIN_SUSPECT_LOSS_COUNT = 2
"""A queued task can start, and kill its worker, before the driver knows. A task with this many losses avoids queues."""
_LARGE_JOB_QUEUE_DEPTH = 2
"""Assignments per slot, instead of one. They must last until a new driver has loaded the job."""
_SHARE_TOLERANCE_DIVISOR = 8
"""A job keeps its queues while it exceeds its share by less than this fraction."""
_STALE_SLOT_SHARE = 0.5
_STALE_TASKS_PER_SLOT = 2.5
"""A queue of one slot ordinarily stands still while each other slot of the job ends a task."""
_MIN_RECALL_COUNT = 256
_MAX_RECALL_COUNT = 2048
"""Per timer event, for work that waits for a slot."""


class QueuePolicy:
    def __init__(self, sharing: ReadSharing, context: SchedulerContext) -> None:
        self._sharing = sharing
        self._context = context
        self._recalled_count = 0
        """Since the latest timer event."""
        self._idle_resource_workers: set[Worker] = set()
        """A task waits for one of their slots, so that it can use their free resources."""

    def handle_timer(self, runs: Sequence[JobRun]) -> None:
        """Recalls the queues of unusable workers, and those that stood still while half of the job's slots advanced."""
        pool, self._recalled_count = self._context.pool, 0
        heads = filter(None, (run.graph.peek_ready_task() for run in runs))
        groups = {pool.get_group(task.task_set) for task in heads if task.task_set.requirements.resources}
        self._idle_resource_workers = {
            worker
            for group in groups
            for worker in group.active_workers.values()
            if worker.count_resource_tasks(group.resources, is_free=True) > 0
        }
        for worker in pool.workers.values():
            if worker.attempts and not self._is_usable(worker):
                for job_queues, queue in pool.list_queues(worker):
                    (job_queues.abandon_attempts if worker.is_unresponsive else job_queues.recall_attempts)(queue)
        for run in runs:  # The tasks of a job that is still loading could not start elsewhere.
            if (queues := pool.job_queues.get(run.spec.job_id)) is None:
                continue
            while queues.filled:
                queue, end_count = next(iter(queues.filled.items()))
                max_share = max(_STALE_SLOT_SHARE, _STALE_TASKS_PER_SLOT / max(queue.slot_count, 1))
                if queues.end_count - end_count <= max_share * pool.count_attempts(run.spec.job_id):
                    break
                queues.recall_attempts(queue)

    def select_runs(self, runs: Sequence[JobRun], shares: JobShares, reserved_ids: list[str]) -> list[JobRun]:
        """Returns the runs whose queues may be refilled. The slots of the others must return to the dispatcher."""
        pool, selected_runs = self._context.pool, []
        heads = {run: task for run in runs if (task := run.graph.peek_ready_task())}
        rivals = (run for run, task in heads.items() if not task.task_set.requirements.resources)
        usages = sorted(((shares.compute_usage(run, run.busy_slot_count), run) for run in rivals), key=lambda x: x[0])
        for worker_id in reserved_ids:
            for job_queues, queue in pool.list_queues(pool.workers[worker_id]):
                job_queues.recall_attempts(queue)
        for run in runs:
            if (queues := pool.job_queues.get(run.spec.job_id)) is None or not (queues.filled or run in heads):
                continue
            min_usage, rival = next((item for item in usages if item[1] is not run), (math.inf, run))
            kept_count = run.busy_slot_count - 1 - run.busy_slot_count // _SHARE_TOLERANCE_DIVISOR
            if shares.compute_usage(run, kept_count) >= min_usage and not pool.has_free_slot:
                self._recall_queues(queues, len(heads[rival].task_set.queue))
            elif any(straggler.is_urgent for straggler in run.stragglers):
                self._recall_queues(queues, 0)
            elif run not in heads:
                self._recall_for_free_slots(queues)
            elif not self.can_queue(heads[run]):
                self._recall_queues(queues, 0)
            elif queues.refillable and not reserved_ids and not pool.get_group(heads[run].task_set).has_free_slot:
                selected_runs.append(run)
        return selected_runs

    def can_queue(self, task: TaskState) -> bool:
        """Until a task of the set has committed or shown its rate, failures or slow tasks may change the others."""
        task_set = task.task_set
        is_predictable = task_set.manifests or (task_set.is_rate_known and not task_set.statistics.memory_failure_count)
        return bool(is_predictable) and self.is_plain(task)

    def is_plain(self, task: TaskState) -> bool:
        """Whether any slot that can run the task's set is as good for it as another."""
        return fits_any_slot(task) and not self._sharing.prefers_worker(task)

    def choose_queue(self, run: JobRun, task: TaskState) -> WorkerQueue | None:
        """The workers take turns, so that a stage's last tasks are spread evenly."""
        pool, depth = self._context.pool, _LARGE_JOB_QUEUE_DEPTH if run.requests.is_job_large else 1
        refillable, workers = pool.job_queues[run.spec.job_id].refillable, pool.get_group(task.task_set).active_workers
        while refillable:
            queue = next(iter(refillable))
            worker = workers.get(queue.worker_id)
            has_room = len(queue.attempts) < depth * queue.slot_count
            # A borrowed slot must end with its attempt.
            if worker and has_room and worker.free_slot_count >= 0 and self._is_usable(worker):
                refillable.move_to_end(queue)
                return queue
            del refillable[queue]
        return None

    def _is_usable(self, worker: Worker) -> bool:
        if worker in self._idle_resource_workers:
            return False
        is_suspect = worker.consecutive_failure_count or worker.slow_until > self._context.now
        if worker.free_slot_count < 0 and worker.has_group:  # The group grows into the slots that attempts free.
            return False
        if worker.suspect_attempt_id in worker.attempts:
            return False
        return worker.has_queue and worker.state == "active" and not is_suspect

    def _recall_queues(self, queues: JobQueues, waiting_task_count: int) -> None:
        """A slot becomes free only once the whole queue of its worker is empty."""
        max_count = min(max(waiting_task_count, _MIN_RECALL_COUNT), _MAX_RECALL_COUNT)
        while queues.filled and self._recalled_count < max_count:
            self._recalled_count += queues.recall_attempts(next(iter(queues.filled)))

    def _recall_for_free_slots(self, queues: JobQueues) -> None:
        """Takes the assignments that would start last, so that a stage ends as early as it would without queues."""
        while queues.filled and self._context.pool.has_free_slot:
            queue = next(iter(queues.filled))
            attempts = [queued for queued in reversed(queue.attempts.values()) if not queued.is_recalled]
            task = attempts[0].task if attempts else None
            group = self._context.pool.get_group(task.task_set) if task else self._context.pool
            if (count := min(group.count_free_slots(), _MIN_RECALL_COUNT) - queues.recalled_count) <= 0:
                return
            queues.recall_attempts(queue, attempts[:count])


def fits_any_slot(task: TaskState) -> bool:
    task_set = task.task_set
    return (
        task_set.has_current_inputs
        and not task_set.requirements.resources  # The slot that starts it might have held none.
        and task.slot_count == task_set.slot_count == 1
        and task.queue_loss_count < MIN_SUSPECT_LOSS_COUNT
        and not (task.attempt_count or task.spec.group or task.needs_largest_worker)
    )
