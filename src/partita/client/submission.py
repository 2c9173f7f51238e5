"""Submits a request as a new job, or continues the identical job that an earlier submission left unfinished."""

from contextlib import suppress
from typing import Literal, NamedTuple

import msgspec
import xxhash

from partita.client.discovery import wait_for_cluster
from partita.client.earlier_format import has_same_other_inputs, is_continued_by
from partita.client.in_place_update import list_other_inputs, list_unreported_updates, mark_if_in_place
from partita.client.job import JobClient
from partita.client.permissions import check_permissions, read_output_umask
from partita.client.request import JobRequest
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
from partita.model.plan import PlannedJob, TableSink
from partita.model.version import __version__
from partita.planner.planner import plan_job
from partita.sources.changes import ChangedInputError
from partita.storage.commit_directory import read_commit_directory
from partita.storage.committer import check_output_path, get_committer
from partita.storage.posix import PosixStorage
from partita.storage.submission import build_job_spec, generate_job_id, list_open_job_ids, submit_job


class Submission(NamedTuple):
    job: JobClient
    action: Literal["submitted", "resumed", "committed", "cancelled"]
    """The last two mean that the requested job id belongs to this job, which ended earlier."""


def parse_request(request: JobRequest) -> Script:
    return msgspec.structs.replace(parse_script(request.script), functions=request.functions)


def submit_to_cluster(storage_directory: str, request: JobRequest) -> Submission:
    script = parse_request(request)
    submission = submit_request(wait_for_cluster(storage_directory), request, script)
    submission.job.notify_driver()
    return submission


def submit_request(storage: PosixStorage, request: JobRequest, script: Script) -> Submission:
    """Writes the job to storage. The caller notifies the driver."""
    if request.job_id is not None and (job := _find_job(storage, request.job_id)) is not None:
        return _repeat_named_job(job, request, script)
    try:
        planned_job = _plan_request(storage, request, script)
    except PlanningError:  # The input of an in-place update is absent between the two renames of its commit.
        if submission := _find_job_by_request(storage, request, script, None):
            return submission
        raise
    if submission := _find_job_by_request(storage, request, script, planned_job):
        return submission
    spec = _build_spec(request.job_id or generate_job_id(), request, planned_job)
    if (
        request.job_id is None
        and request.may_reuse_saved_work
        and (job := _find_resumable_job(storage, spec)) is not None
    ):
        return _continue_job(job, request)
    try:
        check_output_path(storage, spec)
    except PlanningError:
        # An earlier command's submission can take effect, and its job can commit, while this one plans.
        if request.job_id is not None and (job := _find_job(storage, request.job_id)) is not None:
            return _repeat_named_job(job, request, script)
        raise
    if request.job_id is None:
        mark_if_in_place(storage, spec, planned_job.listings)
    try:
        return Submission(JobClient(storage, submit_job(storage, spec, planned_job)), "submitted")
    except StorageUnavailableError as error:
        raise JobClient(storage, spec).build_unknown_outcome_error(str(error)) from error


def _plan_request(storage: PosixStorage, request: JobRequest, script: Script) -> PlannedJob:
    is_shared = read_commit_directory(storage) is None  # A local run removes its storage directory.
    job = plan_job(script, request.settings, has_state_directory=is_shared)
    sink = msgspec.structs.replace(job.plan.sink, umask=read_output_umask(storage, script.output_path))
    plan = msgspec.structs.replace(job.plan, sink=sink, submitter=check_permissions(storage, job))
    return msgspec.structs.replace(job, plan=plan)


def _find_job_by_request(
    storage: PosixStorage, request: JobRequest, script: Script, planned_job: PlannedJob | None
) -> Submission | None:
    """Finds the unnamed jobs that a fingerprint cannot: those of an earlier format version, and in-place updates."""
    if request.job_id is not None:
        return None
    for job_id in list_open_job_ids(storage) if request.may_reuse_saved_work and not request.max_bad_files else ():
        with suppress(CorruptRecordError, FormatVersionError, JobNotFoundError):
            job = JobClient.open(storage, job_id)
            if (
                job.spec.partita_version != __version__
                and job.store.has_earlier_format()
                and _is_same_request(job, request, script)
                and is_continued_by(job, planned_job)
            ):
                return Submission(job, "resumed")
    if not (request.overwrite or (request.settings.table and planned_job)):
        return None
    for job in list_unreported_updates(storage):
        if _is_same_request(job, request, script) and (planned_job is None or _has_same_inputs(job, planned_job)):
            return Submission(job, "resumed")
    return None


def _has_same_inputs(job: JobClient, planned_job: PlannedJob) -> bool:
    if job.store.has_earlier_format():
        return has_same_other_inputs(job, planned_job)
    path = job.spec.output_path
    return list_other_inputs(planned_job.listings, path) == list_other_inputs(job.store.read_listings(), path)


def _is_same_request(job: JobClient, request: JobRequest, script: Script) -> bool:
    spec, functions = job.spec, job.store.read_plan_summary().functions
    requested = (request.script, request.settings, script.output_path, request.overwrite, len(request.functions))
    stored = (spec.script, spec.settings, spec.output_path, spec.overwrite, len(functions))
    return requested == stored and all(map(PythonFunction.is_same_as, request.functions, functions))


def _build_spec(job_id: str, request: JobRequest, planned_job: PlannedJob) -> JobSpec:
    plan = planned_job.plan
    schemas = [(source.columns, source.options) for source in plan.sources]
    functions = [function.identity for function in request.functions]
    table = plan.sink.table.previous_entry_hash if isinstance(plan.sink, TableSink) else None
    # The setup statements hold settings that come from the environment, such as the time zone.
    identity = (schemas, () if plan.pins_clock else plan.setup_statements, functions, plan.sink.umask)
    return build_job_spec(
        job_id,
        request.script,
        request.settings,
        planned_job,
        partita_version=__version__,
        overwrite=request.overwrite,
        force=request.force,
        priority=request.priority,
        stall_timeout_seconds=request.stall_timeout_seconds,
        max_bad_files=request.max_bad_files,
        input_identity=xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode((identity, table))),
    )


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
        fresh_spec = _build_spec(spec.job_id, request, _plan_request(job.storage, request, script))
        if fresh_spec.fingerprint != spec.fingerprint:
            raise _build_job_id_error(spec, "belongs to a failed job whose input has changed since")
    return _continue_job(job, request)


def _build_job_id_error(spec: JobSpec, reason: str) -> UsageError:
    return UsageError(f"job id {spec.job_id} {reason}. Choose another --job-id.")


def _find_resumable_job(storage: PosixStorage, spec: JobSpec) -> JobClient | None:
    if spec.pins_clock:
        return None
    for job_id in reversed(list_open_job_ids(storage)):
        with suppress(ChangedInputError, CorruptRecordError, FormatVersionError):
            job = JobClient.open(storage, job_id)
            if job.spec.fingerprint == spec.fingerprint and _can_continue(job, spec.max_bad_files):
                return job
    return None


def _continue_job(job: JobClient, request: JobRequest) -> Submission:
    if job.store.read_history().state == "failed":
        check_output_path(job.storage, job.spec)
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
