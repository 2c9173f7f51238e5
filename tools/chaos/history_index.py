"""Looks up the events of a history by job and by output path."""

import math
import re
from collections import defaultdict
from collections.abc import Sequence
from typing import TypeVar

from tools.chaos.history import Command, Event, Execution, Job, LostFile, Observation

CLOCK_TOLERANCE_SECONDS = 0.5
"""Applies only between a driver's log and the events of another machine."""
_OUTCOME_BY_EXIT_CODE = {0: "committed", 1: "failed", 3: "refused", 4: "cancelled"}
TASK_ID = re.compile(r"(.+)-([0-9a-f]{8})-([0-9a-f]{8})(?:-i(\d+)p(\d+)of(\d+))?")
_STORAGE_LOSS_CAUSES = ("unreadable", "unreachable")
EventType = TypeVar("EventType")


class History:
    def __init__(self, events: Sequence[Event]) -> None:
        self._events = events
        self.jobs = {job.job_id: job for job in self.select_events(Job)}
        self.table_paths = {job.output_path for job in self.jobs.values() if job.writes_table}
        self.commands: dict[str, list[Command]] = defaultdict(list)
        for command in sorted(self.select_events(Command), key=lambda command: command.finished_at):
            self.commands[command.job_id].append(command)
        self.observations: dict[str, list[Observation]] = defaultdict(list)
        for observation in self.select_events(Observation):
            if observation.result != "error":
                self.observations[observation.output_path].append(observation)
        self._lost_files: dict[str, list[LostFile]] = defaultdict(list)
        for file in self.select_events(LostFile):
            self._lost_files[file.job_id].append(file)

    def select_events(self, event_type: type[EventType]) -> list[EventType]:
        return [event for event in self._events if isinstance(event, event_type)]

    def list_outcomes(self, job_id: str) -> list[tuple[str, Command]]:
        """The outcomes that commands reported, in order."""
        return [(outcome, command) for command in self.commands[job_id] if (outcome := get_outcome(command))]

    def get_final_outcome(self, job_id: str) -> str:
        outcomes = self.list_outcomes(job_id)
        return outcomes[-1][0] if outcomes else "unknown"

    def list_overwrite_intervals(self, output_path: str) -> list[tuple[float, float]]:
        """From the first command of each committed job with --overwrite until a command reported its commit."""
        intervals = []
        for job in self.jobs.values():
            ends = [c.finished_at for outcome, c in self.list_outcomes(job.job_id) if outcome == "committed"]
            if job.output_path == output_path and "--overwrite" in job.options and ends:
                intervals.append((self.commands[job.job_id][0].started_at, min(ends)))
        return intervals

    def list_overwrite_resumptions(self, output_path: str, excluded_job_id: str) -> list[Command]:
        """The calls of partita resume for the committed jobs with --overwrite. Each accepts the current commit."""
        return [
            command
            for job in self.jobs.values()
            if job.output_path == output_path and "--overwrite" in job.options and job.job_id != excluded_job_id
            for command in self.commands[job.job_id]
            if command.name == "resume" and self.get_final_outcome(job.job_id) == "committed"
        ]

    def list_submission_intervals(self) -> dict[str, tuple[float, float]]:
        """For each job of the cluster: from its first command until a command showed that it exists."""
        intervals = {}
        for job in self.jobs.values():
            commands = [command for command in self.commands[job.job_id] if command.name in ("run", "submit")]
            ends = [command.finished_at for command in commands if command.exit_code in (0, 1, 4)]
            if ends and "--slots" not in job.options:
                intervals[job.job_id] = min(command.started_at for command in commands), min(ends)
        return intervals

    def find_recomputation_cause(self, execution: Execution) -> str | None:
        """Only a loss in a later stage can need a deleted file, and only a rerun of an earlier one changes an input."""
        deadline = (execution.dispatched_at or math.inf) + CLOCK_TOLERANCE_SECONDS
        files = [file for file in self._lost_files[execution.job_id] if (file.observed_at or 0) <= deadline]
        previous_task = (execution.task_id, execution.generation - 1)
        causes = {file.cause for file in files if (file.task_id, file.generation) == previous_task}
        index = _get_task_set_index(execution.task_id)
        losses = [(_get_task_set_index(file.task_id), file.cause) for file in files]
        last_loss_index = max((other for other, cause in losses if cause in _STORAGE_LOSS_CAUSES), default=())
        accepted_causes = list(_STORAGE_LOSS_CAUSES)
        if index < last_loss_index:
            accepted_causes.append("deleted")
        if any(
            other < index and (cause in _STORAGE_LOSS_CAUSES or (cause == "deleted" and other < last_loss_index))
            for other, cause in losses
        ):
            accepted_causes.append("outdated")
        return next((cause for cause in accepted_causes if cause in causes), None)


def _get_task_set_index(task_id: str) -> tuple[float, ...]:
    """A topological order: snapshots, each stage after its merge levels, then the compaction."""
    match [int(number) for number in re.findall(r"\d+", TASK_ID.fullmatch(task_id)[1])]:
        case _ if task_id.startswith("snapshot"):
            return (-1,)
        case [stage_index, _, depth]:
            return (stage_index, depth)
        case [stage_index]:
            return (stage_index, math.inf)
    return (math.inf,)


def get_outcome(command: Command) -> str | None:
    if command.name == "status" and command.report and command.report["state"] in _OUTCOME_BY_EXIT_CODE.values():
        return command.report["state"]
    return _OUTCOME_BY_EXIT_CODE.get(command.exit_code) if command.name in ("run", "wait", "resume") else None
