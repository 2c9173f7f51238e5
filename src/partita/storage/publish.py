"""Carries out a commit intent. Any number of drivers may do so at once, and each may stop at any step.

The staged directory is only ever moved by rename, so its location is the state: still staged, aborted, or else
published. With overwrite, the old output first moves to a *slot*. From the publishing rename on, the slot is never
empty, so a late driver's rename cannot move the new output into it. If another job takes the path between the two
renames, the staged directory moves on to the next *round*, which has a new slot.
"""

import errno
import itertools
import posixpath
import time
from collections.abc import Callable

from partita.model.errors import CorruptRecordError, FormatVersionError
from partita.model.job import CommitIntent, Failure, JobHistory, JobSpec, OutputManifest, Published
from partita.storage import layout
from partita.storage.cleanup import seal_slot
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.interface import is_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import read_output_manifest
from partita.storage.output_path import find_overwrite_refusal, find_owner_refusal
from partita.storage.records import create_exclusively, read_recomputable_record
from partita.storage.reserve import NO_SPACE_ERRNOS

_OCCUPIED_ERRNOS = (errno.EEXIST, errno.ENOTEMPTY, errno.ENOTDIR)
_REFUSED_ERRNOS = (errno.EACCES, errno.EPERM, errno.EXDEV, errno.EINVAL, errno.ENAMETOOLONG, errno.ELOOP, errno.EBUSY)
_DEFINITE_ERRNOS = (errno.ENOENT, *_OCCUPIED_ERRNOS, *_REFUSED_ERRNOS)


@translate_storage_errors()
def publish_output(store: JobStore, spec: JobSpec, history: JobHistory) -> JobHistory:
    """If history ends with a commit intent, publish or abort it and record the outcome. Return the new history.

    Repeat the call after StorageUnavailableError: the job cannot be cancelled or fail in any other way.
    """
    history = store.read_history(history)
    intent = history.decisions[-1] if history.decisions else None
    if not isinstance(intent, CommitIntent):
        return history
    outcome = _Publication(store, spec, intent).run()
    return store.append_decision(history, outcome, (CrashPoint.OUTCOME_BEFORE_LINK, CrashPoint.OUTCOME_AFTER_LINK))


