"""Runs one attempt inside an executor: looks for the task's record, executes the task and commits its manifest."""

import functools
import logging
import os
import re
import shutil
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import duckdb
import msgspec

from partita.execution.arrow.allocator import release_freed_memory
from partita.execution.context import TaskContext
from partita.execution.exchange.bundle import append_to_bundle
from partita.execution.exchange.group_result import combine_results
from partita.execution.runner import execute_task
from partita.execution.scan.late_writes import CheckBacklog
from partita.execution.table.uploads import run_and_upload
from partita.files.s3.client import request_totals
from partita.model import errors
from partita.model.assignment import AttemptFailure, FailureKind
from partita.model.identifiers import fold_case
from partita.model.job import Expiration, Failure, TaskManifest, TaskRecord
from partita.model.paths import is_object_url
from partita.model.plan import Plan, TableSink
from partita.model.requirements import collect_requirements
from partita.model.task import GroupCleanup, GroupCommit, MergeTask, QueryTask, TaskResult
from partita.scheduler.graph.layout import parse_set_name
from partita.sources.defects import append_change_time
from partita.storage.cleanup import remove_intermediate_files, remove_unrecorded_files
from partita.storage.committer import link_output_files
from partita.storage.hot_key_values import append_hot_key_values
from partita.storage.job_store import JobStore
from partita.storage.mount import apply_shared_umask
from partita.storage.posix import PosixStorage
from partita.udf.calls import call_state
from partita.worker.function_failures import describe_call
from partita.worker.function_progress import FunctionProgress
from partita.worker.packages import check_requirements
from partita.worker.pinned_packages import pin_package_versions
from partita.worker.pipe import FailureRaised, RecordCommitted, RunAttempt
from partita.worker.spill import create_spill_directory, get_cache_directory
from partita.worker.value_search import describe_value_origin

_MAX_DEFECT_LENGTH = 600
_COMMIT_RETRY_DELAYS = (0.2, 1.0, 5.0)
"""Repeating a commit whose outcome is unknown is cheaper than repeating the task."""
_FAILURE_KINDS: tuple[tuple[type[Exception] | tuple[type[Exception], ...], FailureKind], ...] = (
    ((errors.TaskMemoryError, MemoryError), "memory"),
    (errors.IntermediateFileError, "intermediate"),
    (errors.LocalDiskError, "disk"),
    (errors.UnmetRequirementError, "environment"),
    (errors.StorageUnavailableError, "storage"),
    ((errors.InputFileError, errors.CorruptRecordError), "input"),
    (errors.SampleMismatchError, "permanent"),
    (errors.IntegrityError, "crash"),  # A faulty machine or mount can cause it too.
    (errors.PartitaError, "permanent"),
)

_logger = logging.getLogger(__name__)


