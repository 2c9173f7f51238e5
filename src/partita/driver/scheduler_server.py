"""Serves the authenticated connections of one scheduler: turns their messages into its events and replies."""

import asyncio
import contextlib
import time
from functools import partial

import msgspec

from partita.control import messages
from partita.control.channel import CHANNEL_ERRORS, Channel
from partita.control.descriptors import get_client_connection_limit
from partita.control.errors import ProtocolError
from partita.driver.active_driver import ActiveDriver
from partita.driver.heartbeat_filter import HeartbeatFilter
from partita.driver.selector import WorkerThrottlingSelector
from partita.model.record import Record
from partita.model.status import JobState, JobStatus, WorkerStatus
from partita.model.version import RESULT_VERSION, __version__
from partita.scheduler import events
from partita.scheduler.leases import SchedulerLoad, SyncRequest

CLIENT_IDLE_SECONDS = 600.0
_MAX_TURN_MESSAGE_COUNT = 16
_CONFIRMATION_POLL_SECONDS = 0.05
_REPEATABLE_REQUEST_TYPES = (messages.NotifyJobRequest, messages.JobStatusRequest, messages.ClusterStatusRequest)
"""Those of DriverClient, which connects again if the driver has closed its connection."""

Request = messages.ClientRequest | SyncRequest
HELLO_DECODER: msgspec.msgpack.Decoder[messages.Hello] = msgspec.msgpack.Decoder(messages.Hello)
_WORKER_DECODER: msgspec.msgpack.Decoder[messages.WorkerMessage] = msgspec.msgpack.Decoder(messages.WorkerMessage)
_REQUEST_DECODER: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)


class SchedulerReport(Record, frozen=True):
    """The reply to a SyncRequest."""

    load: SchedulerLoad = SchedulerLoad()
    jobs: list[JobStatus] = []
    states_without_status: list[JobState] = []
    workers: list[WorkerStatus] = []
    lost_workers: list[WorkerStatus] = []


class SchedulerServer:
    def __init__(self, driver: ActiveDriver, engine_version: str, selector: WorkerThrottlingSelector) -> None:
        self._driver = driver
        self._engine_version = engine_version
        self._selector = selector
        self._worker_count = self._client_count = 0

    async def serve_passed_channel(self, channel: Channel) -> None:
        """The driver has authenticated the peer, which awaits the reply to its SchedulerHello."""
        self._selector.worker_turns.pop(channel.descriptor, None)
        with contextlib.closing(channel), contextlib.suppress(*CHANNEL_ERRORS):
            channel.send_message(messages.HelloAccepted())
            await self._serve_peer(channel, await channel.receive_message(HELLO_DECODER))

    async def _serve_peer(self, channel: Channel, hello: messages.Hello) -> None:
        if reason := self._find_version_mismatch(hello):
            channel.send_message(messages.Refusal(reason))
            raise ProtocolError(reason)
        channel.send_message(messages.HelloAccepted())
        if isinstance(hello, messages.WorkerHello):
            self._selector.worker_turns[channel.descriptor] = 0
            self._worker_count += 1
            try:
                await self._serve_worker(channel, hello)
            finally:
                self._worker_count -= 1
        else:
            self._client_count += 1
            try:
                await self._serve_client(channel, is_excess=self._client_count > get_client_connection_limit())
            finally:
                self._client_count -= 1

    def _find_version_mismatch(self, hello: messages.Hello) -> str | None:
        versions = [("Partita", __version__, hello.partita_version)]
        if isinstance(hello, messages.WorkerHello):
            versions.append(("DuckDB", self._engine_version, hello.engine_version))
            versions.append(("result version", str(RESULT_VERSION), str(hello.result_version)))
        for name, own_version, peer_version in versions:
            if peer_version != own_version:
                return f"the driver runs {name} {own_version}, not {peer_version}. Install one version on all machines."
        return None

    async def _serve_worker(self, channel: Channel, hello: messages.WorkerHello) -> None:
        with self._driver.register_worker(hello, channel):
            with contextlib.suppress(EOFError):
                await self._receive_worker_messages(channel, hello.worker_id)
            while not channel.is_closed and self._driver.scheduler.is_confirming_last_reports(hello.worker_id):
                await asyncio.sleep(_CONFIRMATION_POLL_SECONDS)

    async def _receive_worker_messages(self, channel: Channel, worker_id: str) -> None:
        """Any message gets the HeartbeatReply that is due, because a heartbeat can wait behind a burst of reports."""
        heartbeats = HeartbeatFilter()
        while not channel.is_closed:
            batch = await channel.receive_messages(_WORKER_DECODER, _MAX_TURN_MESSAGE_COUNT)
            if time.monotonic() - channel.sent_at > messages.HEARTBEAT_SECONDS / 2:
                channel.send_message(messages.HeartbeatReply(self._worker_count))
            waiting_count = self._driver.count_waiting_workers()
            if calls := [
                partial(self._handle_worker_message, worker_id, channel, message)
                for message in batch
                if not isinstance(message, messages.Heartbeat) or heartbeats.admit_heartbeat(message, waiting_count)
            ]:
                await self._driver.handle_worker_messages(worker_id, calls)

    def _handle_worker_message(self, worker_id: str, channel: Channel, message: messages.WorkerMessage) -> None:
        if channel.is_closed:
            return
        match message:
            case messages.AttemptReport(attempt, record, None) if record is not None:
                self._driver.handle_event(events.AttemptFinished(worker_id, attempt.attempt_id, record))
            case messages.AttemptReport(attempt, None, failure) if failure is not None:
                self._driver.handle_failure(worker_id, attempt, failure)
            case messages.Heartbeat() as heartbeat:
                self._driver.handle_event(events.HeartbeatReceived(worker_id, **msgspec.structs.asdict(heartbeat)))
            case messages.AssignmentsReturned(attempt_ids):
                self._driver.handle_event(events.AssignmentsReturned(worker_id, attempt_ids))
            case messages.EnvironmentNotice(environment):
                self._driver.handle_event(events.EnvironmentChanged(worker_id, environment))
            case messages.LeaseNotice(attempts, queue):
                self._driver.handle_event(events.LeaseReturned(worker_id, attempts, queue))
            case messages.DrainNotice():
                self._driver.handle_event(events.WorkerDraining(worker_id))

    async def _serve_client(self, channel: Channel, is_excess: bool) -> None:
        while True:
            async with asyncio.timeout(CLIENT_IDLE_SECONDS):
                request = await channel.receive_message(_REQUEST_DECODER)
                if is_excess and isinstance(request, messages.JobStatusRequest):
                    request = msgspec.structs.replace(request, wait_seconds=0.0)
                channel.send_message(await self._answer_request(request))
                await channel.flush()
                if is_excess and isinstance(request, _REPEATABLE_REQUEST_TYPES):
                    return

    async def _answer_request(self, request: Request) -> object:
        """Answers the requests that the driver sends or relays to a further scheduler."""
        scheduler = self._driver.scheduler
        match request:
            case messages.JobStatusRequest(job_id, wait_seconds):
                return await self._driver.wait_for_status(job_id, wait_seconds)
            case messages.TimelineRequest(job_id):
                return scheduler.get_timeline(job_id)
            case messages.WorkerRegistrationRequest(worker_id):
                return self._driver.has_worker(worker_id)
            case SyncRequest():
                self._driver.synchronize(request)
                return SchedulerReport(
                    scheduler.get_load(),
                    [] if request.omits_job_statuses else scheduler.list_job_statuses(),
                    scheduler.list_states_without_status(),
                    scheduler.list_worker_statuses(),
                    scheduler.list_lost_workers(),
                )
        return None
