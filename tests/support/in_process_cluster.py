"""Runs the real scheduler, tasks and commit protocol in the calling process, on a virtual clock with seeded faults."""

import random
import time
from collections import Counter, deque
from contextlib import nullcontext
from pathlib import Path
from unittest import mock

import msgspec

from partita.client.job import JobClient
from partita.client.request import JobRequest
from partita.client.submission import parse_request, submit_request
from partita.driver.effects import run_storage_command
from partita.model.assignment import Assignment, AttemptFailure
from partita.model.errors import PermanentTaskError
from partita.model.job import TaskRecord
from partita.model.requirements import Environment
from partita.model.status import JobStatus
from partita.model.task import GroupTask
from partita.scheduler import commands, events
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph import topology
from partita.scheduler.scheduler import Scheduler
from partita.storage.mount import initialize_storage
from partita.udf import bundle
from partita.worker.attempt import AttemptRunner
from partita.worker.packages import read_installed_versions
from partita.worker.pipe import FailureRaised, RecordCommitted, RunAttempt
from tests.support.groups import run_group
from tests.support.inline import DEFAULT_MEMORY_LIMIT_BYTES, get_spill_directory

# Tasks share this process with the test, which must keep its own working directory.
bundle.enter_call_context = lambda working_directory, arguments: None

FAULT_KINDS = ("memory", "memory", "memory", "crash", "crash after commit", "takeover", "lost file", "damaged file")
_WORKER_IDS = ("first", "second")
_SLOT_COUNT = 2
_TIMER_SECONDS = 0.2
_MAX_VIRTUAL_SECONDS = 600
_FAULT_PROBABILITY = 0.15


