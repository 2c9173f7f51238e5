"""Starts the migration of a job in a child process, because the driver imports no DuckDB."""

import os
import subprocess
import sys
from contextlib import suppress

from partita.model.errors import MigrationError, StorageUnavailableError
from partita.model.plan import Plan
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage


def read_or_migrate_plan(store: JobStore) -> Plan:
    with suppress(MigrationError):
        return store.read_plan()
    assert isinstance(store.storage, PosixStorage)
    command = [sys.executable, "-m", "partita.planner.migration", store.storage.directory, store.job_id]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        return store.read_plan()
    if result.returncode == os.EX_TEMPFAIL:
        raise StorageUnavailableError(result.stderr.strip())
    raise MigrationError(
        f"an earlier release submitted this job, and it cannot be planned again: {result.stderr.strip()}"
    )
