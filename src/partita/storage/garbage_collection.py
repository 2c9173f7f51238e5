"""`partita gc`: releases the storage of finished and long-failed jobs. It is safe beside running drivers."""

import math
from contextlib import suppress

import msgspec

from partita.model.errors import (
    CorruptRecordError,
    FormatVersionError,
    JobNotFoundError,
    PartitaError,
    PlanningError,
    StorageUnavailableError,
    UsageError,
)
from partita.model.job import Expiration
from partita.model.paths import is_object_url
from partita.storage import job_index, layout
from partita.storage.cleanup import clean_up_job, discard_directory, empty_trash, remove_tree
from partita.storage.commit_tickets import (
    TicketRemovalError,
    may_have_committed,
    remove_abandoned_ticket,
    revoke_tickets,
)
from partita.storage.committer import find_earlier_commit, record_earlier_commit
from partita.storage.delta.uncommitted_uploads import remove_uncommitted_uploads
from partita.storage.interface import Storage, is_present, list_if_present, translate_storage_errors
from partita.storage.job_index import IndexEntry
from partita.storage.job_store import JobStore
from partita.storage.records import skip_inaccessible_job
from partita.storage.replaced_outputs import holds_backup, remove_replaced_output
from partita.storage.reserve import NO_SPACE_ERRNOS, ignore_full_storage
from partita.storage.state.store import StateStore
from partita.storage.submission import get_user_name, list_job_ids, list_open_job_ids

DEFAULT_RETENTION_SECONDS = 7 * 24 * 3600.0
_ABANDONED_AFTER_SECONDS = 24 * 3600.0


class CollectionReport(msgspec.Struct):
    expired_job_ids: list[str]
    """Failed jobs that can no longer be resumed."""
    resumable_job_ids: list[str]
    """Failed jobs within the retention period, whose saved work was kept."""
    problems: list[str]
    removed_file_count: int = 0


@translate_storage_errors()
def collect_garbage(
    storage: Storage, now: float, retention_seconds: float = DEFAULT_RETENTION_SECONDS, force: bool = False
) -> CollectionReport:
    """Expire jobs that failed, and remove the logs of jobs that finished, more than retention_seconds before now.

    The clock only selects candidates: an expiration competes with resume for the job's next decision record.
    Without force, another user's failed job is kept, and so are its logs for at least the default retention.
    """
    report = CollectionReport([], [], [])
    open_job_ids = set(list_open_job_ids(storage))
    for job_id, entries in sorted(_select_jobs(storage, open_job_ids, now - retention_seconds).items()):
        try:
            with skip_inaccessible_job(storage, job_id, report.problems):
                if job_id in open_job_ids or not _is_collected(storage, job_id):
                    _collect_job(JobStore(storage, job_id), now, retention_seconds, force, report)
                _update_entries(storage, job_id, entries, now)
        except (CorruptRecordError, FormatVersionError, JobNotFoundError) as error:
            report.problems.append(f"job {job_id} was skipped: {error}")
        except PermissionError as error:
            report.problems.append(f"some files in {layout.get_record_directory(job_id)} cannot be removed: {error}")
        except OSError as error:
            if error.errno not in NO_SPACE_ERRNOS:
                raise
            report.problems.append(f"job {job_id} was skipped: {error}. Repeat gc once there is free space.")
    report.removed_file_count += _remove_abandoned_directories(storage, now)
    with suppress(PermissionError):  # Another user runs the cluster, whose driver evicts idle state too.
        report.removed_file_count += StateStore(storage).evict_entries(now, retention_seconds, math.inf)
    file_count, kept_paths = empty_trash(storage)
    report.removed_file_count += file_count
    report.problems += [f"this user may not remove {path}; a driver will try to" for path in kept_paths]
    return report


def _select_jobs(storage: Storage, open_job_ids: set[str], max_submitted_at: float) -> dict[str, list[IndexEntry]]:
    """Returns the jobs that may need work, with their queued entries. A job ends after its submission."""
    entries_by_job: dict[str, list[IndexEntry]] = {job_id: [] for job_id in open_job_ids}
    try:
        with translate_storage_errors():
            if not job_index.is_index_complete(storage):
                job_index.update_index(storage, list_job_ids(storage))
            entries = job_index.list_queued_entries(storage)
            if unindexed_ids := open_job_ids - {
                entry.job_id for entry in entries
            }:  # Of a client of an earlier release.
                job_index.add_entries(storage, job_index.read_entries(storage, unindexed_ids))
    except StorageUnavailableError:  # As on full storage. An outage fails the next listing too.
        return {job_id: [] for job_id in list_job_ids(storage)}
    for entry in entries:
        if entry.kind == "overwrite" or entry.submitted_at <= max_submitted_at:
            entries_by_job.setdefault(entry.job_id, []).append(entry)
    return entries_by_job


def _update_entries(storage: Storage, job_id: str, entries: list[IndexEntry], now: float) -> None:
    """A recent entry stays queued, because an old driver may still write a log.

    So does the entry of an absent job, at any age: no clock proves that its submission has ended.
    """
    is_submitted = bool(entries) and is_present(storage, layout.get_record_directory(job_id))
    if not is_submitted or is_present(storage, layout.get_job_directory(job_id)):
        return
    with suppress(PermissionError), ignore_full_storage():
        for entry in entries:
            if entry.submitted_at + _ABANDONED_AFTER_SECONDS <= now and _is_collected(storage, job_id):
                job_index.dequeue_entry(storage, entry)
            elif entry.kind == "overwrite" and _has_released_backups(JobStore(storage, job_id)):
                job_index.postpone_entry(storage, entry)


