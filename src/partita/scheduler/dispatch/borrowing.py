"""Lets a small job start beside the long tasks of a full cluster, without discarding their work.

A worker runs at most one attempt beyond its slots. If that lasts, the lender commits a prefix and so frees a slot.
Among jobs of equal priority, none waits for a slot for much longer than it has run.
"""

from collections.abc import Iterator, Sequence
from itertools import islice
from typing import NamedTuple

from partita.model.plan import FetchInput, Plan
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.shares import JobShares
from partita.scheduler.dispatch.workers import Worker
from partita.scheduler.graph.task_set import RunningAttempt, TaskState
from partita.scheduler.recovery.prefixes import project_end, request_prefix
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
_MIN_WAIT_SECONDS = 4.0
"""A prefix takes about as long."""


class _Loan(NamedTuple):
    job_id: str
    lender_run: JobRun
    lender: RunningAttempt
    started_at: float


class SlotLender:
    def __init__(self, context: SchedulerContext) -> None:
        self._context = context
        self._loans: dict[Worker, _Loan] = {}
        self._waiting_runs: set[JobRun] = set()
        """At the latest timer event, they would have waited for a slot for longer than they have run."""
        self._claims: dict[JobRun, int] = {}
        """The JobRun.last_dispatch_number at which a prefix was requested for each."""

    def lend_slots(self, runs: Sequence[JobRun], shares: JobShares) -> Iterator[tuple[JobRun, TaskState, Worker]]:
        """Yield a task and a full worker for each small job without a slot. The caller starts the attempt."""
        for run in runs:
            if run.busy_slot_count or (
                run.used_slot_seconds > _MAX_USED_SLOT_SECONDS and run not in self._waiting_runs
            ):
                continue
            if (
                shares.is_far_behind(run)
                or (task := run.graph.peek_ready_task()) is None
                or not self._can_borrow(run, task)
            ):
                continue
            self._end_loans()
            for lender_run, lender, worker in self._iterate_attempts(run, task, runs):
                if worker in self._loans or self._context.now - lender.started_at < _MIN_LENDER_SECONDS:
                    continue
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

    def find_waiting_runs(self, runs: Sequence[JobRun], shares: JobShares) -> None:
        """Lets them borrow again. For a task that cannot borrow, the attempt that would end last commits a prefix."""
        now, self._waiting_runs = self._context.now, set()
        self._claims = {run: self._claims[run] for run in runs if run in self._claims}
        for run in runs:
            task = run.graph.peek_ready_task() if run.busy_slot_count <= 1 else None
            if task is None or self._context.pool.get_group(task.task_set).has_free_slot:
                continue
            ends = {
                (other, running): project_end(running, running.task, now)
                for other, running, _ in self._iterate_attempts(run, task, runs)
                if other is not run and running.task
            }
            if min(ends.values(), default=now) - now <= max(run.used_slot_seconds, _MIN_WAIT_SECONDS):
                continue
            lenders = [
                (other, running)
                for other, running in ends
                if other.weight == run.weight
                and shares.compute_usage(run, 0) <= shares.compute_usage(other, other.busy_slot_count - 1)
            ]
            self._waiting_runs.update([run] if lenders else ())
            if not (run.busy_slot_count or self._can_borrow(run, task)):
                self._claim_slot(run, task, sorted(lenders, key=ends.__getitem__, reverse=True))

    def _claim_slot(self, run: JobRun, task: TaskState, lenders: Sequence[tuple[JobRun, RunningAttempt]]) -> None:
        """At most once between two dispatches of run, in case it cannot use the slot."""
        group = self._context.pool.get_group(task.task_set)
        if self._claims.get(run) == run.last_dispatch_number or group.resources or group.get_task_slot_count(task) > 1:
            return
        for other, running in lenders:
            if other.busy_slot_count > 1 and running.prefix_requested_at is None:
                self._claims[run] = run.last_dispatch_number
                other.recall_assignments(running.worker_id)
                request_prefix(running, self._context)
                return

    def _can_borrow(self, run: JobRun, task: TaskState) -> bool:
        group = self._context.pool.get_group(task.task_set)
        if task.attempt_count or group.has_free_slot or group.resources or task.task_set.function_memory_bytes:
            return False
        return group.get_task_slot_count(task) == 1 and _is_small(task, run.graph.plan)

    def _iterate_attempts(
        self, run: JobRun, task: TaskState, runs: Sequence[JobRun]
    ) -> Iterator[tuple[JobRun, RunningAttempt, Worker]]:
        """The oldest attempts of the jobs whose priority is not higher."""
        workers = self._context.pool.get_group(task.task_set).active_workers
        tasks = ((other, item) for other in runs if other.weight <= run.weight for item in other.running_tasks.values())
        for other, item in islice(tasks, _MAX_INSPECTED_TASK_COUNT):
            worker = workers.get((running := item.attempts[0]).worker_id)
            if worker and not item.spec.group:  # A group gives up single slots instead.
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
