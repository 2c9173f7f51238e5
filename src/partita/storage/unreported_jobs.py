"""Keeps the generated id of a job until its outcome is reported, so that a retry can look that id up in the output.

An entry says nothing about the outcome. It is an empty directory beside the output, which no reader notices and which
local runs and every cluster find.
"""

import errno
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import PurePath
from typing import NamedTuple

import xxhash

from partita.model.errors import StorageUnavailableError
from partita.model.job import JobSpec
from partita.storage.interface import Storage, is_present, list_if_present
from partita.storage.layout import UNREPORTED_PREFIX
from partita.storage.output_path import open_mount
from partita.storage.submission import get_user_name

_PROBE_PREFIX = "probe-"
_MAX_PROBE_COUNT = 3


class UnreportedJob(NamedTuple):
    request_digest: str
    input_digest: str
    is_awaited: bool
    """The submitter cannot succeed before it learns the outcome, so the entry proves that it has not succeeded."""
    job_id: str

    def format_name(self) -> str:
        return f"{self.request_digest}-{self.input_digest}-{self.is_awaited:d}-{self.job_id}"


def add_unreported_job(storage: Storage, spec: JobSpec) -> None:
    with open_mount(storage, spec.output_path) as (root, output_path):
        path = _find_nearest_directory(root, _list_directory_paths(root, output_path, spec.user))
        root.create_directory(path)
        root.create_directory(f"{path}/{_build_entry(spec, is_awaited=True).format_name()}")
        root.sync_directory(path)
        root.sync_directory(os.path.dirname(path))


def set_job_awaited(storage: Storage, spec: JobSpec, is_awaited: bool) -> None:
    """Does nothing if the job has no entry."""
    with open_mount(storage, spec.output_path) as (root, output_path):
        for path in _list_directory_paths(root, output_path, spec.user):
            _rename_entry(root, path, _build_entry(spec, is_awaited), is_awaited)


def list_unreported_jobs(storage: Storage, output_path: str) -> list[UnreportedJob]:
    """Return the entries of this user as the file service has them. A cached listing would lose or double a write."""
    jobs: list[UnreportedJob] = []
    with open_mount(storage, output_path) as (root, relative_path):
        paths = _list_directory_paths(root, relative_path, get_user_name())
        for path in paths:
            with suppress(NotADirectoryError, PermissionError):
                root.revalidate(path)
                # A cached failed lookup can hide the directory, but cannot hide it from mkdir.
                if is_present(root, path) or (
                    path == _find_nearest_directory(root, paths) and root.is_writable(os.path.dirname(path))
                ):
                    jobs += _parse_entries(_list_current_names(root, path))
    return sorted(jobs)


def remove_unreported_job(
    storage: Storage, output_path: str, job_id: str, *, is_committed: bool = False, spec: JobSpec | None = None
) -> None:
    """spec is required unless this process has added or listed the entry, because a cached listing may lack it."""
    with open_mount(storage, output_path) as (root, relative_path):
        _remove_entries(root, _select_entries(root, relative_path, job_id, is_committed, spec))


def prepare_commit_report(
    storage: Storage, output_path: str, job_id: str, spec: JobSpec | None = None
) -> Callable[[], None]:
    """Clear is_awaited, and return the function that removes the entry. Call that as the last step before success.

    It raises no error, because a command that failed after the removal would be retried as a new write. An entry that
    it leaves makes an identical request ambiguous, so that is refused.
    """
    entries: dict[str, list[UnreportedJob]] = {}
    with open_mount(storage, output_path) as (root, relative_path):
        for path, jobs in _select_entries(root, relative_path, job_id, True, spec).items():
            for job in jobs:
                _rename_entry(root, path, job, is_awaited=False)
            entries[os.path.normpath(root.resolve_path(path))] = sorted({j._replace(is_awaited=False) for j in jobs})

    def remove_entries() -> None:
        with suppress(OSError):
            _remove_entries(storage, entries)

    return remove_entries


