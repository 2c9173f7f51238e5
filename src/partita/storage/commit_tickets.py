"""A run of a cluster's job publishes only while its *ticket* is valid: a permit in an ancestor of the output.

A storage directory that is restored from a backup lacks the later decisions, so its driver would otherwise commit a run
that has ended. The end of a run removes the ticket, which needs no free space. The ticket has a parent of its own,
which the writers of the storage directory share, so that they can remove it from any directory.

A failed job has no ticket, and may be cancelled after the backup too. A repeated command therefore resumes it only
while its *retry permit* is valid, which lies among the job's records until the job is final.

In an object store the ticket is an object, which a copy imitates. Its run therefore also needs a *local ticket*: a
permit among the job's records, which the end of the run removes too.

A restored history may lack later runs. All tickets of a submission share a prefix, by which a cancellation finds them.
"""

import errno
import os
import posixpath
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from pathlib import PurePath

import xxhash

from partita.files.s3.client import MissingBucketError
from partita.model.errors import (
    CorruptRecordError,
    FormatVersionError,
    JobNotFoundError,
    PartitaError,
    PlanningError,
    StorageUnavailableError,
)
from partita.model.job import JobHistory, JobSpec, Resumption, RunState
from partita.model.paths import is_object_url
from partita.storage import layout
from partita.storage.commit_directory import read_commit_directory
from partita.storage.delta.log import DATA_DIRECTORY
from partita.storage.interface import Storage, is_present, list_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_path import is_output_present, open_mount
from partita.storage.permits import create_permit, is_permit_valid, remove_permit
from partita.storage.publisher import PermanentError, catch_permanent_error
from partita.storage.records import decode_record
from partita.storage.reserve import NO_SPACE_ERRNOS
from partita.storage.trees import select_tree


class TicketRemovalError(PartitaError):
    """This process cannot remove the ticket of an ended run, so a restore could let that run commit."""


@translate_storage_errors()
def generate_ticket_path(storage: Storage, spec: JobSpec) -> str:
    """Return a new absolute path, or "" for a local run and for a temporary output.

    It is in the highest writable ancestor of the output, up to the one that contains the storage directory, because
    every driver can reach that one, and users rarely remove it. Raises PlanningError if none is writable.
    """
    output_path, prefix = spec.output_path, _get_ticket_prefix(spec)
    if is_object_url(output_path):  # The ticket is an empty object.
        is_shared = read_commit_directory(storage) is None
        return f"{output_path}/{DATA_DIRECTORY}/{prefix}{storage.generate_token()}" if is_shared else ""
    is_temporary = layout.UNPUBLISHED_DIRECTORY_PATTERN.search(output_path)
    if is_temporary or read_commit_directory(storage) is not None:
        return ""
    device_matches: list[bool] = []
    for ancestor in _iterate_ticket_ancestors(storage, output_path):
        with open_mount(storage, ancestor) as (root, path), suppress(FileNotFoundError, PermissionError):
            # In a container, the ancestors of a mount are private to it.
            device_matches.append(root.get_info(path).device == root.get_info(layout.JOBS_DIRECTORY).device)
            if device_matches[-1] and root.is_writable(path):
                name = prefix + storage.generate_token() + layout.HIDDEN_SUFFIX
                return posixpath.join(ancestor, name, layout.TICKET_NAME)
    if device_matches and not any(device_matches):  # No rename can publish an output on another file system.
        return ""
    raise PlanningError(f"cannot create output {output_path}: this user has no write permission for its parent")


def _iterate_ticket_ancestors(storage: Storage, output_path: str) -> Iterator[str]:
    """Yield the directories that may hold a ticket, in the order of preference."""
    common_path = posixpath.commonpath([storage.get_real_path(path) for path in ("", posixpath.dirname(output_path))])
    *ancestors, root_path = map(str, PurePath(output_path).parents)
    for ancestor in [*reversed(ancestors), root_path]:
        if PurePath(storage.get_real_path(ancestor)).is_relative_to(common_path):
            yield ancestor


def generate_private_directory(storage: Storage) -> str:
    return f"{layout.SCRATCH_DIRECTORY}/{layout.SUBMIT_PREFIX}{storage.generate_token()}"


@translate_storage_errors()
def create_record_permits(storage: Storage, record_directory: str, ticket_path: str) -> None:
    """Create the retry permit and any local ticket. Call before committing the record that names ticket_path."""
    if not ticket_path:
        return
    with open_mount(storage, "") as (root, _):
        try:
            for path in _list_record_permit_paths(record_directory, ticket_path):
                root.create_directory(posixpath.dirname(path))
                create_permit(root, path)
            root.sync_directory(record_directory)
        except FileNotFoundError:
            if is_present(root, record_directory):  # Otherwise the job's records were removed.
                raise


