"""The driver and the worker. They replace sockets and processes; the scheduler and all storage code are real."""

from __future__ import annotations

import dataclasses
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from partita.driver import effects
from partita.driver.heartbeat_filter import HeartbeatFilter
from partita.model.assignment import Assignment, Attempt, AttemptFailure
from partita.model.errors import BadFileError, IntermediateFileError, JobNotFoundError, StorageUnavailableError
from partita.model.job import EpochRecord, TaskManifest, TaskRecord
from partita.model.plan import FALLBACK_PREFIX
from partita.model.requirements import PYTHON_NAME, PYTHON_VERSION, Environment
from partita.model.task import GroupCleanup, GroupTask, MergeTask, TaskResult
from partita.scheduler import commands, events
from partita.scheduler.graph.task_builder import list_intermediate_files
from partita.scheduler.scheduler import Scheduler
from partita.storage.cleanup import remove_intermediate_files
from partita.storage.cluster import claim_epoch, read_latest_epoch
from partita.storage.committer import link_output_files
from partita.storage.interface import translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.replaced_outputs import remove_queued_outputs
from partita.storage.reserve import write_reserved_decisions
from partita.storage.submission import list_open_job_ids
from partita.worker.assignment_queue import AssignmentQueue
from tests.simulation.backlog import Backlog
from tests.simulation.checker import Checker
from tests.simulation.executor import TaskExecutor
from tests.simulation.faulty_storage import FaultyStorage
from tests.simulation.kernel import Process
from tests.simulation.workloads import ROW_BYTES, Workload
from tests.simulation.world import World
from tests.support.groups import run_group

_TIMER_SECONDS = 0.5
_HEARTBEAT_SECONDS = 1.0
_POLL_SECONDS = 3.0
_SUBTASK_FAILURE_PROBABILITY = 0.02
_EARLY_RELEASE_PROBABILITY = 0.3
_SLOW_WRITE_PROBABILITY = 0.4
_SLOW_FUNCTION_PROBABILITY = 0.05
_PREFIX_PROBABILITY = 0.4
WorkerCommand = commands.StartAttempt | commands.RecallAssignments | commands.StopAttempt


class Connection:
    """Ordered in each direction, unless a fault duplicates or reorders a message."""

    def __init__(self, world: World, driver: Driver, worker: Worker) -> None:
        self.driver = driver
        self.worker = worker
        self.is_open = True
        self.start_order_count = 0
        """Those that the worker has received."""
        self._world = world
        self._heartbeats = HeartbeatFilter()
        self._delivered_at = {driver.process: 0.0, worker.process: 0.0}

    def send_event(self, event: events.Event) -> None:
        def handle() -> None:
            if self.driver.connections.get(self.worker.worker_id) is not self:
                return
            if self.driver.backlog and isinstance(event, events.HeartbeatReceived):
                if not self._heartbeats.admit_heartbeat(event, len(self.driver.backlog.queues) - 1):
                    self._world.counters["dropped heartbeat"] += 1
                    return
                self._world.counters["late heartbeat"] += self._world.kernel.now - event.sent_at > 5
            self.driver.handle_event(event)

        deliver = partial(self.driver.queue_call, self, handle)
        self._send(self.driver.process, deliver)
        if self._world.random.random() < self._world.fault_rates.message_disorder:
            self._world.counters["duplicate message"] += 1
            self._world.kernel.call_later(self._world.random.uniform(0, 5), self.driver.process, deliver)

    def send_command(self, command: WorkerCommand) -> None:
        self._send(self.worker.process, lambda: self.is_open and self.worker.handle_command(command, self))

    def close(self) -> None:
        """Commands in flight are lost. The driver notices later."""
        if self.is_open:
            self.is_open = False
            self._send(
                self.driver.process, partial(self.driver.queue_call, self, partial(self.driver.drop_connection, self))
            )

    def _send(self, receiver: Process, deliver: Callable[[], object]) -> None:
        world = self._world
        now = world.kernel.now
        delivered_at = max(now, self.worker.partitioned_until) + world.random.random() * 0.002
        if world.random.random() < world.fault_rates.message_disorder:
            world.counters["reordered message"] += 1
            delivered_at += world.random.uniform(0, 5)
        else:
            delivered_at = self._delivered_at[receiver] = max(delivered_at, self._delivered_at[receiver] + 1e-5)
        world.kernel.call_later(delivered_at - now, receiver, deliver)


