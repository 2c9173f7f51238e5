"""Runs attempts on warm executors, enforces their memory limits and replaces executors that die."""

import asyncio
import logging
import math
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import NamedTuple
from weakref import WeakKeyDictionary, WeakSet

from msgspec.structs import replace

from partita.control.messages import AttemptReport, PrefetchOrder
from partita.model.assignment import PREFETCH_MEMORY_SHARE, Assignment, Attempt, AttemptFailure, AttemptStall
from partita.model.errors import PartitaError
from partita.storage.directory_identity import DirectoryIdentity
from partita.worker.attempt_monitor import AttemptMonitor
from partita.worker.blocked_reads import BlockedReads
from partita.worker.executor_handle import DESCRIPTOR_LIMIT_ERRNOS, ExecutorHandle
from partita.worker.launcher import ExecutorLauncher
from partita.worker.pipe import (
    ExecutorExited,
    ExecutorStarted,
    FailureRaised,
    InputConsumed,
    ProgressMade,
    RecordCommitted,
    RunAttempt,
    StartPrefetch,
)
from partita.worker.resource_units import ResourceUnits, Units
from partita.worker.resources import read_oom_kill_count

_MEMORY_CHECK_SECONDS = 0.05
_MAX_IDLE_MEMORY_SHARE = 0.6
"""An executor that keeps more of its limit resident after an attempt is replaced, so the next attempt has room."""
_MAX_IDLE_SECONDS = 60.0
_WAIT_CHECK_SECONDS = 0.01
_MIN_WAIT_CHECK_COUNT = 3
"""In a shorter wait, the executor's other threads usually work."""
_WARM_UP_SECONDS = 0.4
"""The CPU time of a new executor's first attempt. The slots must have waited this long before they get one."""
_SPARE_MEMORY_SHARE = 1 / 8
"""The executors beyond the slot count may hold this share of the memory of all slots, in addition to it."""
_MIN_SPARE_EXECUTOR_BYTES = 256 << 20
"""A smaller executor counts as this size, because the checks of its files still allocate memory."""
_MAX_START_FAILURES_PER_SLOT = 3
_BLOCKED_CPU_SECONDS = 0.05

_logger = logging.getLogger(__name__)


class _Owner(NamedTuple):
    submission: tuple[str, ...] = ()
    """The storage directory, the job id and the submission id."""
    units: Units = frozenset()
    """A process chooses its devices once, and keeps its model on them."""


def _try_read_oom_kill_count() -> int | None:
    with _ignore_descriptor_limit():
        return read_oom_kill_count()
    return None


@dataclass(slots=True)
class _RunningAttempt:
    attempt: Attempt
    memory_limit_bytes: int
    max_idle_bytes: float
    monitor: AttemptMonitor
    can_release_slot: bool
    units: Units
    has_released_slot: bool = False
    oom_kill_count: int | None = field(default_factory=_try_read_oom_kill_count)
    progress: float = 0.0
    checked_cpu_seconds: float = -math.inf
    idle_check_count: int = 0
    """The latest consecutive calls of check_storage_suspect that found it idle."""

    def has_oom_killer_run(self) -> bool:
        count = _try_read_oom_kill_count()
        return count is not None and self.oom_kill_count is not None and count > self.oom_kill_count


