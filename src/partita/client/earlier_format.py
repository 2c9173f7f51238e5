"""Recognizes the repetition of a job of an earlier release, which has no retry digest and another fingerprint."""

import os
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import PurePath
from typing import NamedTuple

import xxhash

from partita.client.applied_writes import find_write_manifest, list_applied_writes
from partita.client.job import JobClient
from partita.client.new_batches import has_listings, is_new_batch
from partita.client.planning import PlannedRequest
from partita.client.repeated_rows import find_older_paths
from partita.client.request import JobRequest
from partita.duckdb_adapter.script import Script
from partita.model.plan import InputFile, PlannedJob
from partita.sources.changes import find_changed_paths
from partita.storage.commit_directory import read_commit_directory
from partita.storage.interface import list_if_present, translate_storage_errors
from partita.storage.layout import FORMAT_2_UNREPORTED_PREFIX, SCRATCH_DIRECTORY, UNREPORTED_PREFIX
from partita.storage.posix import PosixStorage
from partita.storage.submission import get_user_name, list_job_ids, list_open_job_ids


class _Marker(NamedTuple):
    """An empty directory that 0.5.0 kept until it had reported an unnamed write."""

    path: str
    input_digest: str
    job_id: str


@translate_storage_errors()
def list_unreported_job_ids(storage: PosixStorage) -> list[str]:
    """Returns the jobs whose outcome may not have reached their submitter, among those that storage has.

    0.4.0 left a marker for such a job. A local run removed its storage directory before it reported a commit.
    """
    paths = (f"{SCRATCH_DIRECTORY}/{name}" for name in storage.list_directory(SCRATCH_DIRECTORY))
    prefix = FORMAT_2_UNREPORTED_PREFIX
    list_candidate_ids = list_open_job_ids if read_commit_directory(storage) is None else list_job_ids
    return [*(path.removeprefix(prefix) for path in paths if path.startswith(prefix)), *list_candidate_ids(storage)]


@translate_storage_errors()
def find_repeated_write(
    storage: PosixStorage, request: JobRequest, script: Script, planned: PlannedRequest
) -> str | None:
    """Returns the id of a committed job of an earlier release that request may repeat."""
    spec = planned.spec
    markers = {marker.job_id: marker for marker in _list_markers(storage, spec.output_path)}
    is_latest, has_later_named_write = True, False
    for job_id, write in reversed(list_applied_writes(storage, request, spec.output_path).items()):
        is_latest &= write.query_digest != spec.query_digest
        has_later_named_write |= bool(write.query_digest) and not write.retry_digests
        if write.query_digest or write.is_replaced:
            continue
        is_same_request = write.request_digest == spec.request_digest
        # The digests of functions have changed since 0.5.0, and 0.4.0 recorded no digest.
        if write.request_digest and not (is_same_request or request.functions):
            continue
        job = JobClient.find(storage, job_id) if is_latest else None
        if marker := markers.get(job_id):
            text = request.script if is_same_request else _read_script(storage, request, spec.output_path, job_id)
            may_have_same_script = not has_later_named_write if text is None else text == request.script
            is_same_input = marker.input_digest == spec.input_digest
            if may_have_same_script and (
                is_same_input or (is_latest and not (job and is_new_batch(job, script, planned)))
            ):
                return job_id
            # The generated script of a Python program's retry can differ. A write with a new job id ends this refusal.
            if not has_later_named_write and (
                is_same_input or _is_input_older(planned.other_inputs, storage.get_info(marker.path).modified_at)
            ):
                return job_id
        elif job:
            if job.spec.script == request.script:
                may_be_unnamed = job.spec.input_digest or not write.request_digest
                if may_be_unnamed and may_have_same_input(job, planned.other_inputs):
                    return job_id
                is_latest = False
        elif is_same_request:
            is_latest = False
    return None


@translate_storage_errors()
def remove_markers(storage: PosixStorage, output_path: str, job_id: str) -> None:
    """Call once a request has named job_id, so that later unnamed requests are no longer taken for its retry."""
    for marker in _list_markers(storage, output_path):
        if marker.job_id == job_id:
            with suppress(OSError):  # A remaining marker only causes a refusal.
                storage.remove_directory(marker.path)
                storage.remove_directory(os.path.dirname(marker.path))


def may_have_same_input(job: JobClient, other_inputs: Sequence[InputFile]) -> bool:
    """Whether job may have read each of other_inputs in its current version."""
    if not has_listings(job):
        return _is_input_older(other_inputs, job.spec.submitted_at)
    files = {file.path: file for _, listing in job.store.read_submitted_inputs() for file in listing}
    return all(
        file.path in files and files[file.path].is_unchanged(file.planned_version, job.spec.submitted_at)
        for file in other_inputs
    )


def has_same_paths(job: JobClient, planned_job: PlannedJob) -> bool:
    """planned_job is a new plan of the request of job, which is unfinished."""
    listings = zip(planned_job.plan.sources, planned_job.listings, strict=True)
    paths = {file.path for source, listing in listings if source.format != "table" for file in listing}
    return paths == {file.path for _, listing in job.store.read_submitted_inputs() for file in listing}


def is_continued_by(job: JobClient, planned_job: PlannedJob) -> bool:
    files = {file.path: file for _, listing in job.store.read_submitted_inputs() for file in listing}
    return (
        not job.spec.pins_clock
        and has_same_paths(job, planned_job)
        and not find_changed_paths(planned_job, files, job.spec.submitted_at)
        and set(job.store.read_plan_summary().setup_statements) <= set(planned_job.plan.setup_statements)
    )


def _read_script(storage: PosixStorage, request: JobRequest, output_path: str, job_id: str) -> str | None:
    """Returns None if the output no longer has the manifest of job_id."""
    manifest = find_write_manifest(storage, request, output_path, job_id)
    return manifest.script if manifest else None


def _is_input_older(files: Sequence[InputFile], timestamp: float) -> bool:
    return find_older_paths(files, timestamp) == {file.path for file in files}


def _list_markers(storage: PosixStorage, output_path: str) -> Iterator[_Marker]:
    """0.5.0 kept a directory of markers in the nearest ancestor of the output that existed at the submission."""
    real_path = storage.get_real_path(output_path)
    name = UNREPORTED_PREFIX + xxhash.xxh3_64_hexdigest(os.fsencode(f"{get_user_name()}:{real_path}"))
    for ancestor in PurePath(real_path).parents:
        with suppress(NotADirectoryError, PermissionError):
            for entry in list_if_present(storage, directory := str(ancestor / name)):
                if not entry.startswith("probe-"):
                    _, input_digest, _, job_id = entry.split("-", 3)
                    yield _Marker(f"{directory}/{entry}", input_digest, job_id)
