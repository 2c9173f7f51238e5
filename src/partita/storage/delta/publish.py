"""Publishes a table version, by the exclusive creation of its log entry.

The staged directory first moves into the table, where no reader sees it. Until then, an abort of that directory decides
a failure. Afterwards the log decides, and a driver *withdraws* the staged entry before it reports no commit.
"""

import errno
import posixpath
import time
from contextlib import suppress

from partita.model.errors import PlanningError, UsageError
from partita.model.job import Failure, JobHistory, JobSpec, Published, UnknownOutcome
from partita.storage.cleanup import remove_entries
from partita.storage.commit_tickets import check_ticket
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.delta import log
from partita.storage.delta.commit_mark import has_commit_mark, mark_committed
from partita.storage.delta.identity import find_applied_write
from partita.storage.delta.snapshot import read_snapshot
from partita.storage.interface import (
    FileTree,
    Storage,
    is_present,
    list_if_present,
    read_if_present,
    translate_storage_errors,
)
from partita.storage.job_store import JobStore
from partita.storage.layout import TEMPORARY_SUFFIX
from partita.storage.output_path import is_output_present, open_mount, open_output_parent
from partita.storage.publisher import Outcome, catch_permanent_error, describe_error, poll_until_cache_expires
from partita.storage.reserve import ignore_full_storage
from partita.storage.staged_directory import UNRECORDED_REASON, StagedDirectory
from partita.storage.staging import get_private_path
from partita.storage.trees import select_tree

CONFLICT_REASON = "another writer committed it first. Run it again under a new job id."
_REMOVAL_REASON = "the table was removed or replaced while the job ran. Run it again under a new job id."
_TXN_RETENTION_PROPERTY = "delta.setTransactionRetentionDuration"
_GUARD_TIME = 4_102_444_800
"""The year 2100, which MooseFS can store. A full vacuum deletes only files that are older than its retention."""


@translate_storage_errors()
def read_table_head(storage: FileTree, table_path: str) -> str:
    storage = select_tree(storage, table_path)
    with suppress(PermissionError):  # The planner reports it.
        if versions := log.list_versions(storage, table_path):
            return f"{versions[-1]}-{log.compute_entry_hash(log.read_entry_start(storage, table_path, versions[-1]))}"
    return ""


def check_existing_table(parent: FileTree, spec: JobSpec) -> None:
    """Raise PlanningError unless the job's output path is free, or is a table that the job may change."""
    name = posixpath.basename(spec.output_path)
    if versions := log.list_versions(parent, name):
        if not (spec.overwrite or (spec.settings.table and spec.settings.table.append)):
            raise PlanningError(f"the table {spec.output_path} already exists. Use --overwrite or --append.")
        if not spec.force and (owner := log.find_owner(parent, name, versions[-1])) not in ("", spec.user):
            raise PlanningError(f"the table {spec.output_path} belongs to {owner}. Use --force to change it.")
    elif _has_other_files(parent, name):
        raise PlanningError(f"output {spec.output_path} already exists and is not a Delta table. Choose another path.")


def check_committed_version(storage: Storage, table_path: str, job_id: str, commit_id: str) -> None:
    """Raise UsageError unless the table has applied the job's write."""
    if find_applied_write(storage, table_path, job_id) is None:
        raise UsageError(
            f"job id {job_id} was committed earlier, but its table {table_path} was removed. Choose another --job-id."
        )


def build_version_failure(table_path: str, version: int, reason: str) -> Failure:
    return Failure(f"cannot publish version {version} of {table_path}: {reason}", time.time())


class VersionPublisher:
    """What the publishers for a file system and for an object store have in common."""

    def __init__(self, store: JobStore, spec: JobSpec, history: JobHistory) -> None:
        intent = history.intents[-1]
        assert intent.table is not None
        self._store, self._storage, self._spec, self._history = store, store.storage, spec, history
        self._commit_id, self._intent, self._version = intent.commit_id, intent.table, intent.table.change.version
        self._staging_path = intent.staging_directory
        self._entry_path = log.get_entry_path("", self._version)
        self._directory = log.get_commit_directory(self._version, intent.commit_id)

    def _check_previous_version(self, storage: FileTree, table_path: str) -> None:
        """Raise PlanningError unless the table still ends with the entry that the job was planned from."""
        if max(log.list_versions(storage, table_path), default=-1) >= self._version:
            raise PlanningError(CONFLICT_REASON)
        if self._version == 0:
            if _has_other_files(storage, table_path):
                raise PlanningError("the path now holds files that are not a Delta table")
        elif not self._has_previous_entry(storage, table_path):
            raise PlanningError(_REMOVAL_REASON)

    def _has_previous_entry(self, storage: FileTree, table_path: str) -> bool:
        with suppress(FileNotFoundError):
            return log.read_entry_hash(storage, table_path, self._version - 1) == self._intent.previous_entry_hash
        return False

    def _has_own_entry(self, table: FileTree) -> bool | None:
        """Return None if the version has no entry."""
        with suppress(FileNotFoundError):
            table.revalidate(self._entry_path)
            marker = log.read_commit_marker(table, "", self._version)
            return marker is not None and marker.commit_id == self._commit_id
        return None

    def _read_checkpointed_status(self, table: FileTree) -> bool | None:
        """Return whether a checkpoint records this commit, or None if none covers the version."""
        listing, write_id = log.list_log(table, ""), self._intent.write_id
        if not write_id or (checkpoint_version := max(listing.checkpoints, default=-1)) < self._version:
            return None
        try:
            snapshot = read_snapshot(table, "", checkpoint_version, includes_files=False)
        except PlanningError as error:
            raise OSError(str(error)) from error
        if snapshot.get_property(_TXN_RETENTION_PROPERTY) and self._version - 1 in listing.versions:
            return None  # The txn action may have expired, and cleanup starts with the oldest entries.
        return snapshot.transactions.get(write_id) == self._version

    def _build_unknown_outcome(self) -> UnknownOutcome:
        return UnknownOutcome(
            f"version {self._version} of {self._spec.output_path}: the table or the job's staged files were moved, "
            "removed or copied during the commit. Run the job again, unless the table was moved and its log has a txn "
            "action with this job's id.",
            time.time(),
        )