class Driver:
    def __init__(self, world: World, checker: Checker) -> None:
        self.process, self.storage = world.start_process("driver")
        self.connections: dict[str, Connection] = {}
        self.scheduler: Scheduler | None = None
        self.epoch = 0
        self.clock_offset = 0.0
        self.ignores_successor_until = 0.0
        self._world = world
        self._checker = checker
        self._started_at = world.kernel.now
        self.backlog = Backlog(world, self.process) if world.has_backlog else None
        world.kernel.start_thread(self.process, self._run)

    def queue_call(self, sender: Connection | str, call: Callable[[], None]) -> None:
        if self.backlog:
            self.backlog.add_call(sender, call)
        else:
            call()

    def handle_event(self, event: events.Event) -> None:
        if self.scheduler is None:
            return
        kernel = self._world.kernel
        kernel.trace(f"{self.process.name} <- {type(event).__name__} {getattr(event, 'attempt_id', '')}")
        has_backlog = bool(self.backlog) and sum(map(len, self.backlog.queues.values())) > 1
        self._world.counters["event with backlog"] += has_backlog
        for command in self.scheduler.handle(event, kernel.now + self.clock_offset, has_backlog):
            if isinstance(command, commands.StorageCommand):
                kernel.start_thread(self.process, lambda command=command: self._run_storage_command(command))
            elif isinstance(command, commands.Compute | commands.ContinueWork):
                delay_seconds = self._world.random.random() * self._world.random.choice([0.001] * 7 + [0.5])
                kernel.call_later(delay_seconds, self.process, lambda command=command: self._answer_command(command))
            elif isinstance(command, commands.NotifyJobFinished):
                self._checker.check_reported_status(command.job_id, self.scheduler.get_job_status(command.job_id))
            elif isinstance(command, commands.DisconnectWorker):
                if (connection := self.connections.pop(command.worker_id, None)) is not None:
                    connection.close()
            elif isinstance(command, commands.RequestPrefix):
                self._world.counters["prefix request"] += 1
                self.connections[command.worker_id].worker.prefix_attempt_ids.add(command.attempt_id)
            elif not isinstance(command, commands.PrefetchInput | commands.ClearReadCache):
                if isinstance(command, commands.StartAttempt):
                    self._world.counters[f"cache {command.assignment.cache_mode}"] += 1
                    kernel.trace(f"{self.process.name} -> {command.worker_id} {command.assignment.attempt}")
                    self._checker.record_dispatch(command.assignment, self._started_at)
                is_preemption = isinstance(command, commands.StopAttempt) and isinstance(event, events.TimerFired)
                self._world.counters["preemption"] += is_preemption
                self.connections[command.worker_id].send_command(command)

    def drop_connection(self, connection: Connection) -> None:
        if self.connections.get(connection.worker.worker_id) is connection:
            del self.connections[connection.worker.worker_id]
            self.handle_event(events.WorkerLost(connection.worker.worker_id))

    def _run(self) -> None:
        kernel = self._world.kernel
        while not self.epoch:
            with suppress(StorageUnavailableError):
                latest = read_latest_epoch(self.storage)
                record = EpochRecord(latest.epoch + 1 if latest else 1, self.process.name, "", 0)
                if claim_epoch(self.storage, record) == record:
                    self.epoch = record.epoch
        self._started_at = kernel.now
        self.scheduler = Scheduler(f"{self.epoch}{self.process.name}", self._world.config, self.epoch)
        self._fire_timer()
        while self.process.is_alive:
            with suppress(StorageUnavailableError):
                for job_id in list_open_job_ids(self.storage):
                    self.handle_event(events.JobChanged(job_id))
                latest = read_latest_epoch(self.storage)
                if latest and latest.epoch > self.epoch and kernel.now >= self.ignores_successor_until:
                    self.process.is_alive = False
                write_reserved_decisions(self.storage)
                remove_queued_outputs(self.storage, kernel.now)
            kernel.sleep(_POLL_SECONDS)

    def _fire_timer(self) -> None:
        senders = self.backlog.queues if self.backlog else ()
        live_ids = frozenset(key for key, connection in self.connections.items() if connection in senders)
        self.handle_event(events.TimerFired(live_ids))
        self._world.kernel.call_later(_TIMER_SECONDS, self.process, self._fire_timer)

    def _answer_command(self, command: commands.Compute | commands.ContinueWork) -> None:
        is_computation = isinstance(command, commands.Compute)
        event = events.Computed(command, command.function()) if is_computation else events.WorkContinued()
        self.queue_call("results" if is_computation else "orders", partial(self.handle_event, event))

    def _run_storage_command(self, command: commands.StorageCommand) -> None:
        self._world.counters[type(command).__name__] += 1
        self._world.kernel.trace(f"{self.process.name} runs {type(command).__name__} {command.job_id}")
        if isinstance(command, commands.DeleteFiles):
            self._checker.damaged_paths.update(f"work-{command.job_id}/{path}" for path in command.paths)
        event = effects.run_storage_command(self.storage, command)
        if (
            isinstance(event, events.SplitCommitted)
            and command.submission_id == self._world.jobs[command.job_id].spec.submission_id
        ):
            self._checker.check_task_winner(command.job_id, event.record)
        self.queue_call("results", partial(self.handle_event, event))


