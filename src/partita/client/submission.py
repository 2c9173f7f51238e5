"""Submits a request as a new job, or continues the identical job that an earlier submission left unfinished."""

import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Literal, NamedTuple

import msgspec

from partita.client.applied_writes import (
    build_different_write_error,
    check_refresh_options,
    find_applied_request,
    find_unread_paths,
)
from partita.client.discovery import ClusterConnection, connect_to_cluster
from partita.client.errors import ChangedJobInputError, OutcomeUnknownError
from partita.client.job import JobClient
from partita.client.outages import repeat_during_outage
from partita.client.permissions import read_output_umask
from partita.client.planning import plan_request, read_output_head
from partita.client.request import JobRequest
from partita.client.watchdog import check_not_abandoned
from partita.duckdb_adapter.script import Script, parse_script
from partita.model.errors import (
    CorruptRecordError,
    EarlierReleaseError,
    FormatVersionError,
    JobNotFoundError,
    PlanningError,
    StorageUnavailableError,
    UnsupportedQueryError,
    UsageError,
)
from partita.model.job import Failure, JobSpec
from partita.model.paths import is_object_url
from partita.model.plan import Plan, TableSink
from partita.model.status import JobStatus
from partita.sources.changes import ChangedInputError
from partita.storage.commit_tickets import has_retry_permit, is_ticket_valid
from partita.storage.committer import check_output_path, find_recorded_write, get_committer
from partita.storage.hot_key_values import create_value_file
from partita.storage.posix import PosixStorage
from partita.storage.publish import is_publication_undone, read_replaceable_commit_id
from partita.storage.submission import is_generated_job_id, list_open_job_ids, submit_job

_MAX_PLANNING_COUNT = 3


class Submission(NamedTuple):
    job: JobClient
    action: Literal["submitted", "resumed", "committed", "cancelled"]
    """The last two mean that the request repeats this job, which ended earlier."""


def parse_request(request: JobRequest) -> Script:
    script = msgspec.structs.replace(parse_script(request.script), functions=request.functions)
    if is_object_url(script.output_path) and request.settings.table is None:
        raise UnsupportedQueryError(
            f"Writing plain files to {script.output_path}",
            "many objects cannot appear at once",
            "write a table, with --output-format delta or write_delta",
        )
    return script


def submit_to_cluster(
    storage_directory: str, request: JobRequest, connection: Future[ClusterConnection] | None = None
) -> Submission | JobStatus:
    """connection is a call of connect_to_cluster for storage_directory that the caller has started."""
    request.check_append_has_job_id()
    storage, driver = connection.result() if connection else connect_to_cluster(storage_directory)
    submission = None
    try:
        submission = submit_request(storage, request, parse_request(request))
    finally:
        if not isinstance(submission, Submission):
            driver.close()
    if isinstance(submission, Submission):
        submission.job.adopt_driver_client(driver)
        submission.job.notify_driver()
    return submission


@repeat_during_outage
def submit_request(
    storage: PosixStorage, request: JobRequest, script: Script, finish_commits: Callable[[], object] | None = None
) -> Submission | JobStatus:
    """Writes the job to storage, and the caller notifies the driver.

    Returns the final status instead if a job that has no record in this storage directory has applied the request.
    finish_commits is called if the request continues no job. It publishes the decided commits that no driver serves.
    """
    request.check_append_has_job_id()
    # If a job commits during planning, it may be this write, or the query may read one version and replace the next.
    # The preconditions exclude a later commit.
    head = read_output_head(storage, request, script)
    for _ in range(_MAX_PLANNING_COUNT):
        if submission := _find_named_job(storage, request, script):
            return submission
        try:
            planned = plan_request(storage, request, script, head)
        except PlanningError:  # The commit of an in-place update removes its input, and can change its columns.
            if submission := _find_named_job(storage, request, script):
                return submission
            previous_head, head = head, read_output_head(storage, request, script)
            if head != previous_head:
                continue
            raise
        previous_head, head = head, read_output_head(storage, request, script)
        if head == previous_head:
            break
    else:
        raise PlanningError(f"other jobs kept changing {script.output_path} during planning. Repeat the command.")
    spec = planned.spec
    if spec.job_id in spec.earlier_writes:  # A Python program's retry can have another script, and would update twice.
        raise build_different_write_error(spec.job_id, spec.output_path)
    if request.job_id is None and request.may_reuse_saved_work and (job := _find_resumable_job(storage, spec)):
        return _continue_job(job, request)
    if finish_commits:
        finish_commits()
        if read_output_head(storage, request, script) != head:
            return submit_request(storage, request, script)
    try:
        check_output_path(storage, spec)
    except PlanningError:
        if submission := _find_named_job(storage, request, script):
            return submission
        raise
    check_not_abandoned()
    try:
        job = JobClient(storage, submit_job(storage, spec, planned.job, planned.input_record))
    except StorageUnavailableError as error:
        raise JobClient(storage, spec).build_unknown_outcome_error(str(error)) from error
    if job.spec.user == spec.user:
        create_value_file(job.store, storage.shared_group_id)
    return Submission(job, "submitted")


