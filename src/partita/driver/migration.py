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
_MIN_TIMEOUT_SECONDS = 600.0
"""The planner reports no progress, so a shorter stall timeout could end one that lists many files."""
_MAX_TIMEOUT_SECONDS = 86_400.0


def read_or_migrate_plan(store: JobStore) -> Plan:
    with suppress(MigrationError):
        return store.read_plan()
    assert isinstance(store.storage, PosixStorage)
    command = build_module_command("partita.planner.migration", [store.storage.directory, store.job_id])
    if store.storage.identity is not None:
        command.append(store.storage.identity.format_text())
    spec = store.read_history().apply_run_settings(store.read_spec())
    timeout_seconds = min(max(spec.stall_timeout_seconds, _MIN_TIMEOUT_SECONDS), _MAX_TIMEOUT_SECONDS)
    for _ in range(_MAX_ATTEMPT_COUNT):  # A service manager that stops the driver signals its children too.
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            raise MigrationError(
                f"an earlier release submitted this job, and planning it again has not ended in {timeout_seconds:g} s"
            ) from None
        if result.returncode >= 0:
            break
    if result.returncode == 0:
        return store.read_plan()
    if result.returncode == os.EX_TEMPFAIL:
        raise StorageUnavailableError(result.stderr.strip())
    cause = result.stderr.strip() if result.returncode > 0 else f"signal {-result.returncode} ended the planner"
    raise MigrationError(f"an earlier release submitted this job, and it cannot be planned again: {cause}")
