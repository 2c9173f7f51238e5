"""Runs the subtasks of groups on the slots that no other attempt needs."""

import asyncio
import logging
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from partita.control.messages import AttemptReport
from partita.model.assignment import Assignment, Attempt, AttemptFailure, AttemptStall, BlockedAttempt, BlockedRead
from partita.model.task import GroupTask
from partita.storage.directory_identity import DirectoryIdentity
from partita.worker.blocked_reads import BlockedReads
from partita.worker.group_attempt import GroupAttempt, parse_group_id
from partita.worker.launcher import ExecutorLauncher
from partita.worker.pool import ExecutorPool

_NEXT_ASSIGNMENT_SECONDS = 0.25
"""A slot that another attempt frees usually gets its next assignment in this time, which would abort a subtask."""

_logger = logging.getLogger(__name__)


class _Group(NamedTuple):
    state: GroupAttempt
    storage_directory: str
    worker_id: str


class _GroupBlockedReads(BlockedReads):
    def list_attempts(self) -> tuple[BlockedAttempt, ...]:
        reads: dict[Attempt, tuple[BlockedRead, ...]] = {}
        for blocked in super().list_attempts():
            attempt = replace(blocked.attempt, attempt_id=parse_group_id(blocked.attempt.attempt_id))
            reads[attempt] = reads.get(attempt, ()) + blocked.reads
        return tuple(BlockedAttempt(*item) for item in reads.items())


class GroupPool(ExecutorPool):
    """Its caller sees a group as one attempt. The subtasks are attempts of the base class."""

    def __init__(
        self,
        launcher: ExecutorLauncher,
        slot_count: int,
        task_memory_bytes: int,
        storage_identity: DirectoryIdentity | None,
        report_attempt: Callable[[AttemptReport], None],
    ) -> None:
        super().__init__(launcher, slot_count, task_memory_bytes, storage_identity, self._handle_report)
        self.blocked_reads = _GroupBlockedReads()
        self._report_outcome = report_attempt
        self._groups: dict[str, _Group] = {}
        """By attempt id. A group stays after its report, until its cleanup has run."""

    def get_attempts(self) -> tuple[Attempt, ...]:
        attempts = (item for item in super().get_attempts() if parse_group_id(item.attempt_id) not in self._groups)
        return (*attempts, *(group.attempt for group in self._list_unfinished_groups()))

    def get_progress(self) -> dict[str, float]:
        """Includes the subtasks, from which the driver counts the busy slots."""
        progress = super().get_progress()
        groups = self._list_unfinished_groups()
        return progress | {group.attempt.attempt_id: group.compute_progress(progress) for group in groups}

    def list_ending_group_ids(self) -> tuple[str, ...]:
        groups = self._list_unfinished_groups()
        return tuple(group.attempt.attempt_id for group in groups if group.has_started_all_merges)

    def find_stalls(self) -> dict[str, AttemptStall]:
        return {parse_group_id(attempt_id): stall for attempt_id, stall in super().find_stalls().items()}

    def start_attempt(self, storage_directory: str, worker_id: str, assignment: Assignment) -> None:
        if isinstance(assignment.task, GroupTask):
            group = _Group(GroupAttempt(assignment, assignment.task), storage_directory, worker_id)
            self._groups[assignment.attempt.attempt_id] = group
            self._preempt_subtasks(1)
            self._start_subtasks()
        else:
            self._preempt_subtasks(assignment.attempt.slot_count)
            super().start_attempt(storage_directory, worker_id, assignment)

    def abort_attempt(self, attempt_id: str, reason: str) -> None:
        if (group := self._groups.get(attempt_id)) is None:
            super().abort_attempt(attempt_id, reason)
        elif group.state.outcome is None:
            group.state.end(AttemptFailure("aborted", reason))
            self._report_group(group.state)

    def _list_unfinished_groups(self) -> list[GroupAttempt]:
        return [group.state for group in self._groups.values() if group.state.outcome is None]

    def _count_free_slots(self) -> int:
        """A cleanup takes no slot: on a busy worker it would never get one, and the local files would stay."""
        held_count = sum(attempt.slot_count for attempt in super().get_attempts())
        cleanup_count = sum(len(group.state.running) for group in self._groups.values() if group.state.outcome)
        return self._slot_count - held_count + cleanup_count + len(self._list_released_executors())

    def _preempt_subtasks(self, slot_count: int) -> None:
        """Aborts the newest subtasks of the groups that have the most, until slot_count slots are free."""
        while self._groups and self._count_free_slots() < slot_count:
            running = max((group.running for group in self._list_unfinished_groups()), key=len, default=None)
            if not running:
                return
            super().abort_attempt(next(reversed(running)), "another attempt needs the slot")

    def _start_subtasks(self) -> None:
        while True:
            has_free_slot = self._count_free_slots() > 0
            groups = [group for group in self._groups.values() if group.state.has_pending_subtask]
            if not (groups := [group for group in groups if has_free_slot or group.state.outcome]):
                return
            state, storage_directory, worker_id = min(groups, key=lambda group: len(group.state.running))
            super().start_attempt(storage_directory, worker_id, state.start_subtask())

    def _handle_report(self, report: AttemptReport) -> None:
        """Subtasks start only after this call, when the base class has taken back the attempt's executor."""
        attempt_id, loop = report.attempt.attempt_id, asyncio.get_running_loop() if self._groups else None
        if loop is None or (group := self._groups.get(parse_group_id(attempt_id))) is None:
            if loop is not None:
                loop.call_later(_NEXT_ASSIGNMENT_SECONDS, self._start_subtasks)
            self._report_outcome(report)
            return
        state, outcome = group.state, report.record or report.failure
        assert outcome is not None
        if isinstance(outcome, AttemptFailure) and outcome.kind != "aborted":  # A retry hides it from the driver.
            fields = {"job_id": state.attempt.job_id, "attempt_id": attempt_id, "kind": outcome.kind}
            _logger.warning("subtask failed", extra=fields | {"reason": outcome.message})
        was_unfinished = state.outcome is None
        state.finish_subtask(attempt_id, outcome)
        if was_unfinished and state.outcome is not None:
            self._report_group(state)
        elif not state.running and not state.has_pending_subtask:
            del self._groups[state.attempt.attempt_id]
        loop.call_soon(self._start_subtasks)

    def _report_group(self, state: GroupAttempt) -> None:
        for attempt_id in list(state.running):
            super().abort_attempt(attempt_id, "its group has ended")
        asyncio.get_running_loop().call_soon(self._start_subtasks)
        if isinstance(state.outcome, AttemptFailure):
            self._report_outcome(AttemptReport(state.attempt, failure=state.outcome))
        else:
            self._report_outcome(AttemptReport(state.attempt, state.outcome))