class AttemptRunner:
    def __init__(self, spill_directory: Path, report_input_consumed: Callable[[], object] = bool) -> None:
        self._report_input_consumed = report_input_consumed
        self._spill_directory = spill_directory
        self._estimate_progress: Callable[[], float] | None = None
        self._check_backlog = CheckBacklog()
        self._submission_id = ""
        """Of the latest task."""

    def get_progress(self) -> float | None:
        """May be called from another thread. Returns None between tasks."""
        estimate_progress = self._estimate_progress
        return None if estimate_progress is None else estimate_progress()

    def run_attempt(self, request: RunAttempt) -> RecordCommitted | FailureRaised:
        attempt = request.assignment.attempt
        store = JobStore(PosixStorage(request.storage_directory), attempt.job_id, attempt.submission_id)
        try:
            if isinstance(task := request.assignment.task, GroupCleanup):
                shutil.rmtree(self._get_group_directory(request), ignore_errors=True)
                remove_intermediate_files(store, task.paths)
                return RecordCommitted(TaskManifest(attempt.task_id, 0, attempt.attempt_id, "", TaskResult()))
            # No driver can know that a task is uncommitted, because another driver may be active too.
            record = store.find_assigned_record(request.assignment, time.sleep)
            return RecordCommitted(record or self._execute_and_commit(store, request))
        except Exception as error:
            return FailureRaised(_describe_failure(error, store))

    def _execute_and_commit(self, store: JobStore, request: RunAttempt) -> TaskRecord:
        assignment, attempt = request.assignment, request.assignment.attempt
        plan = _load_plan(request.storage_directory, attempt.job_id, attempt.submission_id)
        plan = plan.select_for_task(attempt.task_id)
        _logger.debug("executing attempt", extra=msgspec.structs.asdict(attempt))
        started_at = time.time()
        job_directory = Path(request.storage_directory, store.job_directory)
        memory_bytes = max(
            request.memory_limit_bytes - assignment.function_memory_bytes, request.memory_limit_bytes // 16
        )
        context = TaskContext(
            job_directory, attempt.attempt_id, memory_bytes, self._spill_directory, umask=plan.sink.umask
        )
        context.is_prefix_requested = call_state.record.is_prefix_requested
        context.report_input_consumed = self._report_input_consumed
        if assignment.cache_mode != "bypass":
            context.cache_directory = get_cache_directory(self._spill_directory.parent, request.cache_generation)
            context.is_cache_writable = assignment.cache_mode == "read_write"
            context.counts_cache_hits = assignment.is_prefetched
        if assignment.group_id and not isinstance(assignment.task, MergeTask):
            context.local_directory = self._get_group_directory(request)
        try:
            result = self._execute_task(request, plan, context)
        except Exception as error:
            if isinstance(error, errors.SampleMismatchError):
                _fail_job(store, _make_encodable(str(error)))
            # No manifest names these files, and on a full file system they would leave the retry no room.
            with suppress(errors.StorageUnavailableError):
                remove_unrecorded_files(store, context.allocated_paths)
            if type(error) is errors.PermanentTaskError:
                with suppress(errors.StorageUnavailableError, errors.CorruptRecordError, errors.JobNotFoundError):
                    if origin := describe_value_origin(str(error), plan, store.read_listings, memory_bytes):
                        raise errors.PermanentTaskError(f"{error}{origin}") from error
            raise
        scope = attempt.submission_id, parse_set_name(attempt.task_id)
        result = self._check_backlog.run_due_checks(scope, result, plan, context)
        if isinstance(assignment.task, QueryTask):
            pin_package_versions(store, plan.list_functions(assignment.task.stage_index))
            append_hot_key_values(store, parse_set_name(attempt.task_id), context.hot_key_values)
        manifest = TaskManifest(
            attempt.task_id,
            attempt.generation,
            attempt.attempt_id,
            assignment.lineage,
            result,
            request.worker_id,
            started_at,
            time.time(),
        )
        if assignment.group_id:
            return manifest
        self._estimate_progress = lambda: 1.0  # The record's fsync can wait for a slow server too.
        try:
            winner = _commit_manifest(store, manifest)
        finally:
            self._estimate_progress = None
        if assignment.staging is not None and winner is manifest:
            link_output_files(store, assignment.staging, plan.sink, [manifest])
        return winner

    def _get_group_directory(self, request: RunAttempt) -> Path:
        return self._spill_directory.with_name(f"group-{request.assignment.group_id}")

    def _execute_task(self, request: RunAttempt, plan: Plan, context: TaskContext) -> TaskResult:
        if isinstance(request.assignment.task, GroupCommit):
            return combine_results(request.assignment.task, plan)
        try:
            for directory in filter(None, (self._spill_directory, context.local_directory)):
                create_spill_directory(directory)
        except OSError as error:
            raise errors.LocalDiskError(f"cannot create the spill directory: {error}") from error
        task = request.assignment.task
        requirements = collect_requirements(
            plan.list_functions(task.stage_index) if isinstance(task, QueryTask) else ()
        )
        check_requirements(requirements)
        if self._submission_id != (submission_id := request.assignment.attempt.submission_id):
            release_freed_memory(0)  # The task's peak would include what the allocators have kept of another job.
            self._submission_id = submission_id
        _reset_peak_memory()
        call_state.begin_task()
        self._estimate_progress, initial_wait_seconds = lambda: context.progress, _read_core_wait_seconds()
        if isinstance(task, QueryTask) and requirements.versions:
            self._estimate_progress = FunctionProgress(task, plan, context).estimate_progress
        worker_umask = os.umask(0o077)
        os.umask(worker_umask | plan.sink.umask)
        try:
            run_task = functools.partial(execute_task, task, plan, context)
            if isinstance(plan.sink, TableSink) and is_object_url(plan.sink.path):
                result = run_and_upload(run_task, task, plan.sink, request.assignment.attempt.submission_id, context)
            else:
                result = run_task()
            if isinstance(task, QueryTask) and task.bundle_path and result.exchange_file:
                with context.report_syncing():
                    file = append_to_bundle(result.exchange_file, task.bundle_path, context)
                result = msgspec.structs.replace(result, exchange_file=file)
            call_counts = call_state.check_error_limits(
                function
                for function in plan.functions
                if function.on_error == "null" or fold_case(function.name) in plan.try_function_names
            )
        except errors.FunctionError as error:
            location = describe_call(error.function_name, error.positions, request.assignment.task)
            error_type = errors.TaskMemoryError if error.is_out_of_memory else errors.PermanentTaskError
            raise error_type(f"error in {location}\n{error.details}") from None
        finally:
            self._estimate_progress = None
            os.umask(worker_umask)
            check_requirements(requirements)  # A function may import a package in any call.
        metrics = msgspec.structs.replace(
            result.metrics,
            peak_memory_bytes=_read_peak_memory(),
            function_error_count=call_state.nulled_row_count,
            object_request_count=request_totals.take_count(),
            core_wait_seconds=_read_core_wait_seconds() - initial_wait_seconds,
        )
        return msgspec.structs.replace(result, metrics=metrics, call_counts=call_counts)


