"""Connects a worker's executors to the active driver. Nothing on this event loop touches the mount."""

import asyncio
import contextlib
import logging
import socket
import time
from collections.abc import Iterable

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
    PrefetchOrder,
    PrefixOrder,
    RecallOrder,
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
from partita.worker.resource_units import ResourceUnits
from partita.worker.storage_monitor import StorageMonitor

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
        self._pool.resource_units = resource_units or self._pool.resource_units
        self._monitor = StorageMonitor(storage_directory, storage_identity)
        self._channel: Channel | None = None
        self._proven_epoch: EpochRecord | None = None
        self._environment = Environment()
        self._unsent_outcomes: list[AttemptReport | AssignmentsReturned] = []
        self._start_order_count = 0
        self._last_contact_at = time.monotonic()
        self._is_draining = False
        self._stopped = asyncio.Event()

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
        if self._channel is not None:
            self._channel.send_message(DrainNotice())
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
        if self._channel is not None:
            self._channel.send_message(EnvironmentNotice(self._environment))

    async def _follow_drivers(self) -> None:
        while True:
            epoch = self._monitor.epoch
            if epoch is None:
                await self._wait_for_new_epoch(epoch)
            else:
                await run_until_first_exits(self._connect_repeatedly(epoch), self._wait_for_new_epoch(epoch))

    async def _wait_for_new_epoch(self, epoch: EpochRecord | None) -> None:
        logged_reason = None
        while True:
            next_poll_at = time.monotonic() + _EPOCH_POLL_SECONDS
            await asyncio.sleep(self._get_retry_delay())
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
            if self._monitor.epoch and time.monotonic() - self._last_contact_at > _UNREACHABLE_REPORT_SECONDS:
                with contextlib.suppress(StorageUnavailableError):
                    await run_in_thread(report_unreachable_driver, self._monitor.storage)

    def _is_driver_answering(self) -> bool:
        return self._channel is not None and time.monotonic() - self._last_contact_at < _SUSPECT_DRIVER_SECONDS

    def _get_retry_delay(self) -> float:
        """Grows with the time since the last contact, so a restarted driver is found at once."""
        return min(max((time.monotonic() - self._last_contact_at) / 20, _MIN_RETRY_SECONDS), _MAX_RETRY_SECONDS)

    async def _connect_repeatedly(self, epoch: EpochRecord) -> None:
        fields = {"epoch": epoch.epoch, "address": f"{epoch.host}:{epoch.port}"}
        is_failure_logged = False
        while True:
            try:
                await self._request_storage_proof(epoch)
                with contextlib.closing(await connect_channel(epoch.host, epoch.port, self._monitor.secret)) as channel:
                    await self._join_driver(channel)
                    _logger.info("joined the driver", extra=fields)
                    is_failure_logged = False
                    await run_until_first_exits(
                        self._receive_orders(channel),
                        self._send_heartbeats(channel),
                        self._watch_silence(epoch),
                        self._retry_storage_proof(epoch),
                    )
            except CHANNEL_ERRORS as error:
                if not is_failure_logged:
                    _logger.info("no connection to the driver", extra=fields | {"reason": repr(error)})
                is_failure_logged = True
            finally:
                if self._channel is not None and not self._stopped.is_set():
                    self._pool.clear_read_cache()  # A ClearCacheOrder may be missed while no driver is connected.
                self._channel = None
            await asyncio.sleep(self._get_retry_delay())

    async def _request_storage_proof(self, epoch: EpochRecord) -> None:
        storage, secret = self._monitor.storage, self._monitor.secret
        if epoch != self._proven_epoch and await run_in_thread(request_storage_proof, storage, epoch, secret):
            self._proven_epoch = epoch

    async def _retry_storage_proof(self, epoch: EpochRecord) -> None:
        """Raises OtherStorageError if a storage outage has hidden that the driver serves another directory.

        The interval grows, because each try can leave a thread blocked on a mount.
        """
        interval_seconds = HEARTBEAT_SECONDS
        while True:
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(2 * interval_seconds, _MAX_PROOF_INTERVAL_SECONDS)
            try:
                await self._request_storage_proof(epoch)
            except OtherStorageError:
                raise
            except CHANNEL_ERRORS:  # The driver may only be busy.
                pass

    async def _join_driver(self, channel: Channel) -> None:
        reports = (message for message in self._unsent_outcomes if isinstance(message, AttemptReport))
        attempts = self._pool.get_attempts() + tuple(report.attempt for report in reports)
        async with asyncio.timeout(_REPLY_TIMEOUT_SECONDS):
            await channel.exchange_hello(
                msgspec.structs.replace(self._hello, running_attempts=attempts, queue=self._queue.get_state())
            )
        self._channel, self._start_order_count = channel, 0
        self._last_contact_at = time.monotonic()
        if self._is_draining:
            channel.send_message(DrainNotice())
        channel.send_message(EnvironmentNotice(self._environment))
        for message in self._unsent_outcomes:
            channel.send_message(message)
        self._unsent_outcomes.clear()

    async def _send_heartbeats(self, channel: Channel) -> None:
        while True:
            progress, blocked_attempts = self._pool.get_progress(), self._pool.blocked_reads.list_attempts()
            unhealthy_reason, stalls = self._monitor.get_unhealthy_reason(), self._pool.find_stalls()
            channel.send_message(
                Heartbeat(
                    progress, unhealthy_reason, blocked_attempts, stalls, self._start_order_count, time.monotonic()
                )
            )
            await asyncio.sleep(HEARTBEAT_SECONDS)

    async def _watch_silence(self, epoch: EpochRecord) -> None:
        """Raises TimeoutError once the connection is useless. Closing that of a busy driver would lose attempts."""
        while (silent_seconds := time.monotonic() - self._last_contact_at) < _MAX_SILENCE_SECONDS:
            if silent_seconds > _REPLY_TIMEOUT_SECONDS and await self._is_unregistered(epoch):
                break
            await asyncio.sleep(_REGISTRATION_POLL_SECONDS)
        raise TimeoutError(f"the driver has not answered for {silent_seconds:.0f} s")

    async def _is_unregistered(self, epoch: EpochRecord) -> bool:
        """Asks on a second connection. Returns False if the driver does not answer there either."""
        with contextlib.suppress(*CHANNEL_ERRORS):
            async with (
                asyncio.timeout(_REPLY_TIMEOUT_SECONDS),
                connect_as_client(epoch.host, epoch.port, self._monitor.secret) as channel,
            ):
                return not await channel.send_request(WorkerRegistrationRequest(self._hello.worker_id), bool)
        return False

    async def _receive_orders(self, channel: Channel) -> None:
        while True:
            message = await channel.receive_message(_MESSAGE_DECODER)
            self._last_contact_at = time.monotonic()
            self._start_order_count += isinstance(message, StartOrder)
            if isinstance(message, StopOrder):
                self._pool.abort_attempt(message.attempt_id, "the driver stopped the attempt")
            elif isinstance(message, PrefixOrder):
                self._pool.request_prefix(message.attempt_id)
            elif isinstance(message, PrefetchOrder):
                self._pool.start_prefetch(message)
            elif isinstance(message, ClearCacheOrder):
                self._pool.clear_read_cache()
            elif isinstance(message, RecallOrder):
                self._return_assignments(message.attempt_ids)
            elif isinstance(message, StartOrder) and self._is_draining:
                channel.send_message(AssignmentsReturned((message.assignment.attempt.attempt_id,)))
            elif isinstance(message, StartOrder):
                self._queue.add_assignment(message.assignment, message.job_slot_count)

    def _return_assignments(self, attempt_ids: Iterable[str]) -> None:
        if attempt_ids := self._queue.remove_assignments(attempt_ids):
            self._send_outcome(AssignmentsReturned(attempt_ids))

    def _send_outcome(self, message: AttemptReport | AssignmentsReturned) -> None:
        if self._channel is None:
            self._unsent_outcomes.append(message)
        else:
            self._channel.send_message(message)

    def _report_attempt(self, report: AttemptReport) -> None:
        """A report that a dying connection loses is harmless: the next attempt finds the task's record."""
        if report.failure is not None and report.failure.kind != "aborted":  # The next ones could fail likewise.
            self._return_assignments(self._queue.list_attempt_ids())
        self._send_outcome(report)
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
