"""Handles of submitted jobs."""

import contextlib
import logging
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from partita.api.error_messages import use_parameter_names
from partita.client.discovery import wait_for_cluster
from partita.client.errors import OutcomeUnknownError
from partita.client.job import JobClient
from partita.client.local_cluster import ClusterSize, LocalCluster
from partita.client.local_run import LocalRun
from partita.client.request import JobRequest
from partita.client.submission import submit_to_cluster
from partita.client.watchdog import call_unless_blocked
from partita.model.errors import PartitaError, UsageError
from partita.model.file_names import get_extension
from partita.model.status import JobStatus
from partita.storage import layout
from partita.storage.cleanup import remove_tree
from partita.storage.commit_directory import create_glob_guard, link_glob_guards
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage
from partita.udf.sources import check_not_importing

_STALL_WARNING_SECONDS = 5.0
"""A shorter stall is normal while a cluster starts."""

_logger = logging.getLogger("partita")


class JobFailedError(PartitaError):
    def __init__(self, status: JobStatus) -> None:
        super().__init__(f"job {status.job_id} failed: {status.error and status.error.message}")
        self.status = status


class JobCancelledError(PartitaError):
    def __init__(self, status: JobStatus) -> None:
        super().__init__(f"job {status.job_id} was cancelled and wrote no output")
        self.status = status


@use_parameter_names
class Job:
    """While one thread waits, another may call cancel. A handle holds no connection between its calls."""

    def __init__(self, job: JobClient | JobStatus, local_run: LocalRun | None = None) -> None:
        """job is the final status if only the output has a record of the job."""
        self.job_id = job.job_id if isinstance(job, JobStatus) else job.spec.job_id
        self._earlier_status = job if isinstance(job, JobStatus) else None
        self._client = job if isinstance(job, JobClient) else None
        self._local_run = local_run
        self._logged_stall_reason: str | None = None
        self._running_at = time.monotonic()

    def __repr__(self) -> str:
        return f"Job({self.job_id!r})"

    def wait(self, timeout: float | None = None, on_progress: Callable[[JobStatus], None] | None = None) -> JobStatus:
        """Returns the status of the committed job, and calls on_progress about once a second until then.

        Without on_progress, a stall is logged as a warning.
        Raises JobFailedError, JobCancelledError, NewInputError, OutcomeUnknownError or TimeoutError.
        """
        status = self._wait_for_outcome(float("inf") if timeout is None else timeout, on_progress or self._log_stall)
        if status.state == "unknown":
            raise OutcomeUnknownError(status.describe_unknown_outcome())
        if status.state == "failed":
            raise JobFailedError(status)
        if status.state == "cancelled":
            raise JobCancelledError(status)
        if status.function_error_count and on_progress is None:
            _logger.warning(
                "job %s: %d function calls failed and returned NULL", self.job_id, status.function_error_count
            )
        return status

    def get_status(self) -> JobStatus:
        """Returns the current progress, or the outcome."""
        statuses: list[JobStatus] = []
        with contextlib.suppress(TimeoutError):
            self._wait_for_outcome(0, statuses.append)
        return self._get_known_outcome() or statuses[-1]

    def cancel(self, *, force: bool = False) -> bool:
        """Returns False if the commit was decided first. Another user's job needs force."""
        if (status := self._get_known_outcome()) is not None:
            if self._local_run is not None and self._local_run.kept_directory and status.state == "failed":
                call_unless_blocked(self._local_run.discard_saved_work)
            return status.state not in ("committed", "unknown")
        client = self._require_client()
        with contextlib.closing(JobClient(client.storage, client.spec)) as own_client:
            return call_unless_blocked(partial(own_client.cancel, force)) not in ("committing", "committed", "unknown")

    def resume(self, *, force: bool = False, max_bad_files: int | None = None) -> None:
        """Continues a failed job on a shared cluster from its committed tasks."""
        if self._local_run is not None:
            raise UsageError("a local job resumes when the same dataset is written again")
        if self._earlier_status is None:
            with contextlib.closing(self._require_client()) as client:
                call_unless_blocked(partial(client.resume, force, max_bad_files))

    def close(self) -> None:
        """Stops the job's local cluster. A job on a shared cluster continues."""
        if self._local_run is not None:
            self._local_run.close()
            self._client = None
        elif self._client is not None:
            self._client.close()

    def close_if_finished(self) -> bool:
        """Returns whether the job is closed. Until then, a local job holds its output path and its cluster."""
        if self._client is not None:
            with contextlib.suppress(PartitaError):  # wait reports it.
                self.get_status()
        return self._client is None

    def _wait_for_outcome(self, timeout_seconds: float, on_progress: Callable[[JobStatus], None]) -> JobStatus:
        if (status := self._get_known_outcome()) is None:
            with contextlib.closing(client := self._require_client()):
                status = (self._local_run or client).wait(on_progress, timeout_seconds=timeout_seconds)
            call_unless_blocked(self.close)
        return status

    def _log_stall(self, status: JobStatus) -> None:
        if status.stall_reason is None:
            self._running_at, self._logged_stall_reason = time.monotonic(), None
        elif (
            status.stall_reason != self._logged_stall_reason
            and time.monotonic() - self._running_at > _STALL_WARNING_SECONDS
        ):
            self._logged_stall_reason = status.stall_reason
            _logger.warning("job %s is stalled: %s", self.job_id, status.stall_reason)

    def _get_known_outcome(self) -> JobStatus | None:
        if self._local_run is not None and self._local_run.final_status is not None:
            return self._local_run.final_status
        if self._earlier_status is None:
            self._require_client()
        return self._earlier_status

    def _require_client(self) -> JobClient:
        if self._client is None:
            raise UsageError(f"the local cluster of job {self.job_id} was stopped. Submit the job again to resume it.")
        return self._client


