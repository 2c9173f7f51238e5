"""Accepts control connections, and turns their messages into scheduler events and replies."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from functools import partial

import msgspec

from partita.control.channel import CHANNEL_ERRORS, Channel, accept_channel
from partita.control.descriptors import get_unauthenticated_connection_limit
from partita.control.errors import ProtocolError
from partita.control.messages import (
    HEARTBEAT_SECONDS,
    NONCE_TIMEOUT_SECONDS,
    AssignmentsReturned,
    AttemptReport,
    ClientRequest,
    ClusterStatus,
    ClusterStatusRequest,
    DrainNotice,
    DriverStatus,
    DriverStatusRequest,
    EnvironmentNotice,
    Heartbeat,
    HeartbeatReply,
    Hello,
    HelloAccepted,
    JobStatusRequest,
    NonceRequest,
    NotifyJobRequest,
    Refusal,
    WorkerHello,
    WorkerMessage,
    WorkerRegistrationRequest,
)
from partita.control.process import run_in_thread
from partita.driver.active_driver import ActiveDriver
from partita.driver.heartbeat_filter import HeartbeatFilter
from partita.driver.selector import WorkerThrottlingSelector
from partita.model.status import JobStatus
from partita.model.version import __version__
from partita.scheduler import events
from partita.storage.cluster import has_nonce
from partita.storage.layout import is_valid_job_id

_CLIENT_IDLE_SECONDS = 600.0
_REFUSAL_LOG_SECONDS = 1.0
_MAX_TURN_MESSAGE_COUNT = 16
_MIN_CACHED_STATUS_CPU_SECONDS = 0.01
_STATUS_CACHE_SECONDS = 1.0

_HELLO_DECODER: msgspec.msgpack.Decoder[Hello] = msgspec.msgpack.Decoder(Hello)
_WORKER_DECODER: msgspec.msgpack.Decoder[WorkerMessage] = msgspec.msgpack.Decoder(WorkerMessage)
_REQUEST_DECODER: msgspec.msgpack.Decoder[ClientRequest] = msgspec.msgpack.Decoder(ClientRequest)
_logger = logging.getLogger(__name__)


class ControlServer:
    """Serves the connections of one epoch."""

    def __init__(
        self,
        driver: ActiveDriver,
        secret: bytes,
        engine_version: str,
        get_driver_status: Callable[[], DriverStatus],
        selector: WorkerThrottlingSelector,
    ) -> None:
        self._driver = driver
        self._selector = selector
        self._secret = secret
        self._engine_version = engine_version
        self._get_driver_status = get_driver_status
        self._connections: set[asyncio.StreamWriter] = set()
        self._pending_handshakes: dict[asyncio.StreamWriter, None] = {}
        self._refusal_logged_at = 0.0
        self._cluster_status = msgspec.Raw()
        self._status_expires_at = 0.0

    def close(self) -> None:
        for writer in self._connections:
            writer.transport.abort()

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._connections.add(writer)
        descriptor = writer.get_extra_info("socket").fileno()
        self._selector.worker_turns.pop(descriptor, None)
        try:
            channel = await self._authenticate_peer(reader, writer)
            async with asyncio.timeout(_CLIENT_IDLE_SECONDS):
                hello = await channel.receive_message(_HELLO_DECODER)
            if reason := self._find_version_mismatch(hello):
                channel.send_message(Refusal(reason))
                raise ProtocolError(reason)
            channel.send_message(HelloAccepted())
            if isinstance(hello, WorkerHello):
                self._selector.worker_turns[descriptor] = 0
                await self._serve_worker(channel, hello)
            else:
                await self._serve_client(channel)
        except ProtocolError as error:
            self._log_refusal(writer, error)
        except CHANNEL_ERRORS:
            pass
        finally:
            self._connections.remove(writer)
            writer.transport.abort()

    async def _authenticate_peer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> Channel:
        if len(self._pending_handshakes) >= get_unauthenticated_connection_limit():
            oldest_writer = next(iter(self._pending_handshakes))
            del self._pending_handshakes[oldest_writer]
            oldest_writer.transport.abort()
        self._pending_handshakes[writer] = None
        try:
            return await accept_channel(reader, writer, self._secret)
        finally:
            self._pending_handshakes.pop(writer, None)

    def _find_version_mismatch(self, hello: Hello) -> str | None:
        versions = [("Partita", __version__, hello.partita_version)]
        if isinstance(hello, WorkerHello):
            versions.append(("DuckDB", self._engine_version, hello.engine_version))
        for name, own_version, peer_version in versions:
            if peer_version != own_version:
                return f"the driver runs {name} {own_version}, not {peer_version}. Install one version on all machines."
        return None

    def _log_refusal(self, writer: asyncio.StreamWriter, error: ProtocolError) -> None:
        """Rate-limited, so that unauthenticated peers cannot fill the log."""
        if time.monotonic() - self._refusal_logged_at > _REFUSAL_LOG_SECONDS:
            self._refusal_logged_at = time.monotonic()
            _logger.warning(
                "connection refused", extra={"peer": writer.get_extra_info("peername"), "reason": str(error)}
            )

    async def _serve_worker(self, channel: Channel, hello: WorkerHello) -> None:
        """Any message gets the HeartbeatReply that is due, because a heartbeat can wait behind a burst of reports."""
        heartbeats = HeartbeatFilter()
        with self._driver.register_worker(hello, channel):
            while not channel.is_closed:
                messages = await channel.receive_messages(_WORKER_DECODER, _MAX_TURN_MESSAGE_COUNT)
                if time.monotonic() - channel.sent_at > HEARTBEAT_SECONDS / 2:
                    channel.send_message(HeartbeatReply())
                waiting_count = self._driver.count_waiting_workers()
                if calls := [
                    partial(self._handle_worker_message, hello.worker_id, channel, message)
                    for message in messages
                    if not isinstance(message, Heartbeat) or heartbeats.admit_heartbeat(message, waiting_count)
                ]:
                    await self._driver.handle_worker_messages(hello.worker_id, calls)

    def _handle_worker_message(self, worker_id: str, channel: Channel, message: WorkerMessage) -> None:
        if channel.is_closed:
            return
        match message:
            case AttemptReport(attempt, record, None) if record is not None:
                self._driver.handle_event(events.AttemptFinished(worker_id, attempt.attempt_id, record))
            case AttemptReport(attempt, None, failure) if failure is not None:
                self._driver.handle_failure(worker_id, attempt, failure)
            case Heartbeat() as heartbeat:
                self._driver.handle_event(events.HeartbeatReceived(worker_id, **msgspec.structs.asdict(heartbeat)))
            case AssignmentsReturned(attempt_ids):
                self._driver.handle_event(events.AssignmentsReturned(worker_id, attempt_ids))
            case EnvironmentNotice(environment):
                self._driver.handle_event(events.EnvironmentChanged(worker_id, environment))
            case DrainNotice():
                self._driver.handle_event(events.WorkerDraining(worker_id))

    async def _serve_client(self, channel: Channel) -> None:
        while True:
            async with asyncio.timeout(_CLIENT_IDLE_SECONDS):
                request = await channel.receive_message(_REQUEST_DECODER)
                channel.send_message(await self._answer_request(request))
                await channel.flush()

    async def _answer_request(self, request: ClientRequest) -> JobStatus | msgspec.Raw | DriverStatus | bool | None:
        scheduler = self._driver.scheduler
        match request:
            case NotifyJobRequest(job_id) | JobStatusRequest(job_id) if not is_valid_job_id(job_id):
                raise ProtocolError(f"invalid job id {job_id[:200]!r}")
            case NotifyJobRequest(job_id):
                self._driver.handle_event(events.JobChanged(job_id))
            case JobStatusRequest(job_id, wait_seconds):
                if wait_seconds:
                    await self._driver.wait_for_job(job_id, wait_seconds)
                return scheduler.get_job_status(job_id)
            case ClusterStatusRequest():
                return self._encode_cluster_status()
            case NonceRequest(nonce):
                with contextlib.suppress(OSError):  # Includes TimeoutError.
                    lookup = run_in_thread(has_nonce, self._driver.storage, nonce)
                    return await asyncio.wait_for(lookup, NONCE_TIMEOUT_SECONDS)
            case WorkerRegistrationRequest(worker_id):
                return self._driver.has_worker(worker_id)
            case DriverStatusRequest():
                return self._get_driver_status()
        return None

    def _encode_cluster_status(self) -> msgspec.Raw:
        """Caches an expensive status. For 100 jobs and 1,000 workers, ten polls a second would take half of the CPU."""
        if time.monotonic() >= self._status_expires_at:
            scheduler, cpu_seconds = self._driver.scheduler, time.thread_time()
            workers, jobs = scheduler.list_worker_statuses(), scheduler.list_job_statuses()
            lost_workers = tuple(scheduler.list_lost_workers())
            status = ClusterStatus(self._get_driver_status(), tuple(workers), tuple(jobs), lost_workers)
            self._cluster_status = msgspec.Raw(msgspec.msgpack.encode(status))
            if time.thread_time() - cpu_seconds >= _MIN_CACHED_STATUS_CPU_SECONDS:
                self._status_expires_at = time.monotonic() + _STATUS_CACHE_SECONDS
        return self._cluster_status
