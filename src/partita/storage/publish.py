"""Publishes a directory of Parquet files, as a compare-and-swap on the commit that the job saw.

Under the output's lock, an overwrite renames that commit to a *backup path*, and every job then renames its staged
directory to the output path. The backup path is occupied, by the old output or by a file, before the second rename or
any outcome. A rename replaces neither, so a paused driver cannot move a later output.
"""

import errno
import posixpath
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress

from msgspec.structs import replace

from partita.model.errors import PlanningError
from partita.model.job import (
    DirectoryIntent,
    Failure,
    JobHistory,
    JobSpec,
    OutputManifest,
    Published,
    UnknownOutcome,
    WriteIdentity,
)
from partita.storage import layout
from partita.storage.commit_directory import link_glob_guards
from partita.storage.commit_tickets import check_ticket, is_ticket_valid
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.interface import Storage, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_lock import OutputLock, prepare_lock, remove_lock
from partita.storage.output_manifest import (
    ManifestHeader,
    find_current_manifest,
    find_manifest_header,
    parse_writes,
    read_output_head,
)
from partita.storage.output_path import check_replaceable, is_output_present, open_mount, open_output_parent
from partita.storage.publisher import OCCUPIED_ERRNOS, Outcome, catch_permanent_error, poll_until_cache_expires
from partita.storage.replaced_outputs import holds_backup
from partita.storage.replacement_markers import create_markers, list_marker_commit_ids, remove_markers
from partita.storage.reserve import NO_SPACE_ERRNOS
from partita.storage.staged_directory import StagedDirectory

_CHANGED_INPUT_REASON = "the output that this job read was removed or replaced. Run it again under a new job id."


def read_replaceable_commit_id(storage: Storage, spec: JobSpec) -> str:
    """Return the commit that a run of the job would replace if it started now, or ""."""
    if not spec.overwrite or spec.settings.table is not None:
        return ""
    with open_mount(storage, spec.output_path) as location:
        return read_output_head(*location)


def find_replaced_manifest(storage: Storage, spec: JobSpec, history: JobHistory) -> OutputManifest | None:
    """Return the manifest of the output that the job's commit will replace, or None if it will replace none.

    Raises PlanningError if the output has another commit than the one that the job saw.
    """
    manifest: OutputManifest | None = None

    def is_manifest_current() -> bool:
        nonlocal manifest
        with open_mount(storage, spec.output_path) as location:
            manifest = find_current_manifest(*location)
        return manifest is not None and (manifest.commit_id == commit_id or manifest.created_at > seen_at)

    resumed_at = history.get_run_options(spec).decided_at if spec.preconditions.commit_id is None else 0.0
    seen_at = max(spec.submitted_at, resumed_at)
    if not (commit_id := history.get_expected_commit_id(spec)):
        if spec.overwrite and resumed_at > spec.submitted_at and storage.may_cache_entries():
            # This mount may still show an output that was gone when the client resumed the job.
            poll_until_cache_expires(storage, lambda: is_manifest_current() or manifest is None)
        return None
    poll_until_cache_expires(storage, is_manifest_current)  # This mount may show an older commit than the client's.
    if manifest is None and spec.preconditions.commit_id is None:
        return None
    prefix = f"cannot publish output {spec.output_path}"
    if manifest is None or manifest.commit_id != commit_id:
        raise PlanningError(f"{prefix}: {_describe_conflict(spec, manifest)}")
    if _find_own_write(manifest, spec):
        raise PlanningError(f"{prefix}: it already records a commit of this job id. Choose another --job-id.")
    return manifest


def prepare_directory_intent(
    store: JobStore, spec: JobSpec, commit_id: str, replaced_manifest: OutputManifest | None
) -> DirectoryIntent:
    lock_name = prepare_lock(store, spec, commit_id)
    if replaced_manifest is None:
        return DirectoryIntent(lock_name)
    backup_name = f"{layout.BACKUP_PREFIX}{commit_id}-0{layout.HIDDEN_SUFFIX}"
    return DirectoryIntent(lock_name, replaced_manifest.commit_id, backup_name)


