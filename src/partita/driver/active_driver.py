"""Runs the scheduler for one epoch: feeds it events and executes its commands."""

import asyncio
import contextlib
import gc
import logging
import math
import secrets
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import msgspec

from partita.control.channel import Channel
from partita.control.messages import (
    ClearCacheOrder,
    HeartbeatReply,
    MoveOrder,
    Order,
    PrefetchOrder,
    PrefixOrder,
    RecallOrder,
    StartOrder,
    StopOrder,
    WorkerHello,
)
from partita.control.process import run_in_thread, run_until_first_exits
from partita.control.storage_health import WriteProbe
from partita.control.threads import Result, start_daemon_call
from partita.driver.activity import ActivityPublisher
from partita.driver.call_queue import CallQueue
from partita.driver.computations import ComputationQueue
from partita.driver.effects import run_storage_command
from partita.driver.job_crashes import (
    DISPATCH_NAME,
    RECOVERY_NAME,
    count_crashes,
    find_job_id,
    record_exception,
    set_marker,
)
from partita.driver.removal_orders import build_removal_orders
from partita.driver.selector import WorkerThrottlingSelector
from partita.driver.subprocesses import SubprocessPool
from partita.model.assignment import Attempt, AttemptFailure
from partita.model.errors import StorageUnavailableError, UsageError
from partita.model.job import EpochRecord
from partita.model.status import FINAL_JOB_STATES, JobStatus
from partita.scheduler.commands import (
    ClearReadCache,
    Command,
    CommitJob,
    Compute,
    ContinueWork,
    DeleteFiles,
    DisconnectWorker,
    FailJob,
    FinalizeJob,
    LinkSavedFiles,
    LoadJob,
    NotifyJobFinished,
    PrefetchInput,
    PublishOutput,
    ReadHistory,
    RecallAssignments,
    RequestPrefix,
    StartAttempt,
    StopAttempt,
    StorageCommand,
)
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.events import (
    AttemptFailed,
    ClusterChanged,
    Event,
    JobChanged,
    StorageCommandFailed,
    TimerFired,
    WorkContinued,
    WorkerDraining,
    WorkerJoined,
    WorkerLost,
)
from partita.scheduler.leases import SyncRequest
from partita.scheduler.scheduler import Scheduler
from partita.storage.job_store import JobStore
from partita.storage.layout import validate_job_id
from partita.storage.posix import PosixStorage
from partita.storage.reports import write_log

_TIMER_SECONDS = 0.2
_KEEPALIVE_SECONDS = 2.0
"""A worker whose messages wait for their turn gets a HeartbeatReply after this long, and at most twice as long."""
_CRASH_SECONDS = 5.0
"""The longest that storage may delay the exit after an unexpected error."""
_TAKEOVER_SECONDS = 60.0
"""A job that a new driver finds within this time may have crashed its predecessor."""
_RECOVERY_POLL_SECONDS = 0.05
_DISPATCH_POLL_SECONDS = 2.0
_MAX_RECOVERY_WAIT_SECONDS = 60.0
_MIN_ISOLATED_CRASH_COUNT = 2
_MAX_LOGS_PER_JOB = 200
_MAX_UNSENT_BYTES = 128 << 20
_SEND_WAIT_SECONDS = 0.005
_MIN_SUBPROCESS_SLOT_COUNT = 256
"""Fewer slots leave the driver idle, and a subprocess takes 0.4 s to start."""
_FULL_COLLECTION_INTERVAL = 20
_MAX_COLLECTED_OBJECT_COUNT = 1_500_000
_MAX_COLLECTED_TASK_COUNT = 1000
"""A full garbage collection stops the process for 0.4 s at 150,000 tasks, so it waits until the jobs are small."""

_logger = logging.getLogger(__name__)