def _has_released_backups(store: JobStore) -> bool:
    return store.read_history().is_final and not any(
        _holds_replaced_files(store.storage, store.record_directory, name)
        for name in list_if_present(store.storage, store.record_directory)
    )


def _is_collected(storage: Storage, job_id: str) -> bool:
    """Whether an earlier collection has left only the permanent records of a job that has no job directory."""
    directory = layout.get_record_directory(job_id)
    names = list_if_present(storage, directory)
    return not any(_is_job_detail(name) or _holds_replaced_files(storage, directory, name) for name in names)


def _holds_replaced_files(storage: Storage, record_directory: str, name: str) -> bool:
    return name == layout.GUARD_DIRECTORY or holds_backup(storage, f"{record_directory}/{name}")


def _is_job_detail(name: str) -> bool:
    prefixes = layout.LISTINGS_NAME, layout.LOG_PREFIX, layout.HOT_KEY_VALUES_NAME, layout.RETRY_PERMIT_PREFIX
    return name.startswith(prefixes) or name.endswith(layout.TEMPORARY_SUFFIX)


def _collect_job(store: JobStore, now: float, retention_seconds: float, force: bool, report: CollectionReport) -> None:
    history = store.read_history()
    if history.state != "failed" and not history.is_final:
        return
    age_seconds = now - store.read_decision_time(history)
    is_past_retention = age_seconds >= retention_seconds
    needs_owner = history.state == "failed" or age_seconds < DEFAULT_RETENTION_SECONDS
    if is_past_retention and needs_owner and not force and (user := store.read_spec().user) != get_user_name():
        if history.state == "failed":
            report.problems.append(f"job {store.job_id} belongs to {user}. Use --force to release its work.")
            return
        is_past_retention = False
    if history.state == "failed" and is_past_retention:
        with suppress(CorruptRecordError):  # A damaged specification must not keep the saved work.
            spec = store.read_spec()
            try:
                intent = find_earlier_commit(store, spec, requires_output=not force and may_have_committed(store))
            except (PlanningError, StorageUnavailableError, UsageError) as error:
                report.problems.append(f"job {store.job_id} may have committed: {error}. Use --force to release it.")
                return
            if intent:
                try:
                    record_earlier_commit(store, spec, intent)  # Its decision takes the index of the expiration.
                except StorageUnavailableError as error:  # On full storage, the other jobs must still expire.
                    report.problems.append(f"job {store.job_id} has committed, but that cannot be recorded: {error}")
                    return
        history = store.commit_decision(history, Expiration(now))
        if history.state == "expired":
            report.expired_job_ids.append(store.job_id)
    elif history.state == "failed":
        report.resumable_job_ids.append(store.job_id)
    try:
        revoke_tickets(store, history)
    except TicketRemovalError as error:
        report.problems.append(f"job {store.job_id} has ended, but {error}")
    except StorageUnavailableError as error:  # An outage of S3 must not keep the other jobs' files.
        if not is_object_url(store.read_spec().output_path):
            raise
        report.problems.append(f"job {store.job_id} was skipped: {error}")
        return
    report.removed_file_count += clean_up_job(store, history)
    try:
        report.removed_file_count += remove_uncommitted_uploads(store, history)
    except (CorruptRecordError, FormatVersionError):
        pass  # Without the specification and the plan, nothing names the uploads.
    except PartitaError as error:  # The job's details stay, so that the next collection repeats this.
        report.problems.append(f"the uploads of job {store.job_id} cannot be removed: {error}")
        return
    if history.is_final:
        report.removed_file_count += _remove_job_details(store) if is_past_retention else 0
        report.removed_file_count += remove_replaced_output(store, history, now)


def _remove_job_details(store: JobStore) -> int:
    """Keep the specification, plan, decisions and status, so that the job id stays taken and its outcome known."""
    file_count = 0
    for name in filter(_is_job_detail, store.storage.list_directory(store.record_directory)):
        if name.startswith(layout.RETRY_PERMIT_PREFIX):  # Left by an interrupted resumption.
            file_count += remove_tree(store.storage, f"{store.record_directory}/{name}")
            continue
        with suppress(FileNotFoundError):
            store.storage.remove_file(f"{store.record_directory}/{name}")
            file_count += 1
    return file_count


def _remove_abandoned_directories(storage: Storage, now: float) -> int:
    """Remove what a client that died during a submission or resume, or a node that died during its probe, left behind.

    An empty job directory without a job stays: a submission with that id may be about to rely on it.
    """
    file_count = 0
    for name in filter(layout.SCRATCH_NAME_PATTERN.fullmatch, list_if_present(storage, layout.SCRATCH_DIRECTORY)):
        path = f"{layout.SCRATCH_DIRECTORY}/{name}"
        with suppress(FileNotFoundError):
            if storage.get_info(path).modified_at + _ABANDONED_AFTER_SECONDS <= now:
                if name.startswith(layout.SUBMIT_PREFIX):
                    remove_abandoned_ticket(storage, path)
                file_count += discard_directory(storage, path)
    return file_count