@translate_storage_errors()
def create_ticket(storage: Storage, ticket_path: str) -> None:
    """Call before committing the record that names ticket_path, and after writing a private copy of the spec.

    That copy has ticket_path and lies in generate_private_directory, where gc finds it if the caller is killed.
    """
    if is_object_url(ticket_path):
        select_tree(storage, ticket_path).create_empty_file(ticket_path)
    elif ticket_path:
        ticket_parent = PurePath(ticket_path).parent
        with open_mount(storage, str(ticket_parent.parent)) as (root, ancestor):
            root.create_directory(parent_path := posixpath.normpath(f"{ancestor}/{ticket_parent.name}"))
            root.share_directory(parent_path)
            create_permit(root, f"{parent_path}/{layout.TICKET_NAME}")
            with suppress(PermissionError):  # An fsync needs read permission.
                root.sync_directory(posixpath.dirname(parent_path))


@contextmanager
def remove_ticket_if_full(storage: Storage, ticket_path: str) -> Iterator[None]:
    """For the creation of a ticket and its record. After any other error the record may exist, so the ticket stays."""
    try:
        with translate_storage_errors():
            yield
    except StorageUnavailableError as error:
        if isinstance(cause := error.__cause__, OSError) and cause.errno in NO_SPACE_ERRNOS:
            remove_ticket(storage, ticket_path)
        raise


def is_ticket_valid(store: JobStore, history: JobHistory) -> bool:
    """Return False if the ticket or the local ticket of the latest run was removed, or is a copy."""
    ticket_path = _get_ticket_path(store, history)
    if is_object_url(ticket_path) and not (store.cached_spec or store.read_spec()).is_from_earlier_release:
        with open_mount(store.storage, _get_local_ticket_path(store.record_directory, ticket_path)) as location:
            if not is_permit_valid(*location):
                return False
    if posixpath.basename(ticket_path) != layout.TICKET_NAME:  # An object, or the empty directory of 0.7.0.
        return not ticket_path or is_output_present(store.storage, ticket_path)
    with open_mount(store.storage, ticket_path) as (root, path), suppress(PermissionError):
        return is_permit_valid(root, path)
    return True  # As in is_output_present.


@translate_storage_errors()
def check_ticket(store: JobStore, history: JobHistory) -> None:
    """Raise PlanningError unless the ticket of the latest run is valid."""
    if not is_ticket_valid(store, history):
        raise PlanningError(
            f"the job's ticket {_get_ticket_path(store, history)} is absent or a copy. Either the job has ended since "
            "the backup from which its storage directory was restored, or someone has moved, removed or restored the "
            "ticket or that directory, or changed their owner. To write the output, resume the job."
        )


def has_retry_permit(store: JobStore, history: JobHistory) -> bool:
    """Return False if the job's records are a copy, so that the job may have ended since."""
    if not (ticket_path := _get_ticket_path(store, history)):
        return True
    with open_mount(store.storage, _get_retry_permit_path(store.record_directory, ticket_path)) as location:
        return is_permit_valid(*location)


def remove_record_permits(store: JobStore, ticket_path: str) -> None:
    for path in _list_record_permit_paths(store.record_directory, ticket_path) if ticket_path else ():
        remove_ticket(store.storage, path)


def may_have_committed(store: JobStore) -> bool:
    """Return whether the job is unfinished in a restored copy, so that only its output shows that it has not."""
    history = store.read_existing_history()
    is_open = history.state in ("running", "failed") and not store.read_spec().is_from_earlier_release
    return is_open and not has_retry_permit(store, history) and not store.read_history().is_final


@translate_storage_errors()
def revoke_tickets(store: JobStore, history: JobHistory, is_driver: bool = False) -> None:
    """Remove the ticket of each run that has ended. Raises TicketRemovalError and StorageUnavailableError.

    With is_driver, a ticket outside this process's mounts counts as removed, because it lets no driver commit.
    """
    paths = [decision.ticket_path for decision in history.decisions if isinstance(decision, Resumption)]
    errors: dict[str, PermanentError | None] = {}
    with suppress(CorruptRecordError):
        paths.insert(0, (spec := store.cached_spec or store.read_spec()).ticket_path)
        if history.state == "cancelled" and any(_get_ticket_prefix(spec) in path for path in paths):
            errors = _revoke_unrecorded_tickets(store, spec, history, paths)
    ended_paths = paths[:-1] if history.state in ("running", "publishing") else paths
    errors |= {path: _revoke_ticket(store, path, history.state, is_driver) for path in ended_paths if path}
    for path, error in errors.items():
        if error:
            raise TicketRemovalError(
                f"its ticket {path} cannot be removed: {error.strerror if isinstance(error, OSError) else error}"
            )


