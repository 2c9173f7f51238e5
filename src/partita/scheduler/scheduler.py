"""The scheduler: a deterministic state machine that turns events into commands. It uses no file, socket or clock."""

from collections.abc import Container, Iterable

from msgspec.structs import replace

from partita.model.assignment import Attempt, AttemptFailure, QueueState
from partita.model.job import TaskManifest, TaskRecord
from partita.model.status import AttemptStatus, JobState, JobStatus, WorkerStatus
from partita.scheduler import events
from partita.scheduler.commands import Command, ConfirmRecord, ContinueWork, DisconnectWorker
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.dispatch import Dispatcher
from partita.scheduler.dispatch.queues import QueuedAttempt
from partita.scheduler.dispatch.workers import Worker, WorkerPool
from partita.scheduler.graph.task_set import RunningAttempt
from partita.scheduler.job import Job
from partita.scheduler.leases import LeasedWorker, SchedulerLoad
from partita.scheduler.recovery.stall import Stall
from partita.scheduler.run import JobRun, stop_attempt

_MAX_FINISHED_JOB_COUNT = 100
_SINGLE_JOB_EVENTS = (
    *(events.AttemptFinished, events.AssignmentsReturned, events.StorageEvent, events.Computed),
    *(events.JobChanged, events.WorkContinued, events.ClusterChanged, events.WorkerDraining),
)


