"""A bounded record of a run's attempts."""

from collections import Counter, deque
from collections.abc import Iterable
from itertools import islice
from typing import Literal

from msgspec.structs import replace

from partita.model.job import TaskManifest
from partita.model.status import AttemptStatus
from partita.scheduler.graph.task_set import RunningAttempt, TaskState
from partita.scheduler.recovery.run_totals import RunTotals

Outcome = Literal["running", "committed", "superseded", "failed"]
_MAX_ENTRY_COUNT = 1000
_MAX_MESSAGE_LENGTH = 300


class Timeline:
    """Keeps the latest ordinary attempts apart from the latest others, so that successes never evict failures."""

    def __init__(self) -> None:
        self.outcome_counts: Counter[Outcome] = Counter()
        self.speculative_attempt_count = 0
        self.lost_attempt_count = 0
        self._ordinary_entries: deque[AttemptStatus] = deque(maxlen=_MAX_ENTRY_COUNT)
        self._notable_entries: deque[AttemptStatus] = deque(maxlen=_MAX_ENTRY_COUNT)

    def add_totals(self, earlier: RunTotals) -> RunTotals:
        """Returns the counts of earlier plus those of this timeline."""
        failed_count = self.outcome_counts["failed"]
        return RunTotals(
            earlier.uncommitted_attempt_count + failed_count + self.outcome_counts["superseded"],
            earlier.failed_attempt_count + failed_count,
            earlier.speculative_attempt_count + self.speculative_attempt_count,
            earlier.lost_attempt_count + self.lost_attempt_count,
        )

    def record_attempt(
        self, task: TaskState, running: RunningAttempt, outcome: Outcome, now: float, message: str
    ) -> None:
        self.outcome_counts[outcome] += 1
        is_ordinary = running.kind == "first" and outcome == "committed"
        entries = self._ordinary_entries if is_ordinary else self._notable_entries
        entries.append(_describe_attempt(task, running, outcome, now, message[:_MAX_MESSAGE_LENGTH]))

    def record_detached_commit(self, task: TaskState, manifest: TaskManifest) -> None:
        """An attempt can commit after its worker was declared lost, or after another driver started it.

        The entry of its failure stays, because the job's and the worker's counts include it.
        """
        for index, entry in enumerate(self._notable_entries):
            if entry.attempt_id == manifest.attempt_id and entry.outcome != "failed":
                self._notable_entries[index] = replace(entry, outcome="committed")
                return
        identity = (task.task_set.name, task.task_id, manifest.attempt_id, manifest.worker_id)
        times = (manifest.started_at, manifest.finished_at)
        self._ordinary_entries.append(AttemptStatus(*identity, "first", "committed", *times, ""))

    def list_entries(self, running_tasks: Iterable[TaskState]) -> list[AttemptStatus]:
        running_entries = (
            _describe_attempt(task, running, "running", None, "") for task in running_tasks for running in task.attempts
        )
        entries = [*self._ordinary_entries, *self._notable_entries, *islice(running_entries, _MAX_ENTRY_COUNT)]
        return sorted(entries, key=lambda entry: entry.started_at)


def _describe_attempt(
    task: TaskState, running: RunningAttempt, outcome: Outcome, finished_at: float | None, message: str
) -> AttemptStatus:
    return AttemptStatus(
        task.task_set.name,
        task.task_id,
        running.attempt.attempt_id,
        running.worker_id,
        running.kind,
        outcome,
        running.started_at,
        finished_at,
        message,
    )
