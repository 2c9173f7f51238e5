"""Real supervisors, many in one process, whose attempts wait and then commit an invented result."""

import asyncio
import gc
import math
import os
import random
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from benchmarks.full_scale.amplification import ReadSampler
from benchmarks.full_scale.attempt_log import LOST_WORKER, AttemptLog, LoggedAttempt
from benchmarks.full_scale.metadata_server import MetadataServer
from benchmarks.full_scale.results import ResultModel, write_sparse_file
from benchmarks.full_scale.scenarios import Scenario
from partita.control.messages import AttemptReport, PrefetchOrder
from partita.driver.call_queue import CallQueue
from partita.model import thresholds
from partita.model.assignment import Assignment, Attempt, AttemptFailure, StagingDirectory
from partita.model.job import TaskManifest, TaskRecord
from partita.model.plan import KeyRange, Sink
from partita.model.task import GroupCleanup, GroupCommit, GroupTask, QueryTask, Remainder, TaskResult
from partita.scheduler.graph.layout import parse_set_name
from partita.storage import layout
from partita.storage.committer import get_committer
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from partita.storage.records import encode_record
from partita.worker import supervisor
from partita.worker.group_pool import GroupPool
from partita.worker.pool import ExecutorPool
from partita.worker.resource_units import ResourceUnits
from tests.simulation.executor import cut_task

LOSS_SIGNAL_NAME = "lose-workers"
"""This file in the log directory triggers Scenario.sudden_loss_share."""
_LOSS_POLL_SECONDS = 0.25


@dataclass(slots=True)
class _RunningAttempt:
    attempt: Attempt
    started_at: float
    seconds: float = math.inf
    timer: asyncio.TimerHandle | None = None
    wait_seconds: float = 0.0
    commit_seconds: float = 0.0
    """These two are parts of seconds."""
    change_count: int = 0
    has_released_slot: bool = False
    uncut_work: tuple[str, str, Assignment] | None = None
    """The first arguments of _cut_attempt. A callback would form a cycle, which gc.disable() turns into a leak."""


class _Process(NamedTuple):
    """What the workers of one process share."""

    model: ResultModel
    sampler: ReadSampler
    log: AttemptLog
    calls: CallQueue
    """Results are built and committed in time slices, so that hundreds of workers keep their heartbeats."""
    server: MetadataServer | None


