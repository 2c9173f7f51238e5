"""Finds out whether a request has already been applied. Only the output's own record answers that."""

from contextlib import suppress

from partita.client.errors import AmbiguousWriteError
from partita.client.job import JobClient, add_output_size
from partita.client.request import JobRequest
from partita.duckdb_adapter.front_end import has_clock_call, has_file_variable
from partita.duckdb_adapter.script import Script
from partita.model.errors import CorruptRecordError, FormatVersionError, JobNotFoundError, UsageError
from partita.model.job import AppliedWrite, JobSpec, WriteIdentity
from partita.model.status import JobStatus
from partita.storage.acknowledgements import is_acknowledged
from partita.storage.committer import get_committer
from partita.storage.output_path import open_mount
from partita.storage.posix import PosixStorage
from partita.storage.submission import list_open_job_ids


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
        raise build_different_write_error(job_id, output_path)
    if write.identity.is_replaced:
        raise UsageError(
            f"job id {job_id} was committed earlier, but its output {output_path} was replaced by a later job. "
            "Choose another --job-id."
        )
    if (manifest := write.manifest) is None:
        return JobStatus(job_id, "committed", output_path)
    committer.check_committed(storage, output_path, job_id, manifest.commit_id)
    return add_output_size(JobStatus(job_id, "committed", output_path, finished_at=manifest.created_at), manifest)


def build_different_write_error(job_id: str, output_path: str) -> UsageError:
    return UsageError(
        f"job id {job_id} has written {output_path} with a different script, function or output option. "
        "To write again, choose another --job-id."
    )


def list_applied_writes(storage: PosixStorage, request: JobRequest, output_path: str) -> dict[str, WriteIdentity]:
    """By job id, from the earliest to the latest."""
    with open_mount(storage, output_path) as location:
        return get_committer(request.settings).list_writes(*location)


def find_retried_job(storage: PosixStorage, request: JobRequest, script: Script, spec: JobSpec) -> JobClient | None:
    """Returns the job that the unnamed write spec retries, if that job commits without this request or has committed.

    Raises AmbiguousWriteError if there is such a job, and spec may be a second write. An unfinished job that this
    call misses is harmless: its commit and that of spec exclude each other by their preconditions.
    """
    if job := _find_active_job(storage, spec):
        job_id = job.spec.job_id
    else:
        writes = list_applied_writes(storage, request, spec.output_path)
        job_ids = [job_id for job_id, write in writes.items() if write.may_be_repeated_by(spec)]
        if not job_ids:
            return None
        job = JobClient.find(storage, job_id := job_ids[-1])
    if reason := _explain_ambiguity(job, request, script, spec):
        if request.may_accumulate:
            raise AmbiguousWriteError(job_id, reason)
        return None  # The existing output refuses a second write.
    return job


def check_retry(job: JobClient, request: JobRequest, script: Script, spec: JobSpec) -> None:
    """Raises AmbiguousWriteError unless the unnamed write spec is the retry of job."""
    if reason := _explain_ambiguity(job, request, script, spec):
        raise AmbiguousWriteError(job.spec.job_id, reason)


def _find_active_job(storage: PosixStorage, spec: JobSpec) -> JobClient | None:
    """No driver serves a running job of a local storage directory, unless this request continues it."""
    for job_id in reversed(list_open_job_ids(storage)):
        with suppress(CorruptRecordError, FormatVersionError, JobNotFoundError):
            job = JobClient.open(storage, job_id)
            if job.spec.output_path == spec.output_path and job.spec.write_identity.may_be_repeated_by(spec):
                state = job.store.read_history().state
                if state == "publishing" or (state == "running" and not job.is_local):
                    return job
    return None


def _explain_ambiguity(job: JobClient | None, request: JobRequest, script: Script, spec: JobSpec) -> str:
    """Returns "" if spec is certainly the retry of job. job is None if this storage directory has no record of it."""
    if job is None or not job.spec.retry_digests or is_acknowledged(job.store, job.store.read_history()):
        return "its submitter may have succeeded"
    if job.spec.user != spec.user:
        return f"{job.spec.user} submitted it"
    if request.may_accumulate and has_file_variable(script):
        return "the files that SET VARIABLE reads may have changed since"
    if request.may_accumulate and has_clock_call(script):
        return "the script reads the clock"
    if (job.spec.request_digest, job.spec.input_digest) != (spec.request_digest, spec.input_digest):
        return "its script or input differs in details that may not affect the rows"
    if request.may_accumulate and not job.attach_submitter():
        return "its submitter is still running"
    return ""


def _is_same_write(write: AppliedWrite, request: JobRequest) -> bool:
    if write.identity.request_digest or (manifest := write.manifest) is None:
        return write.identity.request_digest in ("", request.compute_digest())
    is_sample = request.settings.sampled_file_share is not None
    is_code_known = request.settings.table is not None or not request.functions
    return is_code_known and (manifest.script, manifest.sample is not None) == (request.script, is_sample)
