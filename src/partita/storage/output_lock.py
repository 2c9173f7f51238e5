"""Excludes other jobs from an output path while one job compares and replaces what it holds.

The lock is a directory beside the output, with one *owner record*. A job prepares it in its job directory and acquires
it by a rename, which replaces only an empty directory. That rename succeeds at most once, so a paused driver cannot
acquire the lock again, and it needs no free block. No timeout ends the ownership.
"""

import os
import posixpath
from contextlib import suppress

from partita.model.errors import CorruptRecordError, FormatVersionError, PlanningError
from partita.model.job import JobSpec
from partita.model.record import Record
from partita.storage import layout
from partita.storage.cleanup import remove_entries
from partita.storage.interface import Storage, is_present
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import find_manifest_header
from partita.storage.output_path import is_output_present, open_mount
from partita.storage.publisher import OCCUPIED_ERRNOS, catch_permanent_error, poll_until
from partita.storage.records import decode_record, encode_record, read_recomputable_record

LOCK_TIMEOUT_SECONDS = 10.0
"""A running driver holds the lock for a few round trips, and a standby replaces a dead one within 5 s."""
_PENDING_SUFFIX = ".pending"


class _LockOwner(Record, frozen=True):
    """Its file is named after the commit id."""

    job_id: str
    user: str
    storage_path: str
    pending_path: str
    """Of a file that exists until the owner releases the lock or loses its job directory. Relative to the output's
    parent, because machines may mount the file system at different paths."""


def prepare_lock(store: JobStore, spec: JobSpec, commit_id: str) -> str:
    """Create a lock directory durably, and return its name in the job directory."""
    storage, name = store.storage, f"lock-{store.storage.generate_token()}"
    real_path = storage.get_real_path(f"{store.job_directory}/{name}{_PENDING_SUFFIX}")
    pending_path = os.path.relpath(real_path, storage.get_real_path(posixpath.dirname(spec.output_path)))
    owner = _LockOwner(spec.job_id, spec.user, storage.resolve_path("").rstrip("/"), pending_path)
    try:
        with storage.open_directory(store.job_directory) as job_directory:
            job_directory.create_empty_file(name + _PENDING_SUFFIX)
            job_directory.create_directory(name)
            job_directory.write_file(f"{name}/{commit_id}", encode_record(owner))
            job_directory.run_parallel(job_directory.sync_directory, [name, ""])
    except OSError:
        discard_prepared_lock(store, name)
        raise
    return name


def discard_prepared_lock(store: JobStore, name: str) -> None:
    """For a lock that no intent names. Each retry of a failed commit would otherwise add one to the job directory."""
    with suppress(OSError):
        remove_entries(store.storage, store.job_directory, [name, name + _PENDING_SUFFIX])


def remove_lock(storage: Storage, output_path: str, commit_id: str) -> None:
    """Remove the lock of output_path unless another commit owns it."""
    parent_path, output_name = posixpath.split(output_path)
    path = posixpath.join(parent_path, layout.format_lock_name(output_name))
    with suppress(FileNotFoundError):
        storage.remove_file(f"{path}/{commit_id}")
    try:
        storage.remove_directory(path)
    except OSError as error:
        if not isinstance(error, FileNotFoundError) and error.errno not in OCCUPIED_ERRNOS:
            raise


class OutputLock:
    def __init__(self, store: JobStore, output_path: str, commit_id: str, prepared_name: str) -> None:
        self._store, self._output_path, self._commit_id = store, output_path, commit_id
        self._prepared_name = prepared_name
        self._output_name = posixpath.basename(output_path)
        self._name = layout.format_lock_name(self._output_name)
        self._owner: _LockOwner | None = None

    def acquire(self, parent: Storage) -> None:
        """Return once a driver of this commit has acquired the lock. Raises PlanningError if another job keeps it."""
        if poll_until(lambda: self._try_acquire(parent), LOCK_TIMEOUT_SECONDS):
            return
        path, remedy = parent.resolve_path(self._name), "another job has an unfinished commit to it. Let it finish"
        if owner := self._owner:
            remedy = (
                f"job {owner.job_id} of {owner.user} has an unfinished commit to it. Start a driver for "
                f"{owner.storage_path}, or repeat that job's local run"
            )
        # Another user's lock can often be renamed only.
        raise PlanningError(
            f"{remedy}. If that job will never run again, remove or rename '{path}'. Then resume this job."
        )

    def release(self) -> None:
        """Call once no driver of this commit can rename anything to or from the output path."""
        storage, directory = self._store.storage, self._store.job_directory
        parent_path = posixpath.dirname(self._output_path)
        with open_mount(storage, parent_path) as (root, relative_path):
            with suppress(FileNotFoundError):  # Unlike the removal of the lock, this cannot miss it through a cache.
                root.remove_file(f"{directory}/{self._prepared_name}{_PENDING_SUFFIX}")
                root.sync_directory(directory)
            catch_permanent_error(lambda: remove_lock(root, f"{relative_path}/{self._output_name}", self._commit_id))

    def is_unused(self) -> bool:
        """Return True only if no driver has acquired the lock. Call once the staged directory is gone."""
        with open_mount(self._store.storage, self._store.job_directory) as (root, directory):
            path = f"{directory}/{self._prepared_name}"
            with suppress(FileNotFoundError):  # A lookup could be answered from a cache.
                root.rename(path, f"{path}.unused")
            return is_present(root, f"{path}.unused")

    def _try_acquire(self, parent: Storage) -> bool:
        storage, path = self._store.storage, f"{self._store.job_directory}/{self._prepared_name}"
        try:
            storage.rename(path, self._name, parent)
            return True
        except OSError as error:
            storage.revalidate(path)
            if not is_output_present(storage, path):
                return True
            if error.errno not in OCCUPIED_ERRNOS:
                raise
        with suppress(PermissionError, FileNotFoundError, CorruptRecordError, FormatVersionError):
            self._remove_obsolete_lock(parent)
        return False

    def _remove_obsolete_lock(self, parent: Storage) -> None:
        """Remove the lock if its owner has released it, has lost its job directory or has published its output."""
        self._owner = None
        parent.revalidate(self._name)
        with parent.open_directory(self._name) as directory:
            names = directory.list_directory("")
            if all(name.endswith(layout.TEMPORARY_SUFFIX) for name in names):  # Readers of a record left write probes.
                for name in names:
                    directory.remove_file(name)
            for commit_id in filter(layout.TOKEN_PATTERN.fullmatch, names):
                data = read_recomputable_record(directory, commit_id) or b""
                owner: _LockOwner = decode_record(commit_id, data, _LockOwner)
                self._owner = owner
                if not is_present(parent, owner.pending_path) or self._is_published(parent, commit_id):
                    remove_lock(parent, self._output_name, commit_id)
                    self._owner = None

    def _is_published(self, parent: Storage, commit_id: str) -> bool:
        parent.revalidate(self._output_name)
        header = find_manifest_header(parent, self._output_name)
        return header is not None and header.commit_id == commit_id
