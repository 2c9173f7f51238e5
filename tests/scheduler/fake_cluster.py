"""Drives the real scheduler and storage code with scripted workers and a manual clock."""

import itertools
import json
import re
from collections import deque
from collections.abc import Callable
from pathlib import Path

import msgspec

from partita.driver.effects import run_storage_command
from partita.model.assignment import Assignment, AttemptFailure, BlockedAttempt, BlockedRead, FailureKind
from partita.model.errors import StorageUnavailableError, UnreadableFileError
from partita.model.job import TaskManifest
from partita.model.plan import InputFile, Plan, PlannedJob
from partita.model.settings import JobSettings
from partita.model.status import FINAL_JOB_STATES, JobStatus, StageStatus
from partita.scheduler import commands, events
from partita.scheduler.commands import StartAttempt
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.scheduler import Scheduler
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.submission import build_job_spec, submit_job
from tests.scheduler.fake_executor import ROWS_PER_ROW_GROUP, FakeExecutor
from tests.scheduler.plans import ROW_BYTES

JOB_ID = "job"
TEST_CONFIG = SchedulerConfig(min_task_bytes=10 * ROW_BYTES, tail_task_bytes=40 * ROW_BYTES, small_file_bytes=0)
TIMER_SECONDS = 0.5


class FakeCluster:
    def __init__(self, directory: Path, config: SchedulerConfig = TEST_CONFIG) -> None:
        self.directory = directory
        self.config = config
        self.storage = initialize_storage(directory / "storage")
        self.now = 1000.0
        self.slot_counts: dict[str, int] = {}
        self.running: dict[str, StartAttempt] = {}
        self.commands: list[commands.Command] = []
        self.executed: list[Assignment] = []
        self.executors: dict[str, FakeExecutor] = {}
        self.unhealthy_reasons: dict[str, str] = {}
        self.slow_writer_ids: set[str] = set()
        self.silent_worker_ids: set[str] = set()
        self.progress: dict[str, float] = {}
        self.blocked_reads: dict[str, tuple[StartAttempt, str, float]] = {}
        """By worker id: the attempt, the path and the time at which the read began."""
        self.blocked_paths: set[str] = set()
        """The driver's checks of these files are held."""
        self.is_storage_available = True
        self.held_command_types: tuple[type[commands.StorageCommand], ...] = ()
        self.held_commands: list[commands.StorageCommand] = []
        self._start_times: dict[str, float] = {}
        self._row_counts: dict[str, int] = {}
        self._epochs = itertools.count(1)
        self.scheduler = Scheduler(f"epoch{next(self._epochs)}", config)

    def send_event(self, event: events.Event) -> None:
        """Handle the event, and run the storage commands that follow from it."""
        pending_events = deque([event])
        while pending_events:
            for command in self.scheduler.handle(pending_events.popleft(), self.now):
                self.commands.append(command)
                if isinstance(command, StartAttempt | commands.RecallAssignments | commands.StopAttempt):
                    self.send_order(command)
                elif isinstance(command, self.held_command_types) or getattr(command, "path", "") in self.blocked_paths:
                    self.held_commands.append(command)
                elif isinstance(command, commands.Compute | commands.ContinueWork):
                    pending_events.append(self.run_command(command))
                elif isinstance(command, commands.StorageCommand) and self.is_storage_available:
                    pending_events.append(run_storage_command(self.storage, command))
                elif isinstance(command, commands.StorageCommand):
                    pending_events.append(events.StorageCommandFailed(command, "Input/output error", "unavailable"))

    def send_order(self, command: commands.Command) -> None:
        if isinstance(command, StartAttempt):
            self.running[command.assignment.attempt.attempt_id] = command
            self._start_times[command.assignment.attempt.attempt_id] = self.now

    def release_held_commands(self) -> None:
        held_commands, self.held_commands, self.held_command_types = self.held_commands, [], ()
        for command in held_commands:
            self.send_event(self.run_command(command))

    def run_command(self, command: commands.Command) -> events.Event:
        if isinstance(command, commands.ContinueWork):
            return events.WorkContinued()
        if isinstance(command, commands.Compute):
            return events.Computed(command, command.function())
        return run_storage_command(self.storage, command)

    def add_worker(self, worker_id: str, slot_count: int = 2, task_memory_bytes: int = 1 << 30) -> None:
        self.slot_counts[worker_id] = slot_count
        attempts = tuple(start.assignment.attempt for start in self.list_running(worker_id=worker_id))
        self.send_event(events.WorkerJoined(worker_id, "host", slot_count, task_memory_bytes, attempts))

    def kill_worker(self, worker_id: str) -> None:
        del self.slot_counts[worker_id]
        for start in self.list_running(worker_id=worker_id):
            del self.running[start.assignment.attempt.attempt_id]
        self.send_event(events.WorkerLost(worker_id))

    def restart_driver(self) -> None:
        self.scheduler = Scheduler(f"epoch{next(self._epochs)}", self.config)
        self.held_commands.clear()
        for worker_id, slot_count in self.slot_counts.items():
            self.add_worker(worker_id, slot_count)
        for job_id in self.executors:
            self.send_event(events.JobChanged(job_id))

    def submit_job(
        self,
        plan: Plan,
        job_id: str = JOB_ID,
        file_count: int = 8,
        row_groups_per_file: int = 4,
        settings: JobSettings | None = None,
        first_file_index: int = 0,
        **spec_options: float,
    ) -> FakeExecutor:
        source = msgspec.structs.replace(plan.sources[0], file_count=file_count)
        sink = msgspec.structs.replace(plan.sink, path=str(self.directory / job_id))
        plan = msgspec.structs.replace(plan, sources=(source,), sink=sink)
        planned_job = PlannedJob(
            plan, (tuple(InputFile(f"input-{first_file_index + index}") for index in range(file_count)),)
        )
        spec = build_job_spec(job_id, "", settings or JobSettings(), planned_job, partita_version="", **spec_options)
        submit_job(self.storage, spec, planned_job)
        job_directory = Path(self.storage.resolve_path(self.get_store(job_id).job_directory))
        self.executors[job_id] = FakeExecutor(plan, job_directory, row_groups_per_file)
        self._row_counts[job_id] = file_count * row_groups_per_file * ROWS_PER_ROW_GROUP
        self.send_event(events.JobChanged(job_id))
        return self.executors[job_id]

    def execute_attempt(self, start: StartAttempt) -> events.AttemptFinished | events.AttemptFailed:
        """Run and commit the attempt as a worker does, and return the report without sending it."""
        assignment, attempt = start.assignment, start.assignment.attempt
        self.running.pop(attempt.attempt_id, None)
        store = self.get_store(attempt.job_id)
        try:
            record = store.read_task_record(attempt.task_id, attempt.generation)
        except StorageUnavailableError as error:
            return events.AttemptFailed(start.worker_id, attempt.attempt_id, AttemptFailure("storage", str(error)))
        if record is None:
            self.executed.append(assignment)
            try:
                result = self.executors[attempt.job_id].execute_task(assignment.task, attempt.attempt_id)
            except UnreadableFileError as error:
                failure = AttemptFailure("storage", str(error), error.path)
                return events.AttemptFailed(start.worker_id, attempt.attempt_id, failure)
            except FileNotFoundError as error:
                return events.AttemptFailed(start.worker_id, attempt.attempt_id, AttemptFailure("storage", str(error)))
            manifest = TaskManifest(
                attempt.task_id,
                attempt.generation,
                attempt.attempt_id,
                assignment.lineage,
                result,
                started_at=self._start_times.get(attempt.attempt_id, self.now),
                finished_at=self.now,
            )
            record = store.commit_task(manifest).winner
        assert record is not None
        return events.AttemptFinished(start.worker_id, attempt.attempt_id, record)

    def finish_attempt(self, start: StartAttempt) -> None:
        self.send_event(self.execute_attempt(start))

    def fail_attempt(self, start: StartAttempt, kind: FailureKind, path: str | None = None) -> None:
        attempt_id = start.assignment.attempt.attempt_id
        del self.running[attempt_id]
        failure = AttemptFailure(kind, f"{kind} error", path, byte_range=(0, 1 << 20))
        self.send_event(events.AttemptFailed(start.worker_id, attempt_id, failure))

    def advance_time(self, seconds: float) -> None:
        for _ in range(round(seconds / TIMER_SECONDS)):
            self.now += TIMER_SECONDS
            for worker_id in self.slot_counts:
                if worker_id not in self.silent_worker_ids:
                    self.send_event(self._build_heartbeat(worker_id))
            self.send_event(events.TimerFired())

    def _build_heartbeat(self, worker_id: str) -> events.HeartbeatReceived:
        attempt_ids = [key for key, start in self.running.items() if start.worker_id == worker_id]
        progress = {attempt_id: self.progress.get(attempt_id, 0.0) for attempt_id in attempt_ids}
        blocked_attempts = ()
        if worker_id in self.blocked_reads:
            start, path, started_at = self.blocked_reads[worker_id]
            reads = (BlockedRead(path, (0, 1), self.now - started_at),)
            blocked_attempts = (BlockedAttempt(start.assignment.attempt, reads),)
        if worker_id in self.slow_writer_ids:
            return events.HeartbeatReceived(worker_id, progress, "a write has not returned", has_only_slow_writes=True)
        return events.HeartbeatReceived(worker_id, progress, self.unhealthy_reasons.get(worker_id), blocked_attempts)

    def run_until(
        self, condition: Callable[[], object], end_attempt: Callable[[StartAttempt], None] | None = None
    ) -> None:
        """End attempts in the order of their start, and advance the clock while none is running."""
        for _ in range(20_000):
            if condition():
                return
            starts = [start for start in self.running.values() if start.worker_id not in self.silent_worker_ids]
            if starts:
                (end_attempt or self.finish_attempt)(starts[0])
            else:
                self.advance_time(TIMER_SECONDS)
        raise AssertionError(f"the condition never held: {self.scheduler.list_job_statuses()}")

    def run_to_set(self, set_name: str) -> StartAttempt:
        """Run until an attempt of the task set has started, and return it."""
        self.run_until(lambda: self.list_running(set_name))
        return self.list_running(set_name)[0]

    def run_to_end(self, job_id: str = JOB_ID, end_attempt: Callable[[StartAttempt], None] | None = None) -> JobStatus:
        self.run_until(lambda: self.get_status(job_id).state in FINAL_JOB_STATES, end_attempt)
        return self.get_status(job_id)

    def run_to_commit(
        self, job_id: str = JOB_ID, end_attempt: Callable[[StartAttempt], None] | None = None
    ) -> JobStatus:
        """Also assert that the output holds each input row exactly once."""
        status = self.run_to_end(job_id, end_attempt)
        assert status.state == "committed", status.error
        rows = [row for path in (self.directory / job_id).glob("*.parquet") for row in json.loads(path.read_text())]
        assert sorted(rows) == list(range(self._row_counts[job_id]))
        return status

    def list_running(self, set_name: str | None = None, worker_id: str | None = None) -> list[StartAttempt]:
        return [
            start
            for start in self.running.values()
            if set_name in (None, get_set_name(start.assignment)) and worker_id in (None, start.worker_id)
        ]

    def list_executed(self, set_name: str) -> list[Assignment]:
        return [assignment for assignment in self.executed if get_set_name(assignment) == set_name]

    def list_commands(self, command_type: type) -> list:
        return [command for command in self.commands if isinstance(command, command_type)]

    def get_status(self, job_id: str = JOB_ID) -> JobStatus:
        status = self.scheduler.get_job_status(job_id)
        assert status is not None
        return status

    def get_stage(self, name: str) -> StageStatus:
        return next(stage for stage in self.get_status().stages if stage.name == name)

    def get_worker_states(self) -> dict[str, str]:
        return {worker.worker_id: worker.state for worker in self.scheduler.list_worker_statuses()}

    def get_store(self, job_id: str = JOB_ID) -> JobStore:
        return JobStore(self.storage, job_id)


def get_set_name(assignment: Assignment) -> str:
    return re.split(r"-[0-9a-f]{8}-", assignment.attempt.task_id)[0]


def get_task_id(start: StartAttempt) -> str:
    return start.assignment.attempt.task_id
