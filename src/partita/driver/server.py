"""Accepts and authenticates the connections to the driver's port, and answers for the whole cluster."""

import asyncio
import logging
import time
from collections.abc import Callable

import msgspec

from partita.control import messages
from partita.control.channel import CHANNEL_ERRORS, Channel, accept_channel
from partita.control.descriptors import get_unauthenticated_connection_limit
from partita.control.errors import ProtocolError
from partita.driver.coordinator import Coordinator
from partita.driver.nonces import NonceService
from partita.driver.scheduler_server import CLIENT_IDLE_SECONDS, HELLO_DECODER, Request, SchedulerServer
from partita.driver.selector import WorkerThrottlingSelector
from partita.storage.layout import is_valid_job_id

_REFUSAL_LOG_SECONDS = 1.0
_MIN_CACHED_STATUS_COST = 1000
_JOB_STATUS_COST = 20
"""In statuses of a worker, each of which takes a few microseconds."""
_STATUS_CACHE_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class ControlServer(SchedulerServer):
    """Serves the connections of one epoch."""

    def __init__(
        self,
        coordinator: Coordinator,
        secret: bytes,
        engine_version: str,
        get_driver_status: Callable[[], messages.DriverStatus],
        selector: WorkerThrottlingSelector,
    ) -> None:
        super().__init__(coordinator.driver, engine_version, selector)
        self._coordinator = coordinator
        self._secret = secret
        self._get_driver_status = get_driver_status
        self._connections: set[asyncio.StreamWriter] = set()
        self._pending_handshakes: dict[asyncio.StreamWriter, None] = {}
        self._refusal_logged_at = 0.0
        self._nonces = NonceService(coordinator.storage)
        self._cluster_status = msgspec.Raw()
        self._status_expires_at = 0.0

    def close(self) -> None:
        for writer in self._connections:
            writer.transport.abort()

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._connections.add(writer)
        self._selector.worker_turns.pop(writer.get_extra_info("socket").fileno(), None)
        try:
            channel = await self._authenticate_peer(reader, writer)
            async with asyncio.timeout(CLIENT_IDLE_SECONDS):
                hello = await channel.receive_message(HELLO_DECODER)
            if not isinstance(hello, messages.SchedulerHello) or self._find_version_mismatch(hello):
                await self._serve_peer(channel, hello)
            elif not channel.is_closed:  # The descriptor could otherwise belong to another file by now.
                self._coordinator.get_remote(hello.scheduler_index).pass_connection(channel.descriptor, channel.codec)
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

    def _log_refusal(self, writer: asyncio.StreamWriter, error: ProtocolError) -> None:
        """Rate-limited, so that unauthenticated peers cannot fill the log."""
        if time.monotonic() - self._refusal_logged_at > _REFUSAL_LOG_SECONDS:
            self._refusal_logged_at = time.monotonic()
            _logger.warning(
                "connection refused", extra={"peer": writer.get_extra_info("peername"), "reason": str(error)}
            )

    async def _answer_request(self, request: Request) -> object:
        match request:
            case messages.NotifyJobRequest(job_id) | messages.JobStatusRequest(job_id) if not is_valid_job_id(job_id):
                raise ProtocolError(f"invalid job id {job_id[:200]!r}")
            case messages.NotifyJobRequest(job_id):
                self._coordinator.notify_job(job_id)
            case messages.JobStatusRequest(job_id, wait_seconds):
                return await self._coordinator.get_job_status(job_id, wait_seconds)
            case messages.ClusterStatusRequest():
                return self._encode_cluster_status()
            case messages.NonceRequest():
                return await self._nonces.answer_request(request)
            case messages.WorkerRegistrationRequest():
                return await self._coordinator.has_worker(request)
            case messages.DriverStatusRequest():
                return self._get_driver_status()
        return None

    def _encode_cluster_status(self) -> msgspec.Raw:
        """Caches an expensive status. For 100 jobs and 1,000 workers, ten polls a second would take half of the CPU."""
        if time.monotonic() >= self._status_expires_at:
            source = self._coordinator
            workers, jobs, lost = source.list_worker_statuses(), source.list_job_statuses(), source.list_lost_workers()
            status = messages.ClusterStatus(self._get_driver_status(), tuple(workers), tuple(jobs), tuple(lost))
            self._cluster_status = msgspec.Raw(msgspec.msgpack.encode(status))
            if (
                len(workers) + _JOB_STATUS_COST * sum(job.finished_at is None for job in jobs)
                >= _MIN_CACHED_STATUS_COST
            ):
                self._status_expires_at = time.monotonic() + _STATUS_CACHE_SECONDS
        return self._cluster_status
