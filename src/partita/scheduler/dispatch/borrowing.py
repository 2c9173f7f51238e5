"""Lets a small job start beside the long tasks of a full cluster, without discarding their work.

A worker runs at most one attempt beyond its slots. If that lasts, the lender commits a prefix and so frees a slot.
"""

from collections.abc import Iterator, Sequence
from itertools import islice
from typing import NamedTuple

from partita.model.plan import FetchInput, Plan
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.workers import Worker
from partita.scheduler.graph.task_set import RunningAttempt, TaskState
from partita.scheduler.recovery.prefixes import request_prefix
from partita.scheduler.run import JobRun

_MAX_USED_SLOT_SECONDS = 3.0
_MAX_TASK_BYTES = 64 << 20
"""A larger task may need a whole slot's memory."""
_MAX_FETCHED_ROW_COUNT = 10_000
_MIN_LENDER_SECONDS = 0.5
"""A younger attempt may soon free its slot anyway."""
_PREFIX_DELAY_SECONDS = 1.0
_LOAN_TIMEOUT_SECONDS = 8.0
_MAX_INSPECTED_TASK_COUNT = 64


class _Loan(NamedTuple):
    job_id: str
    lender_run: JobRun
    lender: RunningAttempt
    started_at: float


class SlotLender:
    def __init__(self, context: SchedulerContext) -> None:
        self._context = context
        self._loans: dict[Worker, _Loan] = {}

    def lend_slots(self, runs: Sequence[JobRun]) -> Iterator[tuple[JobRun, TaskState, Worker]]:
        """Yield a task and a full worker for each small job without a slot. The caller starts the attempt."""
        for run in runs:
            if run.busy_slot_count or run.used_slot_seconds > _MAX_USED_SLOT_SECONDS:
                continue
            if (task := run.graph.peek_ready_task()) is None or not self._can_borrow(run, task):
                continue
            self._end_loans()
            for lender_run, lender, worker in self._iterate_lenders(run, task, runs):
                self._loans[worker] = _Loan(run.spec.job_id, lender_run, lender, self._context.now)
                yield run, task, worker
                break

    def reclaim_slots(self) -> None:
        self._end_loans()
        for loan in self._loans.values():
            seconds = self._context.now - loan.started_at
            if seconds >= _LOAN_TIMEOUT_SECONDS and loan.lender.task is not None:
                loan.lender_run.preempt_attempt(loan.lender, loan.job_id)
            elif seconds >= _PREFIX_DELAY_SECONDS and loan.lender.task is not None:
                loan.lender_run.recall_assignments(loan.lender.worker_id)
                request_prefix(loan.lender, self._context)

    def _can_borrow(self, run: JobRun, task: TaskState) -> bool:
        group = self._context.pool.get_group(task.task_set)
        if task.attempt_count or group.has_free_slot or group.resources or task.task_set.function_memory_bytes:
            return False
        return group.get_task_slot_count(task) == 1 and _is_small(task, run.graph.plan)

    def _iterate_lenders(
        self, run: JobRun, task: TaskState, runs: Sequence[JobRun]
    ) -> Iterator[tuple[JobRun, RunningAttempt, Worker]]:
        """The oldest attempts of the jobs whose priority is not higher."""
        workers = self._context.pool.get_group(task.task_set).active_workers
        tasks = ((other, item) for other in runs if other.weight <= run.weight for item in other.running_tasks.values())
        for other, item in islice(tasks, _MAX_INSPECTED_TASK_COUNT):
            worker = workers.get((running := item.attempts[0]).worker_id)
            if item.spec.group:  # It gives up single slots instead.
                continue
            if worker and worker not in self._loans and self._context.now - running.started_at >= _MIN_LENDER_SECONDS:
                yield other, running, worker

    def _end_loans(self) -> None:
        self._loans = {
            worker: loan
            for worker, loan in self._loans.items()
            if worker.free_slot_count < 0
            and self._context.pool.workers.get(worker.worker_id) is worker
            and any(running.attempt.job_id == loan.job_id for running in worker.attempts.values())
        }


def _is_small(task: TaskState, plan: Plan) -> bool:
    """The size of a scan under a LIMIT, or of a fetch, is that of all its row groups, however few rows it reads."""
    task_set = task.task_set
    fetches = (item for item in task_set.get_resolved().inputs if isinstance(item.declaration, FetchInput))
    return (
        task.spec.size_bytes <= _MAX_TASK_BYTES
        or (task_set.kind == "query" and plan.stages[task_set.plan_index].row_limit is not None)
        or any(item.row_count <= _MAX_FETCHED_ROW_COUNT for item in fetches)
    )
