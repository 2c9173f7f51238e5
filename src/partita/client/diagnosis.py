"""The checks of `partita doctor`. Each returns a description or raises the reason for its failure."""

import os
import platform
import shutil
import stat
import tempfile
import time
from collections.abc import Callable
from importlib.metadata import version

from partita.client.discovery import open_storage
from partita.control.client import DriverClient
from partita.files.posix import acl
from partita.model.errors import PartitaError, UsageError
from partita.model.record import Record
from partita.model.status import count_resource_units
from partita.model.units import format_size
from partita.model.version import __version__
from partita.storage import layout
from partita.storage.cluster import load_secret
from partita.storage.file_modes import StorageWriters
from partita.storage.moosefs import check_durability
from partita.storage.mount import check_group_membership, probe_mount
from partita.storage.posix import PosixStorage
from partita.worker.resources import choose_slots

_MIN_FREE_BYTES = 1_000_000_000


class Check(Record, frozen=True):
    name: str
    is_passed: bool
    detail: str


def run_checks(storage_directory: str | None) -> list[Check]:
    checks = [
        _run_check("versions", _describe_versions),
        _run_check("resources", _describe_resources),
        _run_check("spill space", lambda: _check_free_space(tempfile.gettempdir())),
    ]
    if storage_directory is None:
        return checks
    checks.append(_run_check("storage", lambda: open_storage(storage_directory).directory))
    if checks[-1].is_passed:
        storage = PosixStorage(storage_directory)
        checks += [
            _run_check("mount", lambda: _check_mount(storage)),
            _run_check("storage space", lambda: _check_free_space(storage.directory)),
            _run_check("secret", lambda: _check_secret(storage)),
            _run_check("driver", lambda: _check_driver(storage)),
        ]
        if checks[-1].is_passed:
            checks.append(_run_check("workers", lambda: _check_workers(storage)))
            checks.append(_run_check("jobs", lambda: _check_jobs(storage)))
    return checks


def _run_check(name: str, check: Callable[[], str]) -> Check:
    try:
        return Check(name, True, check())
    except (PartitaError, OSError) as error:
        return Check(name, False, str(error))


def _describe_versions() -> str:
    libraries = f"DuckDB {version('duckdb')}, PyArrow {version('pyarrow')}"
    return f"Partita {__version__}, {libraries}, Python {platform.python_version()}"


def _describe_resources() -> str:
    slot_count, task_memory_bytes = choose_slots(None, None)
    return f"a worker here would have {slot_count} slots of {format_size(task_memory_bytes)}"


def _check_free_space(directory: str) -> str:
    free_bytes = shutil.disk_usage(directory).free
    if free_bytes < _MIN_FREE_BYTES:
        raise UsageError(f"only {format_size(free_bytes)} free in {directory}. Free some space.")
    return f"{format_size(free_bytes)} free in {directory}"


def _check_mount(storage: PosixStorage) -> str:
    check_group_membership(storage)
    started_at = time.monotonic()
    probe_mount(storage)
    probe_seconds = time.monotonic() - started_at
    check_durability(storage)
    return f"link and directory rename are exclusive (probe: {probe_seconds * 1000:.0f} ms)"


def _check_secret(storage: PosixStorage) -> str:
    path = storage.resolve_path(layout.SECRET_PATH)
    mode = stat.S_IMODE(os.stat(path).st_mode)
    if mode & stat.S_IRWXO:
        raise UsageError(f"{path} has mode {mode:o}, so any user can control the cluster. Run chmod o= on it.")
    if os.stat(storage.directory).st_mode & stat.S_IWOTH:
        raise UsageError(f"any user may write to {storage.directory}, and so control the cluster. Run chmod o-w on it.")
    if not os.access(path, os.R_OK):
        raise UsageError(f"cannot read {path}. Ask to join the group of the storage directory.")
    load_secret(storage)
    if readers := _list_other_readers(path, StorageWriters.read_from_directory(storage.directory)):
        raise UsageError(
            f"{', '.join(readers)} can read {path}, and so control the cluster, but may not write to the storage "
            "directory. Remove that permission with chmod or setfacl."
        )
    return f"mode {mode:o}"


def _list_other_readers(path: str, writers: StorageWriters) -> list[str]:
    """Returns the users and groups that may read path and are not among writers."""
    status = os.stat(path)
    if not status.st_mode & stat.S_IRGRP:  # With an ACL, this is its mask.
        return []
    permitted: set[tuple[int, int | None]] = {(entry.tag, entry.qualifier) for entry in writers.named_entries}
    permitted |= {(acl.ACL_USER, writers.owner[0]), (acl.ACL_GROUP, writers.shared_group_id)}
    entries = acl.read_acl(path) or [acl.AclEntry(acl.ACL_OWNING_GROUP, os.R_OK)]
    readers = {
        (acl.ACL_GROUP, status.st_gid) if entry.tag == acl.ACL_OWNING_GROUP else (entry.tag, entry.qualifier)
        for entry in entries
        if entry.permissions & os.R_OK and entry.tag in (acl.ACL_USER, acl.ACL_OWNING_GROUP, acl.ACL_GROUP)
    }
    return [f"{'user' if tag == acl.ACL_USER else 'group'} {number}" for tag, number in sorted(readers - permitted)]


def _check_driver(storage: PosixStorage) -> str:
    started_at = time.monotonic()
    with DriverClient(storage) as client:
        driver = client.get_cluster_status().driver
    return f"epoch {driver.epoch}, same Partita version, answered in {(time.monotonic() - started_at) * 1000:.0f} ms"


def _check_workers(storage: PosixStorage) -> str:
    with DriverClient(storage) as client:
        workers = client.get_cluster_status().workers
    if not workers:
        raise UsageError("no worker is connected. Start one with `partita worker`, and check its log for a refusal.")
    if problems := [f"{each.worker_id} is {each.state}: {each.reason}" for each in workers if each.state != "active"]:
        raise UsageError(f"{len(problems)} of {len(workers)} workers take no tasks; {problems[0]}")
    resources = "".join(f", {name}={count}" for name, (_, count) in count_resource_units(workers).items())
    return f"{len(workers)} active, {sum(worker.slot_count for worker in workers)} slots{resources}"


def _check_jobs(storage: PosixStorage) -> str:
    with DriverClient(storage) as client:
        jobs = [job for job in client.get_cluster_status().jobs if job.state == "stalled"]
    if jobs:
        raise UsageError(f"{len(jobs)} stalled; job {jobs[0].job_id}: {jobs[0].stall_reason}")
    return "none is stalled"
