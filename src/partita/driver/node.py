"""A driver process, which alternates between standing by and serving an epoch."""

import asyncio
import contextlib
import logging
import os
import socket
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy.ma  # noqa: F401  np.unique imports it on first use, which would delay the first job.
from msgspec.structs import replace

from partita.control.descriptors import get_accept_batch_size
from partita.control.messages import DriverStatus
from partita.control.process import (
    generate_node_id,
    handle_parent_exit,
    handle_stop_signals,
    read_engine_version,
    retry_storage_call,
    run_in_thread,
    run_until_first_exits,
)
from partita.driver.active_driver import ActiveDriver
from partita.driver.coordinator import Coordinator
from partita.driver.election import Election
from partita.driver.job_crashes import remove_dispatch_markers
from partita.driver.quota_monitor import monitor_quota
from partita.driver.selector import WorkerThrottlingSelector
from partita.driver.server import ControlServer
from partita.files.posix.file_systems import is_network_mounted, is_on_network_mount
from partita.model.errors import StorageUnavailableError
from partita.scheduler.config import apply_change_seconds, build_config
from partita.storage.blocked_writes import limit_blocked_writes
from partita.storage.cluster import find_latest_epoch_number
from partita.storage.moosefs import check_durability, measure_change_seconds
from partita.storage.mount import check_group_membership, initialize_storage, measure_lookup_seconds, probe_mount
from partita.storage.mount_points import record_mount_point
from partita.storage.posix import PosixStorage
from partita.storage.quotas import has_byte_quota
from partita.storage.reserve import NO_SPACE_ERRNOS

_READ_BUFFER_BYTES = 128 << 10
"""With the default of 64 KiB, each manifest of an 8,000-bucket exchange makes asyncio pause and resume the socket."""
_SHUTDOWN_SECONDS = 10.0
"""How long a stopping driver lets storage commands, such as the cleanup of a finished job, complete."""

_MIN_BUNDLED_TASK_COUNT = 16
_logger = logging.getLogger(__name__)


class DriverNode:
    def __init__(
        self, storage: PosixStorage, listener: socket.socket, advertised_host: str, max_state_bytes: int | None = None
    ) -> None:
        self.coordinator: Coordinator | None = None
        """None while this process is a standby."""
        self.selector = WorkerThrottlingSelector()
        self._get_web_url: Callable[[], str | None] = lambda: None
        self._web_server: contextlib.AbstractAsyncContextManager[None] = contextlib.nullcontext()
        self._storage = storage
        self._listener = listener
        self._max_state_bytes = max_state_bytes
        self._engine_version = read_engine_version()
        self._election = Election(storage, generate_node_id(), advertised_host, listener.getsockname()[1])
        self._server: ControlServer | None = None

    def enable_web(self, listener: socket.socket, host: str) -> None:
        from partita.driver.web.access import derive_token
        from partita.driver.web.server import serve_web  # Takes 0.3 s, which a local run does not pay.

        url = f"http://{f'[{host}]' if ':' in host else host}:{listener.getsockname()[1]}/"
        self._get_web_url = lambda: f"{url}?token={derive_token(self._election.secret)}"
        self._web_server = serve_web(listener, lambda: self._election.secret, lambda: self.coordinator)

    async def run(self, exits_with_parent: bool) -> None:
        stop_requested = asyncio.Event()
        handle_stop_signals(stop_requested.set)
        if exits_with_parent:
            handle_parent_exit(stop_requested.set)
        server = await asyncio.start_server(
            self._serve_connection, sock=self._listener, backlog=get_accept_batch_size(), limit=_READ_BUFFER_BYTES
        )
        self._listener.listen(socket.SOMAXCONN)
        with contextlib.closing(server):
            async with self._web_server:
                await run_until_first_exits(
                    self._serve_epochs(), monitor_quota(self._storage), self._wait_until_stopped(stop_requested)
                )
        _logger.info("driver stopped")

    async def _wait_until_stopped(self, stop_requested: asyncio.Event) -> None:
        await stop_requested.wait()
        if self.coordinator is not None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SHUTDOWN_SECONDS):
                    await self.coordinator.driver.wait_for_storage_commands()
                    await run_in_thread(remove_dispatch_markers, self._storage)

    async def _serve_epochs(self) -> None:
        # While a failed mount is replaced, a retry would create the directory on the disk below the mount point.
        is_mounted = await run_in_thread(is_network_mounted, self._storage.directory)
        await retry_storage_call(initialize_storage, self._storage.directory, is_mounted, self._storage.identity)
        await retry_storage_call(check_group_membership, self._storage)
        await retry_storage_call(_probe_unless_full, self._storage)
        await retry_storage_call(check_durability, self._storage)
        await run_in_thread(record_mount_point, self._storage.directory)
        lookup_seconds = await retry_storage_call(measure_lookup_seconds, self._storage)
        config = build_config(lookup_seconds, await retry_storage_call(is_on_network_mount, self._storage.directory))
        change_seconds = await retry_storage_call(measure_change_seconds, self._storage)
        config = apply_change_seconds(replace(config, max_state_bytes=self._max_state_bytes), change_seconds)
        if change_seconds is not None and await run_in_thread(has_byte_quota, Path(self._storage.directory)) is False:
            config = replace(config, min_bundled_task_count=_MIN_BUNDLED_TASK_COUNT)
        if config.changes_per_second:
            _logger.info(
                "the metadata server syncs its changes", extra={"changes_per_second": config.changes_per_second}
            )
        while True:
            epoch = await self._election.wait_until_active()
            _logger.info(
                "became the active driver", extra={"epoch": epoch.epoch, "host": epoch.host, "port": epoch.port}
            )
            driver = ActiveDriver(self._storage, epoch, config, self.selector)
            coordinator = Coordinator(driver, config, self._engine_version)
            server = ControlServer(
                coordinator,
                self._election.secret,
                self._engine_version,
                partial(self._get_status, driver),
                self.selector,
            )
            self.coordinator, self._server = coordinator, server
            try:
                await run_until_first_exits(coordinator.run(), self._election.wait_until_replaced(epoch))
            finally:
                self.coordinator, self._server = None, None
                server.close()
            _logger.warning("replaced by another driver", extra={"epoch": epoch.epoch})

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self._server is None:
            writer.transport.abort()
            return
        # Python 3.11 logs an error for each connection handler that the event loop's shutdown cancels.
        with contextlib.suppress(asyncio.CancelledError):
            await self._server.serve_connection(reader, writer)

    def _get_status(self, driver: ActiveDriver) -> DriverStatus:
        return DriverStatus(
            driver.epoch.epoch,
            driver.epoch.driver_id,
            os.getpid(),
            self._election.get_seconds_without_storage(),
            self._get_web_url(),
            driver.write_probe.get_problem(),
        )


@limit_blocked_writes()
def _probe_unless_full(storage: PosixStorage) -> None:
    """Only a driver can end the jobs that fill the file system, and an earlier driver has probed it."""
    try:
        probe_mount(storage)
    except StorageUnavailableError as error:
        is_full = isinstance(error.__cause__, OSError) and error.__cause__.errno in NO_SPACE_ERRNOS
        if not (is_full and find_latest_epoch_number(storage)):
            raise