def _find_named_job(storage: PosixStorage, request: JobRequest, script: Script) -> Submission | JobStatus | None:
    if request.job_id is None:
        return None
    job = JobClient.find(storage, request.job_id)
    # A run with the id in another storage directory may have committed, which fails this job or follows its end.
    may_have_other_commit = job is None or _is_stopped(job) or job.store.read_existing_history().state == "cancelled"
    if may_have_other_commit and (status := find_applied_request(storage, request, script, request.job_id)):
        return status
    if job:
        return _repeat_named_job(job, request, script)
    if is_generated_job_id(request.job_id):
        raise OutcomeUnknownError(
            f"the outcome of job {request.job_id} is unknown: neither the storage directory nor {script.output_path} "
            "has a record of it, and an id in the generated format never starts a new job. Check the output. "
            "To write it again, choose another --job-id."
        )
    return None


def _is_stopped(job: JobClient) -> bool:
    """Whether the job is unfinished, and commits only if a request continues it."""
    history = job.store.read_existing_history()
    return history.job_state in ("failed", "unknown") or (history.state == "running" and job.is_local)


def _is_same_request(job: JobClient, request: JobRequest, script: Script) -> bool:
    spec = job.spec
    if (request.settings, script.output_path, request.overwrite) != (spec.settings, spec.output_path, spec.overwrite):
        return False
    if spec.request_digest:
        return spec.request_digest == request.compute_digest()
    return request.script == spec.script and not request.functions


def _repeat_named_job(job: JobClient, request: JobRequest, script: Script) -> Submission:
    spec = job.spec
    history = job.store.read_existing_history()
    if not _is_same_request(job, request, script):
        if history.state == "committed":
            raise build_different_write_error(spec.job_id, spec.output_path)
        reason = f"belongs to a job of {spec.user} with a different script or settings"
        if history.job_state == "unknown" or not (history.has_outcome or _is_stopped(job)):
            reason += f". It may commit or have committed, so check `{job.format_command('status')}` first"
        raise _build_job_id_error(spec, reason)
    check_refresh_options(spec.job_id, request, spec.settings.table.refresh_options if spec.settings.table else ())
    if history.job_state == "unknown":  # Resuming it might publish its rows a second time.
        reason = job.read_recorded_status(None).describe_unknown_outcome()
        raise OutcomeUnknownError(f"{reason} A new job needs another --job-id.")
    state = history.state
    if commit_id := history.published_commit_id:
        try:
            get_committer(spec.settings).check_committed(job.storage, spec.output_path, spec.job_id, commit_id)
        except (PlanningError, StorageUnavailableError) as error:
            if not isinstance(error.__cause__, PermissionError):  # The umask hid the output from its submitter.
                raise
    if state in ("committed", "publishing", "running") and not _is_stopped(job):
        job.unread_paths = find_unread_paths(job, request, script)
    if state == "committed":
        job.check_input_was_read(history)
    if state == "committed" or state == "cancelled":
        return Submission(job, state)
    if state == "expired":
        raise _build_job_id_error(spec, "belongs to a failed job whose saved work gc has removed")
    if state == "running" and request.max_bad_files not in (
        spec.max_bad_files,
        history.get_run_options(spec).max_bad_files,
    ):
        raise _build_job_id_error(spec, "belongs to an unfinished job with another --max-bad-files")
    if spec.is_from_earlier_release and _is_stopped(job):
        raise EarlierReleaseError(spec.job_id)
    if state == "failed":
        request.check_named_job_may_resume()
        if not has_retry_permit(job.store, history):
            raise UsageError(
                f"job {spec.job_id} has failed, and its records were restored or copied, so it may have "
                f"been cancelled since. To continue it, run: {job.format_command('resume')}"
            )
    if _is_stopped(job):
        # The fingerprint covers the umask, but the next run of a failed job can restrict its saved files.
        umask = job.store.read_plan_summary().sink.umask if state == "failed" else None
        planned = plan_request(job.storage, request, script, head="", umask=umask)
        if planned.spec.fingerprint != spec.fingerprint:
            table_path = spec.output_path if _has_other_table_version(job.store.read_plan(), planned.job.plan) else ""
            raise ChangedJobInputError(spec.job_id, table_path)
    return _continue_job(job, request)


