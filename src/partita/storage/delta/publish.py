"""Carries out the commit intent of a table version. Any number of drivers may do so at once.

The staged directory first moves into the table, where no reader sees it. Its log entry is then linked to the version's
name in the log, and the content under that name is the outcome. A driver that gives up first removes the link's source,
so that no other driver can still succeed.
"""

import posixpath
import time
from contextlib import suppress

from msgspec.structs import replace

from partita.model.errors import PlanningError, UsageError
from partita.model.job import CommitIntent, Failure, JobHistory, JobSpec, OutputManifest, Published
from partita.storage.cleanup import remove_tree
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.delta import log
from partita.storage.delta.checkpoint import write_checkpoint_if_due
from partita.storage.interface import Storage, list_if_present, read_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_path import open_output_parent
from partita.storage.publish import publish_directory

_REPLACED_REASON = "the table was removed or replaced while the job ran. Run the job again."


def publish_version(store: JobStore, spec: JobSpec, history: JobHistory) -> Published | Failure | CommitIntent:
    publication = _VersionPublication(store.storage, spec.output_path, history.intents[-1])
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
    def __init__(self, storage: Storage, table_path: str, intent: CommitIntent) -> None:
        assert intent.table is not None
        self._storage = storage
        self._table_path = table_path
        self._commit_id = intent.commit_id
        self._intent = intent.table
        self.version = intent.table.change.version
        self._directory = log.get_commit_directory(self.version, intent.commit_id)
        self.directory_path = f"{table_path}/{self._directory}"
        self._source_path = f"{self._directory}/{log.STAGED_ENTRY_NAME}"

    def run(self) -> str | None:
        """Return why the version can never be published, or None once it is."""
        try:
            with open_output_parent(self._storage, f"{self._table_path}/{log.DATA_DIRECTORY}") as table:
                reason = self._decide_outcome(table)
        except (PlanningError, NotADirectoryError):
            return _REPLACED_REASON
        if reason is None:
            write_checkpoint_if_due(self._storage, self._table_path, self.version, self._intent.umask)
        return reason

    def _decide_outcome(self, table: Storage) -> str | None:
        reason = _REPLACED_REASON
        try:
            self._link_entry(table)
        except PermissionError as error:
            reason = f"{error.strerror}: {log.LOG_DIRECTORY}"
        except (FileExistsError, FileNotFoundError):
            pass
        reach_crash_point(CrashPoint.VERSION_AFTER_LINK)
        if not (is_winner := self._is_winner(table)):
            with suppress(FileNotFoundError):
                table.remove_file(self._source_path)
            is_winner = self._is_winner(table)
        if is_winner is None:  # The log may have been shortened, so only vacuum can tell that the files are unused.
            return reason
        table.sync_directory(log.LOG_DIRECTORY)
        if is_winner:
            return None
        remove_tree(table, self._directory)
        return "another writer committed it first. Run the job again."

    def _link_entry(self, table: Storage) -> None:
        if self.version == 0:
            table.get_info(self._source_path)  # Raises if this is no longer the directory that the files moved to.
            table.create_directory(log.LOG_DIRECTORY)
            for path in ("", log.DATA_DIRECTORY, log.LOG_DIRECTORY):
                with suppress(PermissionError):  # The submitter created it.
                    table.restrict_mode(path, self._intent.umask)
            table.sync_directory("")
        else:
            table.revalidate(previous_path := log.get_entry_path("", self.version - 1))
            if log.compute_entry_hash(read_if_present(table, previous_path) or b"") != self._intent.previous_entry_hash:
                return
        reach_crash_point(CrashPoint.VERSION_BEFORE_LINK)
        table.link(self._source_path, log.get_entry_path("", self.version))

    def _is_winner(self, table: Storage) -> bool | None:
        """Return None if the version has no entry."""
        table.revalidate(log.get_entry_path("", self.version))
        try:
            marker = log.read_commit_marker(table, "", self.version)
        except FileNotFoundError:
            return None
        return marker is not None and marker.commit_id == self._commit_id
