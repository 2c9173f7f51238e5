"""Recognizes the repetition of a job of an earlier format version, whose fingerprint cannot be computed again."""

import os

from partita.client.job import JobClient
from partita.model.plan import PlannedJob


def is_continued_by(job: JobClient, planned_job: PlannedJob | None) -> bool:
    """planned_job is a new plan of the job's own request, or None if planning has failed."""
    state = job.store.read_history().state
    if state not in ("running", "publishing", "committed"):
        return False
    paths = {path for listing in job.store.read_submitted_paths() for path in listing}
    files = [file for listing in planned_job.listings for file in listing] if planned_job else []
    changed_paths = paths ^ {file.path for file in files}
    changed_paths.update(
        file.path
        for file in files
        if file.planned_version and file.planned_version.modified_ns > job.spec.submitted_at * 1e9
    )
    prefix = f"{os.path.realpath(job.spec.output_path)}/"
    directories = set(map(os.path.dirname, paths | changed_paths))
    own_directories = {path for path in directories if f"{os.path.realpath(path)}/".startswith(prefix)}
    if state != "running" and not own_directories.isdisjoint(map(os.path.dirname, paths)):
        # The commit of an in-place update removes its input, and then replaces it.
        return planned_job is None or own_directories.issuperset(map(os.path.dirname, changed_paths))
    return (
        planned_job is not None
        and state != "committed"
        and not (changed_paths or job.spec.pins_clock)
        and set(job.store.read_plan_summary().setup_statements) <= set(planned_job.plan.setup_statements)
    )
