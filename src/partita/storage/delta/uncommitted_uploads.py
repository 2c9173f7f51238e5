"""Removes the uploads of a job that will never commit to its table in an object store.

Only the job's submission writes to its version's directory. No entry names a file there while the log lacks the version
and the directory lacks a manifest, which precedes the entry. The job's history may be a restored one.

A driver of a copy of the storage directory may be committing. The removal writes a marker and then looks for the
manifest. That driver writes the manifest and then looks for a marker and its files, so at least one of them stops.
"""

from contextlib import suppress

from partita.files.s3.client import MissingBucketError
from partita.model.errors import PartitaError
from partita.model.job import JobHistory
from partita.model.paths import is_object_url
from partita.model.plan import TableSink
from partita.storage.delta import log
from partita.storage.delta.commit_mark import COMMIT_MARK_NAME
from partita.storage.delta.object_publish import derive_commit_id, get_version_url
from partita.storage.delta.request_log import find_object_version
from partita.storage.delta.vacuum import OWN_FILE_PATTERN
from partita.storage.interface import is_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.layout import OUTPUT_MANIFEST_NAME, REMOVAL_MARKER_PREFIX, UPLOADS_REMOVED_NAME
from partita.storage.trees import ObjectTree


@translate_storage_errors()
def remove_uncommitted_uploads(store: JobStore, history: JobHistory) -> int:
    """Return the removed file count, which is 0 unless the job is cancelled or expired.

    A repetition removes what late attempts have added. It raises PartitaError only if no earlier call has succeeded.
    """
    if history.state not in ("cancelled", "expired"):
        return 0
    spec = store.cached_spec or store.read_spec()
    if not is_object_url(spec.output_path) or spec.is_from_earlier_release:
        return 0
    sink, record_path = store.read_plan().sink, f"{store.record_directory}/{UPLOADS_REMOVED_NAME}"
    assert isinstance(sink, TableSink)
    try:
        file_count = _remove_uploads(sink, derive_commit_id(spec.submission_id))
    except (OSError, PartitaError) as error:
        if isinstance(error, MissingBucketError) or is_present(store.storage, record_path):
            return 0
        raise
    with suppress(OSError):
        store.storage.create_empty_file(record_path)
    return file_count


def _remove_uploads(sink: TableSink, commit_id: str) -> int:
    table = ObjectTree(sink.path)
    names = table.list_directory(url := get_version_url(sink, commit_id))
    if not names or OUTPUT_MANIFEST_NAME in names or COMMIT_MARK_NAME in names:
        return 0
    if max(log.list_versions(table, ""), default=-1) >= sink.table.version:  # Vacuum decides by the log.
        return 0
    if not (names := list(filter(OWN_FILE_PATTERN.fullmatch, names))):
        return 0
    table.create_empty_file(marker_url := f"{url}/{REMOVAL_MARKER_PREFIX}{table.generate_token()}")
    if find_object_version(f"{url}/{OUTPUT_MANIFEST_NAME}"):
        table.remove_file(marker_url)
        return 0
    # A listed marker covers only files that were listed before its creation, so this removal completes its work.
    marker_urls = [f"{url}/{name}" for name in names if name.startswith(REMOVAL_MARKER_PREFIX)]
    file_urls = [f"{url}/{name}" for name in names if not name.startswith(REMOVAL_MARKER_PREFIX)]
    table.run_parallel(table.remove_file, file_urls)
    table.run_parallel(table.remove_file, [*marker_urls, marker_url])
    return len(file_urls)
