"""The life cycle of one job. Its decision records on storage are the only authority on its state."""

import math
from collections import deque
from functools import partial

import msgspec

from partita.model.job import JobHistory, JobSpec, StageLedger, TaskManifest, TaskRecord
from partita.model.status import AttemptStatus, JobError, JobState, JobStatus
from partita.scheduler import commands, events
from partita.scheduler.context import SchedulerContext
from partita.scheduler.graph.call_errors import find_call_error, find_retry_error
from partita.scheduler.graph.graph import JobGraph
from partita.scheduler.graph.task_set import TaskSet
from partita.scheduler.recovery.run_totals import TotalsRecorder
from partita.scheduler.recovery.stall import Stall, find_longest_stall
from partita.scheduler.recovery.storage_requests import StorageRequests
from partita.scheduler.reporting.saved_times import SetTimes, compute_set_times
from partita.scheduler.reporting.status import build_job_status
from partita.scheduler.run import JobRun, stop_attempt
from partita.storage.input_summary import summarize_inputs

_STALL_GRACE_SECONDS = 2.0
_MAX_EARLY_RECORDS_PER_EVENT = 256
_MIN_PRUNED_QUEUE_DIVISOR = 16
"""A set's queue is rebuilt if more than this fraction of its tasks have adopted attempts."""
_LARGE_JOB_FILE_COUNT = 50_000
_MIN_COMMIT_SECONDS = 5.0
_COMMIT_SECONDS_PER_FILE = 0.001
"""For the sum of these times, only the job's own CommitJob publishes its intent. After that it may be hung."""


