"""A job that is unfinished in a copy of a storage directory may have been cancelled or have failed in the original."""

from contextlib import suppress

from partita.model.errors import CorruptRecordError, FormatVersionError, JobNotFoundError, UsageError
from partita.model.job import JobHistory, JobSpec
from partita.storage.cluster import is_copied_since
from partita.storage.commit_directory import read_commit_directory
from partita.storage.interface import translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import find_current_manifest, parse_writes
from partita.storage.output_path import open_mount


@translate_storage_errors()
def find_superseding_job_id(store: JobStore, spec: JobSpec, history: JobHistory) -> str | None:
    """Return the job that wrote the Parquet output, if it started after an overwrite that the copy has inherited."""
    if not spec.overwrite or spec.settings.table is not None:
        return None
    started_at = _get_start_time(spec, history)
    is_copied = is_copied_since(store.storage, started_at)
    # Earlier releases have no copy marker, so only a writer without records shows a copy. Local runs share no records.
    if not (is_copied or spec.needs_migration) or read_commit_directory(store.storage) is not None:
        return None
    with open_mount(store.storage, spec.output_path) as location:
        manifest = find_current_manifest(*location)
    if manifest is None or manifest.job_id == spec.job_id or manifest.created_at < started_at:
        return None
    with suppress(CorruptRecordError, FormatVersionError, JobNotFoundError, UsageError):
        writer = JobStore(store.storage, manifest.job_id)
        writer_spec = writer.read_spec()
        is_same_write = writer_spec.request_digest == parse_writes(manifest)[manifest.job_id].request_digest
        if is_same_write and (not is_copied or _get_start_time(writer_spec, writer.read_history()) < started_at):
            return None
    return manifest.job_id


def _get_start_time(spec: JobSpec, history: JobHistory) -> float:
    return history.get_run_options(spec).decided_at or spec.submitted_at
