"""The HTTP routes. Handlers run on the driver's event loop and read only bounded summaries from the scheduler."""

import asyncio
import contextlib
import logging
import math
import socket
from collections.abc import AsyncIterator, Callable
from functools import partial
from importlib import resources

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from prometheus_client import CONTENT_TYPE_LATEST

from partita.control.descriptors import get_accept_batch_size, get_unauthenticated_connection_limit
from partita.control.process import run_in_thread
from partita.driver.coordinator import Coordinator
from partita.driver.web.access import create_access_middleware
from partita.driver.web.job_index import JobIndex, count_runs, read_stored_status
from partita.driver.web.metrics import format_metrics
from partita.model.errors import PartitaError, UsageError
from partita.model.status import FINAL_JOB_STATES, JobStatus
from partita.storage.hot_key_values import read_hot_key_values
from partita.storage.job_store import JobStore
from partita.storage.layout import UNPUBLISHED_DIRECTORY_PATTERN
from partita.storage.posix import PosixStorage

_ASSETS = {
    "/": ("index.html", "text/html"),
    "/style.css": ("style.css", "text/css"),
    "/app.js": ("app.js", "text/javascript"),
    "/charts.js": ("charts.js", "text/javascript"),
    "/rows.js": ("rows.js", "text/javascript"),
    "/elements.js": ("elements.js", "text/javascript"),
}
_SECURITY_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
    "Referrer-Policy": "no-referrer",
}
_MAX_LISTED_JOB_COUNT = 500
_RECORDS_TIMEOUT_SECONDS = 5.0
_LOST_WORKER_ALERT_SECONDS = 3600.0

_logger = logging.getLogger(__name__)
# The error of a malformed request quotes it, with its token.
_logger.addFilter(lambda record: not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError)))


@contextlib.asynccontextmanager
async def serve_web(
    listener: socket.socket, get_secret: Callable[[], bytes], get_driver: Callable[[], Coordinator | None]
) -> AsyncIterator[None]:
    """get_driver returns None while this process is a standby."""
    routes = _Routes(get_driver)
    application = web.Application(middlewares=[create_access_middleware(get_secret, _ASSETS.keys() - {"/"})])
    application.on_response_prepare.append(_add_security_headers)
    application.add_routes(
        [
            *(web.get(path, routes.get_asset) for path in _ASSETS),
            web.get("/metrics", routes.get_metrics),
            web.get("/api/cluster", routes.get_cluster),
            web.get("/api/jobs", routes.list_jobs),
            web.get("/api/jobs/{job_id}", routes.get_job),
            web.get("/api/jobs/{job_id}/records", routes.get_job_records),
        ]
    )
    runner = web.AppRunner(application, access_log=None, logger=_logger, shutdown_timeout=0.1)
    await runner.setup()
    try:
        create_handler = partial(_create_handler, runner)
        server = await asyncio.get_running_loop().create_server(
            create_handler, sock=listener, backlog=get_accept_batch_size()
        )
        listener.listen(socket.SOMAXCONN)
        with contextlib.closing(server):
            yield
    finally:
        await runner.cleanup()


def _create_handler(runner: web.AppRunner) -> asyncio.Protocol:
    """Closes the oldest connections beyond the limit, so that idle ones cannot use up the driver's descriptors."""
    assert runner.server is not None
    for handler in runner.server.connections[: -get_unauthenticated_connection_limit()]:
        if handler.transport is not None:
            handler.transport.abort()
    return runner.server()