class JobLauncher:
    """Submits a session's jobs. Each local job has a cluster of its own, and the first one is started in advance."""

    def __init__(
        self, cluster: LocalCluster | str | os.PathLike[str], stall_timeout_seconds: float | None = None
    ) -> None:
        self._stall_timeout_seconds = stall_timeout_seconds
        self._local_jobs: list[Job] = []
        self._idle_cluster = cluster if isinstance(cluster, LocalCluster) else None
        self._target = (
            cluster.size
            if isinstance(cluster, LocalCluster)
            else call_unless_blocked(partial(wait_for_cluster, os.fspath(cluster)))
        )

    @property
    def storage(self) -> PosixStorage | None:
        """Of the shared cluster."""
        return None if isinstance(self._target, ClusterSize) else self._target

    def submit(self, request: JobRequest, *, will_wait: bool = False) -> Job:
        check_not_importing()
        if self._stall_timeout_seconds is not None:
            request = replace(request, stall_timeout_seconds=self._stall_timeout_seconds)
        submit_request = partial(self._submit_request, request, will_wait)
        return call_unless_blocked(submit_request, request.stall_timeout_seconds, release=Job.close)

    def _submit_request(self, request: JobRequest, will_wait: bool) -> Job:
        """Unless will_wait, the program may succeed without the outcome, as after `run --detach`."""
        if not isinstance(self._target, ClusterSize):
            result = submit_to_cluster(self._target.directory, request)
            if not (will_wait or isinstance(result, JobStatus)):
                result.job.close()
                result.job.check_may_detach()
            return Job(result if isinstance(result, JobStatus) else result.job)
        self._local_jobs = [job for job in self._local_jobs if not job.close_if_finished()]
        run = LocalRun(self._idle_cluster or LocalCluster(self._target))
        self._idle_cluster = None
        try:
            submission = run.submit(request)
            if submission is not None and not will_wait:
                submission.job.check_may_detach()
        except BaseException:
            run.close()
            raise
        if submission is None:
            run.close()
            assert run.final_status is not None
            return Job(run.final_status, run)
        self._local_jobs.append(Job(submission.job, run))
        return self._local_jobs[-1]

    def open_job(self, job_id: str) -> Job:
        if isinstance(self._target, ClusterSize):
            raise UsageError("a local session keeps no job records. Connect to a cluster's storage directory.")
        return Job(call_unless_blocked(partial(JobClient.open_current_run, self._target, job_id)))

    @contextlib.contextmanager
    def create_result_directory(self) -> Iterator[str]:
        """A temporary directory that the cluster can publish into. gc removes one that a dead client left."""
        with translate_storage_errors():
            if isinstance(self._target, ClusterSize):
                directory = tempfile.mkdtemp(prefix="partita-result-")
            else:
                directory = self._target.resolve_path(f"{layout.RESULT_PREFIX}{self._target.generate_token()}")
                call_unless_blocked(partial(self._target.create_directory, directory))
        try:
            if not isinstance(self._target, ClusterSize):
                with translate_storage_errors():
                    call_unless_blocked(partial(create_glob_guard, self._target, directory))
                    guard_names = layout.list_text_guard_names([get_extension("json", "uncompressed")])
                    call_unless_blocked(partial(link_glob_guards, self._target, directory, guard_names))
            yield directory
        finally:
            with contextlib.suppress(OSError):
                call_unless_blocked(partial(remove_tree, PosixStorage(directory), directory))

    def close(self) -> None:
        for job in self._local_jobs:
            job.close()
        if self._idle_cluster is not None:
            self._idle_cluster.stop()
            self._idle_cluster = None
