"""Fails a job that keeps crashing its scheduler, which would otherwise block that scheduler's other jobs for ever."""

import time
import traceback
from contextlib import suppress

from partita.model.errors import PartitaError
from partita.model.job import Failure
from partita.scheduler.commands import Compute, StorageCommand
from partita.scheduler.job import Job
from partita.scheduler.run import JobRun
from partita.storage.committer import fail_job
from partita.storage.interface import Storage, is_present
from partita.storage.job_store import JobStore

_MAX_CRASH_COUNT = 3
"""Since the job's latest decision. A new scheduler rebuilds its state, which cures an error that depends on timing."""


def find_job_id(error: BaseException) -> str | None:
    """Returns the job of the innermost call in the traceback that has a job, a run or a command as an argument."""
    for frame, _ in reversed(list(traceback.walk_tb(error.__traceback__))):
        for value in map(frame.f_locals.get, frame.f_code.co_varnames[: frame.f_code.co_argcount]):
            if isinstance(value, Job | Compute | StorageCommand):
                return value.job_id
            if isinstance(value, JobRun) and hasattr(value, "spec"):  # Its constructor may have raised.
                return value.spec.job_id
    return None


def record_crash(storage: Storage, job_id: str, error: BaseException) -> None:
    """The count is on storage, because the process exits."""
    with suppress(PartitaError, OSError):
        store = JobStore(storage, job_id)
        if (history := store.read_history()).state != "running":
            return
        for index in range(1, _MAX_CRASH_COUNT):
            if not is_present(storage, path := f"{store.job_directory}/crash-{len(history.decisions)}-{index}"):
                storage.create_empty_file(path)
                return
        message = (
            f"the job has crashed its scheduler {_MAX_CRASH_COUNT} times, last with {type(error).__name__}: {error}. "
            "This is a bug in Partita. The driver's log has the traceback."
        )
        fail_job(store, history, Failure(message, time.time()))
