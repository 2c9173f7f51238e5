"""Keeps the generated id of a job until its outcome is reported, so that a retry can look that id up in the output.

An entry says nothing about the outcome. It is an empty directory beside the output, which no reader notices and which
local runs and every cluster find.
"""

import errno
import os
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
    old_name, new_name = (_build_entry(spec, value).format_name() for value in (not is_awaited, is_awaited))
    with open_mount(storage, spec.output_path) as (root, output_path):
        for path in _list_directory_paths(root, output_path, spec.user):
            with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                root.rename(f"{path}/{old_name}", f"{path}/{new_name}")
                root.sync_directory(path)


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
    """A committed job also removes the identical ones that it has replaced, whose preconditions no longer hold.

    spec is required unless this process has added or listed the entry, because a cached listing may lack it.
    """
    with open_mount(storage, output_path) as (root, relative_path):
        entries: dict[str, list[UnreportedJob]] = {}
        for path in _list_directory_paths(root, relative_path, spec.user if spec else get_user_name()):
            with suppress(NotADirectoryError, PermissionError):
                root.revalidate(path)
                if is_present(root, path):
                    own_jobs = [_build_entry(spec, is_awaited) for is_awaited in (False, True)] if spec else []
                    entries[path] = sorted({*_parse_entries(list_if_present(root, path)), *own_jobs})
        jobs = [(path, job) for path, jobs in entries.items() for job in jobs]
        digests = {(job.request_digest, job.input_digest) for _, job in jobs if job.job_id == job_id and is_committed}
        for path, job in sorted(jobs, key=lambda item: item[1].job_id == job_id):
            if job.job_id == job_id or (job.request_digest, job.input_digest) in digests:
                _remove_directory(root, f"{path}/{job.format_name()}")
        for path in entries:  # An earlier fsync may have failed.
            with suppress(FileNotFoundError, PermissionError):
                root.sync_directory(path)
                _remove_directory(root, path)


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
