"""Executes the storage commands that add and remove state. No job depends on their success."""

import math
import shutil
from contextlib import suppress

from partita.model.state import CACHE_PREFIX
from partita.scheduler.commands import PublishRun, TrimState
from partita.storage.garbage_collection import DEFAULT_RETENTION_SECONDS
from partita.storage.interface import list_if_present
from partita.storage.job_store import JobStore
from partita.storage.layout import STATE_DIRECTORY
from partita.storage.state.removal import remove_superseded_runs
from partita.storage.state.runs import TABLE_MARKER_PREFIX, format_table_marker, publish_run
from partita.storage.state.selection import format_selection_name
from partita.storage.state.store import StateStore

_DEFAULT_STATE_SHARE = 0.1


def try_publish_run(store: JobStore, command: PublishRun) -> None:
    manifest, files = command.scan.build_run(command.selection, command.scanned, command.final)
    producer_name = format_selection_name(command.scanned.name, command.selection.generation)
    with suppress(OSError):
        size_bytes = sum(file.size_bytes for file in manifest.exchange_files)
        if manifest.covered_files and size_bytes <= _read_state_limit(store, command):
            marker_names = {format_table_marker(command.output_table_path)} if command.output_table_path else set()
            for run in command.selection.runs if command.scan.fingerprint.startswith(CACHE_PREFIX) else ():
                # A purge finds results only by these markers.
                names = list_if_present(store.storage, f"{STATE_DIRECTORY}/{run.name}")
                marker_names.update(name for name in names if name.startswith(TABLE_MARKER_PREFIX))
            publish_run(store, command.scan.fingerprint, producer_name, manifest, files, marker_names)


def try_trim_state(store: JobStore, command: TrimState) -> None:
    state = StateStore(store.storage)
    with suppress(OSError):
        for scan in command.scans:
            remove_superseded_runs(state, store.job_id, scan.fingerprint, scan.list_files())
    with suppress(OSError):
        ended_job_id = store.job_id if command.has_job_ended else ""
        state.evict_entries(command.now, DEFAULT_RETENTION_SECONDS, _read_state_limit(store, command), ended_job_id)


def _read_state_limit(store: JobStore, command: PublishRun | TrimState) -> float:
    """A file service counts only its connected data servers, so its size when the driver starts may be 0."""
    if command.max_state_bytes is not None:
        return command.max_state_bytes
    return shutil.disk_usage(store.storage.resolve_path("")).total * _DEFAULT_STATE_SHARE or math.inf