class _Routes:
    def __init__(self, get_driver: Callable[[], Coordinator | None]) -> None:
        self._get_driver = get_driver
        self._job_index = JobIndex()
        self._record_reads: dict[str, asyncio.Future[dict[str, object]]] = {}
        directory = resources.files("partita.driver.web") / "static"
        self._assets = {path: (directory / name).read_bytes() for path, (name, _) in _ASSETS.items()}

    async def get_asset(self, request: web.Request) -> web.Response:
        return web.Response(body=self._assets[request.path], content_type=_ASSETS[request.path][1], charset="utf-8")

    async def get_metrics(self, request: web.Request) -> web.Response:
        driver = self._get_driver()
        if driver is None:
            body = format_metrics(None, [], [])
        else:
            alert_start = driver.get_time() - _LOST_WORKER_ALERT_SECONDS
            workers = driver.list_worker_statuses() + driver.list_lost_workers(since=alert_start)
            body = format_metrics(
                driver.epoch.epoch, driver.list_job_statuses(), workers, driver.list_states_without_status()
            )
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def get_cluster(self, request: web.Request) -> web.Response:
        driver = self._require_driver()
        return _build_json_response(
            epoch=driver.epoch.epoch,
            storage_directory=driver.storage.directory,
            workers=driver.list_worker_statuses(),
            lost_workers=driver.list_lost_workers(),
        )

    async def list_jobs(self, request: web.Request) -> web.Response:
        """Unfinished jobs come first and finished queries last, each with the latest submission first."""
        driver = self._require_driver()
        jobs = await self._job_index.list_jobs(driver.storage, driver.list_job_statuses())
        matches = [job for job in jobs if job.matches_search(request.query.get("search", ""))]
        matches.sort(key=lambda job: (_rank_job(job.status), -(job.submitted_at or math.inf)))
        return _build_json_response(
            now=driver.get_time(),
            jobs=matches[:_MAX_LISTED_JOB_COUNT],
            match_count=len(matches),
            unfinished_count=sum(job.status.state not in FINAL_JOB_STATES for job in jobs),
            errors=self._job_index.errors[:10],
        )

    async def get_job(self, request: web.Request) -> web.Response:
        """status is null for a job that this driver does not hold."""
        driver, job_id = self._require_driver(), request.match_info["job_id"]
        timeline = [msgspec.structs.asdict(attempt) for attempt in await driver.get_timeline(job_id)]
        status = await driver.get_job_status(job_id)
        return _build_json_response(now=driver.get_time(), status=status, timeline=timeline)

    async def get_job_records(self, request: web.Request) -> web.Response:
        """What storage holds about a job. Concurrent requests share one read, which a hung mount may block."""
        storage, job_id = self._require_driver().storage, request.match_info["job_id"]
        if (read := self._record_reads.get(job_id)) is None:
            read = self._record_reads[job_id] = run_in_thread(_read_records, storage, job_id)
            read.add_done_callback(lambda _: self._record_reads.pop(job_id))
        try:
            return _build_json_response(**await asyncio.wait_for(asyncio.shield(read), _RECORDS_TIMEOUT_SECONDS))
        except TimeoutError as error:
            message = f"storage has not returned the job's records within {_RECORDS_TIMEOUT_SECONDS:g} seconds"
            raise web.HTTPServiceUnavailable(text=message) from error
        except UsageError as error:
            raise web.HTTPNotFound(text=str(error)) from error
        except PartitaError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error

    def _require_driver(self) -> Coordinator:
        driver = self._get_driver()
        if driver is None:
            raise web.HTTPServiceUnavailable(text="This driver is a standby. `partita status` names the active one.")
        return driver


def _rank_job(status: JobStatus) -> int:
    if status.state not in FINAL_JOB_STATES:
        return 0
    return 2 if UNPUBLISHED_DIRECTORY_PATTERN.search(status.output_path) else 1


def _read_records(storage: PosixStorage, job_id: str) -> dict[str, object]:
    store = JobStore(storage, job_id)
    spec, history = store.read_spec(), store.read_history()
    inputs = [
        {"description": source.description, "file_count": source.file_count}
        for source in store.read_plan_summary().sources
    ]
    status = read_stored_status(store, history)
    # Every member of a shared cluster has the token, so a request does not identify the job's owner there.
    values = read_hot_key_values(store) if storage.shared_group_id is None else {}
    return {
        "spec": spec,
        "inputs": inputs,
        "status": status,
        "run_count": count_runs(history),
        "hot_key_values": values,
    }


async def _add_security_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_SECURITY_HEADERS)


def _build_json_response(**fields: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(fields), content_type="application/json")
