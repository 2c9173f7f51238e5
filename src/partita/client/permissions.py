"""Keeps the members of a shared cluster, whose tasks run as another user, from exposing data by accident."""

import os

from partita.model.errors import PlanningError
from partita.model.plan import PlannedJob
from partita.storage import layout
from partita.storage.commit_directory import read_commit_directory
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage


def read_output_umask(storage: PosixStorage, output_path: str) -> int:
    """Returns the group and other bits of this process's umask, or 0 for a temporary result of the Python API."""
    if output_path.startswith(storage.resolve_path(layout.RESULT_PREFIX)):
        return 0
    with open("/proc/self/status", "rb") as status:  # os.umask would change it for other threads.
        return next(int(line.split()[1], 8) for line in status if line.startswith(b"Umask:")) & 0o077


@translate_storage_errors()
def check_permissions(storage: PosixStorage, planned_job: PlannedJob) -> None:
    """Raises PlanningError unless this user may read every input file."""
    if read_commit_directory(storage) is not None:  # A local cluster runs as this user.
        return
    paths = dict.fromkeys(file.path for listing in planned_job.listings for file in listing if file.planned_version)
    storage.run_parallel(_check_readable, list(paths))


def _check_readable(path: str) -> None:
    """The kernel decides, so ACLs, symbolic links and parent directories count."""
    if os.access(path, os.R_OK, effective_ids=True):
        return
    try:  # os.access also returns False for an I/O error.
        os.close(os.open(path, os.O_RDONLY))
    except (PermissionError, FileNotFoundError) as error:
        raise PlanningError(f"cannot read input file {path}: {error.strerror}") from error
