"""Follows and controls one submitted job. The driver supplies progress; only storage supplies the outcome."""

import logging
import os
import shlex
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import wait
from contextlib import contextmanager, suppress
from functools import partial
from typing import Self

from msgspec.structs import replace

from partita.client.errors import NewInputError, OutcomeUnknownError, format_paths
from partita.client.request import check_max_bad_files
from partita.control.client import DriverClient
from partita.control.errors import DriverUnavailableError, VersionMismatchError
from partita.control.threads import Result, start_daemon_call
from partita.model.errors import (
    CorruptRecordError,
    JobNotFoundError,
    PartitaError,
    StorageUnavailableError,
    UsageError,
)
from partita.model.job import Cancellation, JobHistory, JobSpec, OutputManifest, Resumption, RunSettings, TaskManifest
from partita.model.object_version import ObjectVersion
from partita.model.plan import PlannedJob
from partita.model.status import FINAL_JOB_STATES, JobState, JobStatus, MemberStatus, SampleStatus
from partita.model.task import FileSnapshot
from partita.storage import layout
from partita.storage.cluster import find_latest_epoch_number, read_activity
from partita.storage.commit_tickets import TicketRemovalError, confirm_revocation, may_have_committed
from partita.storage.committer import commit_resumption, find_earlier_commit, record_earlier_commit
from partita.storage.hot_key_values import add_hot_key_values
from partita.storage.interface import is_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage
from partita.storage.reports import read_status
from partita.storage.reserve import NO_SPACE_ERRNOS, may_block_writes
from partita.storage.submission import get_user_name

_logger = logging.getLogger(__name__)
_FINAL_STATUS_WAIT_SECONDS = 2.0
_MIN_RETRY_SECONDS = 0.002
_MAX_RETRY_SECONDS = 1.0
_MAX_DRIVER_DELAY_SECONDS = 30.0
"""Driver requests time out sooner, so a call that takes longer is blocked on storage."""
_CANCEL_WRITE_SECONDS = 20.0
"""A full MooseFS blocks a write for two minutes before it fails."""
_REVOKE_TICKETS_SECONDS = 20.0
_DRIVER_REVOCATION_SECONDS = 5.0
_STALL_GRACE_SECONDS = 45.0
"""Added to the stall timeout, so that a driver that works can fail the job, or find a lost file, first."""


