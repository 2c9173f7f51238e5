"""Which writes a table has applied. Each entry has a txn action with its write's identity, and checkpoints keep it."""

from contextlib import suppress

from partita.model.job import AppliedWrite, JobSpec
from partita.storage.delta import log
from partita.storage.delta.snapshot import read_latest_snapshot
from partita.storage.interface import Storage, translate_storage_errors

_PREFIX = "partita/"


def format_write_id(spec: JobSpec) -> str:
    """Return the appId of the job's txn action, whose version is that of the table."""
    return f"{_PREFIX}{spec.job_id}/{spec.request_digest}"


@translate_storage_errors()
def find_applied_write(storage: Storage, table_path: str, job_id: str) -> AppliedWrite | None:
    if (snapshot := read_latest_snapshot(storage, table_path, includes_files=False)) is None:
        return None
    versions = {write_id: item for write_id, item in snapshot.transactions.items() if write_id.startswith(_PREFIX)}
    for write_id, version in versions.items():
        if write_id.startswith(f"{_PREFIX}{job_id}/"):
            return _describe_write(storage, table_path, version, write_id.rpartition("/")[2])
    # An entry of format version 2 names its job only in the commitInfo action.
    if not (first_version := min(versions.values(), default=snapshot.version + 1)):
        return None
    earlier_versions = [version for version in log.list_versions(storage, table_path) if version < first_version]
    markers = storage.run_parallel(lambda item: log.read_commit_marker(storage, table_path, item), earlier_versions)
    matches = [v for v, marker in zip(earlier_versions, markers, strict=True) if marker and marker.job_id == job_id]
    return _describe_write(storage, table_path, matches[-1], "") if matches else None


def _describe_write(storage: Storage, table_path: str, version: int, request_digest: str) -> AppliedWrite:
    with suppress(FileNotFoundError):  # The entry may have expired.
        return AppliedWrite(request_digest, log.read_version_manifest(storage, table_path, version))
    return AppliedWrite(request_digest, None)