class TablePublisher(VersionPublisher):
    def __init__(self, store: JobStore, spec: JobSpec, history: JobHistory) -> None:
        super().__init__(store, spec, history)
        self._staged = StagedDirectory(store, history.intents[-1])
        self._staged_entry_name = get_private_path(self._staging_path, log.STAGED_ENTRY_NAME)
        self._withdrawn_entry_name = f"{self._staged_entry_name}.withdrawn"
        self._is_directory_obsolete = False

    def publish(self) -> Outcome:
        table_path = self._spec.output_path
        reason = self._staged.move_or_abort(self._move_into_table)
        if reason is not None and not self._has_directory():  # A restored storage directory has a second copy of it.
            return build_version_failure(table_path, self._version, reason)
        if not poll_until_cache_expires(self._storage, self._has_directory):
            self._withdraw_entry()
            return self._build_unknown_outcome()
        with self._storage.open_directory(table_path) as table:
            is_original = self._intent.directory_inode in (None, table.get_info(self._directory).inode)
            error = catch_permanent_error(lambda: self._link_entry(table))
            if (is_committed := self._read_commit_status(table)) is None and error is None:
                raise OSError(errno.EAGAIN, "the log entry is absent after its link", table_path)
            if not is_committed:
                self._withdraw_entry()
            if is_committed is None:  # Another driver may have linked the entry before its withdrawal.
                poll_until_cache_expires(self._storage, lambda: self._read_commit_status(table) is not None)
                is_committed = self._read_commit_status(table)
            if is_committed:
                self._finish_commit(table)
                return Published(time.time())
            is_conclusive = is_original and not has_commit_mark(table, self._directory)
            if not (is_conclusive and poll_until_cache_expires(self._storage, self._has_unlinked_entry)):
                return self._build_unknown_outcome()
            # After log cleanup, an expired txn action could hide a commit. Vacuum removes the files if there is none.
            self._is_directory_obsolete = self._read_checkpointed_status(table) is None
        reason = describe_error(error) if error and is_committed is None else CONFLICT_REASON
        return build_version_failure(table_path, self._version, reason)

    def clean_up(self) -> None:
        if self._is_directory_obsolete:
            remove_entries(self._storage, self._spec.output_path, [self._directory])

    def _move_into_table(self) -> None:
        table_path = self._spec.output_path
        if self._version:
            poll_until_cache_expires(self._storage, lambda: is_output_present(self._storage, table_path))
        with open_mount(self._storage, table_path) as location:
            error = catch_permanent_error(lambda: self._check_preconditions(*location))
        if error:  # Inside open_mount, it would count as an outage.
            raise error
        target_path = f"{table_path}/{self._directory}"
        with open_output_parent(self._storage, target_path, lambda: self._intent.umask) as parent:
            reach_crash_point(CrashPoint.PUBLISH_BEFORE_RENAME)
            parent.rename(self._storage.resolve_path(self._staged.path), posixpath.basename(target_path))
            reach_crash_point(CrashPoint.PUBLISH_AFTER_RENAME)

    def _check_preconditions(self, storage: Storage, table_path: str) -> None:
        check_ticket(self._store, self._history)
        self._check_previous_version(storage, table_path)
        with suppress(FileNotFoundError):
            if not self._version or storage.is_writable(posixpath.join(table_path, log.LOG_DIRECTORY)):
                return
            raise PlanningError(f"the driver has no permission for its {log.LOG_DIRECTORY}")
        raise PlanningError(_REMOVAL_REASON)

    def _has_directory(self) -> bool:
        """Vacuum keeps the directory of every version. 0.5.0 put a file in place of a removed one."""
        with open_mount(self._storage, self._spec.output_path) as (root, table_path):
            root.revalidate(path := f"{table_path}/{self._directory}")
            with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                return root.get_info(path).is_directory
        return False

    def _link_entry(self, table: Storage) -> None:
        self._check_preconditions(table, "")
        self._check_staged_entry()
        self._prepare_table(table)
        with ignore_full_storage():
            table.create_empty_file(log.get_pending_path(self._version))
        source_path = self._storage.resolve_path(f"{self._store.job_directory}/{self._staged_entry_name}")
        reach_crash_point(CrashPoint.VERSION_BEFORE_LINK)
        with suppress(FileExistsError, FileNotFoundError):
            with suppress(PermissionError):  # Vacuum and time travel take the modification time for the commit's.
                self._storage.update_modification_time(source_path)
            table.link(source_path, self._entry_path)
        reach_crash_point(CrashPoint.VERSION_AFTER_LINK)

    def _check_staged_entry(self) -> None:
        with open_mount(self._storage, self._store.job_directory) as (root, directory):
            entry = read_if_present(root, f"{directory}/{self._staged_entry_name}")
            is_withdrawn = entry is None and is_present(root, f"{directory}/{self._withdrawn_entry_name}")
        if is_withdrawn:
            raise PlanningError(UNRECORDED_REASON)
        if entry is None:
            raise PlanningError("its staged log entry was removed from the storage directory. Resume the job.")
        if self._intent.entry_hash not in ("", log.compute_entry_hash(entry)):
            raise PlanningError("its staged log entry was damaged in the storage directory. Resume the job.")

    def _withdraw_entry(self) -> None:
        """Keep any driver from linking the entry from now on."""
        if is_output_present(self._storage, self._store.job_directory):
            with self._storage.open_directory(self._store.job_directory) as directory:
                with suppress(FileNotFoundError):
                    directory.rename(self._staged_entry_name, self._withdrawn_entry_name)
                directory.sync_directory("")

    def _has_unlinked_entry(self) -> bool:
        """Return False if the withdrawn entry has another name, which may be in the log of a moved table."""
        self._storage.revalidate(path := f"{self._store.job_directory}/{self._withdrawn_entry_name}")
        return not is_output_present(self._storage, path) or self._storage.get_info(path).link_count == 1

    def _prepare_table(self, table: Storage) -> None:
        new_paths: list[str] = []
        if self._version == 0:
            table.create_directory(log.LOG_DIRECTORY, self._intent.umask)
            new_paths += ("", log.DATA_DIRECTORY, log.LOG_DIRECTORY)
        for path in (log.GUARD_NAME, log.GLOB_GUARD_PATH):
            if not (is_present(table, path) and table.get_info(path).size_bytes):
                with suppress(PermissionError):
                    table.write_file(temporary_path := generate_temporary_path(table), log.GUARD_CONTENT)
                    table.rename(temporary_path, path)
                new_paths.append(path)
        with suppress(PermissionError, FileNotFoundError):  # Another user created it, or has removed it.
            if table.get_info(log.GUARD_NAME).modified_at < _GUARD_TIME:
                table.update_modification_time(log.GUARD_NAME, _GUARD_TIME)
        for path in new_paths:
            with suppress(PermissionError, FileNotFoundError):
                table.restrict_mode(path, self._intent.umask)
        table.run_parallel(table.sync_directory, [log.DATA_DIRECTORY, ""] if new_paths else [log.DATA_DIRECTORY])

    def _read_commit_status(self, table: Storage) -> bool | None:
        """Return whether the version is this commit, or None if the log does not show the version."""
        has_entry = None
        with suppress(PermissionError):
            has_entry = self._has_own_entry(table)
            _refresh_log_listing(table)
            if (is_checkpointed := self._read_checkpointed_status(table)) is not None:
                if has_entry and not is_checkpointed:  # A late link took a name that log cleanup had freed.
                    remove_entries(table, "", [self._entry_path])
                return is_checkpointed
        return has_entry

    def _finish_commit(self, table: Storage) -> None:
        table.sync_directory(log.LOG_DIRECTORY)
        mark_committed(table, self._directory, self._intent.umask)
        with suppress(PermissionError, FileNotFoundError):
            if is_present(table, pending_path := log.get_pending_path(self._version)):
                table.update_modification_time(self._entry_path)  # The link may have been delayed.
                table.remove_file(pending_path)


def _has_other_files(storage: FileTree, table_path: str) -> bool:
    return bool(set(list_if_present(storage, table_path)) - {log.DATA_DIRECTORY, log.LOG_DIRECTORY, log.GUARD_NAME})


def generate_temporary_path(table: FileTree) -> str:
    return f"{log.LOG_DIRECTORY}/.{table.generate_token()}{TEMPORARY_SUFFIX}"


def _refresh_log_listing(table: Storage) -> None:
    """Raise OSError while the mount caches a listing of the log, which may lack a checkpoint."""
    with ignore_full_storage(), suppress(PermissionError, FileNotFoundError):
        table.create_empty_file(path := generate_temporary_path(table))
        is_current = posixpath.basename(path) in table.list_directory(log.LOG_DIRECTORY)
        remove_entries(table, "", [path])
        if not is_current:
            raise OSError(errno.ESTALE, "the mount has cached the listing", table.resolve_path(log.LOG_DIRECTORY))
