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

from partita.model.job import JobSpec
from partita.storage.interface import Storage, is_present, list_if_present
from partita.storage.layout import UNREPORTED_PREFIX
from partita.storage.output_path import open_mount
from partita.storage.submission import get_user_name


class UnreportedJob(NamedTuple):
    path: str
    request_digest: str
    input_digest: str
    job_id: str


def add_unreported_job(storage: Storage, spec: JobSpec) -> None:
    with open_mount(storage, spec.output_path) as (root, output_path):
        path = next(
            path
            for path in _list_directory_paths(root, output_path, spec.user)
            if is_present(root, os.path.dirname(path))
        )
        root.create_directory(path)
        root.create_directory(f"{path}/{spec.request_digest}-{spec.input_digest}-{spec.job_id}")
        root.sync_directory(path)
        root.sync_directory(os.path.dirname(path))


def list_unreported_jobs(storage: Storage, output_path: str) -> list[UnreportedJob]:
    """Return those of this user."""
    with open_mount(storage, output_path) as location:
        return _list_entries(*location, get_user_name())


def remove_unreported_job(
    storage: Storage, output_path: str, job_id: str, *, is_committed: bool = False, user: str = ""
) -> None:
    """A committed job also settles the identical ones that it has replaced, whose preconditions no longer hold."""
    user = user or get_user_name()
    with open_mount(storage, output_path) as (root, relative_path):
        jobs = _list_entries(root, relative_path, user)
        digests = {(job.request_digest, job.input_digest) for job in jobs if job.job_id == job_id and is_committed}
        for job in sorted(jobs, key=lambda job: job.job_id == job_id):
            if job.job_id == job_id or (job.request_digest, job.input_digest) in digests:
                _remove_directory(root, job.path)
        for path in _list_directory_paths(root, relative_path, user):  # An earlier fsync may have failed.
            with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                root.sync_directory(path)
                _remove_directory(root, path)


def _list_entries(root: Storage, output_path: str, user: str) -> list[UnreportedJob]:
    jobs = []
    for path in _list_directory_paths(root, output_path, user):
        with suppress(NotADirectoryError, PermissionError):
            root.revalidate(path)
            jobs += [UnreportedJob(f"{path}/{name}", *name.split("-", 2)) for name in list_if_present(root, path)]
    return sorted(jobs)


def _remove_directory(storage: Storage, path: str) -> None:
    try:
        storage.remove_directory(path)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTEMPTY):
            raise


def _list_directory_paths(root: Storage, output_path: str, user: str) -> list[str]:
    """The directory is in the nearest ancestor that existed at submission. All paths are relative to root."""
    real_path = os.path.normpath(root.resolve_path(output_path))
    name = UNREPORTED_PREFIX + xxhash.xxh3_64_hexdigest(os.fsencode(f"{user}:{real_path}"))
    return [os.path.relpath(ancestor / name, root.resolve_path("")) for ancestor in PurePath(real_path).parents]
