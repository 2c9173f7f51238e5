"""Recognizes the repetition of a job of an earlier format version, whose fingerprint cannot be computed again."""

import os
from collections.abc import Collection

from partita.client.job import JobClient
from partita.model.plan import PlannedJob
from partita.sources.changes import find_changed_paths


def is_continued_by(job: JobClient, planned_job: PlannedJob | None) -> bool:
    """planned_job is a new plan of the job's own request, or None if planning has failed."""
    state = job.store.read_history().state
    if state not in ("running", "publishing", "committed"):
        return False
    paths = [file.path for _, listing in job.store.read_submitted_inputs() for file in listing]
    if state != "running" and _select_output_paths(job, paths):
        # The commit of an in-place update removes its input, and then replaces it.
        return planned_job is None or has_same_other_inputs(job, planned_job)
    return (
        planned_job is not None
        and state != "committed"
        and not (_list_changed_paths(job, planned_job) or job.spec.pins_clock)
        and set(job.store.read_plan_summary().setup_statements) <= set(planned_job.plan.setup_statements)
    )


def has_same_other_inputs(job: JobClient, planned_job: PlannedJob) -> bool:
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
