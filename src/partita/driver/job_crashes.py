"""Keeps a job that crashes its scheduler from blocking that scheduler's other jobs for ever (journal/job-crashes.md).

A scheduler leaves a marker in the job directory, and its successor counts it. An exception names its job. A signal does
not, so a marker exists for as long as a job's recovery runs, which repeats whatever work has crashed the predecessor.
Another marker follows it until a task commits. It is weaker evidence, because every job that waits has one.
"""

import itertools
import time
import traceback
from contextlib import suppress
from typing import NamedTuple

from partita.model.errors import PartitaError
from partita.model.job import Failure
from partita.scheduler.commands import Compute, StorageCommand
from partita.scheduler.job import Job
from partita.scheduler.run import JobRun
from partita.storage.committer import fail_job
from partita.storage.interface import Storage, is_present
from partita.storage.job_store import JobStore
from partita.storage.submission import list_open_job_ids

_MAX_EXCEPTION_COUNT = 3
"""A new scheduler rebuilds its state, which cures an error that depends on timing."""
_MAX_CRASH_COUNT = 6
"""For signals, which can also come from another job or from outside."""
_MAX_DISPATCH_CRASH_COUNT = 20
"""For those after the recovery, which every waiting job shares."""
_MAX_MESSAGE_LENGTH = 800
_EXCEPTION_NAME = "crash-exception"
RECOVERY_NAME = "crash-recovery"
DISPATCH_NAME = "crash-dispatch"


class CrashSummary(NamedTuple):
    crash_count: int = 0
    """Since the job's latest decision or task record. Omits the signals that came after a recovery."""
    has_failed_job: bool = False


def find_job_id(error: BaseException) -> str | None:
    """Returns the job of the innermost call in the traceback that has a job, a run or a command as an argument."""
    for frame, _ in reversed(list(traceback.walk_tb(error.__traceback__))):
        for value in map(frame.f_locals.get, frame.f_code.co_varnames[: frame.f_code.co_argcount]):
            if isinstance(value, Job | Compute | StorageCommand):
                return value.job_id
            if isinstance(value, JobRun) and hasattr(value, "spec"):  # Its constructor may have raised.
                return value.spec.job_id
    return None


def record_exception(storage: Storage, job_id: str, error: BaseException) -> None:
    message = f"{type(error).__name__}: {error}"[:_MAX_MESSAGE_LENGTH].encode(errors="replace")
    with suppress(PartitaError, OSError):
        storage.create_inline_record(f"{JobStore(storage, job_id).job_directory}/{_EXCEPTION_NAME}", message)


def set_marker(store: JobStore, name: str, is_running: bool) -> None:
    with suppress(PartitaError, OSError):
        change_marker = store.storage.create_empty_file if is_running else store.storage.remove_file
        change_marker(f"{store.job_directory}/{name}")


def remove_dispatch_markers(storage: Storage) -> None:
    """For a driver that is asked to stop, which is no crash. Includes the markers of its further schedulers."""
    with suppress(PartitaError, OSError):
        for job_id in list_open_job_ids(storage):
            set_marker(JobStore(storage, job_id), DISPATCH_NAME, False)


def count_crashes(store: JobStore) -> CrashSummary:
    """Replaces the predecessor's markers by a record, and fails a running job that has reached a limit."""
    with suppress(PartitaError, OSError):
        storage, directory = store.storage, store.job_directory
        names = (_EXCEPTION_NAME, RECOVERY_NAME, DISPATCH_NAME)
        markers = [name for name in names if is_present(storage, f"{directory}/{name}")]
        paths = (f"{directory}/crash-{number}" for number in itertools.count(1))
        records = list(map(storage.read_record, itertools.takewhile(lambda path: is_present(storage, path), paths)))
        if not (markers or records):
            return CrashSummary()
        history = store.read_history()
        progress = b"%d-%d" % (len(history.decisions), store.count_saved_tasks())
        is_after_recovery = markers == [DISPATCH_NAME]
        record = b"%s-dispatch" % progress if is_after_recovery else progress
        crash_count = records.count(record) + bool(markers)
        max_count, cause = _MAX_CRASH_COUNT, "by a signal. Check the driver's memory limit and its kernel log."
        if is_after_recovery:
            max_count, cause = _MAX_DISPATCH_CRASH_COUNT, f"{cause} Another job or a restart may be the cause."
        elif _EXCEPTION_NAME in markers:
            error = storage.read_record(f"{directory}/{_EXCEPTION_NAME}").decode(errors="replace")
            max_count = _MAX_EXCEPTION_COUNT
            cause = f"with {error}. This is a bug in Partita. The driver's log has the traceback."
        if must_fail := crash_count >= max_count and history.state == "running":
            message = f"the job has crashed its scheduler {crash_count} times without progress, last {cause}"
            fail_job(store, history, Failure(message, time.time()))
        elif markers:
            storage.create_inline_record(f"{directory}/crash-{len(records) + 1}", record)
        for name in markers:
            storage.remove_file(f"{directory}/{name}")
        return CrashSummary(records.count(progress) if is_after_recovery else crash_count, must_fail)
    return CrashSummary()