class SyntheticPool(ExecutorPool):
    """Overrides all public methods, and has no executors."""

    def __init__(self, process: _Process, slot_count: int, _memory, _identity, report: Callable[[AttemptReport], None]):
        self._slot_count = slot_count
        self._worker_id = str(id(self))
        self.resource_units = ResourceUnits({})
        self._subtask_logs: dict[str, list[LoggedAttempt]] = {}
        """By the id of the group. They count as winners only if it commits."""
        self._model, self._sampler, self._log, self._calls, self._server = process
        self._report_attempt = report
        self._running: dict[str, _RunningAttempt] = {}

    async def supervise_executors(self) -> None:
        try:
            await asyncio.Event().wait()
        finally:  # The worker is lost, and its attempts never commit.
            self._running.clear()

    def check_storage_suspect(self) -> bool:
        return False

    def find_stalls(self) -> dict:
        return {}

    def get_attempts(self) -> tuple[Attempt, ...]:
        return tuple(running.attempt for running in self._running.values())

    def get_progress(self) -> dict[str, float]:
        now = time.time()
        return {key: min((now - item.started_at) / item.seconds, 1) for key, item in self._running.items()}

    def clear_read_cache(self) -> None:
        pass

    def start_prefetch(self, order: PrefetchOrder) -> None:
        """The input files do not exist."""
        if self._server:
            count = self._server.prefetch_files(self._worker_id, [split.file.path for split in order.splits])
            self._log.add_attempt(LoggedAttempt(order.job_id, "prefetch", time.time(), 0, 0, True, change_count=count))

    def start_attempt(self, storage_directory: str, worker_id: str, assignment: Assignment) -> None:
        self._running[assignment.attempt.attempt_id] = _RunningAttempt(assignment.attempt, time.time())
        self._calls.add_call(partial(self._build_result, storage_directory, worker_id, assignment))

    def request_prefix(self, attempt_id: str) -> None:
        if (running := self._running.get(attempt_id)) and running.uncut_work:
            self._cut_attempt(*running.uncut_work, running)

    def abort_attempt(self, attempt_id: str, reason: str) -> None:
        if running := self._running.pop(attempt_id, None):
            if running.timer is not None:
                running.timer.cancel()
            running.seconds = min(running.seconds, time.time() - running.started_at)
            self._log.add_attempt(_describe_attempt(running))
            self._report_attempt(AttemptReport(running.attempt, failure=AttemptFailure("aborted", reason)))

    def _build_result(self, storage_directory: str, worker_id: str, assignment: Assignment) -> None:
        if assignment.attempt.attempt_id not in self._running:
            return
        attempt = assignment.attempt
        if os.access(_get_record_path(f"{storage_directory}/{layout.get_job_directory(attempt.job_id)}", attempt), 0):
            del self._running[attempt.attempt_id]
            self._report_attempt(AttemptReport(attempt, _read_record(storage_directory, attempt)))
            return
        self._sampler.record_reads(assignment)
        result = self._model.build_result(assignment)
        start_work = partial(self._start_work, storage_directory, worker_id, assignment, result)
        if self._server:
            running = self._running[attempt.attempt_id]
            running.change_count = self._server.open_files(self._worker_id, assignment, result, start_work)
        else:
            start_work()

    def _start_work(self, storage_directory: str, worker_id: str, assignment: Assignment, result: TaskResult) -> None:
        if (running := self._running.get(assignment.attempt.attempt_id)) is None:
            return
        running.seconds = self._model.compute_duration(assignment.task, result) * random.uniform(0.7, 1.3)
        if self._server:
            fsync_seconds, running.commit_seconds = self._server.draw_fsync_seconds(assignment, result)
            running.wait_seconds = time.time() - running.started_at + fsync_seconds
            running.seconds += running.wait_seconds + running.commit_seconds
        running.uncut_work = storage_directory, worker_id, assignment
        self._schedule_commit(storage_directory, worker_id, assignment, result)

    def _cut_attempt(
        self, storage_directory: str, worker_id: str, assignment: Assignment, running: _RunningAttempt
    ) -> None:
        """Ends a scan or a fetch after its current query."""
        task, running.uncut_work = assignment.task, None
        if not isinstance(task, QueryTask) or task.prefix_policy == "never" or len(task.file_splits) != 1:
            return
        (splits,) = task.file_splits.values()
        keys = [item.first_routing_key + i for item in splits for i in range(item.row_group_start, item.row_group_end)]
        seconds = math.ceil((time.time() - running.started_at) / thresholds.QUERY_SECONDS) * thresholds.QUERY_SECONDS
        if (count := math.ceil(len(keys) * seconds / running.seconds)) < len(keys):
            running.timer.cancel()
            running.seconds *= count / len(keys)
            result = self._model.build_result(replace(assignment, task=cut_task(task, keys[count])))
            remainder = Remainder(KeyRange(keys[count], task.key_range.end), 1 - count / len(keys))
            self._schedule_commit(storage_directory, worker_id, assignment, replace(result, remainder=remainder))

    def _schedule_commit(
        self, storage_directory: str, worker_id: str, assignment: Assignment, result: TaskResult
    ) -> None:
        attempt, running = assignment.attempt, self._running[assignment.attempt.attempt_id]
        if not isinstance(assignment.task, GroupCommit):
            seconds, file_count = max(running.seconds - running.commit_seconds, 0), len(result.files)
            cpu_seconds = max(seconds - running.wait_seconds, 0)
            metrics = replace(result.metrics, wall_seconds=seconds, cpu_seconds=cpu_seconds, files_created=file_count)
            result = replace(result, metrics=metrics)
        times = running.started_at, running.started_at + running.seconds
        manifest = TaskManifest(
            attempt.task_id, attempt.generation, attempt.attempt_id, assignment.lineage, result, worker_id, *times
        )
        finish_attempt = partial(self._finish_attempt, storage_directory, assignment.staging, manifest)
        if assignment.group_id:
            finish_attempt = partial(self._finish_subtask, assignment, manifest)
        running.timer = asyncio.get_running_loop().call_later(
            times[1] - time.time(), self._calls.add_call, finish_attempt
        )

    def _finish_subtask(self, assignment: Assignment, manifest: TaskManifest) -> None:
        if (running := self._running.pop(manifest.attempt_id, None)) is None:
            return
        if isinstance(assignment.task, GroupCleanup):
            for attempt in self._subtask_logs.pop(assignment.group_id, ()):
                self._log.add_attempt(attempt)
        else:
            self._subtask_logs.setdefault(assignment.group_id, []).append(_describe_attempt(running))
        self._report_attempt(AttemptReport(running.attempt, manifest))

    def _finish_attempt(self, storage_directory: str, staging: StagingDirectory | None, manifest: TaskManifest) -> None:
        if (running := self._running.pop(manifest.attempt_id, None)) is None:
            return
        attempt, metrics = running.attempt, manifest.result.metrics
        directory = f"{storage_directory}/{layout.get_job_directory(attempt.job_id)}"
        try:
            has_won = _try_commit_manifest(directory, attempt, manifest)
            if has_won and staging is not None:
                _link_output_files(directory, staging, manifest, self._model.sink)
            report = AttemptReport(attempt, manifest if has_won else _read_record(storage_directory, attempt))
        except FileNotFoundError as error:  # The job has ended.
            report = AttemptReport(attempt, failure=AttemptFailure("storage", str(error)))
        counts = metrics.files_opened, metrics.shuffle_read_bytes, metrics.shuffle_write_bytes
        for subtask in self._subtask_logs.pop(attempt.attempt_id, ()):
            self._log.add_attempt(subtask._replace(has_won=report.record is manifest))
        has_output = bool(manifest.result.output_files)
        self._log.add_attempt(_describe_attempt(running, report.record is manifest, has_output, *counts))
        self._report_attempt(report)


