"""Submits a request as a new job, or continues the identical job that an earlier submission left unfinished."""

from collections.abc import Callable
from contextlib import suppress
from typing import Literal, NamedTuple

import msgspec

from partita.client.applied_writes import (
    find_applied_request,
    find_unreported_write,
    is_retry_of,
    refuse_unlisted_inputs,
)
from partita.client.discovery import wait_for_cluster
from partita.client.earlier_format import is_continued_by, list_continuable_job_ids
from partita.client.errors import AmbiguousWriteError
from partita.client.job import JobClient
from partita.client.planning import plan_request, read_output_head
from partita.client.request import JobRequest
from partita.client.watchdog import check_not_abandoned
from partita.duckdb_adapter.script import Script, parse_script
from partita.model.errors import (
    CorruptRecordError,
    FormatVersionError,
    JobNotFoundError,
    PlanningError,
    StorageUnavailableError,
    UsageError,
)
from partita.model.functions import PythonFunction
from partita.model.job import JobSpec
from partita.model.plan import PlannedJob
from partita.model.status import JobStatus
from partita.sources.changes import ChangedInputError
from partita.storage.committer import check_output_path, get_committer
from partita.storage.hot_key_values import create_value_file
from partita.storage.posix import PosixStorage
from partita.storage.submission import list_open_job_ids, submit_job
from partita.storage.unreported_jobs import add_unreported_job, prepare_commit_report

_MAX_PLANNING_COUNT = 3


class Submission(NamedTuple):
    job: JobClient
    action: Literal["submitted", "resumed", "committed", "cancelled"]
    """The last two mean that the requested job id belongs to this job, which ended earlier."""


def parse_request(request: JobRequest) -> Script:
    return msgspec.structs.replace(parse_script(request.script), functions=request.functions)


def submit_to_cluster(
    storage_directory: str, request: JobRequest, report_commit: Callable[[JobStatus], None] = lambda status: None
) -> Submission | JobStatus:
    """A returned status is first passed to report_commit, while its job's generated id still exists."""
    script, storage = parse_request(request), wait_for_cluster(storage_directory)
    submission = submit_request(storage, request, script)
    if isinstance(submission, JobStatus):
        finish_report = prepare_commit_report(storage, script.output_path, submission.job_id)
        check_not_abandoned()
        report_commit(submission)
        finish_report()
        return submission
    job = submission.job
    job.notify_driver()
    needs_lock = request.job_id is None and request.may_accumulate and job.spec.input_digest
    # The previous holder of the lock may have reported the commit since this process found the job.
    if needs_lock and not (job.acquire_submitter_lock() and (submission.action == "submitted" or job.is_unreported())):
        job.close()
        raise AmbiguousWriteError(job.spec.job_id, "its submitter is still running")
    return submission


def submit_request(storage: PosixStorage, request: JobRequest, script: Script) -> Submission | JobStatus:
    """Writes the job to storage, and the caller notifies the driver.

    Returns the final status instead if a job that has no record in this storage directory has applied the request.
    """
    # If a job commits during planning, it may be this write, or the query may read one version and replace the next.
    # The preconditions exclude a later commit.
    head = read_output_head(storage, request, script)
    for _ in range(_MAX_PLANNING_COUNT):
        if submission := _find_named_job(storage, request, script):
            return submission
        try:
            spec, planned_job = plan_request(storage, request, script, head)
        except PlanningError:  # The commit of an in-place update removes its input, and can change its columns.
            if submission := _find_repeated_job(storage, request, script, None, None):
                return submission
            previous_head, head = head, read_output_head(storage, request, script)
            if head == previous_head:
                raise
            continue
        previous_head, head = head, read_output_head(storage, request, script)
        if head == previous_head:
            break
    else:
        raise PlanningError(f"other jobs kept changing {script.output_path} during planning. Repeat the command.")
    if request.job_id is None and (submission := _find_repeated_job(storage, request, script, spec, planned_job)):
        return submission
    if request.job_id is None and request.may_reuse_saved_work and (job := _find_resumable_job(storage, request, spec)):
        return _continue_job(job, request)
    try:
        check_output_path(storage, spec)
    except PlanningError:
        if submission := _find_repeated_job(storage, request, script, spec, planned_job):
            return submission
        raise
    if spec.input_digest:
        add_unreported_job(storage, spec)
    check_not_abandoned()
    try:
        job = JobClient(storage, submit_job(storage, spec, planned_job))
    except StorageUnavailableError as error:
        raise JobClient(storage, spec).build_unknown_outcome_error(str(error)) from error
    if job.spec.user == spec.user:
        create_value_file(job.store, storage.shared_group_id)
    return Submission(job, "submitted")


def _find_named_job(storage: PosixStorage, request: JobRequest, script: Script) -> Submission | JobStatus | None:
    if request.job_id is None:
        return None
    job = _find_job(storage, request.job_id)
    # A job fails if a run with its id in another storage directory commits first.
    if (job is None or job.store.read_history().job_state == "failed") and (
        status := find_applied_request(storage, request, script.output_path, request.job_id)
    ):
        return status
    return _repeat_named_job(job, request, script) if job else None


