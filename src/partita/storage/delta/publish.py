"""Carries out the commit intent of a table version. Any number of drivers may do so at once.

The staged directory first moves into the table, where no reader sees it. The drivers then compete for a *verdict*
record: either the reason to give up, or empty, which allows the link of the log entry to the version's name. From then
on the content under that name is the outcome. Its absence proves nothing, because a failed lookup may be cached.
"""

import posixpath
import time
from contextlib import suppress

from msgspec.structs import replace

from partita.model.errors import PlanningError, UsageError
from partita.model.job import CommitIntent, Failure, JobHistory, JobSpec, OutputManifest, Published
from partita.storage.cleanup import remove_entries
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.delta import log
from partita.storage.delta.checkpoint import write_checkpoint_if_due
from partita.storage.interface import Storage, list_if_present, read_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_path import open_output_parent
from partita.storage.publish import publish_directory
from partita.storage.records import create_exclusively

_REPLACED_REASON = "the table was removed or replaced while the job ran. Run the job again."


def publish_version(store: JobStore, spec: JobSpec, history: JobHistory) -> Published | Failure | CommitIntent:
    publication = _VersionPublication(store, spec.output_path, history.intents[-1])
    outcome = publish_directory(store, replace(spec, output_path=publication.directory_path, overwrite=False), history)
    if isinstance(outcome, Published) and (reason := publication.run()):
        return Failure(f"cannot publish version {publication.version} of {spec.output_path}: {reason}", time.time())
    return outcome


def check_existing_table(parent: Storage, spec: JobSpec) -> None:
    """Raise PlanningError unless the job's output path is free, or is a table that the job may change."""
    name = posixpath.basename(spec.output_path)
    if versions := log.list_versions(parent, name):
        if not (spec.overwrite or (spec.settings.table and spec.settings.table.append)):
            raise PlanningError(f"the table {spec.output_path} already exists. Use --overwrite or --append.")
        marker = log.read_commit_marker(parent, name, versions[-1])
        if marker is not None and marker.user != spec.user and not spec.force:
            raise PlanningError(f"the table {spec.output_path} belongs to {marker.user}. Use --force to change it.")
    elif set(list_if_present(parent, name)) - {log.DATA_DIRECTORY, log.LOG_DIRECTORY}:
        raise PlanningError(f"output {spec.output_path} already exists and is not a Delta table. Choose another path.")


@translate_storage_errors()
def check_committed_version(storage: Storage, table_path: str, job_id: str, commit_id: str) -> None:
    """Raise UsageError unless the table's history has the commit."""
    versions = reversed(log.list_versions(storage, table_path))
    markers = (log.read_commit_marker(storage, table_path, version) for version in versions)
    if not any(marker and marker.commit_id == commit_id for marker in markers):
        raise UsageError(
            f"job id {job_id} was committed earlier, but its table {table_path} was removed. Choose another --job-id."
        )


@translate_storage_errors()
def find_job_manifest(storage: Storage, table_path: str, job_id: str) -> OutputManifest | None:
    for version in reversed(log.list_versions(storage, table_path)):
        if (marker := log.read_commit_marker(storage, table_path, version)) and marker.job_id == job_id:
            return log.read_version_manifest(storage, table_path, version)
    return None


class _VersionPublication:
    def __init__(self, store: JobStore, table_path: str, intent: CommitIntent) -> None:
        assert intent.table is not None
        self._storage = store.storage
        self._table_path = table_path
        self._commit_id = intent.commit_id
        self._intent = intent.table
        self._verdict_path = f"{store.record_directory}/verdict-{intent.commit_id}"
        self.version = intent.table.change.version
        self._directory = log.get_commit_directory(self.version, intent.commit_id)
        self.directory_path = f"{table_path}/{self._directory}"

    def run(self) -> str:
        """Return why the version can never be published, or "" once it is. Raises OSError if that is unknown."""
        try:
            with open_output_parent(self._storage, f"{self._table_path}/{log.DATA_DIRECTORY}") as table:
                verdict = create_exclusively(self._storage, self._verdict_path, self._find_refusal(table).encode())
                if reason := verdict.decode() or self._link_entry(table):
                    remove_entries(table, "", [self._directory])
                    return reason
        except (PlanningError, NotADirectoryError):
            return _REPLACED_REASON
        write_checkpoint_if_due(self._storage, self._table_path, self.version, self._intent.umask)
        return ""

    def _find_refusal(self, table: Storage) -> str:
        if self.version == 0:
            return ""
        table.revalidate(previous_path := log.get_entry_path("", self.version - 1))
        with suppress(PermissionError):
            if log.compute_entry_hash(read_if_present(table, previous_path) or b"") != self._intent.previous_entry_hash:
                return _REPLACED_REASON
            if table.is_writable(log.LOG_DIRECTORY):
                return ""
        return f"the driver has no permission for its {log.LOG_DIRECTORY}"

    def _link_entry(self, table: Storage) -> str:
        if self.version == 0:
            table.create_directory(log.LOG_DIRECTORY)
            for path in ("", log.DATA_DIRECTORY, log.LOG_DIRECTORY):
                with suppress(PermissionError, FileNotFoundError):  # The submitter created it, or has removed it.
                    table.restrict_mode(path, self._intent.umask)
            table.sync_directory("")
        reach_crash_point(CrashPoint.VERSION_BEFORE_LINK)
        with suppress(FileExistsError, FileNotFoundError):
            table.link(f"{self._directory}/{log.STAGED_ENTRY_NAME}", log.get_entry_path("", self.version))
        reach_crash_point(CrashPoint.VERSION_AFTER_LINK)
        try:
            is_winner = self._is_winner(table)
        except FileNotFoundError:
            if self._is_directory_removed(table):
                return _REPLACED_REASON
            raise
        table.sync_directory(log.LOG_DIRECTORY)
        return "" if is_winner else "another writer committed it first. Run the job again."

    def _is_winner(self, table: Storage) -> bool:
        table.revalidate(log.get_entry_path("", self.version))
        marker = log.read_commit_marker(table, "", self.version)
        return marker is not None and marker.commit_id == self._commit_id

    def _is_directory_removed(self, table: Storage) -> bool:
        """Only a link that takes the directory's name proves it. Vacuum keeps the directory of every version."""
        table.create_directory(log.DATA_DIRECTORY)
        with suppress(FileExistsError):
            table.link(self._storage.resolve_path(self._verdict_path), self._directory)
        return not table.get_info(self._directory).is_directory
