"""Checks that a path given by the user is the storage directory of a cluster."""

import shlex
import time
from contextlib import suppress
from typing import NamedTuple

from partita.control.client import DriverClient
from partita.control.errors import DriverUnavailableError, VersionMismatchError
from partita.control.threads import start_daemon_call
from partita.model.errors import StorageUnavailableError, UsageError
from partita.storage import layout
from partita.storage.cluster import read_latest_epoch
from partita.storage.interface import is_present, translate_storage_errors
from partita.storage.mount_points import check_mounted, record_mount_point
from partita.storage.posix import PosixStorage

_FIRST_DRIVER_TIMEOUT_SECONDS = 5.0
_VERSION_TIMEOUT_SECONDS = 30.0
"""The read of a lost epoch record can block for minutes, and no client then reaches the driver."""


class ClusterConnection(NamedTuple):
    storage: PosixStorage
    driver: DriverClient


@translate_storage_errors()
def open_storage(directory: str) -> PosixStorage:
    storage = PosixStorage(directory)
    try:
        if is_present(storage, layout.JOBS_DIRECTORY):
            record_mount_point(storage.directory)
            return storage
    except NotADirectoryError:
        pass
    except PermissionError as error:
        raise UsageError(
            f"cannot read the storage directory {storage.directory}: permission denied. Ask to join its group."
        ) from error
    check_mounted(storage.directory)
    raise _build_no_cluster_error(storage)


def wait_for_cluster(directory: str) -> PosixStorage:
    storage, driver = connect_to_cluster(directory)
    driver.close()
    return storage


def connect_to_cluster(directory: str) -> ClusterConnection:
    """Accepts a directory whose driver is down, or whose first driver is starting. Refuses another version."""
    deadline = time.monotonic() + _FIRST_DRIVER_TIMEOUT_SECONDS
    while True:
        try:
            storage = open_storage(directory)
            if read_latest_epoch(storage) is None:
                raise _build_no_cluster_error(storage)
            break
        except (UsageError, StorageUnavailableError):
            if time.monotonic() >= deadline:
                raise
        time.sleep(0.05)
    _connect_unless_down(driver := DriverClient(storage))
    return ClusterConnection(storage, driver)


def check_driver_version(storage: PosixStorage) -> None:
    """Raises UsageError if a driver of another version runs, which may be unable to read this version's records."""
    with DriverClient(storage) as driver, suppress(StorageUnavailableError, TimeoutError):
        start_daemon_call(_connect_unless_down, driver).result(_VERSION_TIMEOUT_SECONDS)


def _connect_unless_down(driver: DriverClient) -> None:
    try:
        with suppress(DriverUnavailableError):
            driver.get_cluster_status()
    except VersionMismatchError as error:
        raise UsageError(str(error)) from error


def _build_no_cluster_error(storage: PosixStorage) -> UsageError:
    return UsageError(
        f"no cluster uses {storage.directory} as its storage directory. Check the path and its mount, "
        f"or start one: partita cluster start --storage {shlex.quote(storage.directory)}"
    )