@translate_storage_errors()
def confirm_revocation(store: JobStore, spec: JobSpec, history: JobHistory) -> None:
    """Like revoke_tickets, but trusts the record of a committed job's only revocation, which its cleanup repeats."""
    is_first_run = not any(isinstance(decision, Resumption) for decision in history.decisions)
    record_path = _get_revocation_path(store, spec.ticket_path)
    if not (history.state == "committed" and is_first_run and is_present(store.storage, record_path)):
        revoke_tickets(store, history)
    elif not is_object_url(spec.ticket_path):
        with suppress(OSError):  # In a sticky directory, only the submitter may remove the ticket's parent.
            store.storage.remove_directory(posixpath.dirname(spec.ticket_path))


def _revoke_unrecorded_tickets(
    store: JobStore, spec: JobSpec, history: JobHistory, recorded_paths: list[str]
) -> dict[str, PermanentError | None]:
    """Remove the submission's tickets that are not in recorded_paths. Call before removing the retry permit."""

    def remove_tickets() -> None:
        for path in sorted(set(_list_tickets(storage, spec)).difference(recorded_paths)):
            errors[path] = remove_ticket(storage, path)

    storage, pattern = store.storage, f"{_get_ticket_prefix(spec)}*"
    record_path = _get_revocation_path(store, pattern)
    errors: dict[str, PermanentError | None] = {}
    if is_present(storage, record_path):
        return errors
    # Unless it was restored, a failed job can be cancelled without access to S3.
    is_optional = is_object_url(spec.output_path) and has_retry_permit(store, history)
    with suppress(OSError, PlanningError, StorageUnavailableError) if is_optional else nullcontext():
        if (error := catch_permanent_error(remove_tickets)) and not isinstance(error, MissingBucketError):
            errors |= {} if is_optional else {pattern: error}
    if not any(errors.values()):
        with suppress(OSError):  # Other clients then repeat the listing.
            storage.create_empty_file(record_path)
    return errors


def _list_tickets(storage: Storage, spec: JobSpec) -> list[str]:
    """Skips an ancestor without read permission."""
    prefix, paths = _get_ticket_prefix(spec), []
    if is_object_url(spec.output_path):
        names = select_tree(storage, url := f"{spec.output_path}/{DATA_DIRECTORY}").list_directory(url)
        return [f"{url}/{name}" for name in names if name.startswith(prefix)]
    for ancestor in _iterate_ticket_ancestors(storage, spec.output_path):
        with open_mount(storage, ancestor) as (root, path), suppress(PermissionError, NotADirectoryError):
            names = list_if_present(root, path)
            paths += [posixpath.join(ancestor, name, layout.TICKET_NAME) for name in names if name.startswith(prefix)]
    return paths


def _revoke_ticket(store: JobStore, ticket_path: str, state: RunState, is_driver: bool) -> PermanentError | None:
    storage = store.storage
    is_revoked = is_present(storage, record_path := _get_revocation_path(store, ticket_path))
    is_final = state in ("cancelled", "committed", "expired")
    paths = [
        _get_retry_permit_path(store.record_directory, ticket_path) if is_final else "",
        "" if is_revoked and is_object_url(ticket_path) else ticket_path,
    ]
    local_error = None
    if is_object_url(ticket_path) and not is_revoked:  # First, because an outage of the object store raises.
        local_error = remove_ticket(storage, _get_local_ticket_path(store.record_directory, ticket_path))
    permit_error, error = storage.run_parallel(partial(remove_ticket, storage), paths, min_items_per_thread=1)
    if local_error or (permit_error and (state == "cancelled" or not is_revoked)):
        return local_error or permit_error
    if isinstance(error, MissingBucketError):  # It is not recorded, because another process may use another endpoint.
        return None
    if isinstance(error, OSError) and error.errno == errno.EXDEV:
        if moved_path := _find_moved_ticket(storage, ticket_path):
            error = remove_ticket(storage, moved_path)
        elif is_driver:
            error = None
    if not (error or is_revoked):
        with suppress(OSError):  # Other clients then check the ticket itself.
            storage.create_empty_file(record_path)
    return None if is_revoked else error


