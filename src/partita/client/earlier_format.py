"""Recognizes the repetition of a job of an earlier format version, whose fingerprint cannot be computed again."""

import os
from collections.abc import Collection

from partita.client.job import JobClient
from partita.model.plan import PlannedJob
from partita.sources.changes import find_changed_paths
from partita.storage.commit_directory import read_commit_directory
from partita.storage.interface import translate_storage_errors
from partita.storage.layout import FORMAT_2_UNREPORTED_PREFIX, SCRATCH_DIRECTORY
from partita.storage.posix import PosixStorage
from partita.storage.submission import list_job_ids, list_open_job_ids


def list_continuable_job_ids(storage: PosixStorage, may_reuse_saved_work: bool) -> list[str]:
    """A local run removes its storage directory before it reports a commit, so every job in one is unreported."""
    list_candidate_ids = list_open_job_ids if read_commit_directory(storage) is None else list_job_ids
    return [*_list_unreported_job_ids(storage), *(list_candidate_ids(storage) if may_reuse_saved_work else ())]


def is_continued_by(job: JobClient, planned_job: PlannedJob | None, may_reuse_saved_work: bool) -> bool:
    """planned_job is a new plan of the job's own request, or None if planning has failed."""
    state = job.store.read_history().state
    if state not in ("running", "publishing", "committed"):
        return False
    paths = [file.path for _, listing in job.store.read_submitted_inputs() for file in listing]
    if state != "running" and (
        job.spec.job_id in _list_unreported_job_ids(job.storage) or _select_output_paths(job, paths)
    ):
        # The commit of an in-place update removes its input, and then replaces it.
        return planned_job is None or _has_same_other_inputs(job, planned_job)
    return (
        planned_job is not None
        and may_reuse_saved_work
        and state != "committed"
        and not (_list_changed_paths(job, planned_job) or job.spec.pins_clock)
        and set(job.store.read_plan_summary().setup_statements) <= set(planned_job.plan.setup_statements)
    )


@translate_storage_errors()
def _list_unreported_job_ids(storage: PosixStorage) -> list[str]:
    paths = (f"{SCRATCH_DIRECTORY}/{name}" for name in storage.list_directory(SCRATCH_DIRECTORY))
    prefix = FORMAT_2_UNREPORTED_PREFIX
    return [path.removeprefix(prefix) for path in paths if path.startswith(prefix)]


def _has_same_other_inputs(job: JobClient, planned_job: PlannedJob) -> bool:
    """Compares the input files outside the job's output."""
    changed_paths = _list_changed_paths(job, planned_job)
    return _select_output_paths(job, changed_paths) == changed_paths


def _list_changed_paths(job: JobClient, planned_job: PlannedJob) -> set[str]:
    files = {file.path: file for _, listing in job.store.read_submitted_inputs() for file in listing}
    removed_paths = files.keys() - {file.path for listing in planned_job.listings for file in listing}
    return removed_paths | find_changed_paths(planned_job, files, job.spec.submitted_at)


def _select_output_paths(job: JobClient, paths: Collection[str]) -> set[str]:
    prefix = f"{os.path.realpath(job.spec.output_path)}/"
    directories = {path for path in set(map(os.path.dirname, paths)) if f"{os.path.realpath(path)}/".startswith(prefix)}
    return {path for path in paths if os.path.dirname(path) in directories}
