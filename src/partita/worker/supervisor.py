"""Connects a worker's executors to the active driver. Nothing on this event loop touches the mount."""

import asyncio
import contextlib
import logging
import random
import socket
import time
from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec

from partita.control.channel import CHANNEL_ERRORS, Channel, connect_as_client, connect_channel
from partita.control.client import request_storage_proof
from partita.control.errors import OtherStorageError
from partita.control.messages import (
    HEARTBEAT_SECONDS,
    AssignmentsReturned,
    AttemptReport,
    ClearCacheOrder,
    DrainNotice,
    DriverMessage,
    EnvironmentNotice,
    Heartbeat,
    HeartbeatReply,
    LeaseNotice,
    MoveOrder,
    PrefetchOrder,
    PrefixOrder,
    RecallOrder,
    RemovalOrder,
    SchedulerHello,
    StartOrder,
    StopOrder,
    WorkerHello,
    WorkerRegistrationRequest,
)
from partita.control.process import (
    generate_node_id,
    handle_parent_exit,
    handle_stop_signals,
    read_engine_version,
    run_in_thread,
    run_until_first_exits,
)
from partita.control.storage_health import count_checks_per_probe
from partita.model.errors import StorageUnavailableError
from partita.model.job import EpochRecord
from partita.model.requirements import Environment
from partita.model.version import __version__
from partita.storage.cluster import report_unreachable_driver
from partita.storage.directory_identity import DirectoryIdentity
from partita.worker.assignment_queue import AssignmentQueue
from partita.worker.environment_monitor import watch_environment
from partita.worker.group_pool import GroupPool
from partita.worker.launcher import ExecutorLauncher
from partita.worker.lease import Lease
from partita.worker.resource_units import ResourceUnits
from partita.worker.storage_monitor import StorageMonitor
from partita.worker.trash_remover import TrashRemover

_EPOCH_POLL_SECONDS = 5.0
"""While the driver answers. At 1,000 workers this is the metadata service's idle load."""
_SUSPECT_DRIVER_SECONDS = 2.5 * HEARTBEAT_SECONDS
_REPLY_TIMEOUT_SECONDS = 15.0
_REGISTRATION_POLL_SECONDS = 2.0
_MAX_SILENCE_SECONDS = 120.0
"""Twice as long as a standby waits for a driver whose event loop is blocked."""
_MAX_PROOF_INTERVAL_SECONDS = 60.0
_UNREACHABLE_REPORT_SECONDS = 5.0
_DRAIN_TIMEOUT_SECONDS = 8.0
_MIN_RETRY_SECONDS = 0.005
_MAX_RETRY_SECONDS = 0.5

_MESSAGE_DECODER: msgspec.msgpack.Decoder[DriverMessage] = msgspec.msgpack.Decoder(DriverMessage)
_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Link:
    """To one scheduler of whichever driver is active."""

    scheduler_index: int
    channel: Channel | None = None
    task: asyncio.Task[None] | None = None
    unsent_outcomes: list[AttemptReport | AssignmentsReturned] = field(default_factory=list)
    start_order_count: int = 0
    last_contact_at: float = field(default_factory=time.monotonic)

    @property
    def silent_seconds(self) -> float:
        return time.monotonic() - self.last_contact_at

    @property
    def retry_seconds(self) -> float:
        """Grows with the time since the last contact, so a restarted driver is found at once."""
        return min(max(self.silent_seconds / 20, _MIN_RETRY_SECONDS), _MAX_RETRY_SECONDS)

    def send_outcome(self, message: AttemptReport | AssignmentsReturned) -> None:
        if self.channel is None:
            self.unsent_outcomes.append(message)
        else:
            self.channel.send_message(message)


