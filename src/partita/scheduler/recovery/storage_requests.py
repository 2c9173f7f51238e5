"""Tracks a job's storage commands and computations until they succeed, and repeats failed commands with backoff."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

from msgspec.structs import replace

from partita.scheduler.commands import (
    Command,
    CommitJob,
    Compute,
    ConfirmDefects,
    DeleteFiles,
    LoadJob,
    PublishOutput,
    ReadHistory,
    SaveStall,
    SaveTotals,
    StorageCommand,
)
from partita.scheduler.config import SchedulerConfig, compute_backoff_seconds
from partita.scheduler.recovery.stall import Stall

Result = TypeVar("Result")
_HUNG_COMMAND_SECONDS = 10.0
_MAX_COMMAND_SECONDS = 3600.0
"""A load or a commit also reads paths outside the storage directory, which the write probe does not cover."""


@dataclass
class _Request:
    command: StorageCommand
    issued_at: float
    retry_at: float | None = None
    failure_count: int = 0
    error: str = ""


class StorageRequests:
    def __init__(self, job_id: str, outbox: list[Command], config: SchedulerConfig) -> None:
        self.submission_id = ""
        self.is_job_large = False
        self._job_id = job_id
        self._outbox = outbox
        self._config = config
        self._requests: dict[int, _Request] = {}
        self._callbacks: dict[Compute, Callable[[Any], None]] = {}

    def __bool__(self) -> bool:
        return bool(self._requests or self._callbacks)

    @property
    def is_busy(self) -> bool:
        return bool(self._callbacks) or any(request.retry_at is None for request in self._requests.values())

    def issue(self, command: StorageCommand, now: float) -> None:
        command = replace(command, submission_id=self.submission_id)
        self._requests[id(command)] = _Request(command, now)
        self._outbox.append(command)

    def compute(self, function: Callable[[], Result], callback: Callable[[Result], None]) -> None:
        """Have function called outside the scheduler's events, and give its result to callback in a later event."""
        command = Compute(self._job_id, function, self.is_job_large)
        self._callbacks[command] = callback
        self._outbox.append(command)

    def complete_computation(self, command: Compute, result: object) -> None:
        if (callback := self._callbacks.pop(command, None)) is not None:
            callback(result)

    def is_pending(self, command_type: type[StorageCommand]) -> bool:
        return any(isinstance(request.command, command_type) for request in self._requests.values())

    def complete(self, command: StorageCommand) -> bool:
        """Return False if the result is a duplicate, or the command was abandoned."""
        return self._requests.pop(id(command), None) is not None

    def schedule_retry(self, command: StorageCommand, error: str, now: float) -> None:
        if (request := self._requests.get(id(command))) is not None:
            request.failure_count += 1
            request.error = error
            request.retry_at = now + compute_backoff_seconds(request.failure_count, self._config)

    def retry_due_commands(self, now: float) -> None:
        for request in self._requests.values():
            if request.retry_at is not None and request.retry_at <= now:
                request.retry_at = None
                self._outbox.append(request.command)

    def abandon_all(self) -> None:
        self._requests.clear()
        self._callbacks.clear()

    def find_stall(self, now: float, write_stall: Stall | None) -> Stall | None:
        """Only ReadHistory and ConfirmDefects are short. Others count as blocked if writes are, or after an hour."""
        for request in self._requests.values():
            if request.error and not isinstance(request.command, DeleteFiles | SaveTotals | SaveStall):
                return Stall(request.issued_at, now, f"the driver cannot use storage: {request.error}")
            if now - request.issued_at <= _HUNG_COMMAND_SECONDS:
                continue
            if isinstance(request.command, ReadHistory):
                return Stall(request.issued_at, now, "storage does not answer the driver")
            if isinstance(request.command, ConfirmDefects):
                reason = "the driver's check of a bad input file has not returned. Check its mount of the input"
                return Stall(request.issued_at, now, reason)
            if write_stall and not isinstance(request.command, DeleteFiles | SaveTotals | SaveStall):
                since = max(request.issued_at, write_stall.since)
                return Stall(since, now, f"the driver cannot use storage: {write_stall.reason}")
            is_overdue = now - request.issued_at > _MAX_COMMAND_SECONDS
            if is_overdue and isinstance(request.command, LoadJob | CommitJob | PublishOutput):
                reason = f"the driver's {type(request.command).__name__} has run for over {_MAX_COMMAND_SECONDS:g} s"
                return Stall(request.issued_at + _MAX_COMMAND_SECONDS, now, reason)
        return None