class Job:
    def __init__(self, job_id: str, context: SchedulerContext) -> None:
        self.job_id = job_id
        self.created_at = context.now
        self.run: JobRun | None = None
        self.final_status: JobStatus | None = None
        """Set once a run of this driver has ended."""
        self.final_state: JobState | None = None
        """Set if the job has ended since this driver first read its history, also without a run."""
        self._history: JobHistory | None = None
        self._spec: JobSpec | None = None
        self._final_timeline: list[AttemptStatus] = []
        self._context = context
        self._requests = StorageRequests(job_id, context.outbox, context.config)
        self._history_read_at = context.now
        self._is_history_outdated = False
        self._commit_deadline = 0.0
        self._stall: Stall | None = None
        self._early_records: deque[tuple[str, TaskRecord]] = deque()
        """With their submission ids. They were reported while the job was loading, so the load may have missed them."""
        self._first_started_at = math.inf
        """The earliest known activity since the submission or the latest resumption."""

    @property
    def is_idle(self) -> bool:
        """Nothing happens to the job until the next JobChanged."""
        return self.run is None and not self._requests

    @property
    def is_busy(self) -> bool:
        return self._requests.is_busy or self.has_remaining_work

    @property
    def has_remaining_work(self) -> bool:
        """advance has reached its limit."""
        run = self.run
        return run is not None and run.is_dispatching and (run.graph.needs_refresh or bool(self._early_records))

    def add_early_record(self, submission_id: str, record: TaskRecord) -> None:
        """Histograms are too large to keep for all tasks. The next attempt of such a task finds its record."""
        is_loading = self._history is not None and self._history.state == "running" and self.run is None
        if is_loading and not (isinstance(record, TaskManifest) and record.result.histogram):
            self._early_records.append((submission_id, record))

    def read_history(self) -> None:
        # A read in flight may have started before the change that this call is about.
        self._is_history_outdated = self._requests.is_pending(commands.ReadHistory)
        if not self._is_history_outdated:
            self._history_read_at = self._context.now
            self._issue(commands.ReadHistory(self.job_id, self._history or JobHistory()))

    def handle_storage_event(self, event: events.StorageEvent) -> None:
        if isinstance(event, events.StorageCommandFailed) and self._should_retry(event):
            self._requests.schedule_retry(event.command, event.message, self._context.now)
            return
        if not self._requests.complete(event.command):
            return
        match event, self.run:
            case events.StorageCommandFailed(), _:
                self._handle_unreadable_record(event)
            case events.HistoryRead(), JobRun(phase="committing") if self._is_being_published(event.history):
                pass  # A PublishOutput would check every file again, and the job would end only after it.
            case events.HistoryRead(), _:
                if event.spec is not None and not self._requests.submission_id:
                    self._requests.submission_id, self._spec = event.spec.submission_id, event.spec
                self._apply_history(event.history)
            case events.JobLoaded(), None:
                self._load_graph(event)
            case events.LayoutCommitted(), JobRun() as run:
                run.planner.handle_layout(event)
            case events.RunsSelected(), JobRun() as run if not event.selection.generation:
                run.graph.apply_selection(run.graph.retained_stages[event.stage_index], event.selection)
            case events.RunsSelected() | events.FallbackCommitted(), JobRun(phase="reloading"):
                self._reload_job()
            case events.StagingCreated(), JobRun() as run:
                run.staging.directory = event.directory
            case events.SplitCommitted(), JobRun() as run:
                run.handle_record(event.record)
            case events.FilesChecked(command=commands.CommitJob()), JobRun(phase="committing") as run:
                run.phase = "running"
                run.recompute_lost_files(event.lost_paths)
            case events.FilesChecked(), JobRun() as run:
                run.handle_file_check(event)
        if self._is_history_outdated:
            self.read_history()

    def handle_computation(self, event: events.Computed) -> None:
        self._requests.complete_computation(event.command, event.result)

    def handle_timer(self) -> None:
        now = self._context.now
        self._requests.retry_due_commands(now)
        is_waiting = self._history is not None and self._history.state == "running" and not self.is_idle
        if is_waiting and now - self._history_read_at >= self._context.config.history_poll_seconds:
            self.read_history()
        self._stall = self._find_stall() or (self._stall if self._requests.is_pending(commands.FailJob) else None)
        if (run := self.run) is not None:
            run.end_expired_backoffs()
            run.loss_detector.handle_timer()
        if self._stall and self._spec and self._history and self._history.state == "running":
            timeout_seconds = self._history.apply_run_settings(self._spec).stall_timeout_seconds
            if self._stall.observed_at - self._stall.since >= timeout_seconds:
                self._fail(self._history, f"stalled for {timeout_seconds:g} seconds: {self._stall.reason}")

    def advance(self) -> None:
        """Issue whatever the run's state now calls for."""
        run, history = self.run, self._history
        if run is None or history is None or history.state != "running":
            return
        for _ in range(min(len(self._early_records), _MAX_EARLY_RECORDS_PER_EVENT)):
            submission_id, record = self._early_records.popleft()
            if submission_id == run.submission_id:
                run.handle_early_record(record)
        if run.is_dispatching and run.graph.is_outdated:
            self._reload_job()
            return
        if run.is_dispatching:
            run.advance()
        if run.is_dispatching and run.graph.is_complete and not self._requests.is_pending(commands.PublishRun):
            self._commit(run, history)
        if run.error is not None and run.phase != "failing":
            run.phase = "failing"
            self._stop_attempts(run)
            self._issue(commands.FailJob(self.job_id, history, run.error.message, self._context.now, self.get_status()))

    def get_status(self) -> JobStatus:
        if self.run is None and self.final_status is not None:
            return self.final_status
        is_publishing = self._history is not None and self._history.state == "publishing"
        state: JobState = "pending" if self.run is None else "running"
        if self._stall is not None:
            state = "stalled"
        elif is_publishing or (self.run is not None and self.run.phase == "committing"):
            state = "committing"
        status = build_job_status(self.run, state, self._context.now) if self.run else JobStatus(self.job_id, state)
        reasons = [
            self._stall.reason if self._stall else None,
            self.run.blocked_tasks.describe_files() if self.run else None,
        ]
        reason = "; ".join(filter(None, reasons))
        if not reason:
            return status
        if self._stall and not is_publishing and not self._requests.is_pending(commands.FailJob):
            status = msgspec.structs.replace(status, stall_seconds=self._context.now - self._stall.since)
        stages = tuple(msgspec.structs.replace(stage, remaining_seconds=None) for stage in status.stages)
        return msgspec.structs.replace(status, stall_reason=reason, remaining_seconds=None, stages=stages)

    def has_status(self) -> bool:
        """False for a job that ended under another driver, or whose state has not been read yet."""
        is_open = self._history is not None and not self._history.has_outcome
        return is_open or self.final_status is not None

    def get_timeline(self) -> list[AttemptStatus]:
        return self.run.timeline.list_entries(self.run.running_tasks.values()) if self.run else self._final_timeline

    def _apply_history(self, history: JobHistory) -> None:
        if self._history is not None and len(history.decisions) <= len(self._history.decisions):
            if self.is_idle and self._history.state == "running":
                self._issue(commands.LoadJob(self.job_id))
            elif self._history.has_outcome and self.final_status is None:
                self._context.outbox.append(commands.NotifyJobFinished(self.job_id))
            return
        self.final_state = history.job_state if history.has_outcome and self._history is not None else None
        self._history = history
        self._is_history_outdated |= self._requests.is_pending(commands.ReadHistory)
        self._requests.abandon_all()
        self._early_records.clear()
        self._context.job_sizes.pop(self.job_id, None)
        self._stall = None
        if self.run is not None:
            self._stop_attempts(self.run)
            if history.state in ("publishing", "committed") and not self.run.graph.is_complete:
                self._drop_run()  # Another driver finished the job, and its stored status has the complete figures.
        if history.state == "running":
            self._drop_run()
            self._context.job_sizes[self.job_id] = math.inf
            self.final_status, self._first_started_at = None, math.inf
            self._issue(commands.LoadJob(self.job_id))
        elif history.state == "publishing":
            if self.run is not None:
                self.run.phase, self.run.error = "committing", None
            self._issue(commands.PublishOutput(self.job_id, history))
        else:
            self._finish(history)

    def _finish(self, history: JobHistory) -> None:
        now = self._context.now
        if self.run is not None:
            self._final_timeline = self.get_timeline()
            status = build_job_status(self.run, history.job_state, now)
            self.final_status = msgspec.structs.replace(status, finished_at=now)
            if self.run.graph.plan.uses_state:
                self._issue(self.run.retention.build_trim_command())
            self._drop_run()
        if self.final_status is not None:
            self.final_status = history.correct_status(self.final_status)
        if self.final_status is not None or history.is_final:
            self._issue(commands.FinalizeJob(self.job_id, history, self.final_status))
        self._context.pool.abandon_queues(self.job_id)
        for running in self._context.pool.list_attempts(self.job_id):
            stop_attempt(running, self._context)
        self._context.outbox.append(commands.NotifyJobFinished(self.job_id))

    def _load_graph(self, event: events.JobLoaded) -> None:
        self._requests.submission_id, self._spec = event.spec.submission_id, event.spec
        history = self._history or JobHistory()
        options = history.get_run_options(event.spec)
        self._requests.is_job_large = sum(map(len, event.listings)) > _LARGE_JOB_FILE_COUNT
        spec, task_records = history.apply_run_settings(event.spec), event.saved_work.task_records
        totals = TotalsRecorder(self.job_id, history, event.saved_work.adaptive_records, self._requests)
        build_graph = partial(
            JobGraph, event.plan, event.listings, event.saved_work, event.skipped_files, options, self._requests
        )
        self._requests.compute(
            lambda: (compute_set_times(task_records, history), build_graph()),
            partial(self._start_run, spec, totals),
        )

    def _reload_job(self) -> None:
        """Recovery keeps the saved tasks whose lineage is unchanged under the new selection or plan."""
        self._is_history_outdated |= self._requests.is_pending(commands.ReadHistory)
        self._requests.abandon_all()
        self._drop_run()
        self._issue(commands.LoadJob(self.job_id))

    def _start_run(self, spec: JobSpec, totals: TotalsRecorder, loaded: tuple[SetTimes, JobGraph]) -> None:
        set_times, graph = loaded
        self.run = JobRun(spec, graph, totals, self._requests, self._context)
        size_bytes = sum(source.estimated_bytes for source in graph.plan.sources)
        self._context.job_sizes[self.job_id] = self.run.weight * (size_bytes + 1)
        start_times = (started_at for started_at, _ in set_times.values())
        self._first_started_at = min(self._first_started_at, self.run.started_at, *start_times)
        self.run.first_started_at, self.run.saved_set_times = self._first_started_at, set_times
        self.run.adopt_attempts()
        for task_set in graph.task_sets:
            if task_set.statistics.running_task_count * _MIN_PRUNED_QUEUE_DIVISOR > len(task_set.queue):
                task_set.prune_queue()

    def _drop_run(self) -> None:
        if self.run is not None:
            self._stop_attempts(self.run)  # It can have adopted some since its phase changed.
            self._context.outbox.append(
                commands.Compute(self.job_id, self.run.graph.free_memory, self._requests.is_job_large)
            )
            self.run = None

    def _stop_attempts(self, run: JobRun) -> None:
        run.stop_attempts(run.running_tasks.values())

    def _commit(self, run: JobRun, history: JobHistory) -> None:
        graph = run.graph
        if message := find_call_error(graph.task_sets) or find_retry_error(graph.plan, graph.task_sets):
            run.fail(JobError(message))
            return
        run.phase, output_files = "committing", graph.compaction_set.get_result().output_files
        self._commit_deadline = self._context.now + _MIN_COMMIT_SECONDS + _COMMIT_SECONDS_PER_FILE * len(output_files)
        command = commands.CommitJob(
            self.job_id,
            history,
            self._context.epoch,
            run.spec,
            graph.plan,
            output_files,
            tuple(_build_stage_ledger(task_set) for task_set in graph.task_sets if task_set.kind == "query"),
            summarize_inputs(graph.plan, (item.get_result().source_index.files.blocks for item in graph.snapshot_sets)),
            self.get_status(),
            run.staging.take_output(),
        )
        self._issue(command)

    def _is_being_published(self, history: JobHistory) -> bool:
        is_committing = self._requests.is_pending(commands.CommitJob) and self._context.now < self._commit_deadline
        return is_committing and history.state == "publishing"

    def _should_retry(self, event: events.StorageCommandFailed) -> bool:
        """A job whose commit is decided cannot fail, so a damaged record stalls it with that reason."""
        is_publishing = self._history is not None and self._history.state == "publishing"
        is_publication = is_publishing and isinstance(event.command, commands.PublishOutput)
        return event.kind == "unavailable" or (event.kind == "corrupt" and is_publication)

    def _handle_unreadable_record(self, event: events.StorageCommandFailed) -> None:
        history = self._history
        is_decision_unreadable = isinstance(event.command, commands.ReadHistory | commands.FailJob)
        if event.kind == "unknown_job" or is_decision_unreadable or history is None or history.state != "running":
            # This driver cannot record anything about the job.
            if self.run is not None:
                self._stop_attempts(self.run)
            self._requests.abandon_all()
            self._requests.submission_id = ""
            self._context.job_sizes.pop(self.job_id, None)
            self._drop_run()
            self._history = self._spec = self.final_status = self.final_state = None
            self._is_history_outdated = False
        else:
            self._fail(history, event.message)

    def _fail(self, history: JobHistory, message: str) -> None:
        if self.run is not None:
            self.run.fail(JobError(message))
        elif not self._requests.is_pending(commands.FailJob):
            self._issue(commands.FailJob(self.job_id, history, message, self._context.now, self.get_status()))

    def _find_stall(self) -> Stall | None:
        now, run = self._context.now, self.run
        request_stall = self._requests.find_stall(now, self._context.write_stall)
        longest = find_longest_stall([request_stall], run.progressed_at if run else 0.0)
        if run is not None and run.phase == "running":
            longest = find_longest_stall([longest, run.find_stall()])
        return longest if longest and now - longest.since >= _STALL_GRACE_SECONDS else None

    def _issue(self, command: commands.StorageCommand) -> None:
        self._requests.issue(command, self._context.now)


def _build_stage_ledger(task_set: TaskSet) -> StageLedger:
    result = task_set.get_result()
    return StageLedger(
        task_set.plan_index,
        task_set.description,
        len(task_set.tasks),
        result.input_row_counts,
        result.output_row_count,
        result.steps,
    )