class Supervisor:
    """Attempts keep running, and commit, while no driver is reachable."""

    def __init__(
        self,
        launcher: ExecutorLauncher,
        storage_directory: str,
        slot_count: int,
        task_memory_bytes: int,
        storage_identity: DirectoryIdentity | None = None,
        resource_units: ResourceUnits | None = None,
    ) -> None:
        self._hello = WorkerHello(
            __version__, read_engine_version(), generate_node_id(), socket.gethostname(), slot_count, task_memory_bytes
        )
        self._pool = GroupPool(launcher, slot_count, task_memory_bytes, storage_identity, self._report_attempt)
        self._queue = AssignmentQueue(
            lambda assignment: self._pool.start_attempt(storage_directory, self._hello.worker_id, assignment)
        )
        self._pool.release_slot = self._queue.release_slot
        self._pool.resource_units = resource_units or ResourceUnits({})
        self._monitor = StorageMonitor(storage_directory, storage_identity)
        self._trash_remover = TrashRemover(self._monitor.storage)
        self._lease = Lease()
        self._links = {0: _Link(0)}
        """By scheduler index. That of the lease always exists."""
        self._lease_moved = asyncio.Event()
        self._proven_epoch: EpochRecord | None = None
        self._environment = Environment()
        self._is_draining = False
        self._stopped = asyncio.Event()

    @property
    def _link(self) -> _Link:
        return self._links[self._lease.scheduler_index]

    async def run(self) -> None:
        _logger.info(
            "worker started",
            extra={
                "worker_id": self._hello.worker_id,
                "storage": self._monitor.storage.directory,
                "slot_count": self._hello.slot_count,
                "task_memory_bytes": self._hello.task_memory_bytes,
            },
        )
        await run_until_first_exits(
            self._pool.supervise_executors(),
            self._follow_drivers(),
            self._monitor.write_probe.watch_writes(self._pool.check_storage_suspect),
            self._report_unreachable_drivers(),
            watch_environment(lambda: self._pool.inherited_module_names, self._announce_environment),
            self._stopped.wait(),
        )
        _logger.info("worker stopped")

    def drain(self) -> None:
        """Stops once the running attempts have committed a prefix, or at a timeout. A second call stops at once."""
        if self._is_draining or not self._pool.get_attempts():
            self.stop()
            return
        for attempt in self._pool.get_attempts():
            self._pool.request_prefix(attempt.attempt_id)
        asyncio.get_running_loop().call_later(_DRAIN_TIMEOUT_SECONDS, self.stop)
        _logger.info("draining", extra={"attempt_count": len(self._pool.get_attempts())})
        self._refuse_assignments()

    def _refuse_assignments(self) -> None:
        self._is_draining = True
        self._send_notice(DrainNotice())
        self._return_assignments(self._queue.list_attempt_ids())

    def stop(self) -> None:
        self._refuse_assignments()
        for attempt in self._pool.get_attempts():
            self._pool.abort_attempt(attempt.attempt_id, "the worker was stopped")
        self._stopped.set()

    def _announce_environment(self, environment: Environment) -> None:
        if self._environment.versions:
            _logger.info("the installed packages have changed", extra={"outdated": sorted(environment.outdated_names)})
            self._pool.exclude_used_executors()
        self._environment = msgspec.structs.replace(environment, resources=self._pool.resource_units.counts)
        self._send_notice(EnvironmentNotice(self._environment))

    def _send_notice(self, notice: DrainNotice | LeaseNotice | EnvironmentNotice) -> None:
        """A later connection starts with the current notices."""
        if self._link.channel is not None:
            self._link.channel.send_message(notice)

    async def _follow_drivers(self) -> None:
        while True:
            epoch = self._monitor.epoch
            if epoch is None:
                await self._wait_for_new_epoch(epoch)
            else:
                await run_until_first_exits(self._run_links(epoch), self._wait_for_new_epoch(epoch))

    async def _wait_for_new_epoch(self, epoch: EpochRecord | None) -> None:
        logged_reason = None
        while True:
            next_poll_at = time.monotonic() + _EPOCH_POLL_SECONDS
            await asyncio.sleep(self._link.retry_seconds)
            while self._is_driver_answering() and not logged_reason and time.monotonic() < next_poll_at:
                await asyncio.sleep(0.1)
            await self._monitor.refresh_epoch()
            if self._monitor.epoch != epoch:
                return
            if (reason := self._monitor.get_unhealthy_reason()) not in (logged_reason, None):
                _logger.log(logging.WARNING if epoch else logging.INFO, "waiting for storage", extra={"reason": reason})
            logged_reason = reason

    async def _report_unreachable_drivers(self) -> None:
        """A standby that reaches the driver has no other evidence that workers do not."""
        while True:
            await asyncio.sleep(_UNREACHABLE_REPORT_SECONDS)
            if self._monitor.epoch and self._link.silent_seconds > _UNREACHABLE_REPORT_SECONDS:
                with contextlib.suppress(StorageUnavailableError):
                    await run_in_thread(report_unreachable_driver, self._monitor.storage)

    def _is_driver_answering(self) -> bool:
        return self._link.channel is not None and self._link.silent_seconds < _SUSPECT_DRIVER_SECONDS

    async def _run_links(self, epoch: EpochRecord) -> None:
        self._lease_moved.clear()
        try:
            async with asyncio.TaskGroup() as tasks:
                for link in self._links.values():
                    link.task = tasks.create_task(self._connect_repeatedly(link, epoch))
                while True:
                    await self._lease_moved.wait()
                    self._lease_moved.clear()
                    if self._link.task is None:
                        self._link.task = tasks.create_task(self._connect_repeatedly(self._link, epoch))
        except ExceptionGroup as group:  # The command prints the message of a refusal.
            raise group.exceptions[0] from None

    def _move_lease(self, scheduler_index: int) -> None:
        _logger.info("moving to another scheduler", extra={"scheduler_index": scheduler_index})
        self._return_assignments(self._queue.list_attempt_ids())
        self._lease.move_to(scheduler_index, self._pool.get_attempts())
        self._links.setdefault(scheduler_index, _Link(scheduler_index)).last_contact_at = time.monotonic()
        self._lease_moved.set()
        self._announce_lease()

    def _announce_lease(self) -> None:
        """For a connection on which the worker drains. Replacing it would lose the attempts that it still runs."""
        if not self._is_draining:
            self._send_notice(EnvironmentNotice(self._environment))
            self._send_notice(LeaseNotice(self._pool.get_attempts(), self._queue.get_state()))

    def _is_needed(self, link: _Link) -> bool:
        has_outcomes = bool(link.unsent_outcomes) and link.silent_seconds < _REPLY_TIMEOUT_SECONDS
        return has_outcomes or self._lease.needs_scheduler(link.scheduler_index)

    async def _connect_repeatedly(self, link: _Link, epoch: EpochRecord) -> None:
        fields = {"epoch": epoch.epoch, "address": f"{epoch.host}:{epoch.port}"}
        is_failure_logged, reached_at = False, None  # Until the driver answers, a failure is not the scheduler's.
        while self._is_needed(link):
            try:
                # After a takeover the proof follows the hello, because all workers would create their nonces at once.
                if self._proven_epoch is None or epoch.epoch <= self._proven_epoch.epoch:
                    await self._request_storage_proof(epoch)
                with contextlib.closing(await connect_channel(epoch.host, epoch.port, self._monitor.secret)) as channel:
                    reached_at = reached_at or time.monotonic()
                    await self._join_scheduler(link, channel)
                    _logger.info("joined the driver", extra=fields)
                    is_failure_logged = False
                    await run_until_first_exits(
                        self._receive_orders(channel),
                        self._send_heartbeats(link, channel),
                        self._watch_silence(link, epoch),
                        self._retry_storage_proof(epoch),
                    )
            except CHANNEL_ERRORS as error:
                if not is_failure_logged and self._is_needed(link):
                    _logger.info("no connection to the driver", extra=fields | {"reason": repr(error)})
                is_failure_logged = True
            finally:
                if link.channel is not None and not self._stopped.is_set():
                    self._pool.clear_read_cache()  # A ClearCacheOrder may be missed while no driver is connected.
                link.channel = None
            await asyncio.sleep(link.retry_seconds)
            failed_seconds = min(link.silent_seconds, time.monotonic() - reached_at) if reached_at else 0
            is_unreachable = failed_seconds > _REPLY_TIMEOUT_SECONDS
            if is_unreachable and link is self._link and link.scheduler_index:  # Its process may be unable to start.
                self._move_lease(0)
        del self._links[link.scheduler_index]

    async def _request_storage_proof(self, epoch: EpochRecord) -> None:
        storage, secret = self._monitor.storage, self._monitor.secret
        if epoch != self._proven_epoch and await run_in_thread(request_storage_proof, storage, epoch, secret):
            self._proven_epoch = epoch

    async def _retry_storage_proof(self, epoch: EpochRecord) -> None:
        """Raises OtherStorageError if the driver, which the worker has joined unproven, serves another directory.

        The interval grows, because each try can leave a thread blocked on a mount.
        """
        interval_seconds = HEARTBEAT_SECONDS * random.uniform(1, self._pool.checks_per_probe)
        while True:
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(2 * interval_seconds, _MAX_PROOF_INTERVAL_SECONDS)
            try:
                await self._request_storage_proof(epoch)
            except OtherStorageError:
                self._proven_epoch = None
                raise
            except CHANNEL_ERRORS:  # The driver may only be busy.
                pass

    async def _join_scheduler(self, link: _Link, channel: Channel) -> None:
        """A scheduler that reads the WorkerHello of a closed connection adopts its attempts, and then loses them."""
        if link.scheduler_index:
            async with asyncio.timeout(_REPLY_TIMEOUT_SECONDS):
                await channel.exchange_hello(SchedulerHello(__version__, link.scheduler_index))
        async with asyncio.timeout(_MAX_SILENCE_SECONDS / 2):
            attempts = self._lease.select_attempts(link.scheduler_index, self._pool.get_attempts())
            attempts += tuple(item.attempt for item in link.unsent_outcomes if isinstance(item, AttemptReport))
            queue = self._queue.get_state() if link is self._link else None
            is_draining = self._is_draining or link is not self._link
            hello = msgspec.structs.replace(
                self._hello, running_attempts=attempts, queue=queue, is_draining=is_draining
            )
            await channel.exchange_hello(hello)
        link.channel, link.start_order_count, link.last_contact_at = channel, 0, time.monotonic()
        if self._is_draining:
            channel.send_message(DrainNotice())
        channel.send_message(EnvironmentNotice(self._environment), *link.unsent_outcomes)
        link.unsent_outcomes.clear()
        if is_draining and link is self._link:
            self._announce_lease()

    async def _send_heartbeats(self, link: _Link, channel: Channel) -> None:
        while self._is_needed(link):
            progress, blocked_attempts = self._pool.get_progress(), self._pool.blocked_reads.list_attempts()
            unhealthy_reason, stalls = self._monitor.get_unhealthy_reason(), self._pool.find_stalls()
            has_only_slow_writes = self._monitor.has_only_slow_writes()
            channel.send_message(
                Heartbeat(
                    progress,
                    unhealthy_reason,
                    blocked_attempts,
                    stalls,
                    link.start_order_count,
                    time.monotonic(),
                    has_only_slow_writes,
                    self._pool.list_ending_group_ids(),
                )
            )
            await asyncio.sleep(HEARTBEAT_SECONDS)
        channel.end_sending()  # The scheduler closes the connection once it has read the last report.
        await asyncio.Event().wait()

    async def _watch_silence(self, link: _Link, epoch: EpochRecord) -> None:
        """Raises TimeoutError once the connection is useless. Closing that of a busy driver would lose attempts."""
        while (silent_seconds := link.silent_seconds) < _MAX_SILENCE_SECONDS:
            if silent_seconds > _REPLY_TIMEOUT_SECONDS and await self._is_unregistered(link, epoch):
                break
            await asyncio.sleep(_REGISTRATION_POLL_SECONDS)
        raise TimeoutError(f"the driver has not answered for {silent_seconds:.0f} s")

    async def _is_unregistered(self, link: _Link, epoch: EpochRecord) -> bool:
        """Asks on a second connection. Returns False if the driver does not answer there either."""
        request = WorkerRegistrationRequest(self._hello.worker_id, link.scheduler_index)
        with contextlib.suppress(*CHANNEL_ERRORS):
            async with (
                asyncio.timeout(_REPLY_TIMEOUT_SECONDS),
                connect_as_client(epoch.host, epoch.port, self._monitor.secret) as channel,
            ):
                return not await channel.send_request(request, bool)
        return False

    async def _receive_orders(self, channel: Channel) -> None:
        (link,) = (link for link in self._links.values() if link.channel is channel)
        while True:
            message = await channel.receive_message(_MESSAGE_DECODER)
            link.last_contact_at = time.monotonic()
            link.start_order_count += isinstance(message, StartOrder)
            if isinstance(message, HeartbeatReply) and message.worker_count:
                self._pool.checks_per_probe = count_checks_per_probe(message.worker_count)
            elif isinstance(message, StopOrder):
                self._pool.abort_attempt(message.attempt_id, "the driver stopped the attempt")
            elif isinstance(message, PrefixOrder):
                self._pool.request_prefix(message.attempt_id)
            elif isinstance(message, PrefetchOrder):
                self._pool.start_prefetch(message)
            elif isinstance(message, ClearCacheOrder):
                self._pool.clear_read_cache()
            elif isinstance(message, RemovalOrder):
                self._trash_remover.start_removal(message)
            elif isinstance(message, RecallOrder):
                self._return_assignments(message.attempt_ids)
            elif isinstance(message, MoveOrder) and link is self._link:
                self._move_lease(message.scheduler_index)
            elif isinstance(message, StartOrder) and (self._is_draining or link is not self._link):
                channel.send_message(AssignmentsReturned((message.assignment.attempt.attempt_id,)))
            elif isinstance(message, StartOrder):
                self._queue.add_assignment(message.assignment, message.job_slot_count)

    def _return_assignments(self, attempt_ids: Iterable[str]) -> None:
        if attempt_ids := self._queue.remove_assignments(attempt_ids):
            self._link.send_outcome(AssignmentsReturned(attempt_ids))

    def _report_attempt(self, report: AttemptReport) -> None:
        """A report that a dying connection loses is harmless: the next attempt finds the task's record."""
        if report.failure is not None and report.failure.kind != "aborted":  # The next ones could fail likewise.
            self._return_assignments(self._queue.list_attempt_ids())
        link = self._links[self._lease.end_attempt(report.attempt.attempt_id)]
        link.send_outcome(report)
        if link is not self._link:
            self._link.send_outcome(AssignmentsReturned((report.attempt.attempt_id,)))
        self._queue.release_slot(report.attempt)
        if self._is_draining and not self._pool.get_attempts():
            self._stopped.set()


def run_supervisor(
    launcher: ExecutorLauncher,
    storage_directory: str,
    slot_count: int,
    task_memory_bytes: int,
    exits_with_parent: bool,
    storage_identity: DirectoryIdentity | None,
    resource_units: ResourceUnits,
) -> None:
    async def supervise() -> None:
        supervisor = Supervisor(
            launcher, storage_directory, slot_count, task_memory_bytes, storage_identity, resource_units
        )
        handle_stop_signals(supervisor.drain)
        if exits_with_parent:
            handle_parent_exit(supervisor.stop)
        await supervisor.run()

    asyncio.run(supervise())