@functools.lru_cache(maxsize=16)
def _load_plan(storage_directory: str, job_id: str, submission_id: str) -> Plan:
    storage = PosixStorage(storage_directory)
    apply_shared_umask(storage)
    store = JobStore(storage, job_id, submission_id)
    plan = store.read_running_plan()
    if plan.engine_version != duckdb.__version__:
        # Versions may hash keys differently, so their tasks must not exchange rows.
        raise errors.PermanentTaskError(
            f"the job was planned with DuckDB {plan.engine_version}, but the workers run {duckdb.__version__}. "
            "Submit it again as a new job from the workers' version."
        )
    return plan


def _commit_manifest(store: JobStore, manifest: TaskManifest) -> TaskRecord:
    commit = store.commit_task_until_visible(manifest, time.sleep)
    for delay in _COMMIT_RETRY_DELAYS:
        if commit.winner is None:
            time.sleep(delay)
            commit = store.commit_task(manifest)
    fields = {
        "job_id": store.job_id,
        "task_id": manifest.task_id,
        "generation": manifest.generation,
        "attempt_id": manifest.attempt_id,
        "outcome": commit.outcome,
        "winner_attempt_id": commit.winner.attempt_id if isinstance(commit.winner, TaskManifest) else None,
    }
    if isinstance(commit.winner, TaskManifest) and (remainder := commit.winner.result.remainder):
        fields["remainder_start"] = remainder.key_range.start
    _logger.debug("commit resolved", extra=fields)
    if commit.winner is None:
        raise errors.StorageUnavailableError(f"the outcome of the commit is unknown: {commit.error}")
    return commit.winner


def _fail_job(store: JobStore, message: str) -> None:
    """Another attempt may sample other rows, so the failure must survive a takeover, and prevent a resumption."""
    with suppress(errors.PartitaError):  # The driver then records the failure.
        store.commit_latest_decision(Failure(message, time.time()))
        store.commit_latest_decision(Expiration(time.time()))


def _describe_failure(error: Exception, store: JobStore) -> AttemptFailure:
    kind: FailureKind = next((kind for error_types, kind in _FAILURE_KINDS if isinstance(error, error_types)), "crash")
    message = str(error) if isinstance(error, errors.PartitaError) else f"{type(error).__name__}: {error}"
    if kind in ("permanent", "input", "intermediate", "crash") and not _is_storage_readable(store):
        # Without its mount a worker finds every file missing, which says nothing about the job.
        kind, message = "storage", f"the storage directory is unreadable on this worker: {message}"
    path = error.path if isinstance(error, errors.IntermediateFileError | errors.UnreadableFileError) else None
    byte_range = error.byte_range if isinstance(error, errors.UnreadableFileError) else None
    defects: dict[str, str] = {}
    if isinstance(error, errors.BadFileError) and kind == "input":
        with suppress(OSError):  # The attempt then proves nothing about the files.
            defects = {
                path: append_change_time(path, _make_encodable(defect[:_MAX_DEFECT_LENGTH]))
                for path, defect in error.defects.items()
            }
    log = _make_encodable(traceback.format_exc())
    is_spill_limit = isinstance(error, errors.SpillLimitError)
    is_output_value = isinstance(error, errors.OutputValueError)
    message = _make_encodable(message)
    return AttemptFailure(kind, message, path, log, byte_range, defects, is_spill_limit, is_output_value)


def _is_storage_readable(store: JobStore) -> bool:
    try:
        store.read_spec()
    except (errors.StorageUnavailableError, errors.JobNotFoundError):
        return False
    except errors.PartitaError:
        pass
    return True


def _make_encodable(text: str) -> str:
    """An error may quote a value of any size, or a file name that is not UTF-8."""
    if len(text) > 16_000:
        text = f"{text[:8000]}\n[{len(text) - 16_000} characters omitted]\n{text[-8000:]}"
    return text.encode(errors="backslashreplace").decode()


def _read_core_wait_seconds() -> float:
    """The time that this thread has spent in a run queue. 0 if the kernel lacks CONFIG_SCHED_INFO."""
    with suppress(OSError):
        return int(Path("/proc/thread-self/schedstat").read_bytes().split()[1]) / 1e9
    return 0.0


def _reset_peak_memory() -> None:
    # Some sandboxes forbid this. The peak then covers the executor's earlier tasks too.
    with suppress(OSError):
        Path("/proc/self/clear_refs").write_text("5")


def _read_peak_memory() -> int:
    match = re.search(rb"VmHWM:\s*(\d+) kB", Path("/proc/self/status").read_bytes())
    return int(match[1]) << 10 if match else 0