class SyntheticGroupPool(GroupPool, SyntheticPool):
    """The real order and preemption of subtasks."""

    def start_attempt(self, storage_directory: str, worker_id: str, assignment: Assignment) -> None:
        if isinstance(assignment.task, GroupTask):
            self._sampler.record_reads(assignment)
        super().start_attempt(storage_directory, worker_id, assignment)


def _describe_attempt(running: _RunningAttempt, *outcome: int) -> LoggedAttempt:
    attempt, set_name = running.attempt, parse_set_name(running.attempt.task_id)
    fields = attempt.job_id, set_name, running.started_at, running.seconds, attempt.slot_count, *outcome
    delay_seconds = max(time.time() - running.started_at - running.seconds, 0)
    return LoggedAttempt(*fields, change_count=running.change_count, delay_seconds=delay_seconds)


def _get_record_path(directory: str, attempt: Attempt) -> str:
    name = layout.format_record_name(attempt.task_id, attempt.submission_id, attempt.generation, layout.TASK_SUFFIX)
    return f"{directory}/{name}"


def _read_record(storage_directory: str, attempt: Attempt) -> TaskRecord:
    store = JobStore(PosixStorage(storage_directory), attempt.job_id, attempt.submission_id)
    return store.read_task_record(attempt.task_id, attempt.generation)


def _try_commit_manifest(directory: str, attempt: Attempt, manifest: TaskManifest) -> bool:
    """Leaves out fsync and the stored histogram, which one local disk could not take from 12,800 slots."""
    for file in manifest.result.files:
        write_sparse_file(directory, file)
    temporary_path = f"{directory}/{manifest.attempt_id}{layout.TEMPORARY_SUFFIX}"
    exchanges = tuple(replace(item, histogram=None) for item in manifest.result.further_exchanges)
    result = replace(manifest.result, histogram=None, further_exchanges=exchanges)
    with open(temporary_path, "wb", buffering=0) as stream:
        stream.write(encode_record(replace(manifest, result=result)))
    try:
        os.link(temporary_path, _get_record_path(directory, attempt))
    except FileExistsError:
        return False
    finally:
        os.unlink(temporary_path)
    return True


def _link_output_files(directory: str, staging: StagingDirectory, manifest: TaskManifest, sink: Sink) -> None:
    """Like a real attempt, it ignores a staging directory that a commit has renamed."""
    for file in manifest.result.output_files:
        if file.row_count and not file.file_changes:
            name = get_committer(sink).name_file(file, staging.commit_id)
            with suppress(FileNotFoundError, FileExistsError):
                os.link(f"{directory}/{file.path}", os.path.join(directory, staging.path, name))


def run_workers(
    storage_directory: str,
    log_directory: Path,
    model: ResultModel,
    sampler: ReadSampler,
    scenario: Scenario,
    worker_indexes: range,
) -> None:
    gc.disable()  # A full collection would pause all workers of this process at once.
    server = MetadataServer(scenario, len(worker_indexes)) if scenario.opens_per_second else None
    process = _Process(model, sampler, AttemptLog(log_directory), CallQueue(), server)

    def create_supervisor(index: int) -> supervisor.Supervisor:
        with mock.patch.multiple(
            supervisor,
            GroupPool=lambda _, *arguments: SyntheticGroupPool(process, *arguments),
            generate_node_id=lambda: f"compute{index:03}.example.org-4242-0a1b",
        ):
            return supervisor.Supervisor(None, storage_directory, scenario.slot_count, scenario.task_memory_bytes)

    async def run_supervisors() -> None:
        live_tasks = [asyncio.create_task(create_supervisor(index).run()) for index in worker_indexes]
        sudden_share = scenario.sudden_loss_share
        while not any(task.done() for task in live_tasks):
            await asyncio.sleep(_LOSS_POLL_SECONDS)
            share = scenario.hourly_loss_share * _LOSS_POLL_SECONDS / 3600
            if sudden_share and (log_directory / LOSS_SIGNAL_NAME).exists():
                share, sudden_share = sudden_share, 0
            for _ in range(int(share * len(live_tasks) + random.random())):
                live_tasks.pop(random.randrange(len(live_tasks))).cancel()
                process.log.add_attempt(LoggedAttempt("", LOST_WORKER, time.time(), 0, scenario.slot_count))

    # Each of the supervisors would scan the installed packages.
    with mock.patch.object(supervisor, "watch_environment", lambda *_: asyncio.Event().wait()):
        asyncio.run(run_supervisors())