def _find_repeated_job(
    storage: PosixStorage, request: JobRequest, script: Script, spec: JobSpec | None, planned_job: PlannedJob | None
) -> Submission | JobStatus | None:
    """Finds the jobs that a fingerprint cannot. spec and planned_job are None if planning has failed."""
    if request.job_id is not None:
        return _find_named_job(storage, request, script)
    may_reuse = request.may_reuse_saved_work and not request.max_bad_files
    for job_id in list_continuable_job_ids(storage, may_reuse):
        with suppress(CorruptRecordError, FormatVersionError, JobNotFoundError):
            job = JobClient.open(storage, job_id)
            if (
                not job.spec.request_digest
                and job.store.has_earlier_format()
                and _is_same_request(job, request, script)
                and is_continued_by(job, planned_job, may_reuse)
            ):
                refuse_unlisted_inputs(request, script, job_id)
                if request.overwrite or job.is_local or not job.store.is_committed_in_earlier_format():
                    return Submission(job, "resumed")
                if request.may_accumulate:  # Without overwrite, format version 2 kept the marker of a reported job.
                    raise AmbiguousWriteError(job_id, "an earlier release did not record whether it was reported")
    if not (spec.input_digest if spec else request.overwrite):
        return None
    found = find_unreported_write(storage, request, script, spec.input_digest if spec else None)
    return Submission(found, "resumed") if isinstance(found, JobClient) else found


def _is_same_request(job: JobClient, request: JobRequest, script: Script) -> bool:
    spec, functions = job.spec, job.store.read_plan_summary().functions
    requested = (request.script, request.settings, script.output_path, request.overwrite, len(request.functions))
    stored = (spec.script, spec.settings, spec.output_path, spec.overwrite, len(functions))
    return requested == stored and all(map(PythonFunction.is_same_as, request.functions, functions))


def _find_job(storage: PosixStorage, job_id: str) -> JobClient | None:
    try:
        return JobClient.open(storage, job_id)
    except JobNotFoundError:
        return None


def _repeat_named_job(job: JobClient, request: JobRequest, script: Script) -> Submission:
    """A job that is running or finished is not planned again, because its input may have been moved since."""
    spec = job.spec
    if not _is_same_request(job, request, script):
        raise _build_job_id_error(spec, f"belongs to a job of {spec.user} with a different script or settings")
    history = job.store.read_history()
    state = history.state
    if commit_id := history.published_commit_id:
        get_committer(spec.settings).check_committed(job.storage, spec.output_path, spec.job_id, commit_id)
    if state == "committed" or state == "cancelled":
        return Submission(job, state)
    if state == "expired":
        raise _build_job_id_error(spec, "belongs to a failed job whose saved work gc has removed")
    if state == "running" and request.max_bad_files not in (
        spec.max_bad_files,
        history.get_run_options(spec).max_bad_files,
    ):
        raise _build_job_id_error(spec, "belongs to an unfinished job with another --max-bad-files")
    if state == "failed":
        request.check_named_job_may_resume()
    if state == "failed" and not job.store.has_earlier_format():  # The migration checks such a job's input.
        fresh_spec, _ = plan_request(job.storage, request, script, head="")
        if fresh_spec.fingerprint != spec.fingerprint:
            raise _build_job_id_error(spec, "belongs to a failed job whose input has changed since")
    return _continue_job(job, request)


def _build_job_id_error(spec: JobSpec, reason: str) -> UsageError:
    return UsageError(f"job id {spec.job_id} {reason}. Choose another --job-id.")


def _find_resumable_job(storage: PosixStorage, request: JobRequest, spec: JobSpec) -> JobClient | None:
    if spec.pins_clock:
        return None
    for job_id in reversed(list_open_job_ids(storage)):
        with suppress(ChangedInputError, CorruptRecordError, FormatVersionError):
            job = JobClient.open(storage, job_id)
            if (
                job.spec.fingerprint == spec.fingerprint
                and _can_continue(job, spec.max_bad_files)
                and (not (spec.input_digest and request.may_accumulate) or is_retry_of(job))
            ):
                return job
    return None


def _continue_job(job: JobClient, request: JobRequest) -> Submission:
    if job.store.read_history().state == "failed":
        check_output_path(job.storage, job.spec)
        if request.job_id is None and job.is_own_unnamed_write:
            add_unreported_job(job.storage, job.spec)
            job.set_awaited(True)
        check_not_abandoned()
        job.resume(request.force, request.max_bad_files)
    return Submission(job, "resumed")


def _can_continue(job: JobClient, max_bad_files: int) -> bool:
    """Only the start of a run can accept replaced files or another limit."""
    history = job.store.read_history()
    if history.is_final:
        return False
    options, replaced_files = history.get_run_options(job.spec), job.find_replaced_files()
    return history.state == "failed" or (options.max_bad_files, options.replaced_files) == (
        max_bad_files,
        replaced_files,
    )