def draw_scaled_config(generator: random.Random) -> SchedulerConfig:
    """Returns limits at which a few kilobytes get many tasks, merge levels, skew handling and compaction."""
    divisor = generator.choice([1 << 8, 1 << 11, 1 << 14])
    defaults = msgspec.structs.asdict(SchedulerConfig())
    sizes = {name: value // divisor + 1 for name, value in defaults.items() if name.endswith("_bytes")}
    return SchedulerConfig(
        **sizes | {"open_cost_bytes": generator.choice([sizes["open_cost_bytes"], 1 << 20])},
        checkpoint_record_count=5,
        min_merge_open_count=generator.choice([2, 10_000]),
        opens_per_second=10**12,
        task_cost_open_count=0,
        max_merge_fan_in=generator.choice([3, 256]),
        max_uncompacted_file_count=generator.choice([1, 16]),
        min_linking_task_count=generator.choice([2, 64]),
        is_storage_remote=divisor > 1 << 8,  # Permits groups.
        min_group_slot_count=_SLOT_COUNT,
    )


class InProcessCluster:
    """Attempts run one at a time, in random order. Each job meets up to max_fault_count of FAULT_KINDS."""

    def __init__(
        self, storage_directory: Path, seed: int = 0, config: SchedulerConfig | None = None, max_fault_count: int = 0
    ) -> None:
        self.storage = initialize_storage(storage_directory)
        self.config = config or SchedulerConfig()
        self.max_fault_count = max_fault_count
        self.observations: Counter[str] = Counter()
        """How often each fault kind, task class and storage command class occurred."""
        self._generator = random.Random(seed)
        self._group_generator = random.Random(seed)
        self._runner = AttemptRunner(get_spill_directory())
        self._now = time.time()
        self._epoch = 0

    def submit_request(self, request: JobRequest) -> JobClient:
        return submit_request(self.storage, request, parse_request(request)).job

    def run_request(self, request: JobRequest) -> JobStatus:
        return self.run_job(self.submit_request(request))

    def run_job(self, job: JobClient, may_discard_runs: bool = False) -> JobStatus:
        """Raises PermanentTaskError with the job's message unless it commits.

        Without may_discard_runs, a ledger mismatch of a retained run fails the job, so that no rescan hides a bug.
        """
        with nullcontext() if may_discard_runs else mock.patch.object(topology, "discard_consumed_runs", lambda *_: 0):
            return self._process_events(job)

    def _process_events(self, job: JobClient) -> JobStatus:
        self._job, self._remaining_fault_count = job, self.max_fault_count
        self._start_scheduler()
        deadline = self._now + _MAX_VIRTUAL_SECONDS
        while self._events or self._attempts or not self._is_finished:
            if self._events:
                self._now += 1e-5
                self._execute_commands(self._scheduler.handle(self._events.popleft(), self._now))
            elif self._attempts:
                self._run_attempt(self._attempts.pop(self._generator.randrange(len(self._attempts))))
            else:
                assert self._now < deadline, f"the job hangs: {self._scheduler.get_job_status(job.store.job_id)}"
                self._now += _TIMER_SECONDS
                self._events += [*map(events.HeartbeatReceived, _WORKER_IDS), events.TimerFired()]
        status = self._scheduler.get_job_status(job.store.job_id) or job.wait(timeout_seconds=0)
        if status.state != "committed":
            raise PermanentTaskError(job.store.read_history().failure_message)
        return status

    def _start_scheduler(self) -> None:
        self._epoch += 1
        self._scheduler = Scheduler(f"e{self._epoch}", self.config, self._epoch)
        self._attempts: list[commands.StartAttempt] = []
        self._is_finished = False
        joins = [events.WorkerJoined(name, name, _SLOT_COUNT, DEFAULT_MEMORY_LIMIT_BYTES) for name in _WORKER_IDS]
        environment = Environment(read_installed_versions(), resources={"gpu": 1})
        joins += [events.EnvironmentChanged(name, environment) for name in _WORKER_IDS]
        self._events = deque([*joins, events.JobChanged(self._job.store.job_id)])

    def _execute_commands(self, pending_commands: list[commands.Command]) -> None:
        for command in pending_commands:
            self._execute_command(command)

    def _execute_command(self, command: commands.Command) -> None:
        """StopAttempt is ignored, as if it arrived after the attempt's commit."""
        match command:
            case commands.StartAttempt():
                self._attempts.append(command)
            case commands.Compute():
                self._events.append(events.Computed(command, command.function()))
            case commands.ContinueWork():
                self._events.append(events.WorkContinued())
            case commands.NotifyJobFinished():
                self._is_finished = True
            case commands.StorageCommand():
                self.observations[type(command).__name__] += 1
                self._events.append(run_storage_command(self.storage, command))

    def _run_attempt(self, start: commands.StartAttempt) -> None:
        identity, fault = (start.worker_id, start.assignment.attempt.attempt_id), self._draw_fault()
        if fault == "crash" or (fault == "memory" and start.assignment.attempt.slot_count < _SLOT_COUNT):
            self._events.append(events.AttemptFailed(*identity, AttemptFailure(fault, "injected")))
            return
        if fault in ("lost file", "damaged file"):
            self._destroy_exchange_file(fault == "lost file")
        self.observations[type(start.assignment.task).__name__] += 1
        request = RunAttempt(self.storage.directory, start.worker_id, start.assignment, DEFAULT_MEMORY_LIMIT_BYTES)
        is_group = isinstance(start.assignment.task, GroupTask)
        reply = self._run_group(request) if is_group else self._runner.run_attempt(request)
        if fault == "takeover":
            self._start_scheduler()
        elif isinstance(reply, FailureRaised):
            assert reply.failure.kind != "crash", reply.failure.log  # A retry could hide the exception.
            self._events.append(events.AttemptFailed(*identity, reply.failure))
        elif fault == "crash after commit":
            self._events.append(events.AttemptFailed(*identity, AttemptFailure("crash", "injected")))
        else:
            self._events.append(events.AttemptFinished(*identity, reply.record))

    def _run_group(self, request: RunAttempt) -> RecordCommitted | FailureRaised:
        def run_subtask(assignment: Assignment) -> TaskRecord | AttemptFailure:
            self.observations[type(assignment.task).__name__] += 1
            reply = self._runner.run_attempt(msgspec.structs.replace(request, assignment=assignment))
            if isinstance(reply, RecordCommitted):
                return reply.record
            assert reply.failure.kind != "crash", reply.failure.log
            return reply.failure

        outcome = run_group(request.assignment, run_subtask, self._group_generator)
        return FailureRaised(outcome) if isinstance(outcome, AttemptFailure) else RecordCommitted(outcome)

    def _draw_fault(self) -> str | None:
        if not self._remaining_fault_count or self._generator.random() >= _FAULT_PROBABILITY:
            return None
        self._remaining_fault_count -= 1
        fault = self._generator.choice(FAULT_KINDS)
        self.observations[fault] += 1
        return fault

    def _destroy_exchange_file(self, should_remove: bool) -> None:
        if paths := sorted(Path(self.storage.directory, self._job.store.job_directory).glob("*.exchange")):
            path = self._generator.choice(paths)
            if should_remove:
                path.unlink()
            elif content := bytearray(path.read_bytes()):
                content[self._generator.randrange(len(content))] ^= 1
                path.write_bytes(content)
