"""One request on a local cluster, from submission to the removal of its storage directory."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from partita.client.errors import ChangedJobInputError, ClusterStartError, OutcomeUnknownError
from partita.client.job import JobClient
from partita.client.local_cluster import LocalCluster
from partita.client.local_storage import LocalStorage
from partita.client.request import JobRequest
from partita.client.submission import Submission, parse_request, submit_request
from partita.client.watchdog import call_unless_blocked
from partita.control.threads import start_daemon_call
from partita.model.errors import EarlierReleaseError, JobNotFoundError
from partita.model.job import Failure
from partita.model.requirements import collect_requirements
from partita.model.status import FINAL_JOB_STATES, JobStatus
from partita.storage.commit_directory import prepare_commit_directory
from partita.storage.directory_identity import REPLACED_DIRECTORY_REASON
from partita.storage.job_store import JobStore
from partita.storage.moosefs import check_durability
from partita.storage.publish import remove_published_markers
from partita.storage.submission import is_generated_job_id

_DIRECTORY_CHECK_SECONDS = 1.0


class LocalRun:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._local_storage: LocalStorage | None = None
        self._job: JobClient | None = None
        self._requested_job_id: str | None = None
        self._is_storage_reachable = True
        self.final_status: JobStatus | None = None
        """After close, None means that the job was interrupted before its outcome."""
        self.kept_directory: str | None = None
        """After close: the storage directory, if it holds work that a repeated run would resume."""
        self.published_job_ids: list[str] = []
        """After close: the jobs whose decided commits this process has completed."""

    def submit(self, request: JobRequest) -> Submission | None:
        """Returns None and sets final_status if an earlier run has applied the request."""
        request.check_append_has_job_id()
        script = parse_request(request)
        if resources := collect_requirements(request.functions).resources:
            self._cluster.offer_resources(dict(resources))
        self._requested_job_id = request.job_id
        local_storage = self._local_storage = LocalStorage(script.output_path)
        storage = local_storage.storage
        check_durability(storage)
        local_storage.remove_cancelled_jobs()
        # Publishing this request's own interrupted commit here would make it fail on an existing output path.
        earlier_job_ids = local_storage.finish_commits(excluded_script=request.script)
        if request.job_id in earlier_job_ids:
            request.check_named_job_may_resume()
        if not earlier_job_ids:  # Otherwise the driver would continue a job that this run may replace.
            self._cluster.serve_storage(storage.directory, local_storage.identity)
        prepare_commit_directory(storage)
        submit = partial(
            submit_request, storage, request, script, local_storage.finish_commits if earlier_job_ids else None
        )
        try:
            submission = submit()
        except (ChangedJobInputError, EarlierReleaseError):
            assert request.job_id is not None
            if is_generated_job_id(request.job_id) or JobStore(storage, request.job_id).read_history().has_outcome:
                raise
            local_storage.discard_job(request.job_id)  # It was interrupted, so no command has reported an outcome.
            submission = submit()
        if isinstance(submission, JobStatus):
            remove_published_markers(storage, script.output_path)
            self.final_status = submission
            return None
        self._job = submission.job
        for job_id in set(earlier_job_ids) - {self._job.spec.job_id}:
            local_storage.discard_job(job_id)
        self._cluster.serve_storage(storage.directory, local_storage.identity)
        self._job.notify_driver()
        return submission

    def wait(
        self,
        on_status: Callable[[JobStatus], None],
        *,
        interval_seconds: float = 1.0,
        timeout_seconds: float = float("inf"),
    ) -> JobStatus:
        assert self._job is not None

        def handle_status(status: JobStatus) -> None:
            on_status(status)
            if status.stall_reason and (reason := self._explain_permanent_stall(status.stall_reason)):
                raise OutcomeUnknownError(f"the outcome of job {status.job_id} is unknown: {reason}")
            self._supervise_cluster()

        try:
            status = self._job.wait(handle_status, interval_seconds=interval_seconds, timeout_seconds=timeout_seconds)
        except OutcomeUnknownError:
            self._is_storage_reachable = False
            raise
        self._is_storage_reachable = True
        self.final_status = status
        return status

    def close(self) -> None:
        """Stops the cluster. A commit that was already decided is completed, unless storage is unreachable."""
        self._cluster.stop()
        local_storage, self._local_storage = self._local_storage, None
        if local_storage is None:
            return
        if self._job is not None:
            self._job.close()
            if not self._is_storage_reachable:  # Another call to storage could block without end.
                local_storage.release_lock()
                return
            if self.final_status is None:
                local_storage.finish_commits()
                status = self._job.read_recorded_status(None)
                is_outcome = status.state in FINAL_JOB_STATES and not self._job.unread_paths
                self.final_status = status if is_outcome else None
            if self.final_status is not None and _has_failed_without_saved_work(self.final_status):
                local_storage.discard_job(self.final_status.job_id)
        if local_storage.close(self._job.spec.job_id if self._job else self._requested_job_id):
            self.kept_directory = local_storage.storage.directory
        self.published_job_ids = local_storage.published_job_ids

    def discard_saved_work(self) -> None:
        """For a job that has failed. Call after close."""
        assert self.final_status is not None
        local_storage = LocalStorage(self.final_status.output_path)
        try:
            with suppress(JobNotFoundError):  # A later run has discarded or finished it.
                local_storage.discard_job(self.final_status.job_id)
        finally:
            local_storage.close()
        self.kept_directory = None

    def _explain_permanent_stall(self, stall_reason: str) -> str:
        """Returns "" for a stall that can end, such as an outage."""
        assert self._local_storage is not None
        if REPLACED_DIRECTORY_REASON in stall_reason:
            return stall_reason
        with suppress(TimeoutError):  # A hung mount blocks the call.
            if start_daemon_call(self._local_storage.is_directory_gone).result(_DIRECTORY_CHECK_SECONDS):
                return f"its storage directory {self._local_storage.storage.directory} was moved or removed"
        return ""

    def _supervise_cluster(self) -> None:
        assert self._job is not None and self._local_storage is not None
        try:
            self._cluster.restart_exited_nodes()
        except ClusterStartError as error:
            call_unless_blocked(self._local_storage.finish_commits)
            call_unless_blocked(partial(self._job.store.commit_latest_decision, Failure(str(error), time.time())))


def _has_failed_without_saved_work(status: JobStatus) -> bool:
    has_saved_work = any(stage.committed_task_count for stage in status.stages if stage.kind != "snapshot")
    return status.state == "failed" and bool(status.stages) and not has_saved_work