@translate_storage_errors()
def is_publication_undone(store: JobStore, spec: JobSpec, history: JobHistory) -> bool:
    """Return whether the pending intent of a Parquet output can no longer leave its commit at the output path."""
    if history.state != "publishing" or spec.settings.table is not None:
        return False
    intent, head = history.intents[-1], read_output_head(store.storage, spec.output_path)
    if intent.staging_directory and StagedDirectory(store, intent).is_present():
        return intent.directory is not None and head not in ("", intent.directory.replaced_commit_id)
    return head != intent.commit_id


def remove_published_markers(storage: Storage, output_path: str) -> None:
    """Remove the markers and the lock of the output's own commit, whose driver was killed and its records deleted."""
    with suppress(OSError):  # No outcome depends on it.
        if (header := find_manifest_header(storage, output_path)) and layout.TOKEN_PATTERN.fullmatch(header.commit_id):
            remove_markers(storage, output_path, header.commit_id)
            remove_lock(storage, output_path, header.commit_id)


class DirectoryPublisher:
    def __init__(self, store: JobStore, spec: JobSpec, history: JobHistory) -> None:
        intent = history.intents[-1]
        assert intent.directory is not None
        self._store, self._storage, self._spec, self._history = store, store.storage, spec, history
        self._commit_id, self._intent = intent.commit_id, intent.directory
        self._output_name = posixpath.basename(spec.output_path)
        self._staged = StagedDirectory(store, intent)
        self._lock = OutputLock(store, spec.output_path, intent.commit_id, intent.directory.lock_name)
        self._backup_path = get_backup_path(store, self._staged, intent.directory.backup_name)
        self._has_renamed = False
        self._marker_commit_ids: list[str] = []

    def publish(self) -> Outcome:
        outcome = self._decide_outcome()
        with suppress(FileNotFoundError):
            catch_permanent_error(lambda: self._storage.sync_directory(posixpath.dirname(self._spec.output_path)))
        # While the old output is only in its backup, the markers keep globs from omitting it.
        is_moved = isinstance(outcome, Failure) and bool(outcome.backup_path)
        if self._spec.overwrite and (not is_moved or is_output_present(self._storage, self._spec.output_path)):
            catch_permanent_error(self._remove_own_markers)
        self._lock.release()
        return outcome

    def clean_up(self) -> None:
        """Remove the markers of earlier jobs. They were listed under the lock only if this call did the rename."""
        for commit_id in self._marker_commit_ids if self._has_renamed else ():
            remove_markers(self._storage, self._spec.output_path, commit_id)

    def _decide_outcome(self) -> Outcome:
        if (reason := self._staged.move_or_abort(self._swap_directories)) is not None:
            return self._add_backup(self._build_failure(reason), is_kept=not self._restore_output())
        if self._has_renamed:
            return Published(time.time())
        is_moved = self._occupy_backup_path()
        self._lock.release()  # No other job must wait for the cache.
        if poll_until_cache_expires(self._storage, self._is_recorded_by_output):
            return Published(time.time())
        if self._lock.is_unused():
            failure = self._build_failure("its staged directory was removed from storage. Resume the job.")
            return self._add_backup(failure, is_kept=is_moved)
        message = (
            f"{self._spec.output_path} has no readable record of it. Either its staged directory was removed from "
            "storage, or its output was removed or moved after the publication. To write it, resume the job or run a "
            "new one."
        )
        return self._add_backup(UnknownOutcome(message, time.time()), is_kept=is_moved)

    def _swap_directories(self) -> None:
        check_ticket(self._store, self._history)
        with self._open_output_parent() as parent:
            self._lock.acquire(parent)
            reach_crash_point(CrashPoint.LOCK_AFTER_RENAME)
            self._marker_commit_ids = list_marker_commit_ids(parent, self._output_name)
            is_moved = bool(self._intent.backup_name) and self._move_to_backup(parent)
            reach_crash_point(CrashPoint.PUBLISH_BEFORE_RENAME)
            try:
                parent.rename(self._storage.resolve_path(self._staged.path), self._output_name)
            except OSError as error:
                if error.errno in (*OCCUPIED_ERRNOS, errno.ENOTDIR):
                    raise PlanningError(self._describe_occupant(parent)) from error
                if is_moved and error.errno not in NO_SPACE_ERRNOS:  # The old output could not return either.
                    raise OSError(errno.EAGAIN, error.strerror, self._spec.output_path) from error
                raise
            self._has_renamed = True
            reach_crash_point(CrashPoint.PUBLISH_AFTER_RENAME)

    def _move_to_backup(self, parent: Storage) -> bool:
        """Return whether the backup holds the expected commit, and False if the output was removed by hand."""
        with self._open_backup_parent() as (backup_parent, target_path):
            if self._rename_to_backup(parent, backup_parent, target_path) or self._occupy_backup_path():
                # A cache, or a change by hand, can make the rename move another directory than the checked one.
                backup_parent.revalidate(self._intent.backup_name)
                self._check_commit(find_manifest_header(backup_parent, self._intent.backup_name))
                return True
        if self._spec.preconditions.commit_id:
            raise PlanningError(_CHANGED_INPUT_REASON)
        return False

    def _rename_to_backup(self, parent: Storage, backup_parent: Storage, target_path: str) -> bool:
        """Return False if the output is absent or empty, or if the backup path is occupied."""
        manifest = None
        with suppress(FileNotFoundError):
            manifest = check_replaceable(parent, self._output_name, self._spec)
        if manifest is None:
            return False
        self._check_commit(manifest)
        manifest_path = self._storage.resolve_path(f"{self._staged.path}/{layout.OUTPUT_MANIFEST_NAME}")
        file_names = [file.path for file in manifest.files]
        create_markers(parent, self._output_name, self._commit_id, manifest.members, manifest_path, file_names)
        with suppress(FileNotFoundError):  # The guard directory is removed only after the outcome.
            link_glob_guards(backup_parent, layout.GUARD_DIRECTORY, names := layout.list_text_guard_names(file_names))
            for member in manifest.members:  # A glob such as **/train/*.parquet matches only files in such a directory.
                backup_parent.create_directory(f"{layout.GUARD_DIRECTORY}/{member}")
                paths = (f"{member}/{name}" for name in (layout.GLOB_GUARD_NAME, *names))
                link_glob_guards(backup_parent, layout.GUARD_DIRECTORY, paths)
        reach_crash_point(CrashPoint.REPLACE_BEFORE_RENAME)
        try:
            parent.rename(self._output_name, target_path, backup_parent)
        except OSError as error:
            if error.errno not in (*OCCUPIED_ERRNOS, errno.ENOENT, errno.ENOTDIR):
                raise
            return False
        reach_crash_point(CrashPoint.REPLACE_AFTER_RENAME)
        return True

    def _check_commit(self, manifest: OutputManifest | ManifestHeader | None) -> None:
        if manifest is None or manifest.commit_id != self._intent.replaced_commit_id:
            raise PlanningError(_describe_conflict(self._spec, manifest))

    def _describe_occupant(self, parent: Storage) -> str:
        header = None
        with suppress(OSError):
            if self._spec.overwrite:
                check_replaceable(parent, self._output_name, self._spec)
            parent.revalidate(self._output_name)
            header = find_manifest_header(parent, self._output_name)
        if header and self._spec.overwrite:
            return _describe_conflict(self._spec, header)
        writer = f", written by job {header.job_id}" if header else ""
        return f"it already exists{writer}. Remove it and resume the job, or choose another path."

    def _occupy_backup_path(self) -> bool:
        """Keep any later rename from moving the output. Return whether an earlier one has done so."""
        if not self._intent.backup_name:
            return False
        try:
            self._storage.link(self._staged.fence_path, self._backup_path)
        except (FileExistsError, FileNotFoundError):
            if not is_output_present(self._storage, posixpath.dirname(self._backup_path)):
                return False
            if not is_output_present(self._storage, self._staged.fence_path):  # The job directory was removed.
                with suppress(IsADirectoryError):
                    self._storage.create_empty_file(self._backup_path)
            self._storage.revalidate(self._backup_path)
            if holds_backup(self._storage, self._backup_path):
                return True
            with suppress(FileExistsError, FileNotFoundError, NotADirectoryError):  # A rename replaces an empty one.
                self._storage.link(self._staged.fence_path, f"{self._backup_path}/{layout.TOMBSTONE_NAME}")
        self._storage.sync_directory(posixpath.dirname(self._backup_path))
        return False

    def _restore_output(self) -> bool:
        """Move the old output back after an abort. Return False if it stays in the backup."""

        def rename_backup() -> None:
            with self._open_output_parent() as parent:
                # With the slash, a late driver cannot rename the file that takes the backup's name.
                parent.rename(self._storage.resolve_path(f"{self._backup_path}/"), self._output_name)

        if not self._occupy_backup_path():
            return True
        if self._has_ended_before_restore():
            return False
        error = catch_permanent_error(rename_backup)
        if not self._occupy_backup_path():
            return True
        if error is None:
            raise OSError(errno.EAGAIN, "another driver has moved the output here again", self._backup_path)
        if isinstance(error, OSError) and error.errno not in (*OCCUPIED_ERRNOS, errno.ENOTDIR):
            raise error
        return False

    def _has_ended_before_restore(self) -> bool:
        """A marker exists from before the first rename until the outcome. Without one, the backup is a stale copy."""
        if is_ticket_valid(self._store, self._history):
            return False
        name = layout.REPLACEMENT_MARKER_PREFIX + self._commit_id + layout.format_marker_suffix(self._output_name)
        return not is_output_present(self._storage, posixpath.join(posixpath.dirname(self._spec.output_path), name))

    def _build_failure(self, reason: str) -> Failure:
        return Failure(f"cannot publish output {self._spec.output_path}: {reason}", time.time())

    def _add_backup(self, failure: Failure, *, is_kept: bool) -> Failure:
        if not is_kept:
            return failure
        path = self._storage.resolve_path(self._backup_path)
        return replace(failure, message=f"{failure.message} The previous output is kept in {path}.", backup_path=path)

    def _is_recorded_by_output(self) -> bool:
        with open_mount(self._storage, self._spec.output_path) as location:
            manifest = find_current_manifest(*location)
        if manifest is None or manifest.commit_id == self._commit_id:
            return manifest is not None
        write = _find_own_write(manifest, self._spec)
        return write is not None and write.has_same_input(self._spec.write_identity)

    def _remove_own_markers(self) -> None:
        for commit_id in dict.fromkeys(intent.commit_id for intent in self._history.intents):
            remove_markers(self._storage, self._spec.output_path, commit_id)

    def _open_output_parent(self) -> AbstractContextManager[Storage]:
        store = self._store
        return open_output_parent(
            store.storage, self._spec.output_path, lambda: store.read_plan_summary().sink.umask | self._spec.added_umask
        )

    @contextmanager
    def _open_backup_parent(self) -> Iterator[tuple[Storage, str]]:
        """Yield a directory and the backup's path in it, which no later job with this id or this output shares.

        A local run removes the backup before its parent, so that path leads through the staged directory.
        """
        if self._staged.parent_path == self._store.job_directory:
            with self._store.open_record_directory() as directory:
                yield directory, self._intent.backup_name
        else:
            with self._storage.open_directory(self._staged.parent_path) as directory:
                directory.get_info(self._staged.name)
                yield directory, f"{self._staged.name}/../{self._intent.backup_name}"


def get_backup_path(store: JobStore, staged: StagedDirectory, backup_name: str) -> str:
    """The backup of a cluster's job outlives the job directory. That of a local run lies in its commit directory."""
    return (
        f"{store.record_directory if staged.parent_path == store.job_directory else staged.parent_path}/{backup_name}"
    )


def _find_own_write(manifest: OutputManifest, spec: JobSpec) -> WriteIdentity | None:
    """Format versions 1 and 2 have no digest, so there the id of the last writer may be one that was used again."""
    write = parse_writes(manifest).get(spec.job_id)
    is_identified = bool(spec.request_digest) or manifest.job_id != spec.job_id
    return write if write and is_identified and write.request_digest == spec.request_digest else None


def _describe_conflict(spec: JobSpec, manifest: OutputManifest | ManifestHeader | None) -> str:
    if spec.preconditions.commit_id is not None:
        return _CHANGED_INPUT_REASON
    writer = f"job {manifest.job_id}" if manifest else "another program"
    return f"{writer} has written it since this job started. To replace that output, resume the job."
