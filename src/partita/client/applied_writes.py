"""Finds out whether a job id has been applied, and whether its input has gained files since.

Only the output's own record answers that, because the job may have run locally or on another cluster.
"""

from collections.abc import Sequence

from partita.client.errors import NewInputError
from partita.client.job import JobClient, add_output_size
from partita.client.planning import list_request_inputs
from partita.client.request import JobRequest
from partita.duckdb_adapter.script import Script
from partita.files.posix.versions import parse_modified_ns
from partita.model.errors import UsageError
from partita.model.input_record import InputRecord, omit_deletion_vector
from partita.model.job import AppliedWrite
from partita.model.paths import is_object_url
from partita.model.plan import InputFile
from partita.model.status import JobStatus
from partita.sources.versions import compute_input_digest, convert_to_entry
from partita.storage.committer import get_committer
from partita.storage.output_path import open_mount
from partita.storage.posix import PosixStorage


def find_applied_request(storage: PosixStorage, request: JobRequest, script: Script, job_id: str) -> JobStatus | None:
    """Returns the final status if the output records job_id. Raises unless request is the retry of that job."""
    output_path = script.output_path
    if (write := _find_write(storage, request, output_path, job_id)) is None:
        return None
    if not _is_same_write(write, request):
        raise build_different_write_error(job_id, output_path)
    check_refresh_options(job_id, request, write.identity.refresh_options)
    if write.identity.is_replaced:
        raise UsageError(
            f"job id {job_id} was committed earlier, but its output {output_path} was replaced by a later job. "
            "Choose another --job-id."
        )
    status = JobStatus(job_id, "committed", output_path)
    if manifest := write.manifest:
        get_committer(request.settings).check_committed(storage, output_path, job_id, manifest.commit_id)
        status = add_output_size(JobStatus(job_id, "committed", output_path, finished_at=manifest.created_at), manifest)
    if manifest and manifest.input_record:
        paths, is_exact = _find_unrecorded_paths(storage, request, script, manifest.input_record), True
    else:
        paths, is_exact = _compare_without_record(write, list_request_inputs(storage, request, script, None))
    if paths:
        raise NewInputError(job_id, write.describe_commit(output_path), paths, is_exact)
    return status


def find_unread_paths(job: JobClient, request: JobRequest, script: Script) -> list[str]:
    """Returns the input files of request that job does not read. request must repeat job, which may be unfinished."""
    if record := job.store.read_input_record():
        return _find_unrecorded_paths(job.storage, request, script, record)
    if job.store.read_existing_history().state == "committed":  # gc has removed the record, but the output has a copy.
        find_applied_request(job.storage, request, script, job.spec.job_id)
    return []


def check_refresh_options(job_id: str, request: JobRequest, recorded_options: Sequence[str]) -> None:
    """Refresh options change no row, so the request digest omits them."""
    table = request.settings.table
    if table and (missing_options := set(table.refresh_options) - set(recorded_options)):
        raise UsageError(
            f"job id {job_id} belongs to a job that has no record of --{min(missing_options)}. Nothing was written. "
            "For a retry, omit that option. To apply it, choose another --job-id."
        )


def build_different_write_error(job_id: str, output_path: str) -> UsageError:
    return UsageError(
        f"job id {job_id} has written {output_path} with a different script or settings, or other code. Nothing was "
        "written. If this is a retry, the job needs no further run. To write again, choose another --job-id."
    )


def _find_write(storage: PosixStorage, request: JobRequest, output_path: str, job_id: str) -> AppliedWrite | None:
    with open_mount(storage, output_path) as location:
        return get_committer(request.settings).find_write(*location, job_id)


def _find_unrecorded_paths(
    storage: PosixStorage, request: JobRequest, script: Script, record: InputRecord
) -> list[str]:
    files = record.select_unrecorded_files(list_request_inputs(storage, request, script, record))
    files = record.select_unrecorded_files(convert_to_entry(file, record.watermark_ns) for file in files)
    return sorted({file.path for file in files})


def _compare_without_record(write: AppliedWrite, files: Sequence[InputFile]) -> tuple[list[str], bool]:
    """Returns the paths that the write may not have read, and whether it certainly has not."""
    if digest := write.identity.input_set_digest:
        variants = files, map(omit_deletion_vector, files)
        is_unchanged = any(digest == compute_input_digest(item, write.identity.input_watermark_ns) for item in variants)
        return [] if is_unchanged else sorted({file.path for file in files}), False
    # An earlier release recorded no input, but its job cannot have read a file that was written after the commit.
    committed_ns = (write.manifest.created_at if write.manifest else write.committed_by) * 1e9
    versions = {file.path: file.planned_version for file in files if file.planned_version}
    return sorted(p for p in versions if is_object_url(p) or parse_modified_ns(versions[p]) > committed_ns), True


def _is_same_write(write: AppliedWrite, request: JobRequest) -> bool:
    manifest = write.manifest
    if write.identity.request_digest or manifest is None:
        return write.identity.request_digest in ("", request.compute_digest())
    is_sample = request.settings.sampled_file_share is not None
    is_code_known = request.settings.table is not None or not request.functions
    return is_code_known and (manifest.script, manifest.sample is not None) == (request.script, is_sample)
