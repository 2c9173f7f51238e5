"""Keeps the members of a shared cluster, whose tasks run as another user, from exposing data by accident."""

import os
from contextlib import suppress
from functools import partial

from partita.files.posix.file_systems import is_on_network_mount
from partita.files.posix.read_access import ReadAccess
from partita.files.posix.real_paths import resolve_real_path
from partita.model.errors import InputFileError, PlanningError
from partita.model.paths import is_object_url
from partita.model.plan import Credentials, PlannedJob
from partita.storage import layout
from partita.storage.commit_directory import read_commit_directory
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage

_MAX_REMOTE_FILE_COUNT = 128
_MAX_LOCAL_FILE_COUNT = 50_000
_SAMPLE_FILE_COUNT = 8


def read_output_umask(storage: PosixStorage, output_path: str) -> int:
    """Returns the group and other bits of this process's umask, or 0 for a temporary result of the Python API."""
    if output_path.startswith(storage.resolve_path(layout.RESULT_PREFIX)):
        return 0
    with open("/proc/self/status", "rb") as status:  # os.umask would change it for other threads.
        return next(int(line.split()[1], 8) for line in status if line.startswith(b"Umask:")) & 0o077


def get_credentials() -> Credentials:
    return Credentials(os.geteuid(), (os.getegid(), *os.getgroups()))


@translate_storage_errors()
def check_permissions(storage: PosixStorage, planned_job: PlannedJob) -> Credentials | None:
    """Raises PlanningError if this user may not read an input file. Returns the user if the tasks must check the rest.

    One machine checks about a thousand files a second on a network mount, so only a sample is checked here, provided
    that modes and POSIX ACLs, which are all that a task can evaluate, explain its result.
    """
    if read_commit_directory(storage) is not None:  # A local cluster runs as this user.
        return None
    listings = zip(planned_job.plan.sources, planned_job.listings, strict=True)
    paths = [file.path for source, listing in listings if not source.is_replaced_table for file in listing]
    paths = [path for path in paths if not is_object_url(path)]  # Each node has its own credentials.
    user = get_credentials()
    if paths and len(paths) > (_MAX_REMOTE_FILE_COUNT if is_on_network_mount(paths[0]) else _MAX_LOCAL_FILE_COUNT):
        if user.user_id == 0:  # Even if the file service restricts root, root can become the workers' user.
            return None
        access = ReadAccess(user)
        sample = paths[:: len(paths) // _SAMPLE_FILE_COUNT]
        if all(storage.run_parallel(partial(_is_readable_by_mode, access), sample, min_items_per_thread=1)):
            return user
    storage.run_parallel(_check_readable, paths, is_latency_bound=True)
    return None


def _is_readable_by_mode(access: ReadAccess, path: str) -> bool:
    with suppress(InputFileError, PermissionError, FileNotFoundError), open(path, "rb", buffering=0) as file:
        access.check_readable(resolve_real_path(path), os.fstat(file.fileno()))
        return True
    return False


def _check_readable(path: str) -> None:
    """The kernel decides, so ACLs, symbolic links and parent directories count."""
    if os.access(path, os.R_OK, effective_ids=True):
        return
    try:  # os.access also returns False for an I/O error.
        os.close(os.open(path, os.O_RDONLY))
    except (PermissionError, FileNotFoundError) as error:
        raise PlanningError(f"cannot read input file {path}: {error.strerror}") from error