class JobClient:
    """Not for use by several threads."""

    def __init__(self, storage: PosixStorage, spec: JobSpec) -> None:
        self.storage = storage
        self.spec = spec
        self.store = JobStore(storage, spec.job_id, spec.submission_id)
        self.unread_paths: list[str] = []
        """The input files that the job does not read, of the request that has repeated its id."""
        self._driver = DriverClient(storage)
        self._driver_error: str | None = None
        self._has_live_status = False
        self._driver_activity: bytes | None = None
        self._history: JobHistory | None = None
        """From the last call, if the job was unfinished then."""

    @classmethod
    def open(cls, storage: PosixStorage, job_id: str) -> Self:
        return cls(storage, JobStore(storage, job_id).read_spec())

    @classmethod
    def open_current_run(cls, storage: PosixStorage, job_id: str) -> Self:
        """The client's spec has the settings of the latest resumption, whose stall timeout wait needs."""
        job = cls.open(storage, job_id)
        with suppress(CorruptRecordError):  # wait reports it as an unknown outcome.
            job.spec = job.store.read_history().apply_run_settings(job.spec)
        return job

    @classmethod
    def find(cls, storage: PosixStorage, job_id: str) -> Self | None:
        """Raises StorageUnavailableError while the mount is missing, which proves nothing about the job."""
        with suppress(JobNotFoundError):
            return cls.open(storage, job_id)
        with translate_storage_errors(), storage.open_directory(layout.JOBS_DIRECTORY) as directory:
            has_spec = is_present(directory, f"{job_id}/{layout.SPEC_NAME}")
        return cls.find(storage, job_id) if has_spec else None

    @property
    def is_local(self) -> bool:
        return f"/{layout.LOCAL_STORAGE_PREFIX}" in self.storage.directory

    def close(self) -> None:
        self._driver.close()

    def adopt_driver_client(self, driver: DriverClient) -> None:
        """driver must use this job's storage. It may be connected already, and is closed with this object."""
        self._driver.close()
        self._driver = driver

    def get_status(self, wait_seconds: float = 0.0) -> JobStatus:
        """Returns when the job finishes, after wait_seconds, or at once if no driver holds the job."""
        is_finished = (self._history or self.store.read_history()).has_outcome
        status = self.read_recorded_status(None if is_finished else self._request_status(wait_seconds))
        return add_hot_key_values(self.store, status)

    def read_recorded_status(self, live_status: JobStatus | None) -> JobStatus:
        """Combines the job's history with a status that the driver returned earlier."""
        history = self.store.read_history()
        self._history = None if history.has_outcome else history
        if history.has_outcome:
            return self._get_final_status(history, live_status)
        if live_status is not None and live_status.state not in FINAL_JOB_STATES:
            return live_status
        self.store.read_spec()  # An unmounted storage directory has an empty history too.
        return replace(self._build_empty_status(history.job_state), stall_reason=self._driver_error)

    def add_saved_task_count(self, status: JobStatus) -> JobStatus:
        """For an unfinished job that no driver has loaded. task_count stays 0, because it is unknown."""
        if status.task_count or status.state in FINAL_JOB_STATES:
            return status
        return replace(status, committed_task_count=self.store.count_saved_tasks())

    def wait(
        self,
        on_status: Callable[[JobStatus], None] = lambda status: None,
        *,
        interval_seconds: float = 1.0,
        timeout_seconds: float = float("inf"),
    ) -> JobStatus:
        """Returns the final status, across driver restarts. Calls on_status at least every interval_seconds or so.

        Raises TimeoutError after timeout_seconds, and OutcomeUnknownError if storage fails or blocks for the job's
        stall timeout, or if no driver ends a job that is stalled for longer.
        Raises NewInputError as check_input_was_read does.
        """
        started_at = storage_read_at = progress_at = time.monotonic()
        stalled_since = None
        status = self._build_empty_status("pending")
        while True:
            requested_at = time.monotonic()
            wait_seconds = max(0.0, min(interval_seconds, started_at + timeout_seconds - requested_at))
            deadline = min(storage_read_at + self.spec.stall_timeout_seconds, started_at + timeout_seconds)
            deadline = max(deadline, requested_at + wait_seconds + _MAX_DRIVER_DELAY_SECONDS)
            previous_count, is_running = status.committed_task_count, False
            try:
                status = _call_with_deadline(partial(self.get_status, wait_seconds), deadline)
                if status.state in FINAL_JOB_STATES and self.spec.ticket_path:  # The outcome must survive a restore.
                    self._confirm_outcome(_call_with_deadline(self.store.read_existing_history, deadline), deadline)
                if status.state == "committed" and self.unread_paths:
                    self.check_input_was_read(_call_with_deadline(self.store.read_existing_history, deadline))
                elif status.state not in FINAL_JOB_STATES:
                    is_running = self._is_running(status, previous_count, deadline)
                storage_read_at = time.monotonic()
            except (StorageUnavailableError, JobNotFoundError) as error:
                reason = "the job's records are missing" if isinstance(error, JobNotFoundError) else str(error)
                if time.monotonic() - storage_read_at >= self.spec.stall_timeout_seconds:
                    raise self.build_unknown_outcome_error(reason) from error
                status = replace(status, state="stalled", stall_reason=reason, stall_seconds=None)
            except (NewInputError, OutcomeUnknownError):
                raise
            except PartitaError as error:
                raise self.build_unknown_outcome_error(str(error)) from error
            on_status(status)
            if status.state in FINAL_JOB_STATES:
                return status
            now = time.monotonic()
            if now - started_at >= timeout_seconds:
                raise TimeoutError(f"job {self.spec.job_id} is still {status.state} after {timeout_seconds} seconds")
            stalled_since = None if is_running else stalled_since or now
            if stalled_since and status.stall_seconds is not None:  # Overlapping stalls are timed separately.
                stalled_since = max(stalled_since, now - status.stall_seconds)
            if stalled_since and now - stalled_since >= self.spec.stall_timeout_seconds + _STALL_GRACE_SECONDS:
                reason = status.stall_reason or "the driver has not loaded it"
                raise self.build_unknown_outcome_error(f"it has been stalled for {now - stalled_since:.0f} s: {reason}")
            if now - requested_at >= wait_seconds:
                progress_at = now
            else:
                # No driver held the request. The delay is a tenth of the time without one, so a start costs little.
                with suppress(StorageUnavailableError):
                    _call_with_deadline(self.notify_driver, time.monotonic() + _MAX_DRIVER_DELAY_SECONDS)
                time.sleep(min(_MAX_RETRY_SECONDS, max(_MIN_RETRY_SECONDS, (now - progress_at) / 10)))

    def cancel(self, force: bool = False) -> JobState:
        """Returns the job's state afterwards, which is not "cancelled" if the commit was decided first."""
        self._check_owner("cancel", force)
        self._check_driver_version()
        deadline, intent = time.monotonic() + _CANCEL_WRITE_SECONDS, None
        try:
            intent = _call_with_deadline(
                partial(find_earlier_commit, self.store, self.spec, requires_output=True), deadline
            )
        except PartitaError as error:  # An unreadable output blocks only the cancellation of a restored job.
            with self._report_unknown_outcome():
                if _call_with_deadline(
                    partial(may_have_committed, self.store), time.monotonic() + _CANCEL_WRITE_SECONDS
                ):
                    raise OutcomeUnknownError(
                        f"job {self.spec.job_id} was not cancelled. Its job directory was restored, copied or removed, "
                        f"so it may have committed since, and its output cannot be read: {error}"
                    ) from error
        if intent:
            with self._report_unknown_outcome():
                _call_with_deadline(partial(record_earlier_commit, self.store, self.spec, intent), deadline)
        cancellation = Cancellation(get_user_name(), time.time())
        with self._report_unknown_outcome():
            # A blocked write would also delay the exit of this process.
            is_full = may_block_writes(self.storage, cancellation)
            commit = None if is_full else start_daemon_call(self.store.commit_latest_decision, cancellation)
            if commit and wait([commit], _CANCEL_WRITE_SECONDS).done:
                history = commit.result()
            else:
                history = self.store.link_reserved_decision(cancellation)
            self._confirm_outcome(history, time.monotonic() + _REVOKE_TICKETS_SECONDS)
        self.notify_driver()
        return history.job_state

    def resume(
        self,
        force: bool = False,
        max_bad_files: int | None = None,
        settings: RunSettings | None = None,
        added_umask: int = 0,
    ) -> None:
        """Starts the next run of a failed job, by default with the limit and the settings of the previous one.

        force also lets the run replace another user's output. Does nothing to a job that is running or committed.
        Raises EarlierReleaseError.
        """
        self._check_owner("resume", force)
        self._check_driver_version()
        history = self.store.read_existing_history()
        previous = history.get_run_options(self.spec)
        max_bad_files = previous.max_bad_files if max_bad_files is None else max_bad_files
        check_max_bad_files(max_bad_files)
        if history.state == "running" and max_bad_files != previous.max_bad_files:
            raise UsageError(f"job {self.spec.job_id} is running with --max-bad-files {previous.max_bad_files}")
        replaced_files = self.find_replaced_files() if history.state == "failed" else previous.replaced_files
        if history.state == "failed":
            settings = settings or previous.settings
            if force:
                settings = settings or RunSettings(self.spec.priority, self.spec.stall_timeout_seconds, force)
                settings = replace(settings, force=True)
            resumption = Resumption(get_user_name(), time.time(), max_bad_files, replaced_files, settings)
            resumption = replace(resumption, added_umask=previous.added_umask | added_umask)
            with self._report_unknown_outcome():
                history = commit_resumption(self.store, resumption)
        if history.state in ("cancelled", "expired"):
            reason = "it was cancelled" if history.state == "cancelled" else "its saved work was removed"
            raise UsageError(f"job {self.spec.job_id} cannot be resumed because {reason}. Run it as a new job.")
        self.spec = history.apply_run_settings(self.spec)
        self.notify_driver()

    def find_replaced_files(self) -> dict[str, ObjectVersion]:
        from partita.sources.changes import find_replaced_files  # Imports DuckDB, which other commands do not need.

        job = PlannedJob(self.store.read_plan(), tuple(map(tuple, self.store.read_listings())))
        history = self.store.read_existing_history()
        has_failed, known_paths = history.state == "failed", history.get_run_options(self.spec).replaced_files
        return find_replaced_files(
            job, self.spec.script, self._read_snapshots, lambda path: has_failed or path in known_paths
        )

    def check_input_was_read(self, history: JobHistory) -> None:
        """Raises NewInputError if there are unread_paths. history must be that of the committed job."""
        if self.unread_paths:
            intent, path = history.intents[-1], self.spec.output_path
            commit = f"version {intent.table.change.version}" if intent.table else f"commit {intent.commit_id}"
            raise NewInputError(self.spec.job_id, f"{commit} of {path}", self.unread_paths)

    def check_may_detach(self) -> None:
        """Raises UsageError if there are unread_paths, of which a caller that does not wait would never learn."""
        if self.unread_paths:
            raise UsageError(
                f"job id {self.spec.job_id} belongs to an unfinished job that does not read these input files:\n"
                f"{format_paths(self.unread_paths)}\nThat job continues, and no other was submitted."
            )

    def notify_driver(self) -> None:
        """Saves time only: a driver also finds changed records by itself."""
        with suppress(PartitaError):
            self._driver.notify_job(self.spec.job_id)

    def format_command(self, command: str) -> str:
        return shlex.join(["partita", command, self.spec.job_id, "--storage", self.storage.directory])

    def build_unknown_outcome_error(self, reason: str) -> OutcomeUnknownError:
        is_full = any(os.strerror(number) in reason for number in NO_SPACE_ERRNOS)
        remedy = "Free space or raise the quota, then" if is_full else "When storage is reachable,"
        return OutcomeUnknownError(
            f"the outcome of job {self.spec.job_id} is unknown: {reason}. {remedy} run: {self.format_command('status')}"
        )

    def _confirm_outcome(self, history: JobHistory, deadline: float) -> None:
        """Makes the outcome survive a restore. Raises OutcomeUnknownError if the job could commit after one.

        A driver may have a permission that this process lacks. A restored job finds its own commit in the output.
        """
        timeout_at = time.monotonic() + _DRIVER_REVOCATION_SECONDS
        while True:
            try:
                return _call_with_deadline(partial(confirm_revocation, self.store, self.spec, history), deadline)
            except TicketRemovalError as error:
                message = f"job {self.spec.job_id} is {history.job_state}, but {error}"
                if time.monotonic() < min(timeout_at, deadline - _MAX_RETRY_SECONDS):
                    _call_with_deadline(self.notify_driver, deadline)
                    time.sleep(_MAX_RETRY_SECONDS / 10)
                elif history.state == "committed":
                    return _logger.warning("warning: %s", message)
                else:
                    raise OutcomeUnknownError(
                        f"{message}. Until it is removed, the job can commit after a restore of the storage directory. "
                        f"With access to it, run: {self.format_command('wait')}"
                    ) from error

    def _read_snapshots(self) -> Iterator[FileSnapshot]:
        has_directory = is_present(self.storage, self.store.job_directory)
        for record in self.store.load_saved_work().task_records if has_directory else ():
            yield from record.result.snapshots if isinstance(record, TaskManifest) else ()

    def _check_owner(self, command: str, force: bool) -> None:
        if not force and self.spec.user != get_user_name():
            raise UsageError(f"job {self.spec.job_id} belongs to {self.spec.user}. Use --force to {command} it.")

    def _check_driver_version(self) -> None:
        """A cluster of another version may be unable to read a decision of this one."""
        try:
            with suppress(DriverUnavailableError, StorageUnavailableError):
                self._driver.get_job_status(self.spec.job_id)
        except VersionMismatchError as error:
            raise UsageError(str(error)) from error

    def _is_running(self, status: JobStatus, previous_task_count: int, deadline: float) -> bool:
        """A driver that this client cannot reach applies the stall timeout itself, as long as it can write."""
        if self._driver_error is None:
            is_stalled = status.state == "stalled" and status.committed_task_count <= previous_task_count
            return self._has_live_status and not is_stalled
        previous_activity = self._driver_activity
        self._driver_activity = _call_with_deadline(
            lambda: read_activity(self.storage, find_latest_epoch_number(self.storage)), deadline
        )
        return self._driver_activity not in (previous_activity, None)

    @contextmanager
    def _report_unknown_outcome(self) -> Iterator[None]:
        try:
            yield
        except StorageUnavailableError as error:
            raise self.build_unknown_outcome_error(str(error)) from error

    def _request_status(self, wait_seconds: float) -> JobStatus | None:
        self._driver_error = None
        try:
            status = self._driver.get_job_status(self.spec.job_id, wait_seconds)
        except (DriverUnavailableError, VersionMismatchError) as error:
            self._driver_error = f"waiting for a driver ({error})"
            return None
        self._has_live_status = status is not None and status.state not in FINAL_JOB_STATES
        return status

    def _get_final_status(self, history: JobHistory, live_status: JobStatus | None) -> JobStatus:
        """Takes the state and the error message from history, and the figures from the best status available."""
        state = history.job_state
        if state == "committed":
            with translate_storage_errors():  # This machine's cached directory entry may lead to the replaced output.
                self.storage.revalidate(self.spec.output_path)
        status = live_status
        if status is not None and status.state != state:
            status = self._request_status(_FINAL_STATUS_WAIT_SECONDS) or status
        if status is None or status.state != state:
            status = read_status(self.store, history, JobStatus) or status
        has_output_size = status is not None and status.state in ("committing", "committed")
        status = status or self._build_empty_status(state)
        if state == "committed" and not has_output_size:
            with suppress(CorruptRecordError):
                manifest = read_output_manifest(self.storage, self.spec.output_path)
                if manifest is not None and manifest.job_id == self.spec.job_id:
                    status = add_output_size(status, manifest)
        finished_at = status.finished_at if status.state == state else None
        decision = history.final_decision or history.decisions[-1]
        return replace(history.correct_status(status), finished_at=finished_at or decision.decided_at)

    def _build_empty_status(self, state: JobState) -> JobStatus:
        return JobStatus(self.spec.job_id, state, self.spec.output_path, self.spec.priority)


def add_output_size(status: JobStatus, manifest: OutputManifest) -> JobStatus:
    output_bytes = sum(file.size_bytes for file in manifest.files)
    change = manifest.table.change if manifest.table else None
    status = replace(
        status, skipped_files=manifest.skipped_files, sample=SampleStatus(manifest.sample) if manifest.sample else None
    )
    members = {
        name: MemberStatus(sum(file.row_count for file in files), sum(file.size_bytes for file in files))
        for name in manifest.members
        for files in [manifest.list_member_files(name)]
    }
    return replace(
        status, output_row_count=manifest.row_count, output_bytes=output_bytes, table=change, members=members
    )


def _call_with_deadline(function: Callable[[], Result], deadline: float) -> Result:
    """A call on a hung mount cannot be interrupted, so it runs in a daemon thread, which is abandoned at deadline."""
    future = start_daemon_call(function)
    try:
        future.exception(min(deadline - time.monotonic(), threading.TIMEOUT_MAX))
    except TimeoutError:
        raise StorageUnavailableError("a call to the storage directory has not returned") from None
    return future.result()
