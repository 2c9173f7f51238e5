"""The HTTP routes. Handlers run on the driver's event loop and read only bounded summaries from the scheduler."""

import contextlib
import socket
from collections.abc import AsyncIterator, Callable
from importlib import resources

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

from partita.control.process import run_in_thread
from partita.driver.active_driver import ActiveDriver
from partita.driver.web.access import create_access_middleware
from partita.driver.web.metrics import format_metrics
from partita.model.errors import PartitaError, UsageError
from partita.model.status import JobStatus
from partita.storage.job_store import JobStore
from partita.storage.reports import read_status

_ASSETS = {
    "/": ("index.html", "text/html"),
    "/style.css": ("style.css", "text/css"),
    "/app.js": ("app.js", "text/javascript"),
    "/charts.js": ("charts.js", "text/javascript"),
    "/elements.js": ("elements.js", "text/javascript"),
}
_SECURITY_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


@contextlib.asynccontextmanager
async def serve_web(
    listener: socket.socket, get_secret: Callable[[], bytes], get_driver: Callable[[], ActiveDriver | None]
) -> AsyncIterator[None]:
    """get_driver returns None while this process is a standby."""
    routes = _Routes(get_driver)
    application = web.Application(middlewares=[create_access_middleware(listener.getsockname()[0], get_secret)])
    application.on_response_prepare.append(_add_security_headers)
    application.add_routes(
        [
            *(web.get(path, routes.get_asset) for path in _ASSETS),
            web.get("/metrics", routes.get_metrics),
            web.get("/api/cluster", routes.get_cluster),
            web.get("/api/jobs/{job_id}", routes.get_job),
            web.get("/api/jobs/{job_id}/records", routes.get_job_records),
        ]
    )
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.SockSite(runner, listener).start()
        yield
    finally:
        await runner.cleanup()


class _Routes:
    def __init__(self, get_driver: Callable[[], ActiveDriver | None]) -> None:
        self._get_driver = get_driver
        directory = resources.files("partita.driver.web") / "static"
        self._assets = {path: (directory / name).read_bytes() for path, (name, _) in _ASSETS.items()}

    async def get_asset(self, request: web.Request) -> web.Response:
        return web.Response(body=self._assets[request.path], content_type=_ASSETS[request.path][1], charset="utf-8")

    async def get_metrics(self, request: web.Request) -> web.Response:
        driver = self._get_driver()
        if driver is None:
            body = format_metrics(None, [], [])
        else:
            scheduler = driver.scheduler
            body = format_metrics(driver.epoch.epoch, scheduler.list_job_statuses(), scheduler.list_worker_statuses())
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def get_cluster(self, request: web.Request) -> web.Response:
        driver = self._require_driver()
        jobs = [msgspec.structs.replace(job, stages=(), ledger=()) for job in driver.scheduler.list_job_statuses()]
        return _build_json_response(
            epoch=driver.epoch.epoch,
            storage_directory=driver.storage.directory,
            jobs=jobs,
            workers=driver.scheduler.list_worker_statuses(),
        )

    async def get_job(self, request: web.Request) -> web.Response:
        """status is null for a job that this driver does not hold."""
        driver, job_id = self._require_driver(), request.match_info["job_id"]
        timeline = [msgspec.structs.asdict(attempt) for attempt in driver.scheduler.get_timeline(job_id)]
        status = driver.scheduler.get_job_status(job_id)
        return _build_json_response(now=driver.get_time(), status=status, timeline=timeline)

    async def get_job_records(self, request: web.Request) -> web.Response:
        """What storage holds about a job. A page requests it once, so polling causes no storage traffic."""
        storage = self._require_driver().storage

        def read_records() -> web.Response:
            store = JobStore(storage, request.match_info["job_id"])
            spec, history = store.read_spec(), store.read_history()
            inputs = [
                {"description": source.description, "file_count": source.file_count}
                for source in store.read_plan_summary().sources
            ]
            if (status := read_status(store, history, JobStatus)) is not None or history.failure_message is not None:
                status = history.correct_status(status or JobStatus(spec.job_id, history.job_state))
            return _build_json_response(spec=spec, inputs=inputs, state=history.job_state, status=status)

        try:
            return await run_in_thread(read_records)
        except UsageError as error:
            raise web.HTTPNotFound(text=str(error)) from error
        except PartitaError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error

    def _require_driver(self) -> ActiveDriver:
        driver = self._get_driver()
        if driver is None:
            raise web.HTTPServiceUnavailable(text="This driver is a standby. `partita status` names the active one.")
        return driver


async def _add_security_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_SECURITY_HEADERS)


def _build_json_response(**fields: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(fields), content_type="application/json")