class Scheduler:
    def __init__(self, attempt_id_prefix: str, config: SchedulerConfig, epoch: int = 0) -> None:
        """attempt_id_prefix must differ from that of every other scheduler of the storage directory."""
        outbox: list[Command] = []
        self._pool = WorkerPool(config, outbox)
        self._context = SchedulerContext(config, epoch, self._pool, outbox=outbox)
        self._dispatcher = Dispatcher(attempt_id_prefix, self._context)
        self._jobs: dict[str, Job] = {}
        self._finished_jobs: dict[str, Job] = {}
        self._changed_jobs: dict[str, Job] = {}
        """Those that events have changed since their latest advance."""
        self._timer_fired_at: float | None = None
        self._is_continuation_pending = False

    def handle(self, event: events.Event, now: float, has_backlog: bool = False) -> list[Command]:
        """now is a Unix time that never decreases. With has_backlog, one dispatch serves this event and the next."""
        self._context.now = now
        change_count = self._pool.change_count
        self._apply_event(event)
        # Most events are heartbeats that only report progress. What they change can wait for the next timer.
        is_routine = isinstance(event, events.HeartbeatReceived) and not event.blocked_attempts
        if has_backlog and isinstance(event, _SINGLE_JOB_EVENTS) and not isinstance(event, events.WorkContinued):
            self._request_continuation()
        elif not is_routine or change_count != self._pool.change_count:
            if not isinstance(event, _SINGLE_JOB_EVENTS):
                self._changed_jobs = self._jobs.copy()
            self._advance_jobs(isinstance(event, events.TimerFired))
        commands = self._context.outbox.copy()
        self._context.outbox.clear()
        return commands

    def _advance_jobs(self, is_timer_due: bool) -> None:
        for job in self._changed_jobs.values():
            job.advance()
            if job.is_idle:
                self._retire_job(job)
        self._changed_jobs = {key: job for key, job in self._changed_jobs.items() if job.has_remaining_work}
        runs = [job.run for job in self._jobs.values() if job.run is not None and job.run.is_dispatching]
        if is_timer_due:
            self._dispatcher.handle_timer(runs)
        if not self._is_continuation_pending and (not self._dispatcher.fill_free_slots(runs) or self._changed_jobs):
            self._request_continuation()

    def _request_continuation(self) -> None:
        if not self._is_continuation_pending:
            self._is_continuation_pending = True
            self._context.outbox.append(ContinueWork())

    def get_job_status(self, job_id: str) -> JobStatus | None:
        """Return None unless the job is unfinished or this scheduler ran it recently. Storage knows all jobs."""
        job = self._find_job(job_id)
        return job.get_status() if job is not None and job.has_status() else None

    def list_job_statuses(self) -> list[JobStatus]:
        return [job.get_status() for job in (*self._finished_jobs.values(), *self._jobs.values()) if job.has_status()]

    def list_states_without_status(self) -> list[JobState]:
        """Of the recent jobs that ended without a run of this scheduler, which list_job_statuses omits."""
        jobs = (*self._finished_jobs.values(), *self._jobs.values())
        return [job.final_state for job in jobs if job.final_state and not job.has_status()]

    def list_worker_statuses(self) -> list[WorkerStatus]:
        return [worker.get_status(self._context.now) for worker in self._pool.workers.values()]

    def list_lost_workers(self, since: float = 0.0) -> list[WorkerStatus]:
        return [worker for worker in self._pool.lost_workers.values() if (worker.lost_at or 0.0) >= since]

    def count_slots(self) -> int:
        return sum(worker.slot_count for worker in self._pool.workers.values())

    def count_tasks(self) -> int:
        return sum(len(job.run.graph.tasks) for job in self._jobs.values() if job.run is not None)

    def has_job(self, job_id: str) -> bool:
        return self._find_job(job_id) is not None

    def is_job_busy(self, job_id: str) -> bool:
        """False while the job waits only for workers, or for the retry of a storage command."""
        return job_id in self._jobs and self._jobs[job_id].is_busy

    def has_released_worker(self, worker_id: str) -> bool:
        """Whether the worker may have moved to another scheduler, so that this one no longer expects its messages."""
        worker = self._pool.workers.get(worker_id)
        return bool(self._context.cluster_slot_count and worker and worker.is_draining)

    def is_confirming_last_reports(self, worker_id: str) -> bool:
        """Whether the removal of a draining worker would abandon attempts that it has reported.

        After a takeover, a moved worker can deliver its last reports before this scheduler learns of other schedulers.
        """
        worker = self._pool.workers.get(worker_id)
        return bool(worker and worker.is_draining and worker.confirmations)

    def is_running(self, job_id: str) -> bool:
        return job_id in self._context.job_sizes

    def get_load(self) -> SchedulerLoad:
        sizes, pool = self._context.job_sizes, self._pool
        runs = [job.run for job_id, job in self._jobs.items() if job_id in sizes]
        return SchedulerLoad(
            sum(run.weight if run else 1 for run in runs),
            sum(run.count_demanded_slots() for run in runs if run),
            sizes.copy(),
            [
                LeasedWorker(key, worker.slot_count, worker.free_slot_count, worker.environment_digest)
                for key, worker in pool.active_workers.items()
                if worker.environment_digest is not None
            ],
            frozenset(key for key, worker in pool.workers.items() if worker.is_draining),
        )

    def get_creation_time(self, job_id: str) -> float:
        """Return when this scheduler learned of the job, or the current time for a job that it does not hold."""
        return job.created_at if (job := self._jobs.get(job_id)) else self._context.now

    def get_timeline(self, job_id: str) -> list[AttemptStatus]:
        job = self._find_job(job_id)
        return [] if job is None else job.get_timeline()

    def _apply_event(self, event: events.Event) -> None:
        match event:
            case events.AttemptFinished() if event.worker_id in self._pool.confirmed_worker_ids:
                self._handle_attempt_finished(event)
            case events.AttemptFinished():
                self._request_confirmation(event)
            case events.StorageEvent(command=ConfirmRecord() as command):
                self._handle_confirmation(command, event)
                self._continue_confirmations(command)
            case events.AttemptFailed():
                self._handle_attempt_failed(event)
            case events.HeartbeatReceived():
                self._handle_heartbeat(event)
            case events.StorageEvent() if job := self._mark_changed(event.command.job_id):
                job.handle_storage_event(event)
            case events.Computed() if job := self._mark_changed(event.command.job_id):
                job.handle_computation(event)
            case events.AssignmentsReturned() if (worker := self._pool.workers.get(event.worker_id)) is not None:
                self._handle_returned_assignments(worker, event.attempt_ids)
            case events.WorkContinued():
                self._is_continuation_pending = False
            case events.TimerFired():
                self._handle_timer(event)
            case events.JobChanged():
                job = self._find_job(event.job_id) or Job(event.job_id, self._context)
                self._finished_jobs.pop(job.job_id, None)
                self._jobs[job.job_id] = self._changed_jobs[job.job_id] = job
                job.read_history()
            case events.ClusterChanged():
                self._context.cluster_slot_count, self._context.cluster_job_sizes = event.slot_count, event.job_sizes
            case events.WorkerJoined():
                self._handle_worker_joined(event)
            case events.LeaseReturned() if (worker := self._pool.workers.get(event.worker_id)) is not None:
                self._handle_returned_lease(worker, event)
            case events.EnvironmentChanged() if (worker := self._pool.workers.get(event.worker_id)) is not None:
                self._pool.set_environment(worker, event.environment)
            case events.WorkerDraining() if (worker := self._pool.workers.get(event.worker_id)) is not None:
                worker.is_draining = True
                self._pool.update_worker(worker)
            case events.WorkerLost() if (worker := self._pool.workers.get(event.worker_id)) is not None:
                self._remove_worker(worker, None if worker.is_draining else "the worker's connection closed")

    def _mark_changed(self, job_id: str) -> Job | None:
        if (job := self._jobs.get(job_id)) is not None:
            self._changed_jobs[job_id] = job
        return job

    def _request_confirmation(self, event: events.AttemptFinished) -> None:
        worker = self._pool.workers.get(event.worker_id)
        if worker and (running := self._find_reported_attempt(worker, event.attempt_id)) and not running.is_reported:
            running.is_reported = True
            command = ConfirmRecord(running.attempt.job_id, event.worker_id, event.attempt_id, event.record)
            worker.confirmations.append(replace(command, submission_id=running.attempt.submission_id))
            if len(worker.confirmations) == 1:
                self._context.outbox.append(worker.confirmations[0])

    def _continue_confirmations(self, command: ConfirmRecord) -> None:
        worker = self._pool.workers.get(command.worker_id)
        if worker is None or not worker.confirmations or worker.confirmations[0] is not command:
            return
        worker.confirmations.popleft()
        while worker.confirmations and worker.worker_id in self._pool.confirmed_worker_ids:
            command = worker.confirmations.popleft()
            self._handle_attempt_finished(events.AttemptFinished(command.worker_id, command.attempt_id, command.record))
        if worker.confirmations:
            self._context.outbox.append(worker.confirmations[0])

    def _handle_confirmation(self, command: ConfirmRecord, event: events.StorageEvent) -> None:
        """If the driver's own read failed, the record is accepted: its consumers would find its files missing."""
        if isinstance(event, events.RecordRead):
            winner_id = _get_attempt_id(event.record)
            if type(event.record) is not type(command.record) or winner_id != _get_attempt_id(command.record):
                failure = AttemptFailure("storage", "the driver does not see this worker's commit: a mount is stale")
                self._handle_attempt_failed(events.AttemptFailed(command.worker_id, command.attempt_id, failure))
                return
            if winner_id == command.attempt_id and command.worker_id in self._pool.workers:
                self._pool.confirmed_worker_ids.add(command.worker_id)
        self._handle_attempt_finished(events.AttemptFinished(command.worker_id, command.attempt_id, command.record))

    def _handle_attempt_finished(self, event: events.AttemptFinished) -> None:
        if (ended := self._end_attempt(event.worker_id, event.attempt_id)) is None:
            return
        worker, running = ended
        if isinstance(event.record, TaskManifest) and event.record.attempt_id == event.attempt_id:
            self._pool.record_success(worker)
        if (run := self._find_run(running.attempt)) is not None:
            run.handle_record(event.record, running)
            run.detach_attempt(running, "superseded")
        elif (job := self._jobs.get(running.attempt.job_id)) is not None:
            job.add_early_record(running.attempt.submission_id, event.record)

    def _handle_returned_assignments(self, worker: Worker, attempt_ids: tuple[str, ...]) -> None:
        """A draining worker also returns those that the scheduler has counted as started."""
        for attempt_id in attempt_ids:
            if (queued := self._remove_queued_attempt(worker, attempt_id)) is not None:
                queued.release_task()
            running = queued.running if queued else worker.attempts.get(attempt_id)
            if running is not None and queued is None:
                self._end_attempt(worker.worker_id, attempt_id)
            if running is not None and (run := self._find_run(running.attempt)) is not None:
                run.detach_attempt(running, None)
                run.staging.withdraw_offer(running.attempt)

    def _handle_attempt_failed(self, event: events.AttemptFailed) -> None:
        if (ended := self._end_attempt(event.worker_id, event.attempt_id)) is None:
            return
        worker, running = ended
        if (run := self._find_run(running.attempt)) is None:
            return
        if running.task is None:
            run.handle_failure(running, event.failure)
            return
        worker.failed_attempt_count += 1
        if event.failure.kind in ("storage", "intermediate", "disk", "crash"):
            self._pool.record_failure(worker, event.failure.message, self._context.now)
        run.handle_failure(running, event.failure)
        if event.failure.kind in ("storage", "intermediate"):
            self._jobs[running.attempt.job_id].read_history()  # The cleanup of an ended job has the same symptoms.

    def _handle_heartbeat(self, event: events.HeartbeatReceived) -> None:
        now = self._context.now
        if (worker := self._pool.workers.get(event.worker_id)) is None:
            self._context.outbox.append(DisconnectWorker(event.worker_id, "the worker is not registered"))
            return
        self._pool.record_message(worker, now)
        worker.record_heartbeat(now if event.sent_at is None else event.sent_at, now)
        previous_health = worker.unhealthy_reason is None, worker.has_mount_failure
        worker.unhealthy_reason, worker.has_only_slow_writes = event.unhealthy_reason, event.has_only_slow_writes
        has_health_changed = previous_health != (worker.unhealthy_reason is None, worker.has_mount_failure)
        if has_health_changed:
            self._pool.update_worker(worker)
        if event.progress.keys() - worker.attempts.keys():
            self._start_recalled_attempts(worker, event.progress)
        blocked_reads = {blocked.attempt.attempt_id: blocked.reads for blocked in event.blocked_attempts}
        for running in self._record_progress(worker, event, has_health_changed or bool(blocked_reads or event.stalls)):
            attempt_id = running.attempt.attempt_id
            paths = frozenset(read.path for read in blocked_reads.get(attempt_id, ()))
            self._pool.attempt_index.set_blocked_paths(running, paths)
            if attempt_id in event.stalls and (run := self._find_run(running.attempt)) is not None:
                # A function may wait for its worker's mount, which says nothing about an attempt on a healthy one.
                attempts = running.task.attempts if running.task and worker.unhealthy_reason else ()
                if all(self._pool.workers[item.worker_id].unhealthy_reason for item in attempts):
                    run.attempt_stalls.record_stall(running, event.stalls[attempt_id], now)
            # A heartbeat that waited for a busy driver may be older than the attempt.
            is_expected = running.order_number <= event.start_order_count and not running.is_reported
            is_absent = is_expected and now - running.reported_at > self._context.config.heartbeat_timeout_seconds
            if is_absent:
                self._end_attempt(worker.worker_id, attempt_id)
            if (is_absent or has_health_changed) and (run := self._find_run(running.attempt)) is not None:
                # An unhealthy worker's attempt is not stopped: after a short outage it may still finish first.
                # Saturated storage delays the health probe too, so a wait in fsync stays subject to the budgets.
                if is_absent or (worker.has_mount_failure and not running.is_syncing):
                    run.abandon_attempt(running)
                else:
                    run.adopt_attempt(running)
        for blocked in event.blocked_attempts:
            if (run := self._find_run(blocked.attempt)) is not None and run.is_dispatching:
                run.handle_blocked_attempt(blocked)

    def _start_recalled_attempts(self, worker: Worker, started_ids: Container[str]) -> None:
        """A recall misses an assignment that started during its predecessor's commit, and that commit may hang."""
        for queues, queue in self._pool.list_queues(worker):
            for attempt_id, queued in list(queue.attempts.items()) if queues.recalled_count else ():
                if queued.is_recalled and attempt_id in started_ids:
                    self._find_reported_attempt(worker, attempt_id)

    def _record_progress(self, worker: Worker, event: events.HeartbeatReceived, has_news: bool) -> list[RunningAttempt]:
        """Return the attempts that need more than that: all if has_news, and else the unlisted and blocked ones."""
        now, busy_slot_count, working_attempts, other_attempts = self._context.now, 0, {}, []
        for attempt_id, running in worker.attempts.items():
            if (progress := event.progress.get(attempt_id)) is not None:
                if running.attempt.slot_count > 1 and running.is_group:  # Its running subtasks are listed too.
                    subtask_count = sum(key.startswith(f"{attempt_id}-") for key in event.progress)
                    running.subtask_count = max(subtask_count, 1) if attempt_id in event.ending_group_ids else 0
                    busy_slot_count += subtask_count
                else:
                    busy_slot_count += running.attempt.slot_count
                running.record_progress(progress, now)
                if progress and running.progressed_at == now:
                    working_attempts[running.attempt.submission_id] = running.attempt
            if has_news or progress is None or running.blocked_paths:
                other_attempts.append(running)
        worker.reported_busy_slot_count = busy_slot_count
        for attempt in () if worker.consecutive_failure_count else working_attempts.values():
            if (run := self._find_run(attempt)) is not None:
                run.record_attempt_progress()
        return other_attempts

    def _handle_worker_joined(self, event: events.WorkerJoined) -> None:
        now = self._context.now
        if (previous := self._pool.workers.get(event.worker_id)) is not None:
            self._remove_worker(previous, None)
        worker = Worker(
            event.worker_id, event.host, event.slot_count, event.task_memory_bytes, now, event.queue is not None
        )
        worker.is_draining = event.is_draining
        self._pool.add_worker(worker)
        self._adopt_attempts(worker, event.running_attempts, event.queue)

    def _handle_returned_lease(self, worker: Worker, event: events.LeaseReturned) -> None:
        """Only the holder of the lease learns of the starts and ends of other schedulers' attempts."""
        attempts = {attempt.attempt_id: attempt for attempt in event.running_attempts}
        ended_ids = [
            key for key, item in worker.attempts.items() if not (key in attempts or item.task or item.is_reported)
        ]
        for attempt_id in ended_ids:
            self._end_attempt(worker.worker_id, attempt_id)
        worker.is_draining, worker.has_queue = False, True
        self._pool.update_worker(worker)
        # One that started during its predecessor's commit is still in the scheduler's queue.
        new_attempts = [item for key, item in attempts.items() if not self._find_reported_attempt(worker, key)]
        self._adopt_attempts(worker, new_attempts, event.queue)

    def _adopt_attempts(self, worker: Worker, attempts: Iterable[Attempt], queue: QueueState | None) -> None:
        now = self._context.now
        for attempt in attempts:
            running = RunningAttempt(attempt, worker.worker_id, "first", now, now, now, is_adopted=True)
            running.is_counted = self._dispatcher.is_own_attempt(attempt.attempt_id)
            self._pool.add_attempt(worker, running)
            queues = self._pool.job_queues[attempt.job_id]
            if queue is None or attempt.attempt_id in queue.slot_holder_ids:
                queues.add_slot(worker.worker_id)
            else:
                queues.get_queue(worker.worker_id).overlap_count += 1
            if (run := self._find_run(running.attempt)) is not None:
                run.adopt_attempt(running)
        if queue is not None:
            self._adopt_queues(worker, queue.attempts)

    def _adopt_queues(self, worker: Worker, attempts: tuple[Attempt, ...]) -> None:
        now = self._context.now
        for job_id, attempt in {
            running.attempt.job_id: running.attempt for running in worker.attempts.values()
        }.items():
            queues = self._pool.job_queues[job_id]
            queue = queues.by_worker[worker.worker_id]
            for item in attempts if queue.slot_count else ():
                if item.job_id == job_id:
                    queues.add_attempt(
                        queue, QueuedAttempt(RunningAttempt(item, worker.worker_id, "first", now, now, now))
                    )
            if (run := self._find_run(attempt)) is not None:
                run.adopt_queue(queues, queue)

    def _handle_timer(self, event: events.TimerFired) -> None:
        now, config = self._context.now, self._context.config
        # A paused driver has not polled the sockets. Part of each gap counts, so a slow one still expires workers.
        gap_seconds = 0.0 if self._timer_fired_at is None else now - self._timer_fired_at
        paused_seconds = max(gap_seconds - config.unresponsive_seconds / 2, 0.0)
        self._timer_fired_at = now
        since = self._context.write_stall.since if self._context.write_stall else now
        self._context.write_stall = Stall(since, now, event.write_problem) if event.write_problem else None
        for worker in list(self._pool.workers.values()):
            if worker.worker_id in event.live_worker_ids:
                self._pool.record_message(worker, now)
            worker.last_message_at = min(worker.last_message_at + paused_seconds, now)
            if now - worker.last_message_at > config.heartbeat_timeout_seconds:
                reason = f"no heartbeat for {config.heartbeat_timeout_seconds:g} seconds"
                self._remove_worker(worker, reason)
                self._context.outbox.append(DisconnectWorker(worker.worker_id, reason))
            elif now - worker.last_message_at > config.unresponsive_seconds and not worker.is_unresponsive:
                worker.is_unresponsive = True
                self._pool.update_worker(worker)
        self._pool.end_expired_quarantines(now)
        for job in self._jobs.values():
            job.handle_timer()

    def _remove_worker(self, worker: Worker, loss_reason: str | None) -> None:
        """With a loss_reason, the loss counts against each task that the worker was running."""
        for running in worker.attempts.values():
            if (run := self._find_run(running.attempt)) is None:
                continue
            if loss_reason is None:
                run.abandon_attempt(running)
            else:
                worker.failed_attempt_count += running.task is not None
                run.handle_worker_loss(running, loss_reason)
        self._pool.remove_worker(worker)
        if loss_reason is not None:
            self._pool.record_loss(worker, loss_reason, self._context.now)

    def _end_attempt(self, worker_id: str, attempt_id: str) -> tuple[Worker, RunningAttempt] | None:
        """Free the attempt's slots. The result of an unknown attempt is found by the task's next attempt."""
        worker = self._pool.workers.get(worker_id)
        if worker is None or (running := self._find_reported_attempt(worker, attempt_id)) is None:
            return None
        self._mark_changed(running.attempt.job_id)
        self._pool.record_message(worker, self._context.now)
        if (queued := self._pool.job_queues[running.attempt.job_id].release_slot(worker_id)) is not None:
            self._start_queued_attempt(worker, queued)
        self._pool.remove_attempt(worker, running)
        return worker, running

    def _find_reported_attempt(self, worker: Worker, attempt_id: str) -> RunningAttempt | None:
        """A queued attempt can end before the scheduler has handled the end of its predecessor."""
        if attempt_id not in worker.attempts and (queued := self._remove_queued_attempt(worker, attempt_id)):
            self._pool.job_queues[queued.running.attempt.job_id].get_queue(worker.worker_id).overlap_count += 1
            self._start_queued_attempt(worker, queued)
        return worker.attempts.get(attempt_id)

    def _remove_queued_attempt(self, worker: Worker, attempt_id: str) -> QueuedAttempt | None:
        found = (item for item in self._pool.list_queues(worker) if attempt_id in item[1].attempts)
        return next((queues.remove_attempt(queue, attempt_id) for queues, queue in found), None)

    def _start_queued_attempt(self, worker: Worker, queued: QueuedAttempt) -> None:
        running = queued.running
        running.started_at = running.reported_at = running.progressed_at = self._context.now
        self._pool.add_attempt(worker, running)
        if (run := self._find_run(running.attempt)) and run.is_dispatching and not worker.has_mount_failure:
            run.adopt_attempt(running)
        queued.release_task()
        if running.task is None and queued.is_recalled:
            stop_attempt(running, self._context)

    def _retire_job(self, job: Job) -> None:
        del self._jobs[job.job_id]
        if job.final_status is not None or job.final_state is not None:
            self._finished_jobs[job.job_id] = job
            if len(self._finished_jobs) > _MAX_FINISHED_JOB_COUNT:
                del self._finished_jobs[next(iter(self._finished_jobs))]

    def _find_job(self, job_id: str) -> Job | None:
        return self._jobs.get(job_id) or self._finished_jobs.get(job_id)

    def _find_run(self, attempt: Attempt) -> JobRun | None:
        job = self._jobs.get(attempt.job_id)
        run = job and job.run
        return run if run and run.submission_id == attempt.submission_id else None


def _get_attempt_id(record: TaskRecord | None) -> str | None:
    return record.attempt_id if isinstance(record, TaskManifest) else None
