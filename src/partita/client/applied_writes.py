"""Finds out whether a request has already been applied. Only the output answers that, by job id."""

from contextlib import suppress

from partita.client.errors import AmbiguousWriteError
from partita.client.job import JobClient, add_output_size
from partita.client.request import JobRequest
from partita.duckdb_adapter.front_end import has_clock_call, has_file_variable
from partita.duckdb_adapter.script import Script
from partita.model.errors import JobNotFoundError, UsageError
from partita.model.job import AppliedWrite
from partita.model.status import JobStatus
from partita.storage.committer import get_committer
from partita.storage.output_path import open_mount
from partita.storage.posix import PosixStorage
from partita.storage.unreported_jobs import list_unreported_jobs

_NOT_AWAITED_REASON = "no command of this user was interrupted while waiting for it"


def find_applied_request(storage: PosixStorage, request: JobRequest, output_path: str, job_id: str) -> JobStatus | None:
    """Needs no record of the job, which may have run locally or on another cluster."""
    committer = get_committer(request.settings)
    with open_mount(storage, output_path) as location:
        write = committer.find_write(*location, job_id)
    if write is None:
        return None
    if not _is_same_write(write, request):
        if request.settings.table is None:
            return None
        raise UsageError(
            f"job id {job_id} has written {output_path} with a different script, function or output option. "
            "Choose another --job-id."
        )
    if (manifest := write.manifest) is None:
        return JobStatus(job_id, "committed", output_path)
    committer.check_committed(storage, output_path, job_id, manifest.commit_id)
    return add_output_size(JobStatus(job_id, "committed", output_path, finished_at=manifest.created_at), manifest)


def find_unreported_write(
    storage: PosixStorage, request: JobRequest, script: Script, input_digest: str | None
) -> JobClient | JobStatus | None:
    """Returns the job of an identical, unnamed request whose commit is decided. None matches any input_digest.

    Raises UsageError if the submitter of that job may have ended successfully, or if input_digest omits an input.
    """
    request_digest, output_path = request.compute_digest(), script.output_path
    for entry in list_unreported_jobs(storage, output_path):
        if entry.request_digest != request_digest or input_digest not in (None, entry.input_digest):
            continue
        job = None
        with suppress(JobNotFoundError):
            job = JobClient.open(storage, entry.job_id)
        is_publishing = job is not None and job.store.read_history().state == "publishing"
        status = None if is_publishing else find_applied_request(storage, request, output_path, entry.job_id)
        if is_publishing or status:
            if request.may_accumulate and not entry.is_awaited:
                raise AmbiguousWriteError(entry.job_id, _NOT_AWAITED_REASON)
            refuse_unlisted_inputs(request, script, entry.job_id)
            return job or status
    return None


def refuse_unlisted_inputs(request: JobRequest, script: Script, job_id: str) -> None:
    """Raises UsageError if request may select other rows than job_id did from the same listings."""
    if request.may_accumulate and has_file_variable(script):
        raise AmbiguousWriteError(job_id, "the files that SET VARIABLE reads may have changed since")
    if request.may_accumulate and has_clock_call(script):
        raise AmbiguousWriteError(job_id, "the script reads the clock")


def is_retry_of(job: JobClient) -> bool:
    """For an unnamed append or in-place update that equals an unfinished job. Raises UsageError if it is unknown."""
    if job.is_local or job.store.read_history().state == "failed":  # Only this request would make the job commit.
        return job.is_own_unnamed_write
    entries = list_unreported_jobs(job.storage, job.spec.output_path)
    if not any(entry.job_id == job.spec.job_id and entry.is_awaited for entry in entries):
        raise AmbiguousWriteError(job.spec.job_id, _NOT_AWAITED_REASON)
    return True


def _is_same_write(write: AppliedWrite, request: JobRequest) -> bool:
    if write.request_digest or (manifest := write.manifest) is None:
        return write.request_digest in ("", request.compute_digest())
    is_sample = request.settings.sampled_file_share is not None
    is_code_known = request.settings.table is not None or not request.functions
    return is_code_known and (manifest.script, manifest.sample is not None) == (request.script, is_sample)
