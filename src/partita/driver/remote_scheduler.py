"""Keeps the process of one further scheduler running, sends it the driver's decisions and holds its latest report."""

import asyncio
import contextlib
import logging
import time
from typing import Any

from msgspec.structs import replace

from partita.control.channel import CHANNEL_ERRORS
from partita.control.framing import FrameCodec
from partita.control.messages import ClientRequest
from partita.control.process import run_in_thread, run_until_first_exits
from partita.driver.scheduler_process import SchedulerProcess, SchedulerSettings
from partita.driver.scheduler_server import SchedulerReport
from partita.driver.subprocesses import is_process_paused
from partita.scheduler.leases import SyncRequest

_SYNC_SECONDS = 0.5
_JOB_STATUS_SECONDS = 1.0
"""Building and decoding the statuses of jobs takes most of a report's time, and the leases do not need them."""
_MAX_REPORT_AGE_SECONDS = 3.0
_PAUSE_POLL_SECONDS = 1.5
_MAX_SILENT_POLL_COUNT = 40
"""A minute, for which a standby also tolerates a blocked driver."""
_RESTART_SECONDS = 0.2
_MAX_FAILED_START_COUNT = 3

_logger = logging.getLogger(__name__)


class RemoteScheduler:
    """A new process takes over as a new driver would: it loads the jobs, and adopts the workers' attempts."""

    def __init__(self, index: int, settings: SchedulerSettings) -> None:
        self.report = SchedulerReport()
        self.is_usable = True
        """False once no process starts, for example because the installation was replaced."""
        self._index = index
        self._settings = settings
        self._process: SchedulerProcess | None = None
        self._request = SyncRequest()
        self._changed_job_ids: set[str] = set()
        self._has_news = asyncio.Event()
        self._reported_at = -_MAX_REPORT_AGE_SECONDS
        self._failed_start_count = 0

    @property
    def is_current(self) -> bool:
        return time.monotonic() - self._reported_at < _MAX_REPORT_AGE_SECONDS

    def notify_job(self, job_id: str) -> None:
        self._changed_job_ids.add(job_id)
        self._has_news.set()

    def synchronize(self, request: SyncRequest) -> None:
        self._request = replace(request, moves=self._request.moves | request.moves)
        self._has_news.set()

    def pass_connection(self, descriptor: int, codec: FrameCodec) -> None:
        """Raises OSError."""
        self._get_process().pass_connection(descriptor, codec)

    async def send_request(self, request: ClientRequest, reply_type: Any) -> Any:
        with contextlib.closing(await self._get_process().connect()) as channel:
            return await channel.send_request(request, reply_type)

    async def run(self) -> None:
        while self._failed_start_count < _MAX_FAILED_START_COUNT:
            self._failed_start_count += 1
            try:
                await self._supervise_process()
            except CHANNEL_ERRORS as error:
                _logger.warning("scheduler failed", extra={"scheduler_index": self._index, "reason": repr(error)})
            self._changed_job_ids.update(self.report.load.job_sizes)
            await asyncio.sleep(_RESTART_SECONDS)
        self.is_usable = False

    def _get_process(self) -> SchedulerProcess:
        if self._process is None:
            raise ConnectionError(f"scheduler {self._index} has no process")
        return self._process

    async def _supervise_process(self) -> None:
        self._process = process = SchedulerProcess(self._settings)
        _logger.info("scheduler started", extra={"scheduler_index": self._index, "process_id": process.process.pid})
        try:
            await run_until_first_exits(self._exchange_reports(process), self._watch_process(process))
        except CHANNEL_ERRORS:
            process.process.kill()
            raise
        finally:
            self._process = None
            process.close()
            run_in_thread(process.process.wait)

    async def _exchange_reports(self, process: SchedulerProcess) -> None:
        with contextlib.closing(await process.connect()) as channel:
            statuses_expire_at = 0.0
            while True:
                is_recent = time.monotonic() < statuses_expire_at
                request = replace(
                    self._request, changed_job_ids=tuple(self._changed_job_ids), omits_job_statuses=is_recent
                )
                self._request, self._changed_job_ids = replace(request, moves={}), set()
                self._has_news.clear()
                report = await channel.send_request(request, SchedulerReport)
                self.report = replace(report, jobs=self.report.jobs) if is_recent else report
                if not is_recent:
                    statuses_expire_at = time.monotonic() + _JOB_STATUS_SECONDS
                self._reported_at, self._failed_start_count = time.monotonic(), 0
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._has_news.wait(), _SYNC_SECONDS)

    async def _watch_process(self, process: SchedulerProcess) -> None:
        """Raises TimeoutError. It counts polls, so that a pause of this process does not count."""
        paused_count = silent_count = 0
        while paused_count < 2 and silent_count < _MAX_SILENT_POLL_COUNT:
            await asyncio.sleep(_PAUSE_POLL_SECONDS)
            paused_count = paused_count + 1 if is_process_paused(process.process) else 0
            silent_count = 0 if self.is_current else silent_count + 1
        raise TimeoutError("the process is paused" if paused_count else "the process does not answer")