def _has_other_table_version(stored_plan: Plan, new_plan: Plan) -> bool:
    sinks = (stored_plan.sink, new_plan.sink)
    return len({sink.table.previous_entry_hash for sink in sinks if isinstance(sink, TableSink)}) > 1


def _build_job_id_error(spec: JobSpec, reason: str) -> UsageError:
    return UsageError(f"job id {spec.job_id} {reason}. Choose another --job-id.")


def _find_resumable_job(storage: PosixStorage, spec: JobSpec) -> JobClient | None:
    if spec.pins_clock:
        return None
    for job_id in reversed(list_open_job_ids(storage)):
        with suppress(ChangedInputError, CorruptRecordError, FormatVersionError, JobNotFoundError):
            job = JobClient.open(storage, job_id)
            is_same_job = job.spec.fingerprint == spec.fingerprint and not job.spec.is_from_earlier_release
            if is_same_job and _can_continue(job, spec.max_bad_files):
                return job
    return None


def _continue_job(job: JobClient, request: JobRequest) -> Submission:
    """A job that a cluster is running keeps its settings, so there only the wait has those of request."""
    history = job.store.read_existing_history()
    spec = msgspec.structs.replace(job.spec, **msgspec.structs.asdict(request.run_settings))
    if (
        history.state == "running"
        and job.is_local
        and (
            history.apply_run_settings(job.spec) != spec
            or history.get_run_options(spec).output_commit_id != read_replaceable_commit_id(job.storage, spec)
            or job.find_replaced_files() != history.get_run_options(job.spec).replaced_files
        )
    ):
        history = job.store.commit_decision(history, Failure("the local run was interrupted", time.time()))
    job.spec = spec
    if history.state == "failed":
        check_output_path(job.storage, spec)
        check_not_abandoned()
        added_umask = read_output_umask(job.storage, spec.output_path) & ~job.store.read_plan_summary().sink.umask
        job.resume(request.force, request.max_bad_files, request.run_settings, added_umask)
    return Submission(job, "resumed")


def _can_continue(job: JobClient, max_bad_files: int) -> bool:
    """Only the start of a run can accept replaced files or another limit."""
    history = job.store.read_existing_history()
    if history.is_final or is_publication_undone(job.store, job.spec, history):
        return False
    if history.job_state == "unknown":  # Only resume may publish its rows a second time.
        return False
    if history.state == "failed" and not has_retry_permit(job.store, history):
        return False
    if history.state == "running" and not is_ticket_valid(job.store, history):  # Its commit will fail.
        return False
    must_write = history.state == "failed" or (history.state == "running" and job.spec.overwrite)
    if must_write and find_recorded_write(job.store, job.spec):  # The job would not write again.
        return False
    options, replaced_files = history.get_run_options(job.spec), job.find_replaced_files()
    is_running_in_cluster = history.state == "running" and not job.is_local
    if is_running_in_cluster and options.output_commit_id != read_replaceable_commit_id(job.storage, job.spec):
        return False  # Its commit will fail.
    return history.state == "failed" or (options.max_bad_files, options.replaced_files) == (
        max_bad_files,
        replaced_files,
    )
