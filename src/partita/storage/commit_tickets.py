"""A run of a cluster's job publishes only while its *ticket* exists: an empty directory outside the storage directory.

A storage directory that is restored from a backup lacks the later decisions, so its driver would otherwise commit a run
that has ended. The end of a run removes the ticket, which needs no free space. The ticket has a parent of its own,
which the writers of the storage directory share, so that they can remove it from any directory.
"""

import errno
import posixpath
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import PurePath

from partita.model.errors import (
    CorruptRecordError,
    FormatVersionError,
    JobNotFoundError,
    PlanningError,
    StorageUnavailableError,
)
from partita.model.job import JobHistory, JobSpec, Resumption
from partita.model.paths import is_object_url
from partita.storage import layout
from partita.storage.commit_directory import read_commit_directory
from partita.storage.delta.log import DATA_DIRECTORY
from partita.storage.interface import Storage, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_path import is_output_present, open_mount
from partita.storage.publisher import catch_permanent_error
from partita.storage.records import decode_record
from partita.storage.reserve import NO_SPACE_ERRNOS
from partita.storage.trees import select_tree


@translate_storage_errors()
def generate_ticket_path(storage: Storage, output_path: str) -> str:
    """Return a new absolute path, or "" if a restore of the storage directory would also restore the output.

    It is in the highest writable ancestor of output_path, up to the one that contains the storage directory, because
    every driver can reach that one, and users rarely remove it. Raises PlanningError if none is writable.
    """
    if is_object_url(output_path):  # The ticket is an empty object.
        is_shared = read_commit_directory(storage) is None
        return f"{output_path}/{DATA_DIRECTORY}/{layout.TICKET_PREFIX}{storage.generate_token()}" if is_shared else ""
    real_paths = [storage.get_real_path(path) for path in ("", posixpath.dirname(output_path))]
    common_path = posixpath.commonpath(real_paths)
    if common_path == real_paths[0] or read_commit_directory(storage) is not None:
        return ""
    *ancestors, root_path = map(str, PurePath(output_path).parents)
    device_matches: list[bool] = []
    for ancestor in [*reversed(ancestors), root_path]:
        if PurePath(storage.get_real_path(ancestor)).is_relative_to(common_path):
            with open_mount(storage, ancestor) as (root, path), suppress(FileNotFoundError, PermissionError):
                # In a container, the ancestors of a mount are private to it.
                device_matches.append(root.get_info(path).device == root.get_info(layout.JOBS_DIRECTORY).device)
                if device_matches[-1] and root.is_writable(path):
                    name = layout.TICKET_PREFIX + storage.generate_token()
                    return posixpath.join(ancestor, name, layout.TICKET_NAME)
    if device_matches and not any(device_matches):  # No rename can publish an output on another file system.
        return ""
    raise PlanningError(f"cannot create output {output_path}: this user has no write permission for its parent")


def generate_private_directory(storage: Storage) -> str:
    return f"{layout.SCRATCH_DIRECTORY}/{layout.SUBMIT_PREFIX}{storage.generate_token()}"


@translate_storage_errors()
def create_ticket(storage: Storage, ticket_path: str) -> None:
    """Call before committing the record that names ticket_path, and after writing a private copy of the spec.

    That copy has ticket_path and lies in generate_private_directory, where gc finds it if the caller is killed.
    """
    if is_object_url(ticket_path):
        select_tree(storage, ticket_path).create_empty_file(ticket_path)
    elif ticket_path:
        with open_mount(storage, ticket_path) as (root, path):
            root.create_directory(parent_path := posixpath.dirname(path))
            root.create_directory(path)
            root.sync_directory(parent_path)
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


def check_ticket(store: JobStore, history: JobHistory) -> None:
    """Raise PlanningError if the ticket of the latest run was removed."""
    path = history.get_run_options(store.cached_spec or store.read_spec()).ticket_path
    if path and not is_output_present(store.storage, path):
        raise PlanningError(
            f"the job's ticket {path} is absent. Either the job has ended since the backup from which its storage "
            "directory was restored, or someone has moved or removed the ticket. To write the output, resume the job."
        )


def revoke_tickets(store: JobStore, history: JobHistory) -> None:
    """Remove the ticket of each run that has ended. Raises StorageUnavailableError."""
    paths = [decision.ticket_path for decision in history.decisions if isinstance(decision, Resumption)]
    with suppress(CorruptRecordError):
        paths.insert(0, (store.cached_spec or store.read_spec()).ticket_path)
    for path in paths[:-1] if history.state in ("running", "publishing") else paths:
        remove_ticket(store.storage, path)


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
def remove_ticket(storage: Storage, ticket_path: str) -> None:
    """Leaves what this process has no permission to remove. The submitter and the drivers all call it."""

    def remove_directories() -> None:
        try:
            with suppress(FileNotFoundError):
                root.remove_directory(path)
            root.sync_directory(parent_path := posixpath.dirname(path))
            root.remove_directory(parent_path)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EROFS):
                raise

    if is_object_url(ticket_path):
        catch_permanent_error(lambda: select_tree(storage, ticket_path).remove_file(ticket_path))
    elif ticket_path:
        with open_mount(storage, ticket_path) as (root, path):
            catch_permanent_error(remove_directories)