class _Publication:
    def __init__(self, store: JobStore, spec: JobSpec, intent: CommitIntent) -> None:
        self._store = store
        self._storage = store.storage
        self._spec = spec
        self._output_path = spec.output_path
        self._overwrite = spec.overwrite
        self._commit_id = intent.commit_id
        self._staging_path = posixpath.join(store.job_directory, intent.staging_directory)
        self._staging_parent = posixpath.dirname(self._staging_path)
        self._is_in_commit_directory = self._staging_parent != store.job_directory
        self._aborted_path = f"{self._staging_path}.aborted"
        self._reason_path = f"{self._staging_path}.reason"

    def run(self) -> Published | Failure:
        try:
            self._run_rounds()
            abort_reason = self._read_abort_reason()
            self._storage.sync_directory(self._staging_parent)
        except FileNotFoundError:
            if not self._is_staging_parent_removed():
                raise
            # Either the outcome is already recorded, or someone removed the directory by hand.
            manifest = self._read_manifest()
            is_published = manifest is not None and manifest.commit_id == self._commit_id
            abort_reason = None if is_published else "the directory that held its staged files was removed from storage"
        if abort_reason is not None:
            return Failure(f"cannot publish output {self._output_path}: {abort_reason}", time.time())
        # Published, even if the output has since been replaced or removed.
        _capture_definite_error(lambda: self._storage.sync_directory(posixpath.dirname(self._output_path)))
        return Published(time.time())

    def _is_staging_parent_removed(self) -> bool:
        """The listing also shows that the file system is mounted."""
        is_absent = self._is_in_commit_directory and not is_present(self._storage, self._staging_parent)
        names = self._storage.list_directory("")
        return layout.JOBS_DIRECTORY in names and (is_absent or self._store.job_directory not in names)

    def _run_rounds(self) -> None:
        for round_index in itertools.count():
            if self._is_present(self._get_staged_path(round_index)):
                self._run_round(round_index)
            elif not self._is_present(self._get_slot_path(round_index)):
                break
            if not self._overwrite:
                break

    def _run_round(self, round_index: int) -> None:
        """Move the staged directory out of this round, or raise OSError."""
        staged_path = self._get_staged_path(round_index)
        replace_error = self._replace_old_output(round_index) if self._overwrite else None
        reach_crash_point(CrashPoint.PUBLISH_BEFORE_RENAME)
        error = _capture_definite_error(lambda: self._rename_to_output(staged_path))
        reach_crash_point(CrashPoint.PUBLISH_AFTER_RENAME)
        if error is None or not self._is_present(staged_path):
            return
        if error.errno == errno.ENOENT:
            raise error
        if self._overwrite and replace_error is None and error.errno in (errno.EEXIST, errno.ENOTEMPTY):
            self._move_staged_directory(staged_path, self._get_staged_path(round_index + 1))
            return
        if self._overwrite and self._holds_old_output(round_index):
            raise error  # A failed job must leave the old output in place, so this one can only go forward.
        self._write_abort_reason(self._describe_error(replace_error or error))
        reach_crash_point(CrashPoint.ABORT_BEFORE_RENAME)
        self._move_staged_directory(staged_path, self._aborted_path)
        reach_crash_point(CrashPoint.ABORT_AFTER_RENAME)

    def _write_abort_reason(self, reason: str) -> None:
        """Another call may record the outcome, when the cause no longer exists."""
        try:
            create_exclusively(self._storage, self._reason_path, reason.encode())
        except OSError as error:
            if error.errno not in NO_SPACE_ERRNOS:  # A job must be able to end on a full file system.
                raise

    def _read_abort_reason(self) -> str | None:
        """Return None unless the staged directory was aborted."""
        if not self._is_present(self._aborted_path):
            return None
        with self._storage.open_directory(self._staging_parent) as directory:
            reason = read_recomputable_record(directory, posixpath.basename(self._reason_path))
        return reason.decode(errors="replace") if reason else "it already exists, or its parent is not writable"

    def _replace_old_output(self, round_index: int) -> OSError | None:
        """Move the old output to the round's slot, or seal the slot. Return the error if it cannot be moved."""
        slot_path = self._get_slot_path(round_index)
        error = _capture_definite_error(lambda: self._rename_to_slot(slot_path))
        # Readers find no output until the next rename, so skip the seal's fsyncs if the old output fills the slot.
        if not is_present(self._storage, f"{slot_path}/{layout.OUTPUT_MANIFEST_NAME}"):
            seal_slot(self._storage, slot_path)
        return error if error is not None and error.errno in _REFUSED_ERRNOS else None

    def _rename_to_slot(self, slot_path: str) -> None:
        storage = self._storage
        if refusal := find_overwrite_refusal(storage, self._output_path) or find_owner_refusal(storage, self._spec):
            raise OSError(errno.EPERM, refusal)
        reach_crash_point(CrashPoint.REPLACE_BEFORE_RENAME)
        self._storage.rename(self._output_path, slot_path)
        reach_crash_point(CrashPoint.REPLACE_AFTER_RENAME)

    def _rename_to_output(self, staged_path: str) -> None:
        self._create_ancestors(posixpath.dirname(self._output_path))
        self._storage.rename(staged_path, self._output_path)

    def _create_ancestors(self, directory: str) -> None:
        if not is_present(self._storage, directory):
            parent = posixpath.dirname(directory)
            self._create_ancestors(parent)
            self._storage.create_directory(directory)
            self._storage.sync_directory(parent)

    def _move_staged_directory(self, staged_path: str, target: str) -> None:
        try:
            self._storage.rename(staged_path, target)
        except OSError:
            if self._is_present(staged_path):
                raise

    def _holds_old_output(self, round_index: int) -> bool:
        return any(
            self._is_present(f"{self._get_slot_path(index)}/{layout.OUTPUT_MANIFEST_NAME}")
            for index in range(round_index + 1)
        )

    def _is_present(self, path: str) -> bool:
        """While a file system is unmounted every path gives ENOENT, which must not be taken for "published"."""
        directory_path, name = posixpath.split(path)
        with self._storage.open_directory(directory_path) as directory:
            return is_present(directory, name)

    def _read_manifest(self) -> OutputManifest | None:
        try:
            return read_output_manifest(self._storage, self._output_path)
        except (CorruptRecordError, FormatVersionError):
            return None

    def _describe_error(self, error: OSError) -> str:
        if error.errno not in (errno.EEXIST, errno.ENOTEMPTY):
            return str(error.strerror)
        manifest = self._read_manifest()
        holder = f", written by job {manifest.job_id}" if manifest else ""
        return f"it already exists{holder}. Remove it and resume the job, or choose another path."

    def _get_staged_path(self, round_index: int) -> str:
        return f"{self._staging_path}.{round_index}" if round_index else self._staging_path

    def _get_slot_path(self, round_index: int) -> str:
        parent = self._staging_parent if self._is_in_commit_directory else self._store.record_directory
        return f"{parent}/{layout.REPLACED_PREFIX}{self._commit_id}-{round_index}"


def _capture_definite_error(operation: Callable[[], None]) -> OSError | None:
    """Return an error that describes the file system's state. Raise one that may be an outage."""
    try:
        operation()
    except OSError as error:
        if error.errno not in _DEFINITE_ERRNOS:
            raise
        return error
    return None