class ActiveDriver:
    """Its methods run on the event loop and none blocks: storage commands and computations run in threads."""

    def __init__(
        self,
        storage: PosixStorage,
        epoch: EpochRecord,
        config: SchedulerConfig,
        selector: WorkerThrottlingSelector,
        max_subprocess_count: int = 4,
    ) -> None:
        self._selector = selector
        self.storage = storage
        self.epoch = epoch
        # Attempt ids name files, and storage that loses an epoch record could hand out its number twice.
        self.scheduler = Scheduler(f"e{epoch.epoch}{secrets.token_hex(4)}", config, epoch.epoch)
        self._clock_offset = time.time() - time.monotonic()
        self._worker_channels: dict[str, Channel] = {}
        self._backlogged_channels: set[Channel] = set()
        self._finish_events: dict[str, set[asyncio.Event]] = {}
        self._orders = CallQueue()
        self._unsent_orders: dict[Channel, list[Order]] = {}
        self._thread_starter = ThreadPoolExecutor(1)
        self._computations = {is_long: ComputationQueue(self._queue_event) for is_long in (False, True)}
        self._subprocesses = SubprocessPool(storage, max_subprocess_count)
        self._removal_subprocess = SubprocessPool(storage)
        """One process runs all removals, because the limits of storage.space_release apply to each process."""
        self._messages = CallQueue()
        self._storage_results = CallQueue()
        self._waiting_worker_ids: set[str] = set()
        self.activity = ActivityPublisher(storage, epoch.epoch)
        self.write_probe = WriteProbe(storage, storage.directory)
        self._has_failed_storage_call = False
        self._failure_counts: Counter[str] = Counter()
        self._storage_calls: set[asyncio.Future[Event | None]] = set()
        self._takeover_ends_at = time.monotonic() + _TAKEOVER_SECONDS if epoch.epoch > 1 else 0.0
        self._recovered_job_ids: set[str] = set()
        self._isolated_job_ids: set[str] = set()
        self._recoveries: set[asyncio.Task[None]] = set()
        self._recovery_lock = asyncio.Lock()
        self._outcome: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Done once the scheduler must get no more events, because it raised or because the epoch is over."""

    def get_time(self) -> float:
        """Unix time that does not jump when the system clock is set."""
        return self._clock_offset + time.monotonic()

    async def run(self) -> None:
        """Runs until cancelled, or raises the first unexpected error of the scheduler."""

        async def wait_for_error() -> None:
            with contextlib.closing(self._subprocesses), contextlib.closing(self._removal_subprocess):
                await self._outcome

        try:
            await run_until_first_exits(
                wait_for_error(),
                *(queue.run() for queue in self._computations.values()),
                self._fire_timer(),
                self._send_keepalives(),
                self._subprocesses.kill_paused_processes(),
                self._removal_subprocess.kill_paused_processes(),
                self.write_probe.watch_writes(self._check_storage_suspect),
            )
        except Exception as error:
            if job_id := find_job_id(error):
                recording = run_in_thread(record_exception, self.storage, job_id, error)
                await asyncio.wait([recording, *self._recoveries], timeout=_CRASH_SECONDS)
            raise

    async def publish_activity(self) -> None:
        with contextlib.closing(self.activity):
            await run_in_thread(self.activity.run)

    def call_removal_function(self, function: Callable[[PosixStorage], Result]) -> Result:
        """Blocks, so a thread must call it."""
        if self._is_cluster_large():
            result: Result = self._removal_subprocess.call_function(function)
            return result
        return function(self.storage)

    def send_removal_orders(self, paths: Sequence[str]) -> None:
        for worker_id, order in build_removal_orders(paths, self._worker_channels).items():
            self._send_order(worker_id, order)

    def notify_job(self, job_id: str) -> None:
        self._queue_event(JobChanged(job_id))

    def synchronize(self, request: SyncRequest) -> None:
        self._takeover_ends_at = math.inf  # The jobs of another scheduler can come to this one at any time.
        self.handle_event(ClusterChanged(request.slot_count, request.job_sizes))
        for job_id in request.changed_job_ids:
            self.notify_job(job_id)
        for worker_id, index in request.moves.items():
            self._storage_results.add_call(partial(self._move_worker, worker_id, index))

    def _move_worker(self, worker_id: str, scheduler_index: int) -> None:
        if not self.scheduler.has_released_worker(worker_id):  # A second MoveOrder could cross a LeaseNotice.
            self.handle_event(WorkerDraining(worker_id))
            self._send_order(worker_id, MoveOrder(scheduler_index))

    async def wait_for_storage_commands(self) -> None:
        while self._storage_calls:
            await asyncio.wait(self._storage_calls)

    async def handle_worker_messages(self, worker_id: str, calls: Sequence[Callable[[], None]]) -> None:
        """Under load, the workers take turns with a few messages each, and the rest stays in their sockets."""
        self.activity.has_worker_message = True
        self._waiting_worker_ids.add(worker_id)
        try:
            for call in calls[:-1]:
                self._messages.add_call(call)
            await self._messages.run_call(calls[-1])
        finally:
            self._waiting_worker_ids.discard(worker_id)

    def count_waiting_workers(self) -> int:
        return len(self._waiting_worker_ids)

    def handle_event(self, event: Event) -> None:
        if self._outcome.done():
            return
        try:
            has_backlog = len(self._messages) > 1 or len(self._storage_results) > 1
            for command in self.scheduler.handle(event, self.get_time(), has_backlog):
                self._execute_command(command)
        except Exception as error:
            # The scheduler's state is now unknown. A standby or a restart rebuilds it from storage.
            self._outcome.set_exception(error)

    @contextlib.contextmanager
    def register_worker(self, hello: WorkerHello, channel: Channel) -> Iterator[None]:
        """A worker that reconnects may arrive before its previous connection is known to be dead."""
        worker_id = hello.worker_id
        self._remove_worker(worker_id)
        self._worker_channels[worker_id] = channel
        _logger.info("worker joined", extra={"worker_id": worker_id, "slot_count": hello.slot_count})
        state = hello.running_attempts, hello.queue, hello.is_draining
        self.handle_event(WorkerJoined(worker_id, hello.host, hello.slot_count, hello.task_memory_bytes, *state))
        try:
            yield
        finally:
            if self._worker_channels.get(worker_id) is channel:
                self._remove_worker(worker_id)

    def has_worker(self, worker_id: str) -> bool:
        return worker_id in self._worker_channels

    def handle_failure(self, worker_id: str, attempt: Attempt, failure: AttemptFailure) -> None:
        if failure.kind != "aborted":
            fields = {"worker_id": worker_id, "kind": failure.kind, "reason": failure.message}
            _logger.warning("attempt failed", extra=msgspec.structs.asdict(attempt) | fields)
            self._failure_counts[attempt.job_id] += 1
            if self._failure_counts[attempt.job_id] <= _MAX_LOGS_PER_JOB:
                self._track_storage_call(run_in_thread(_write_attempt_log, self.storage, worker_id, attempt, failure))
        self.handle_event(AttemptFailed(worker_id, attempt.attempt_id, failure))

    async def wait_for_status(self, job_id: str, wait_seconds: float) -> JobStatus | None:
        """Returns once the job has ended, or after wait_seconds."""
        status = self.scheduler.get_job_status(job_id)
        if not wait_seconds or (status is not None and status.state in FINAL_JOB_STATES):
            return status
        finished = asyncio.Event()
        waiters = self._finish_events.setdefault(job_id, set())
        waiters.add(finished)
        try:
            if status is None:
                self.handle_event(JobChanged(job_id))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(finished.wait(), wait_seconds)
        finally:
            waiters.remove(finished)
            if not waiters:
                del self._finish_events[job_id]
        return self.scheduler.get_job_status(job_id)

    def _queue_event(self, event: Event) -> None:
        self._storage_results.add_call(partial(self.handle_event, event))

    def _remove_worker(self, worker_id: str) -> None:
        if channel := self._worker_channels.pop(worker_id, None):
            channel.close()
            has_moved = self.scheduler.has_released_worker(worker_id)
            _logger.info("worker released" if has_moved else "worker left", extra={"worker_id": worker_id})
            self.handle_event(WorkerLost(worker_id))

    def _execute_command(self, command: Command) -> None:
        match command:
            case StartAttempt(worker_id, assignment, job_slot_count):
                if _logger.isEnabledFor(logging.DEBUG):
                    fields = msgspec.structs.asdict(assignment.attempt) | {"worker_id": worker_id}
                    _logger.debug("dispatching attempt", extra=fields)
                self._send_order(worker_id, StartOrder(assignment, job_slot_count))
            case RecallAssignments(worker_id, attempt_ids):
                self._send_order(worker_id, RecallOrder(attempt_ids))
            case StopAttempt(worker_id, attempt_id):
                self._send_order(worker_id, StopOrder(attempt_id))
            case RequestPrefix(worker_id, attempt_id):
                self._send_order(worker_id, PrefixOrder(attempt_id))
            case PrefetchInput(worker_id, job_id, splits):
                self._send_order(worker_id, PrefetchOrder(job_id, splits))
            case ClearReadCache(worker_id):
                self._send_order(worker_id, ClearCacheOrder())
            case DisconnectWorker(worker_id, reason):
                _logger.warning("worker disconnected", extra={"worker_id": worker_id, "reason": reason})
                if channel := self._worker_channels.pop(worker_id, None):
                    channel.close()
            case NotifyJobFinished(job_id):
                self._announce_finished_job(job_id)
            case ContinueWork():
                self._orders.add_call(self._continue_work)
            case Compute():
                created_at = self.scheduler.get_creation_time(command.job_id)
                self._computations[command.is_long].add_computation(command, created_at)
            case LoadJob() | PublishOutput() | FinalizeJob() if (
                time.monotonic() < self._takeover_ends_at and command.job_id not in self._recovered_job_ids
            ):
                self._recovered_job_ids.add(command.job_id)
                self._recoveries.add(recovery := asyncio.create_task(self._recover_job(command)))
                recovery.add_done_callback(self._recoveries.remove)
                self._track_storage_call(recovery)
            case StorageCommand():
                self._start_storage_command(command)

    async def _recover_job(self, command: StorageCommand) -> None:
        """Starts a job's first command, and marks the job until the work that follows from its records is done."""
        store = JobStore(self.storage, command.job_id, command.submission_id)
        crashes = await self._start_call(count_crashes, store)
        if crashes.has_failed_job:
            self.notify_job(command.job_id)
            return
        if crashes.crash_count >= _MIN_ISOLATED_CRASH_COUNT:
            self._isolated_job_ids.add(command.job_id)
        with contextlib.ExitStack() as stack:
            if crashes.crash_count:  # Such jobs recover one at a time, so that the next crash counts for only one.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_MAX_RECOVERY_WAIT_SECONDS):
                        await self._recovery_lock.acquire()
                    stack.callback(self._recovery_lock.release)
            if self._outcome.done():
                return
            await self._start_call(set_marker, store, RECOVERY_NAME, True)
            self._start_storage_command(command)
            while not self._outcome.done() and self.scheduler.is_job_busy(command.job_id):
                await asyncio.sleep(_RECOVERY_POLL_SECONDS)
            if is_running := not self._outcome.done() and self.scheduler.is_running(command.job_id):
                await self._start_call(set_marker, store, DISPATCH_NAME, True)
            await self._start_call(set_marker, store, RECOVERY_NAME, False)
        if is_running:
            self._recoveries.add(removal := asyncio.create_task(self._remove_dispatch_marker(store)))
            removal.add_done_callback(self._recoveries.remove)

    async def _remove_dispatch_marker(self, store: JobStore) -> None:
        """Waits until a task of the job commits, or this scheduler no longer runs it."""

        def get_committed_count() -> int | None:
            is_running = not self._outcome.done() and self.scheduler.is_running(store.job_id)
            status = self.scheduler.get_job_status(store.job_id) if is_running else None
            return status.committed_task_count if status else None

        initial_count = get_committed_count()
        while initial_count is not None and get_committed_count() == initial_count:
            await asyncio.sleep(_DISPATCH_POLL_SECONDS)
        await self._start_call(set_marker, store, DISPATCH_NAME, False)

    def _start_storage_command(self, command: StorageCommand) -> None:
        is_long = isinstance(command, CommitJob | DeleteFiles | FinalizeJob | LinkSavedFiles)
        is_isolated = isinstance(command, PublishOutput | FinalizeJob) and command.job_id in self._isolated_job_ids
        uses_subprocess = is_isolated or (is_long and self._is_cluster_large())
        self._track_storage_call(self._start_call(self._run_storage_command, command, uses_subprocess))

    def _start_call(self, function: Callable[..., Result], *arguments: object) -> asyncio.Future[Result]:
        return asyncio.wrap_future(start_daemon_call(function, *arguments, starter=self._thread_starter))

    def _run_storage_command(self, command: StorageCommand, uses_subprocess: bool) -> Event:
        """If no failure of the job could end the command's exceptions, it is repeated, and only its job stalls."""
        try:
            if uses_subprocess:
                is_isolated = command.job_id in self._isolated_job_ids
                is_removal = isinstance(command, DeleteFiles | FinalizeJob) and not is_isolated
                return (self._removal_subprocess if is_removal else self._subprocesses).run_command(command)
            return run_storage_command(self.storage, command, time.time() - self.get_time())
        except Exception as error:
            if not isinstance(command, ReadHistory | PublishOutput | FailJob | FinalizeJob):
                raise
            _logger.exception("storage command failed", extra={"job_id": command.job_id})
            message = f"{type(command).__name__} has raised {type(error).__name__}: {error}. This is a bug in Partita"
            return StorageCommandFailed(command, message, "unavailable")

    def _is_cluster_large(self) -> bool:
        return self.scheduler.count_slots() >= _MIN_SUBPROCESS_SLOT_COUNT

    def _send_order(self, worker_id: str, order: Order) -> None:
        if channel := self._worker_channels.get(worker_id):
            if channel not in self._unsent_orders:
                self._orders.add_call(partial(self._write_orders, channel))
            self._unsent_orders.setdefault(channel, []).append(order)

    def _write_orders(self, channel: Channel) -> None:
        channel.send_message(*self._unsent_orders.pop(channel))
        if channel.unsent_bytes:
            self._backlogged_channels.add(channel)

    def _continue_work(self) -> None:
        self._backlogged_channels = {channel for channel in self._backlogged_channels if channel.unsent_bytes}
        if sum(channel.unsent_bytes for channel in self._backlogged_channels) > _MAX_UNSENT_BYTES:
            asyncio.get_running_loop().call_later(_SEND_WAIT_SECONDS, self._continue_work)
        else:
            self.handle_event(WorkContinued())

    def _track_storage_call(self, call: asyncio.Future[Any]) -> None:
        self._storage_calls.add(call)
        call.add_done_callback(lambda _: self._storage_results.add_call(partial(self._finish_storage_call, call)))

    def _finish_storage_call(self, call: asyncio.Future[Event | None]) -> None:
        self._storage_calls.remove(call)
        if self._outcome.done() or call.cancelled():
            return
        if error := call.exception():
            self._outcome.set_exception(error)
        elif event := call.result():
            self._has_failed_storage_call |= isinstance(event, StorageCommandFailed)
            self.handle_event(event)

    def _check_storage_suspect(self) -> bool:
        """True if a storage call is in flight, or has failed since the last check."""
        has_failed, self._has_failed_storage_call = self._has_failed_storage_call, False
        return has_failed or bool(self._storage_calls)

    def _announce_finished_job(self, job_id: str) -> None:
        del self._failure_counts[job_id]
        for finished in self._finish_events.get(job_id, ()):
            finished.set()
        if status := self.scheduler.get_job_status(job_id):
            fields = {"job_id": job_id, "state": status.state, "wall_seconds": round(status.wall_seconds, 3)}
            _logger.info("job finished", extra=fields | {"error": status.error and status.error.message})

    async def _fire_timer(self) -> None:
        while True:
            await asyncio.sleep(_TIMER_SECONDS)
            self.activity.loop_ran_at = time.monotonic()
            descriptors = self._selector.take_readable_descriptors()
            sending_ids = (key for key, channel in self._worker_channels.items() if channel.descriptor in descriptors)
            live_ids = frozenset((*sending_ids, *self._waiting_worker_ids))
            self.handle_event(TimerFired(live_ids, self.write_probe.get_problem()))
            self._collect_garbage()

    async def _send_keepalives(self) -> None:
        """A round waits for the previous one, so an overloaded driver sends fewer of them."""
        keepalives = CallQueue()
        while True:
            await asyncio.sleep(_KEEPALIVE_SECONDS)
            for channel in self._worker_channels.values():
                if time.monotonic() - channel.sent_at > _KEEPALIVE_SECONDS:
                    keepalives.add_call(partial(channel.send_message, HeartbeatReply()))
            await keepalives.run_call(lambda: None)

    def _collect_garbage(self) -> None:
        """A job that has just ended holds its memory until a thread has freed it."""
        is_due = gc.get_count()[2] >= _FULL_COLLECTION_INTERVAL
        has_few_tasks = is_due and self.scheduler.count_tasks() < _MAX_COLLECTED_TASK_COUNT
        if has_few_tasks and sys.getallocatedblocks() < _MAX_COLLECTED_OBJECT_COUNT:
            gc.collect()


def _write_attempt_log(storage: PosixStorage, worker_id: str, attempt: Attempt, failure: AttemptFailure) -> None:
    text = f"task {attempt.task_id} failed on {worker_id} ({failure.kind}): {failure.message}\n{failure.log}"
    with contextlib.suppress(StorageUnavailableError, UsageError):
        validate_job_id(attempt.attempt_id)  # The same rule makes it a safe file name.
        write_log(JobStore(storage, attempt.job_id), attempt.attempt_id, text)
