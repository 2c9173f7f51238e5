"""Holds the assignments that a worker has received ahead of time, so that a slot never waits for the driver.

A slot that an attempt frees goes to the oldest queued assignment of the same job. Only the driver moves slots between
jobs. It applies the same rule to the reports (scheduler/dispatch/queues.py), so no message announces a start.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from partita.model.assignment import Assignment, Attempt, QueueState

_MAX_STARTED_TASK_COUNT = 10_000


class AssignmentQueue:
    def __init__(self, start_attempt: Callable[[Assignment], None]) -> None:
        self._start_attempt = start_attempt
        self._assignments: dict[str, Assignment] = {}
        """By attempt id, in the order of arrival."""
        self._running_job_ids: dict[str, str] = {}
        """By the id of each attempt that holds a slot."""
        self._started_tasks: OrderedDict[tuple[str, str, int], None] = OrderedDict()
        """A new driver does not know which tasks this worker has attempted for its predecessor."""

    def add_assignment(self, assignment: Assignment, job_slot_count: int) -> None:
        """Queues it if attempts of its job hold job_slot_count slots. If they hold fewer, a report is in flight."""
        held_count = list(self._running_job_ids.values()).count(assignment.attempt.job_id)
        if 0 < job_slot_count <= held_count:
            self._assignments[assignment.attempt.attempt_id] = assignment
        else:
            self._start(assignment)

    def release_slot(self, attempt: Attempt) -> None:
        """Starts the job's next assignment. A second call for the attempt does nothing."""
        if self._running_job_ids.pop(attempt.attempt_id, None) is not None:
            assignments = (item for item in self._assignments.values() if item.attempt.job_id == attempt.job_id)
            if assignment := next(assignments, None):
                self._start(self._assignments.pop(assignment.attempt.attempt_id))

    def remove_assignments(self, attempt_ids: Iterable[str]) -> tuple[str, ...]:
        """Returns the ids of those that had not started."""
        return tuple(key for key in list(attempt_ids) if self._assignments.pop(key, None))

    def list_attempt_ids(self) -> list[str]:
        return list(self._assignments)

    def get_state(self) -> QueueState:
        attempts = tuple(assignment.attempt for assignment in self._assignments.values())
        return QueueState(attempts, tuple(self._running_job_ids))

    def _start(self, assignment: Assignment) -> None:
        attempt = assignment.attempt
        self._running_job_ids[attempt.attempt_id] = attempt.job_id
        if (key := (attempt.submission_id, attempt.task_id, attempt.generation)) in self._started_tasks:
            assignment = replace(assignment, is_repeated=True)
        self._started_tasks[key] = None
        if len(self._started_tasks) > _MAX_STARTED_TASK_COUNT:
            self._started_tasks.popitem(last=False)
        self._start_attempt(assignment)
