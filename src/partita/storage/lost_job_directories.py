"""Handles an unfinished job whose job directory someone has removed."""

import time
from collections.abc import Collection
from contextlib import suppress

from partita.model.errors import PartitaError, PlanningError
from partita.model.job import Failure
from partita.model.plan import Plan
from partita.storage.cleanup import clean_up_job
from partita.storage.committer import fail_job
from partita.storage.interface import Storage, is_present, translate_storage_errors
from partita.storage.job_index import update_index
from partita.storage.job_store import JobStore
from partita.storage.layout import JOBS_DIRECTORY, LOCAL_STORAGE_PREFIX
from partita.storage.submission import list_job_ids, list_open_job_ids


@translate_storage_errors()
def restore_job_directory(store: JobStore, plan: Plan) -> None:
    """Create the lost directory of a running job, so that all its tasks run again.

    Raises PlanningError if the directory held files of Python functions, which cannot be computed again.
    """
    with store.storage.open_directory("") as root:
        root.get_info(store.record_directory)  # Raises if the file system is not mounted.
        if is_present(root, store.job_directory) or store.read_history().state != "running":
            return
        if any(function.files for function in plan.functions):
            raise PlanningError(
                f"{store.storage.resolve_path(store.job_directory)} is missing, and it held the files of the job's "
                "Python functions. Cancel the job, and submit it again."
            )
        root.create_directory(store.job_directory)
        root.sync_directory("")
    clean_up_job(store, store.read_history())  # The job may have ended since its history was read.


@translate_storage_errors()
def fail_jobs_without_directory(storage: Storage, excluded_job_ids: Collection[str]) -> None:
    """Drivers discover jobs by their directories, so no driver would end these. Reads the history of every job.

    They are not restored, because a job that was abandoned long ago could replace a newer output. A job whose
    records cannot be read is left to the next driver. It also indexes the jobs that an earlier release submitted.
    """
    job_ids = list_job_ids(storage)
    for job_id in sorted(set(job_ids).difference(list_open_job_ids(storage), excluded_job_ids)):
        store = JobStore(storage, job_id)
        with suppress(PartitaError), storage.open_directory("") as root:
            root.get_info(JOBS_DIRECTORY)  # Raises if the file system is not mounted.
            # Cleanup follows a final decision, so the history is read last.
            if not is_present(root, store.job_directory) and (history := store.read_history()).state == "running":
                message = f"{storage.resolve_path(store.job_directory)} is missing. Resume the job to compute it again."
                fail_job(store, history, Failure(message, time.time()))
    if LOCAL_STORAGE_PREFIX not in storage.resolve_path(""):
        with suppress(PartitaError):  # Without a complete index, status and gc read every job.
            update_index(storage, job_ids)