def _select_entries(
    root: Storage, output_path: str, job_id: str, is_committed: bool, spec: JobSpec | None
) -> dict[str, list[UnreportedJob]]:
    """By directory. Until a committed job is reported, it has replaced the identical ones, which cannot commit."""
    entries: dict[str, list[UnreportedJob]] = {}
    for path in _list_directory_paths(root, output_path, spec.user if spec else get_user_name()):
        with suppress(NotADirectoryError, PermissionError):
            root.revalidate(path)
            if is_present(root, path):
                entries[path] = _parse_entries(list_if_present(root, path))
    own_jobs = {job for jobs in entries.values() for job in jobs if job.job_id == job_id}
    digests = {(job.request_digest, job.input_digest) for job in own_jobs if is_committed}
    own_jobs |= {_build_entry(spec, is_awaited) for is_awaited in (False, True) if spec}
    return {  # The job's own entry comes last, because a repeated call finds the others through it.
        path: sorted({job for job in jobs if (job.request_digest, job.input_digest) in digests} - own_jobs)
        + sorted(own_jobs)
        for path, jobs in entries.items()
    }


def _remove_entries(storage: Storage, entries: dict[str, list[UnreportedJob]]) -> None:
    for path, jobs in entries.items():
        for job in jobs:
            _remove_directory(storage, f"{path}/{job.format_name()}")
        with suppress(FileNotFoundError, PermissionError):  # An earlier fsync may have failed.
            storage.sync_directory(path)
            _remove_directory(storage, path)


def _rename_entry(root: Storage, path: str, job: UnreportedJob, is_awaited: bool) -> None:
    old_name, new_name = (job._replace(is_awaited=value).format_name() for value in (not is_awaited, is_awaited))
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        with suppress(FileNotFoundError):  # An earlier fsync may have failed.
            root.rename(f"{path}/{old_name}", f"{path}/{new_name}")
        root.sync_directory(path)


def _build_entry(spec: JobSpec, is_awaited: bool) -> UnreportedJob:
    return UnreportedJob(spec.request_digest, spec.input_digest, is_awaited, spec.job_id)


def _parse_entries(names: list[str]) -> list[UnreportedJob]:
    rows = (name.split("-", 3) for name in names if not name.startswith(_PROBE_PREFIX))
    return [UnreportedJob(request, inputs, is_awaited == "1", job_id) for request, inputs, is_awaited, job_id in rows]


def _list_current_names(root: Storage, path: str) -> list[str]:
    """A listing that contains a new probe entry was made after the probe's creation."""
    for _ in range(_MAX_PROBE_COUNT):
        probe_name = _PROBE_PREFIX + root.generate_token()
        with suppress(FileNotFoundError):  # Another client has removed the empty directory.
            root.create_directory(path)
            root.create_directory(f"{path}/{probe_name}")
            names = root.list_directory(path)
            for name in sorted({probe_name, *(name for name in names if name.startswith(_PROBE_PREFIX))}):
                _remove_directory(root, f"{path}/{name}")
            _remove_directory(root, path)
            if probe_name in names:
                return names
    raise StorageUnavailableError(
        f"the mount returns an outdated listing of {os.path.normpath(root.resolve_path(path))}, so it is unknown "
        "whether this write is a retry. Repeat the command, or name the write with --job-id."
    )


def _remove_directory(storage: Storage, path: str) -> None:
    try:
        storage.remove_directory(path)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTEMPTY):
            raise


def _find_nearest_directory(root: Storage, paths: list[str]) -> str:
    return next(path for path in paths if is_present(root, os.path.dirname(path)))


def _list_directory_paths(root: Storage, output_path: str, user: str) -> list[str]:
    """The directory is in the nearest ancestor that existed at submission. All paths are relative to root."""
    real_path = os.path.normpath(root.resolve_path(output_path))
    name = UNREPORTED_PREFIX + xxhash.xxh3_64_hexdigest(os.fsencode(f"{user}:{real_path}"))
    return [os.path.relpath(ancestor / name, root.resolve_path("")) for ancestor in PurePath(real_path).parents]
