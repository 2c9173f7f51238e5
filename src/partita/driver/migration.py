"""Starts the migration of a job in a child process, because the driver imports no DuckDB."""

import os
import subprocess
from contextlib import suppress

from partita.control.spawn import build_module_command
from partita.model.errors import MigrationError, StorageUnavailableError
from partita.model.plan import Plan
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage

_MAX_ATTEMPT_COUNT = 3


def read_or_migrate_plan(store: JobStore) -> Plan:
    with suppress(MigrationError):
        return store.read_plan()
    assert isinstance(store.storage, PosixStorage)
    command = build_module_command("partita.planner.migration", [store.storage.directory, store.job_id])
    for _ in range(_MAX_ATTEMPT_COUNT):  # A service manager that stops the driver signals its children too.
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode >= 0:
            break
    if result.returncode == 0:
        return store.read_plan()
    if result.returncode == os.EX_TEMPFAIL:
        raise StorageUnavailableError(result.stderr.strip())
    cause = result.stderr.strip() if result.returncode > 0 else f"signal {-result.returncode} ended the planner"
    raise MigrationError(f"an earlier release submitted this job, and it cannot be planned again: {cause}")
