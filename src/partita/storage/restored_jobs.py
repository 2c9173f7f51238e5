"""A job that is unfinished in a copy of a storage directory may have been cancelled or have failed in the original."""

from contextlib import suppress

from partita.model.errors import CorruptRecordError, FormatVersionError, JobNotFoundError, UsageError
from partita.model.job import JobHistory, JobSpec, OutputManifest
from partita.storage.cluster import compute_storage_digest, is_copied_since
from partita.storage.commit_directory import read_commit_directory
from partita.storage.interface import Storage, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import find_current_manifest
from partita.storage.output_path import open_mount


def read_storage_tag(storage: Storage) -> str:
    """Return the part of a recorded write that names its storage directory, or "". Raises OSError."""
    return f"storage-{digest}/" if (digest := compute_storage_digest(storage)) else ""


@translate_storage_errors()
def find_superseding_job_id(store: JobStore, spec: JobSpec, history: JobHistory) -> str | None:
    """For an overwrite that a copy has inherited: return the job whose Parquet output it must not replace.

    That job has committed after the copy was made, or has started after the overwrite.
    """
    # Local runs share no records.
    if not spec.overwrite or spec.settings.table is not None or read_commit_directory(store.storage) is not None:
        return None
    started_at = _get_start_time(spec, history)
    with open_mount(store.storage, spec.output_path) as (root, output_path):
        if not ((tag := read_storage_tag(root)) or spec.needs_migration):
            return None
        manifest = find_current_manifest(root, output_path)
        if manifest is None or manifest.job_id == spec.job_id or manifest.created_at < started_at:
            return None
        is_copied = is_copied_since(root, started_at)
        if (writer_started_at := _find_writer_start_time(root, manifest)) is not None:
            return manifest.job_id if is_copied and writer_started_at >= started_at else None
    # A snapshot rollback keeps the copy marker, and earlier releases have none.
    is_rolled_back = bool(tag) and manifest.writes.get(manifest.job_id, "").startswith(tag)
    return manifest.job_id if is_copied or is_rolled_back or spec.needs_migration else None


def _find_writer_start_time(storage: Storage, manifest: OutputManifest) -> float | None:
    """Return None unless the records hold the intent that staged the output."""
    with suppress(CorruptRecordError, FormatVersionError, JobNotFoundError, UsageError):
        writer = JobStore(storage, manifest.job_id)
        spec, history = writer.read_spec(), writer.read_history()
        if any(intent.commit_id == manifest.commit_id and intent.staging_directory for intent in history.intents):
            return _get_start_time(spec, history)
    return None


def _get_start_time(spec: JobSpec, history: JobHistory) -> float:
    return history.get_run_options(spec).decided_at or spec.submitted_at