class ExecutorPool:
    """Every attempt that is started ends in exactly one call of report_attempt, which may start the next."""

    checks_per_probe = 1
    """See count_checks_per_probe."""

    def __init__(
        self,
        launcher: ExecutorLauncher,
        slot_count: int,
        task_memory_bytes: int,
        storage_identity: DirectoryIdentity | None,
        report_attempt: Callable[[AttemptReport], None],
    ) -> None:
        self.release_slot: Callable[[Attempt], object] = bool
        """Called before the report if an attempt only waits for its fsync, checks and commit. It may start the next."""
        self.blocked_reads = BlockedReads()
        self.resource_units = ResourceUnits({})
        self.inherited_module_names: frozenset[str] = frozenset()
        """The top-level modules that a new executor has already imported."""
        self._launcher = launcher
        self._slot_count = slot_count
        self._task_memory_bytes = task_memory_bytes
        self._storage_identity = storage_identity
        self._report_attempt = report_attempt
        self._idle: list[ExecutorHandle] = []
        self._finished_at: dict[ExecutorHandle, float] = {}
        """When each idle executor that has run an attempt finished its last one."""
        self._running: dict[ExecutorHandle, _RunningAttempt] = {}
        self._owners: WeakKeyDictionary[ExecutorHandle, _Owner] = WeakKeyDictionary()
        """The submission whose Python functions an executor has loaded. It serves no other, because they keep state."""
        self._without_pandas: WeakSet[ExecutorHandle] = WeakSet()
        self._tasks = asyncio.TaskGroup()
        self._start_failure_count = 0
        self._waited_seconds = 0.0
        self._has_storage_failed = False

    async def supervise_executors(self) -> None:
        """Runs until cancelled. Must have started before the first call of start_attempt."""
        try:
            async with self._tasks:
                self._fill_slots()
                while True:
                    await asyncio.sleep(_MEMORY_CHECK_SECONDS)
                    self._enforce_limits()
                    self._release_idle_memory()
        except ExceptionGroup as group:
            raise group.exceptions[0] from None

    def get_attempts(self) -> tuple[Attempt, ...]:
        return tuple(running.attempt for running in self._running.values())

    def get_progress(self) -> dict[str, float]:
        return {running.attempt.attempt_id: running.progress for running in self._running.values()}

    def find_stalls(self) -> dict[str, AttemptStall]:
        stalls = {running.attempt.attempt_id: running.monitor.find_stall() for running in self._running.values()}
        return {attempt_id: stall for attempt_id, stall in stalls.items() if stall}

    def check_storage_suspect(self) -> bool:
        """Returns whether an attempt has failed on storage, or used almost no CPU for checks_per_probe calls."""
        is_suspect, self._has_storage_failed = self._has_storage_failed, False
        for executor, running in self._running.items():
            cpu_seconds = executor.read_cpu_seconds()
            is_idle = cpu_seconds - running.checked_cpu_seconds < _BLOCKED_CPU_SECONDS
            running.idle_check_count = running.idle_check_count + 1 if is_idle else 0
            is_suspect |= is_idle and running.idle_check_count % self.checks_per_probe == 0
            running.checked_cpu_seconds = cpu_seconds
        return is_suspect

    def start_attempt(self, storage_directory: str, worker_id: str, assignment: Assignment) -> None:
        memory_limit_bytes = self._task_memory_bytes * assignment.attempt.slot_count
        function_bytes = min(assignment.function_memory_bytes, memory_limit_bytes)
        max_idle_bytes = function_bytes + _MAX_IDLE_MEMORY_SHARE * (memory_limit_bytes - function_bytes)
        submission = storage_directory, assignment.attempt.job_id, assignment.attempt.submission_id
        if (owner := self._take_units(submission, assignment.attempt)) is None:
            failure = AttemptFailure("aborted", "other attempts hold the worker's resources")
            self._report_attempt(AttemptReport(assignment.attempt, failure=failure))
            return
        try:
            executor = self._take_executor(owner, assignment.has_functions, max_idle_bytes)
        except OSError as error:
            if error.errno not in DESCRIPTOR_LIMIT_ERRNOS:
                raise
            failure = AttemptFailure("storage", f"the worker cannot start an executor: {error.strerror}")
            self._report_attempt(AttemptReport(assignment.attempt, failure=failure))
            return
        hides_pandas = False
        if assignment.has_functions:
            self._owners[executor] = owner
        elif not (assignment.job_has_functions or executor in self._owners or executor in self._without_pandas):
            hides_pandas = True
            self._without_pandas.add(executor)
        # The attempt may use the memory of its other slots, in which idle executors keep their buffers.
        for other_executor in self._idle[::-1][: assignment.attempt.slot_count - 1]:
            self._retire_executor(other_executor)
        executor.call_record.set_prefix_requested(False)
        monitor = AttemptMonitor(executor, assignment)
        # A further executor would load the functions again. The slot of a subtask has no queue.
        can_release_slot = assignment.attempt.slot_count == 1 and not (assignment.has_functions or assignment.group_id)
        self._running[executor] = _RunningAttempt(
            assignment.attempt, memory_limit_bytes, max_idle_bytes, monitor, can_release_slot, owner.units
        )
        cache_generation = self._launcher.cache_generation
        executor.send_request(
            RunAttempt(
                storage_directory,
                worker_id,
                assignment,
                memory_limit_bytes,
                cache_generation,
                self._storage_identity,
                hides_pandas,
                self.resource_units.format_variables(owner.units),
            )
        )

    def start_prefetch(self, order: PrefetchOrder) -> None:
        """An executor works on one order, so each order goes to the one with the oldest."""
        if executors := [executor for executor in (*self._idle, *self._running) if executor.has_started]:
            executor = min(executors, key=lambda executor: executor.prefetch_started_at)
            executor.prefetch_started_at = time.monotonic()
            limit_bytes = round(PREFETCH_MEMORY_SHARE * self._task_memory_bytes)
            executor.send_request(
                StartPrefetch(order.job_id, order.splits, limit_bytes, self._launcher.cache_generation)
            )

    def clear_read_cache(self) -> None:
        with _ignore_descriptor_limit():  # The next request to the fork server also states the new cache generation.
            self._launcher.clear_read_cache()

    def exclude_used_executors(self) -> None:
        """Gives no further attempt to an executor that has run one, and may have imported a replaced package."""
        for executor in (*self._finished_at, *self._running):
            self._owners[executor] = self._owners.get(executor, _Owner())._replace(submission=())

    def request_prefix(self, attempt_id: str) -> None:
        for executor, running in self._running.items():
            if running.attempt.attempt_id == attempt_id:
                executor.call_record.set_prefix_requested(True)

    def abort_attempt(self, attempt_id: str, reason: str) -> None:
        for executor, running in list(self._running.items()):
            if running.attempt.attempt_id == attempt_id:
                self._replace_executor(executor, AttemptFailure("aborted", reason))

    def _take_units(self, submission: tuple[str, ...], attempt: Attempt) -> _Owner | None:
        """Returns None if too few units are free. Retires the other idle executors that hold memory on the units."""
        if not attempt.resources:
            return _Owner(submission)
        owners = {executor: self._owners.get(executor, _Owner()) for executor in reversed(self._idle)}
        held_units: Units = frozenset().union(*(running.units for running in self._running.values()))
        preferred = [owner.units for owner in owners.values() if owner.submission == submission]
        if (units := self.resource_units.choose_units(attempt.resources, held_units, preferred)) is None:
            return None
        for executor, owner in owners.items():
            if owner != (submission, units) and owner.units & units:
                self._retire_executor(executor)
        return _Owner(submission, units)

    def _take_executor(self, new_owner: _Owner, has_functions: bool, max_idle_bytes: float) -> ExecutorHandle:
        # The executor that finished last has the job's connection and its buffers ready.
        for owner in (new_owner, None):
            for executor in [executor for executor in reversed(self._idle) if self._owners.get(executor) == owner]:
                if has_functions and executor in self._without_pandas:
                    continue
                if executor in self._finished_at and executor.read_resident_bytes() > max_idle_bytes:
                    self._retire_executor(executor)
                    continue
                self._idle.remove(executor)
                self._finished_at.pop(executor, None)
                return executor
        if self._idle:
            self._retire_executor(self._idle[0])
        return self._launch_executor()

    def _fill_slots(self) -> None:
        """A slot that stays empty for lack of file descriptors gets its executor from start_attempt."""
        with _ignore_descriptor_limit():
            while len(self._idle) + len(self._running) < self._slot_count:
                self._idle.insert(0, self._launch_executor())

    def _launch_executor(self) -> ExecutorHandle:
        executor = ExecutorHandle(self._launcher)
        self._tasks.create_task(self._receive_reports(executor))
        return executor

    async def _receive_reports(self, executor: ExecutorHandle) -> None:
        exit_code = None
        async for report in executor.receive_reports():
            if isinstance(report, ExecutorExited):
                exit_code = report.exit_code
            elif isinstance(report, ExecutorStarted):
                self.inherited_module_names = report.module_names
            elif executor not in self._running:
                continue
            elif isinstance(report, ProgressMade):
                self._running[executor].progress = report.fraction
                self.blocked_reads.set_reads(self._running[executor].attempt, report.blocked_reads)
            elif isinstance(report, InputConsumed) and self._running[executor].can_release_slot:
                self._tasks.create_task(self._release_slot_when_waiting(executor, self._running[executor]))
            elif isinstance(report, RecordCommitted):
                self._complete_attempt(executor, report)
            elif isinstance(report, FailureRaised):
                self._replace_executor(executor, report.failure)
        if executor in self._running or executor in self._idle:
            self._count_start_failure(executor)
            running = self._running.get(executor)
            has_oom_killer_run = running is not None and running.has_oom_killer_run()
            failure = describe_exit(exit_code, has_oom_killer_run)
            self._replace_executor(executor, running.monitor.add_location(failure) if running else failure)

    async def _release_slot_when_waiting(self, executor: ExecutorHandle, running: _RunningAttempt) -> None:
        wait_count = 0
        while self._running.get(executor) is running and not running.has_released_slot:
            wait_count = wait_count + 1 if executor.is_waiting() else 0
            is_releasable = wait_count >= _MIN_WAIT_CHECK_COUNT and self._has_spare_memory([executor])
            if is_releasable and (self._idle or self._accumulate_wait()):
                running.has_released_slot = True
                self.release_slot(running.attempt)
            await asyncio.sleep(_WAIT_CHECK_SECONDS)

    def _accumulate_wait(self) -> bool:
        """Returns whether the checks since the last further executor add up to the warm-up of another."""
        self._waited_seconds += _WAIT_CHECK_SECONDS
        if has_paid_off := self._waited_seconds >= _WARM_UP_SECONDS:
            self._waited_seconds = 0.0
        return has_paid_off

    def _list_released_executors(self) -> list[ExecutorHandle]:
        return [executor for executor, running in self._running.items() if running.has_released_slot]

    def _has_spare_memory(self, executors: list[ExecutorHandle]) -> bool:
        """Whether executors fit in it, beside those whose attempts have released their slots."""
        sizes = (item.read_resident_bytes() for item in (*executors, *self._list_released_executors()))
        spare_bytes = _SPARE_MEMORY_SHARE * self._slot_count * self._task_memory_bytes
        return sum(max(size, _MIN_SPARE_EXECUTOR_BYTES) for size in sizes) <= spare_bytes

    def _count_start_failure(self, executor: ExecutorHandle) -> None:
        self._start_failure_count = 0 if executor.has_started else self._start_failure_count + 1
        if self._start_failure_count > _MAX_START_FAILURES_PER_SLOT * self._slot_count:
            raise PartitaError(f"executor processes do not start. {executor.take_log()}".strip())

    def _complete_attempt(self, executor: ExecutorHandle, report: RecordCommitted) -> None:
        running = self._running.pop(executor)
        attempt = running.attempt
        self.blocked_reads.set_reads(attempt, ())
        if output := executor.take_log():
            _logger.info("attempt printed output", extra={"attempt_id": attempt.attempt_id, "output": output})
        self._idle.append(executor)
        self._finished_at[executor] = time.monotonic()
        if executor.read_resident_bytes() > running.max_idle_bytes:
            self._retire_executor(executor)
        self._fill_slots()
        self._report_attempt(AttemptReport(attempt, report.record))

    def _retire_executor(self, executor: ExecutorHandle) -> None:
        self._idle.remove(executor)
        self._finished_at.pop(executor, None)
        executor.kill()

    def _replace_executor(self, executor: ExecutorHandle, failure: AttemptFailure) -> None:
        """A failed attempt may leave threads, spill files or a broken connection, so its process is never reused."""
        if running := self._running.pop(executor, None):
            failure = replace(failure, log=executor.take_log() + failure.log)
            executor.kill()
            self._has_storage_failed |= failure.kind == "storage"
        else:
            self._retire_executor(executor)
        self._fill_slots()
        if running:
            self._report_attempt(AttemptReport(running.attempt, failure=failure))

    def _enforce_limits(self) -> None:
        for executor, running in list(self._running.items()):
            if self._running.get(executor) is not running:  # The failure of another subtask has stopped its group.
                continue
            executor.trim_log()
            resident_bytes, limit_bytes = executor.read_resident_bytes(), running.memory_limit_bytes
            if resident_bytes > limit_bytes:
                message = f"resident memory of {resident_bytes >> 20} MiB exceeds the limit of {limit_bytes >> 20} MiB"
                running.monitor.set_failure(AttemptFailure("memory", message))
            running.monitor.check_progress(running.progress)
            if failure := running.monitor.find_failure():
                self._replace_executor(executor, running.monitor.add_location(failure))

    def _release_idle_memory(self) -> None:
        now = time.monotonic()
        for executor in [executor for executor, at in self._finished_at.items() if now - at > _MAX_IDLE_SECONDS]:
            self._retire_executor(executor)
            self._fill_slots()
        free_slot_count = self._slot_count - len(self._running) + len(self._list_released_executors())
        while (spare := self._idle[: max(len(self._idle) - free_slot_count, 0)]) and not self._has_spare_memory(spare):
            self._retire_executor(spare[0])


def describe_exit(exit_code: int | None, has_oom_killer_run: bool) -> AttemptFailure:
    if exit_code is None:
        return AttemptFailure("crash", "the executor exited unexpectedly")
    if exit_code == -signal.SIGKILL and has_oom_killer_run:
        return AttemptFailure("memory", "the kernel killed the executor for lack of memory")
    if exit_code < 0:
        return AttemptFailure("crash", f"the executor died of signal {-exit_code} ({signal.strsignal(-exit_code)})")
    return AttemptFailure("crash", f"the executor exited with code {exit_code}")


@contextmanager
def _ignore_descriptor_limit() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in DESCRIPTOR_LIMIT_ERRNOS:
            raise
