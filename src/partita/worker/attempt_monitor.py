"""Watches one attempt from outside its executor, for function timeouts and for a lack of progress."""

import time
from dataclasses import dataclass, field

from msgspec.structs import replace

from partita.model.assignment import Assignment, AttemptFailure, AttemptStall
from partita.model.call_record import INTERRUPT_GRACE_SECONDS, TIMEOUT_SIGNAL
from partita.model.functions import FIRST_BATCH_ROW_COUNT
from partita.worker.executor_handle import ExecutorHandle
from partita.worker.function_failures import describe_call

_STALL_REPORT_SECONDS = 30.0
_STACK_WAIT_SECONDS = 0.25
_MAX_CHECK_INTERVAL_SECONDS = 0.5
"""A longer gap means that the worker was paused, which does not count towards a timeout."""
_MIN_BUSY_CPU_SHARE = 0.05


@dataclass(slots=True)
class AttemptMonitor:
    _executor: ExecutorHandle
    _assignment: Assignment
    _checked_at: float = field(default_factory=time.monotonic)
    _activity: tuple[float, int, bool] | None = None
    _idle_seconds: float = 0.0
    """Since _activity last changed."""
    _cpu_seconds: float | None = None
    _is_interrupted: bool = False
    _is_stalled: bool = False
    _failure: AttemptFailure | None = None
    _failed_at: float = 0.0

    def check_progress(self, progress: float) -> None:
        record, now = self._executor.call_record, time.monotonic()
        call = record.read_call()
        self._idle_seconds += min(now - self._checked_at, _MAX_CHECK_INTERVAL_SECONDS)
        self._checked_at = now
        # Other threads may raise the progress and read files during a call, which must not extend its timeout.
        progress = progress if call is None else 0 if call.timeout_seconds else record.read_count
        if (activity := (progress, record.call_count, call is None)) != self._activity:
            self._activity, self._idle_seconds, self._cpu_seconds = activity, 0.0, None
            self._is_interrupted = self._is_stalled = False
        if call and call.timeout_seconds and self._idle_seconds and self._executor.is_stopped():
            self.set_failure(AttemptFailure("aborted", "the executor was paused during a call with a timeout"))
        elif call and call.timeout_seconds and self._idle_seconds > call.timeout_seconds:
            if not self._is_interrupted:
                self._is_interrupted = True
                record.expire_call(call)
                self._executor.send_signal(TIMEOUT_SIGNAL)
            elif self._idle_seconds > call.timeout_seconds + INTERRUPT_GRACE_SECONDS:
                message = f"a call exceeded its timeout of {call.timeout_seconds:g} s and cannot be interrupted"
                self.set_failure(AttemptFailure("permanent", message))
        elif not (call and call.timeout_seconds):
            self._check_stall(is_in_call=call is not None)

    def _check_stall(self, is_in_call: bool) -> None:
        """DuckDB reports no progress during a sort or a join, so outside a function, CPU use counts as progress."""
        row_count = self._executor.call_record.batch_row_count if is_in_call else 0
        # A larger batch has a size at which earlier calls were short.
        factor = row_count if 0 < row_count <= FIRST_BATCH_ROW_COUNT else 1
        report_seconds = min(_STALL_REPORT_SECONDS * factor, self._assignment.stall_timeout_seconds / 2)
        if self._idle_seconds < report_seconds / 2:
            return
        cpu_seconds = self._executor.read_cpu_seconds()
        if self._cpu_seconds is None:
            self._cpu_seconds = cpu_seconds
        if not is_in_call and cpu_seconds - self._cpu_seconds > _MIN_BUSY_CPU_SHARE * self._idle_seconds:
            self._activity = None
        elif not self._is_stalled and self._idle_seconds >= (report_seconds if is_in_call else _STALL_REPORT_SECONDS):
            self._is_stalled = True
            self._executor.request_stack()

    def find_stall(self) -> AttemptStall | None:
        if not self._is_stalled:
            return None
        is_in_call = self._executor.call_record.read_call() is not None
        reason = f"task {self._assignment.attempt.task_id} makes no progress{self._describe_location()}"
        return AttemptStall(self._idle_seconds, reason, is_in_call)

    def set_failure(self, failure: AttemptFailure) -> None:
        if self._failure is None:
            self._failure, self._failed_at = failure, time.monotonic()
            self._executor.request_stack()

    def find_failure(self) -> AttemptFailure | None:
        """Returns the failure of set_failure once the executor may be killed."""
        is_stack_due = time.monotonic() - self._failed_at < _STACK_WAIT_SECONDS
        if is_stack_due and self._executor.call_record.read_call() and not self._executor.read_stack():
            return None
        return self._failure

    def add_location(self, failure: AttemptFailure) -> AttemptFailure:
        """For a failure that the executor could not describe itself."""
        if self._executor.call_record.read_call() is None:
            return replace(failure, log=self._executor.read_stack())
        return replace(failure, message=failure.message + self._describe_location(), log=self._executor.read_stack())

    def _describe_location(self) -> str:
        call, stack = self._executor.call_record.read_call(), self._executor.read_stack()
        if call is None:
            return f"\n{stack}".rstrip()
        frames = [line for line in stack.splitlines(keepends=True) if line.startswith("  File ")]
        caller_index = next((index for index, line in enumerate(frames) if "/partita/udf/" in line), None)
        location = describe_call(call.function_name, call.positions, self._assignment.task)
        return f" in {location}\nStack (most recent call first):\n{''.join(frames[:caller_index])}".rstrip()