class Worker:
    def __init__(self, world: World, checker: Checker, find_driver: Callable[[], Driver | None]) -> None:
        self.process, self.storage = world.start_process("worker")
        self.worker_id = self.process.name
        self.connection: Connection | None = None
        self.partitioned_until = 0.0
        self.is_draining = False
        self._world = world
        self._checker = checker
        self._find_driver = find_driver
        self._slot_count = world.random.choice([1, 2, 4, 4, 4, 6] if world.has_groups else [1, 2, 4])
        self._unit_count = world.random.choice([1, 2]) if world.has_functions else 0
        self.attempts: dict[str, tuple[Attempt, Process]] = {}
        self._queue = AssignmentQueue(self._start_attempt)
        self.prefix_attempt_ids: set[str] = set()
        self._workloads: dict[tuple[str, str], Workload] = {}
        """Stands for the cache of plans."""
        self._call_times: dict[str, float] = {}
        """When each attempt of a slow function began. Its progress rises."""
        self._syncing_ids: set[str] = set()
        self._has_stale_view = False
        self._unsent_reports: list[events.Event] = []
        world.kernel.call_later(world.random.random() * 0.1, self.process, self._send_heartbeat)

    def _start_attempt(self, assignment: Assignment) -> None:
        attempt = assignment.attempt
        executor = Process(attempt.attempt_id, parent=self.process)
        self.attempts[attempt.attempt_id] = attempt, executor
        self._world.counters["resource attempt"] += bool(attempt.resources)
        if sum(bool(other.resources) for other, _ in self.attempts.values()) > self._unit_count:
            self._report_failure(attempt.attempt_id, AttemptFailure("aborted", "no unit is free"))
            self._world.counters["refused resource attempt"] += 1
            return
        self._world.kernel.start_thread(executor, lambda: self._run_attempt(assignment))

    def _return_assignments(self, attempt_ids: Iterable[str]) -> None:
        if attempt_ids := self._queue.remove_assignments(attempt_ids):
            self._world.counters["returned assignment"] += 1
            self._send_outcome(events.AssignmentsReturned(self.worker_id, attempt_ids))

    def handle_command(self, command: WorkerCommand, connection: Connection) -> None:
        if isinstance(command, commands.StartAttempt):
            connection.start_order_count += 1
            self._world.counters["queued assignment"] += command.job_slot_count > 0
            self._queue.add_assignment(command.assignment, command.job_slot_count)
        elif isinstance(command, commands.RecallAssignments):
            self._return_assignments(command.attempt_ids)
        elif command.attempt_id in self.attempts:
            self._report_failure(command.attempt_id, AttemptFailure("aborted", "stopped"))

    def mount_stale_copy(self) -> None:
        """From now on, this worker reads and writes a copy of the file system."""
        service = self._world.service
        service = dataclasses.replace(service, file_system=service.file_system.copy(), change_observers=[])
        self.storage, self._has_stale_view = FaultyStorage(service, self.process), True

    def drain(self) -> None:
        self.is_draining = True
        if self.connection is not None:
            self.connection.send_event(events.WorkerDraining(self.worker_id))
        self._return_assignments(self._queue.list_attempt_ids())

    def kill(self) -> None:
        self.process.is_alive = False
        if self.connection is not None:
            self.connection.close()

    def _send_heartbeat(self) -> None:
        now, connection, driver = self._world.kernel.now, self.connection, self._find_driver()
        if self.is_draining and not self.attempts:
            self.kill()
            return
        if connection is not None:
            is_replaced = driver is not connection.driver and now >= connection.driver.ignores_successor_until
            if is_replaced or not connection.is_open or not connection.driver.process.is_alive:
                connection.close()
                self.connection = None
        if self.connection is None and driver is not None and now >= self.partitioned_until:
            self._join_driver(driver)
        if self.connection is not None:
            is_unhealthy = now < self.storage.mount.unavailable_until - 2 * _HEARTBEAT_SECONDS
            progress = {
                key: (now - self._call_times[key]) / 30 if key in self._call_times else 0.1 for key in self.attempts
            }
            progress |= dict.fromkeys(self._syncing_ids & progress.keys(), 1.0)
            heartbeat = events.HeartbeatReceived(self.worker_id, progress, "mount hangs" if is_unhealthy else None)
            if now < self._world.slow_probes_end_at and len(self._syncing_ids & progress.keys()) > 1:
                heartbeat = replace(heartbeat, unhealthy_reason="a write hangs", has_only_slow_writes=True)
            if self._world.has_groups:  # The scheduler ignores the ids of other attempts.
                heartbeat = replace(heartbeat, ending_group_ids=tuple(key for key in progress if key[-1] in "13579"))
            if self._world.has_backlog:
                heartbeat = replace(heartbeat, start_order_count=self.connection.start_order_count, sent_at=now)
            self.connection.send_event(heartbeat)
        delay = _HEARTBEAT_SECONDS if self.connection else _HEARTBEAT_SECONDS / 4
        self._world.kernel.call_later(delay, self.process, self._send_heartbeat)

    def _join_driver(self, driver: Driver) -> None:
        if driver.process.paused_until > self._world.kernel.now:
            return
        self.connection = driver.connections[self.worker_id] = Connection(self._world, driver, self)
        attempts = tuple(attempt for attempt, _ in self.attempts.values())
        queue = self._queue.get_state()
        self._world.counters["adopted queue"] += bool(queue.attempts)
        driver.handle_event(
            events.WorkerJoined(self.worker_id, "host", self._slot_count, 64 * ROW_BYTES, attempts, queue)
        )
        if self._unit_count:
            environment = Environment({PYTHON_NAME: PYTHON_VERSION}, resources={"gpu": self._unit_count})
            self.connection.send_event(events.EnvironmentChanged(self.worker_id, environment))
        while self._unsent_reports:
            self.connection.send_event(self._unsent_reports.pop(0))

    def _run_attempt(self, assignment: Assignment) -> None:
        attempt_id, find_outcome = assignment.attempt.attempt_id, partial(self._find_outcome, local_files={})
        if isinstance(assignment.task, GroupTask):
            self._world.counters["merge group" if list_intermediate_files(assignment.task) else "scan group"] += 1
            outcome = run_group(assignment, find_outcome, self._world.random)
        else:
            outcome = find_outcome(assignment)
        if isinstance(outcome, AttemptFailure):
            self._report_failure(attempt_id, outcome)
        else:
            self._report(attempt_id, events.AttemptFinished(self.worker_id, attempt_id, outcome))

    def _find_outcome(self, assignment: Assignment, local_files: dict) -> TaskRecord | AttemptFailure:
        try:
            return self._find_or_commit_record(assignment, local_files)
        except JobNotFoundError as error:
            return AttemptFailure("storage", str(error))
        except BadFileError as error:
            return AttemptFailure("input", str(error), defects=error.defects)
        except IntermediateFileError as error:
            is_mounted = self._world.kernel.now >= self.storage.mount.unmounted_until
            return AttemptFailure("intermediate" if is_mounted else "storage", str(error), error.path)
        except StorageUnavailableError as error:
            path = getattr(error.__cause__, "filename", None)
            name = path and path.rpartition("/")[2]
            suffix = path and "/".join(path.split("/")[-2:])  # The files of two retained runs can have equal names.
            paths = (file.path for file in list_intermediate_files(assignment.task) if file.path.endswith(f"/{suffix}"))
            return AttemptFailure("storage", str(error), next(paths, name))

    @translate_storage_errors()
    def _find_or_commit_record(self, assignment: Assignment, local_files: dict) -> TaskRecord | AttemptFailure:
        world, attempt = self._world, assignment.attempt
        random, rates = world.random, world.fault_rates
        store = JobStore(self.storage, attempt.job_id, attempt.submission_id)
        if isinstance(assignment.task, GroupCleanup):
            world.counters["discarded group file"] += len(assignment.task.paths)
            remove_intermediate_files(store, assignment.task.paths)
            return TaskManifest(attempt.task_id, 0, attempt.attempt_id, "", TaskResult())
        if record := store.find_assigned_record(assignment, world.kernel.sleep):
            if self._is_checked(attempt):
                self._checker.check_saved_files(attempt.job_id, record)
            return record
        if self._is_checked(attempt):
            self._checker.check_execution(assignment)
        if (workload := self._workloads.get(key := (attempt.job_id, attempt.submission_id))) is None:
            workload = self._workloads[key] = world.find_workload(store.read_spec())
        is_slow = random.random() < rates.slow_attempt
        if assignment.has_functions:
            world.counters["row part"] += assignment.task.row_part != (0, 1)
            if random.random() < _SLOW_FUNCTION_PROBABILITY:
                is_slow, self._call_times[attempt.attempt_id] = True, world.kernel.now
        world.kernel.sleep(random.uniform(2, 20) if is_slow else random.uniform(0.01, 0.4))
        if random.random() < rates.memory_failure / attempt.slot_count:
            return AttemptFailure("memory", "injected")
        if assignment.group_id and random.random() < _SUBTASK_FAILURE_PROBABILITY:
            return AttemptFailure(random.choice(["crash", "disk"]), "injected")
        if random.random() < rates.sql_error:
            return AttemptFailure("permanent", "injected")
        plan_workload = workload.fallback if attempt.task_id.startswith(FALLBACK_PREFIX) else workload
        executor = TaskExecutor(plan_workload, store, attempt.attempt_id, random)
        executor.local_files = local_files
        executor.writes_locally = bool(assignment.group_id) and not isinstance(assignment.task, MergeTask)
        is_requested = self.is_draining or attempt.attempt_id in self.prefix_attempt_ids
        if world.has_prefixes and (is_requested or random.random() < _PREFIX_PROBABILITY):
            result = executor.execute_prefix(assignment.task)
            world.counters["prefix"] += result.remainder is not None
        else:
            result = executor.execute_task(assignment.task)
        manifest = TaskManifest(attempt.task_id, attempt.generation, attempt.attempt_id, assignment.lineage, result)
        if assignment.group_id:
            return manifest
        if world.has_slow_writes and result.output_files and random.random() < _SLOW_WRITE_PROBABILITY:
            self._syncing_ids.add(attempt.attempt_id)
            world.kernel.sleep(random.uniform(2, 30))
        if attempt.slot_count == 1 and random.random() < _EARLY_RELEASE_PROBABILITY:
            world.counters["early release"] += 1
            self._queue.release_slot(attempt)
            world.kernel.sleep(random.uniform(0.01, 0.8))
        commit = store.commit_task_until_visible(manifest, world.kernel.sleep)
        if self._is_checked(attempt):
            self._checker.check_task_commit(attempt, commit)
        if commit.winner is None:
            return AttemptFailure("storage", commit.error)
        if assignment.staging is not None and commit.outcome == "won":
            link_output_files(store, assignment.staging, workload.planned_job.plan.sink, [manifest])
            world.counters["early link"] += 1
        if random.random() < rates.executor_crash:
            return AttemptFailure(random.choice(["crash", "memory"]), "killed between commit and report")
        return commit.winner

    def _is_checked(self, attempt: Attempt) -> bool:
        """A cached entry of a reused job id can lead to the earlier job directory, which is a stale view too."""
        return not self._has_stale_view and not self._world.is_reused(attempt.job_id)

    def _report_failure(self, attempt_id: str, failure: AttemptFailure) -> None:
        self._world.counters[f"{failure.kind} failure"] += 1
        self._world.kernel.trace(f"{self.worker_id} {attempt_id} failed: {failure.kind} {failure.message}")
        if failure.kind != "aborted":
            self._return_assignments(self._queue.list_attempt_ids())
        self._report(attempt_id, events.AttemptFailed(self.worker_id, attempt_id, failure))

    def _report(self, attempt_id: str, event: events.Event) -> None:
        attempt, executor = self.attempts.pop(attempt_id)
        executor.is_alive = False
        self._send_outcome(event)
        self._queue.release_slot(attempt)

    def _send_outcome(self, event: events.Event) -> None:
        if self.connection is not None and self.connection.is_open:
            self.connection.send_event(event)
        else:
            self._unsent_reports.append(event)
