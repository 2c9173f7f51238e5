"""Which writes a table has applied. Each entry has a txn action with its write's identity, and checkpoints keep it."""

import posixpath
import time
from contextlib import suppress

from msgspec.structs import replace

from partita.model.errors import UsageError
from partita.model.job import AppliedWrite, JobSpec, OutputManifest, WriteIdentity
from partita.storage.delta import log
from partita.storage.delta.snapshot import TableSnapshot, read_latest_snapshot
from partita.storage.interface import FileTree, list_if_present, translate_storage_errors
from partita.storage.output_manifest import find_manifest_header, find_output_manifest, parse_writes
from partita.storage.trees import select_tree

_PREFIX = "partita/"


def format_write_id(spec: JobSpec) -> str:
    """Return the appId of the job's txn action, whose version is that of the table."""
    return f"{_PREFIX}{spec.job_id}/{spec.write_identity.format_text()}"


@translate_storage_errors()
def find_applied_write(storage: FileTree, table_path: str, job_id: str) -> AppliedWrite | None:
    """Raises UsageError if the table has files of the job, but no longer shows whether they were committed."""
    storage = select_tree(storage, table_path)
    # The job may have to finish its commit. If it runs again instead, its planner reports a lost entry.
    if (snapshot := read_latest_snapshot(storage, table_path, includes_files=False, ignored_job_id=job_id)) is None:
        return None
    writes = _parse_transactions(snapshot)
    for version, (recorded_job_id, identity) in writes.items():
        if recorded_job_id == job_id:
            return _describe_write(storage, table_path, job_id, version, identity)
    # Format version 2 wrote no txn action, and one that 0.5.0 wrote may have expired.
    if not (other_versions := set(range(snapshot.version + 1)) - writes.keys()):
        return None
    versions = sorted(other_versions.intersection(log.list_versions(storage, table_path)))
    markers = storage.run_parallel(lambda version: _read_marker(storage, table_path, version), versions)
    for version, marker in zip(versions, markers, strict=True):
        if marker and marker.job_id == job_id:
            write = _describe_write(storage, table_path, job_id, version, WriteIdentity(""))
            identity = WriteIdentity.parse_text(write.manifest.writes.get(job_id, "") if write.manifest else "")
            return replace(write, identity=identity)
        if marker:
            other_versions.remove(version)
    return _find_unlogged_write(storage, table_path, job_id, other_versions, versions)


def _parse_transactions(snapshot: TableSnapshot) -> dict[int, tuple[str, WriteIdentity]]:
    """Return the job id and the identity, by ascending version."""
    writes = {}
    for write_id, version in sorted(snapshot.transactions.items(), key=lambda item: item[1]):
        if write_id.startswith(_PREFIX):
            job_id, _, text = write_id.removeprefix(_PREFIX).partition("/")
            writes[version] = job_id, WriteIdentity.parse_text(text)
    return writes


def _read_marker(storage: FileTree, table_path: str, version: int) -> log.CommitMarker | None:
    with suppress(FileNotFoundError):  # The entry has just expired.
        return log.read_commit_marker(storage, table_path, version)
    return None


def _find_unlogged_write(
    storage: FileTree, table_path: str, job_id: str, versions: set[int], logged_versions: list[int]
) -> AppliedWrite | None:
    """Search the directories of versions, whose writers the log does not name. A job that lost may have left one."""
    names = list_if_present(storage, posixpath.join(table_path, log.DATA_DIRECTORY))
    matches = [m for m in map(log.COMMIT_DIRECTORY_PATTERN.fullmatch, names) if m and int(m[1]) in versions]
    paths = [posixpath.join(table_path, log.DATA_DIRECTORY, match[0]) for match in matches]
    headers = storage.run_parallel(lambda path: find_manifest_header(storage, path), paths)
    for match, path, header in zip(matches, paths, headers, strict=True):
        if header is None or header.job_id != job_id:
            continue
        snapshot, prefix = read_latest_snapshot(storage, table_path), f"{log.DATA_DIRECTORY}/{match[0]}/"
        if snapshot and any(file.log_path.startswith(prefix) for file in snapshot.files):
            manifest = find_output_manifest(storage, path)
            identity = WriteIdentity.parse_text(manifest.writes.get(job_id, "") if manifest else "")
            return AppliedWrite(identity, manifest, int(match[1]))
        if int(match[1]) not in logged_versions:
            raise UsageError(
                f"job id {job_id} wrote files for version {match[1]} of the table, whose log entry has expired, so it "
                "is unknown whether it committed. Check the table. To write again, choose another --job-id."
            )
    return None


def _describe_write(
    storage: FileTree, table_path: str, job_id: str, version: int, identity: WriteIdentity
) -> AppliedWrite:
    if manifest := _find_manifest(storage, table_path, job_id, version, identity):
        return AppliedWrite(identity, manifest, version)
    logged_version = min((item for item in log.list_versions(storage, table_path) if item >= version), default=version)
    with suppress(FileNotFoundError):
        return AppliedWrite(
            identity, None, version, storage.get_info(log.get_entry_path(table_path, logged_version)).modified_at
        )
    return AppliedWrite(identity, None, version, time.time())


def _find_manifest(
    storage: FileTree, table_path: str, job_id: str, version: int, identity: WriteIdentity
) -> OutputManifest | None:
    with suppress(FileNotFoundError):
        return log.read_version_manifest(storage, table_path, version)
    # The entry has expired. A job that lost the version may have left a directory too.
    names = list_if_present(storage, posixpath.join(table_path, log.DATA_DIRECTORY))
    for commit_id in (item[1] for item in log.parse_commit_directories(names, version) if item[0] == version):
        path = posixpath.join(table_path, log.get_commit_directory(version, commit_id))
        if (manifest := find_output_manifest(storage, path)) and parse_writes(manifest).get(job_id) == identity:
            return manifest
    return None
