"""Recognizes the repetition of a job of an earlier release, which has no retry digest and another fingerprint."""

import os
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import PurePath

import xxhash

from partita.client.applied_writes import has_listings
from partita.client.job import JobClient
from partita.model.job import JobSpec
from partita.model.plan import InputFile, PlannedJob
from partita.sources.changes import find_changed_paths
from partita.storage.commit_directory import read_commit_directory
from partita.storage.interface import list_if_present, translate_storage_errors
from partita.storage.layout import FORMAT_2_UNREPORTED_PREFIX, SCRATCH_DIRECTORY, UNREPORTED_PREFIX
from partita.storage.posix import PosixStorage
from partita.storage.submission import list_job_ids, list_open_job_ids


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
def find_marked_job_ids(
    storage: PosixStorage, spec: JobSpec, other_inputs: Sequence[InputFile], has_functions: bool
) -> list[str]:
    """Returns the unreported jobs of 0.5.0 that spec may repeat. The digests of functions have changed since."""
    job_ids = []
    for path in _list_marker_paths(storage, spec):
        request_digest, input_digest, _, job_id = os.path.basename(path).split("-", 3)
        if (has_functions or request_digest == spec.request_digest) and (
            input_digest == spec.input_digest or _is_input_older(other_inputs, storage.get_info(path).modified_at)
        ):
            job_ids.append(job_id)
    return job_ids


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


def _is_input_older(files: Sequence[InputFile], timestamp: float) -> bool:
    return all(file.planned_version is None or file.planned_version.modified_ns <= timestamp * 1e9 for file in files)


def _list_marker_paths(storage: PosixStorage, spec: JobSpec) -> Iterator[str]:
    """0.5.0 kept a directory of markers in the nearest ancestor of the output that existed at the submission."""
    real_path = storage.get_real_path(spec.output_path)
    name = UNREPORTED_PREFIX + xxhash.xxh3_64_hexdigest(os.fsencode(f"{spec.user}:{real_path}"))
    for ancestor in PurePath(real_path).parents:
        with suppress(NotADirectoryError, PermissionError):
            entries = list_if_present(storage, directory := str(ancestor / name))
            yield from (f"{directory}/{entry}" for entry in entries if not entry.startswith("probe-"))