def _find_moved_ticket(storage: Storage, ticket_path: str) -> str | None:
    """Search for the ticket as if a common ancestor of it and the storage directory had been mounted elsewhere."""
    storage_path, names = PurePath(storage.get_real_path("")), PurePath(ticket_path).parts
    for ancestor in (storage_path, *storage_path.parents):
        for start in range(1, len(names) - 1):
            with suppress(PermissionError, NotADirectoryError):
                if is_present(storage, path := str(ancestor.joinpath(*names[start:]))):
                    return path
    return None


@translate_storage_errors()
def remove_abandoned_ticket(storage: Storage, private_directory: str) -> None:
    """Remove the ticket that the spec in private_directory names, unless it is that of a job's latest run."""
    path = f"{private_directory}/{layout.SPEC_NAME}"
    with suppress(FileNotFoundError, PermissionError, CorruptRecordError, FormatVersionError):
        spec: JobSpec = decode_record(path, storage.read_file(path), JobSpec)
        with suppress(JobNotFoundError):
            store = JobStore(storage, spec.job_id, spec.submission_id)
            job_spec = store.read_spec()
            if store.read_existing_history().get_run_options(job_spec).ticket_path == spec.ticket_path:
                return
        remove_ticket(storage, spec.ticket_path)


@translate_storage_errors()
def remove_ticket(storage: Storage, ticket_path: str) -> PermanentError | None:
    """Return the error that keeps this process from removing the ticket. Its parent may stay without one."""

    def remove_parent() -> None:
        with suppress(FileNotFoundError):
            for name in list_if_present(root, parent_path := posixpath.dirname(path)):
                if name.startswith(f"{layout.TICKET_NAME}-"):
                    with suppress(FileNotFoundError):
                        root.remove_file(f"{parent_path}/{name}")
            root.remove_directory(parent_path)

    if not ticket_path:
        return None
    if is_object_url(ticket_path):
        return catch_permanent_error(lambda: select_tree(storage, ticket_path).remove_file(ticket_path))
    if error := _remove_directory_permit(storage, ticket_path):
        return error
    with open_mount(storage, ticket_path) as (root, path):
        _catch_refusal(remove_parent)
    return None


def _remove_directory_permit(storage: Storage, permit_path: str) -> PermanentError | None:
    def remove_if_present() -> None:
        with suppress(FileNotFoundError):
            root.revalidate(path)
            try:
                return remove_permit(root, path)
            except OSError as error:
                if error.errno not in (errno.EROFS, errno.EACCES) or is_present(root, path):
                    raise
        ancestor = posixpath.dirname(path)
        while ancestor and not is_present(root, ancestor):
            ancestor = posixpath.dirname(ancestor)
        if ancestor and root.get_info(ancestor).device != root.get_info(layout.JOBS_DIRECTORY).device:
            reason = "this process sees another file system at that path. If the storage has moved, start a driver"
            raise OSError(errno.EXDEV, reason)  # As in a container.

    with open_mount(storage, permit_path) as (root, path):
        return _catch_refusal(remove_if_present)


def _catch_refusal(operation: Callable[[], None]) -> PermanentError | None:
    """Like catch_permanent_error, for a client whose mount may be read-only."""
    try:
        return catch_permanent_error(operation)
    except OSError as error:
        if error.errno != errno.EROFS:
            raise
        return error


def _get_ticket_path(store: JobStore, history: JobHistory) -> str:
    return history.get_run_options(store.cached_spec or store.read_spec()).ticket_path


def _get_ticket_prefix(spec: JobSpec) -> str:
    return f"{layout.TICKET_PREFIX}{_hash_path(spec.submission_id)}-"


def _get_revocation_path(store: JobStore, ticket_path: str) -> str:
    return f"{store.record_directory}/{layout.REVOKED_PREFIX}{_hash_path(ticket_path)}"


def _get_retry_permit_path(record_directory: str, ticket_path: str) -> str:
    """It has the layout of a ticket."""
    return f"{record_directory}/{layout.RETRY_PERMIT_PREFIX}{_hash_path(ticket_path)}/{layout.TICKET_NAME}"


def _get_local_ticket_path(record_directory: str, ticket_path: str) -> str:
    return _get_retry_permit_path(record_directory, f"{ticket_path}/local")


def _list_record_permit_paths(record_directory: str, ticket_path: str) -> list[str]:
    local_paths = [_get_local_ticket_path(record_directory, ticket_path)] if is_object_url(ticket_path) else []
    return [_get_retry_permit_path(record_directory, ticket_path), *local_paths]


def _hash_path(ticket_path: str) -> str:
    return xxhash.xxh3_64_hexdigest(os.fsencode(ticket_path))
