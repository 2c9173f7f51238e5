"""One run of a job: applies the outcomes of attempts to the graph, and decides what must be committed next."""

import heapq
from collections.abc import Iterable
from typing import Literal

from msgspec.structs import replace

from partita.model.assignment import AttemptFailure, BlockedAttempt, BlockedRead
from partita.model.job import MAX_PRIORITY, JobSpec, TaskManifest, TaskRecord
from partita.model.status import JobError
from partita.scheduler.commands import CommitFallback, DeleteFiles, SaveCatalog, StopAttempt, WriteCheckpoint
from partita.scheduler.context import SchedulerContext
from partita.scheduler.dispatch.queues import JobQueues, WorkerQueue
from partita.scheduler.dispatch.slow_writes import record_rewrite_outcome
from partita.scheduler.dispatch.speculation import Straggler, is_on_slow_worker
from partita.scheduler.early_staging import EarlyStaging
from partita.scheduler.events import FilesChecked
from partita.scheduler.fallback import find_fallback_reason
from partita.scheduler.graph.graph import JobGraph
from partita.scheduler.graph.results import list_file_sizes
from partita.scheduler.graph.task_builder import find_readers
from partita.scheduler.graph.task_set import RunningAttempt, TaskSet, TaskState
from partita.scheduler.planning import TaskPlanner
from partita.scheduler.recovery import retry_policy
from partita.scheduler.recovery.bad_files import BadFileCollector
from partita.scheduler.recovery.checkpoints import CheckpointBuilder
from partita.scheduler.recovery.lost_files import LossDetector
from partita.scheduler.recovery.missing_workers import explain_missing_worker
from partita.scheduler.recovery.run_totals import TotalsRecorder
from partita.scheduler.recovery.stall import (
    AttemptStallTracker,
    BlockedTaskTracker,
    Stall,
    StorageFailureTracker,
    find_longest_stall,
)
from partita.scheduler.recovery.storage_requests import StorageRequests
from partita.scheduler.reporting.saved_times import SetTimes
from partita.scheduler.reporting.timeline import Outcome, Timeline
from partita.scheduler.resizing import TaskResizer
from partita.scheduler.retention import RetentionManager
from partita.scheduler.sizing.grouping import ungroup_task
from partita.scheduler.sizing.splitting import isolate_files
from partita.storage.state.file_catalog import compute_catalog_key


class JobRun:
    def __init__(
        self,
        spec: JobSpec,
        graph: JobGraph,
        totals: TotalsRecorder,
        requests: StorageRequests,
        context: SchedulerContext,
    ) -> None:
        self.totals = totals
        self.spec = spec
        self.submission_id = spec.submission_id
        self.weight = 2.0 ** max(-MAX_PRIORITY, min(spec.priority, MAX_PRIORITY))
        """The job's share of the slots is proportional to this."""
        self.graph = graph
        self.planner = TaskPlanner(spec, graph, requests, context, self._handle_new_tasks)
        self.retention = RetentionManager(spec, graph, requests, context)
        self.phase: Literal["running", "reloading", "committing", "failing"] = "running"
        """After "reloading", the job is loaded again with other retained runs, or with its fallback plan."""
        self.error: JobError | None = None
        self._delayed_error: JobError | None = None
        self._failure_deadline = 0.0
        self._fallback_reason: str | None = None
        self.started_at = context.now
        self.first_started_at = context.now
        """Unlike started_at, it can precede a takeover or a reload."""
        self.saved_set_times: SetTimes = {}
        self.progressed_at = context.now
        self.running_tasks: dict[str, TaskState] = {}
        self.stragglers: list[Straggler] = []
        self.resizer = TaskResizer(graph.plan, self.planner, context)
        self._attempt_progressed_at = context.now
        self.busy_slot_count = 0
        self.used_slot_seconds = 0.0
        """By the attempts that have ended."""
        self.last_dispatch_number = -1
        self.timeline = Timeline()
        self.storage_failures = StorageFailureTracker()
        self.blocked_tasks = BlockedTaskTracker()
        self.attempt_stalls = AttemptStallTracker()
        self.loss_detector = LossDetector(self.spec.job_id, self.graph, requests, context)
        self._bad_files = BadFileCollector(spec.job_id, graph, requests)
        self.staging = EarlyStaging(spec, graph.plan.sink, requests, context)
        self.requests = requests
        self._context = context
        self._checkpoint = CheckpointBuilder()
        self._worker_missing_since: float | None = None
        self._backoff_queue: list[tuple[float, str]] = []
        self._unsampled_tasks: list[TaskState] = []
        self._unreleased_sink_sets: list[TaskSet] = []

    @property
    def is_dispatching(self) -> bool:
        return self.phase == "running" and self.error is None

    def sample_running_tasks(self, max_count: int) -> list[TaskState]:
        """Successive calls go through all running tasks."""
        self._unsampled_tasks = self._unsampled_tasks or list(self.running_tasks.values())
        tasks, self._unsampled_tasks = self._unsampled_tasks[:max_count], self._unsampled_tasks[max_count:]
        return [task for task in tasks if task.attempts]

    def attach_attempt(self, task: TaskState, running: RunningAttempt) -> None:
        statistics = task.task_set.statistics
        if not statistics.running_task_count:
            input_times = (each.statistics.finished_at or 0.0 for each in task.task_set.list_upstream_sets())
            ready_at = max(self.started_at, statistics.attempt_ended_at, *input_times)
            statistics.slot_wait_seconds += self._context.now - ready_at
        statistics.running_task_count += not task.attempts
        if statistics.started_at is None:
            statistics.started_at = min((self._context.now, *self.saved_set_times.get(task.task_set.name, ())))
        if not running.is_counted:
            running.is_counted = True
            statistics.attempt_count += 1
            self.timeline.speculative_attempt_count += running.kind == "speculative"
        task.attempt_count += 1
        task.attempts += (running,)
        running.task = task
        self.running_tasks[task.task_id] = task
        self.busy_slot_count += running.attempt.slot_count

    def adopt_attempts(self) -> None:
        for running in self._context.pool.list_attempts(self.spec.job_id):
            is_healthy = not self._context.pool.workers[running.worker_id].has_mount_failure
            if running.task is None and is_healthy and running.attempt.submission_id == self.submission_id:
                self.adopt_attempt(running)
        if queues := self._context.pool.job_queues.get(self.spec.job_id):
            for queue in queues.by_worker.values():
                self.adopt_queue(queues, queue)

    def adopt_queue(self, queues: JobQueues, queue: WorkerQueue) -> None:
        """Rely on the queued attempts of tasks that need one, and recall the others."""
        needless_attempts = []
        for queued in queue.attempts.values():
            attempt = queued.running.attempt
            if queued.task is None and not queued.is_recalled and attempt.submission_id == self.submission_id:
                task = self._find_unfinished_task(attempt.task_id, attempt.generation)
                if task is not None and task.needs_attempt and self.is_dispatching:
                    queued.hold_task(task, self.graph.enqueue)
                else:
                    needless_attempts.append(queued)
        if needless_attempts:
            queues.recall_attempts(queue, needless_attempts)

    def recall_assignments(self, worker_id: str) -> None:
        """Call it before an attempt is made to end, if its slot is meant for another job."""
        queues = self._context.pool.job_queues[self.spec.job_id]
        queues.recall_attempts(queues.by_worker[worker_id])

    def adopt_attempt(self, running: RunningAttempt) -> None:
        """Rely on an attempt that an earlier driver started, or whose worker was lost or unhealthy for a while."""
        attempt = running.attempt
        task = self.graph.tasks.get(attempt.task_id)
        if task and task.manifest and attempt.generation == task.generation + 1 and self.is_dispatching:
            # An earlier driver found the task's files lost. Finding that again could outlast this driver too.
            self.recompute_lost_files(path for path, _ in list_file_sizes(task.manifest))
        task = self._find_unfinished_task(attempt.task_id, attempt.generation)
        if task is not None and running.task is None and not running.is_stopping:
            self.attach_attempt(task, running)

    def detach_attempt(self, running: RunningAttempt, outcome: Outcome | None, message: str = "") -> None:
        """Stop relying on the attempt. The task is queued again if it has no other."""
        if (task := running.task) is None:
            return
        running.task = None
        task.attempts = tuple(other for other in task.attempts if other is not running)
        self.busy_slot_count -= running.attempt.slot_count
        statistics, seconds = task.task_set.statistics, self._context.now - running.started_at
        self.used_slot_seconds += seconds * running.attempt.slot_count
        statistics.longest_attempt_seconds = max(statistics.longest_attempt_seconds, seconds)
        if not task.attempts:
            statistics.running_task_count -= 1
            statistics.attempt_ended_at = self._context.now
            del self.running_tasks[task.task_id]
        if outcome is not None:
            self.timeline.record_attempt(task, running, outcome, self._context.now, message)
        self.graph.enqueue(task)

    def abandon_attempt(self, running: RunningAttempt) -> None:
        """Detach an attempt that has no outcome, because its worker has left, is unhealthy or does not list it."""
        self.timeline.lost_attempt_count += running.task is not None
        self.detach_attempt(running, None)

    def handle_record(self, record: TaskRecord, reporter: RunningAttempt | None = None) -> None:
        """Accept the record that holds a task's name, whichever attempt or driver wrote it."""
        task = self._find_unfinished_task(record.task_id, record.generation)
        if task is not None and self.phase == "running":
            self._finish_task(task, record, reporter)
            if isinstance(record, TaskManifest) and task.manifest:  # The staging needs no second copy of the files.
                record = replace(record, result=task.manifest.result)
        self.staging.handle_record(record, reporter.attempt if reporter else None)

    def handle_early_record(self, record: TaskRecord) -> None:
        """Its attempt ended while the job was loading, so it counts like a saved record."""
        if (task := self._find_unfinished_task(record.task_id, record.generation)) is not None:
            self.graph.recovered_task_count += 1
            task.task_set.statistics.attempt_count += 1
            self.handle_record(record)

    def _finish_task(self, task: TaskState, record: TaskRecord, reporter: RunningAttempt | None) -> None:
        now = self._context.now
        winner_id = record.attempt_id if isinstance(record, TaskManifest) else None
        winner = next((running for running in task.attempts if running.attempt.attempt_id == winner_id), None)
        children = self.graph.apply_record(task, record)
        size_bytes = next(iter(children), task).spec.size_bytes  # A prefix is the first child.
        if isinstance(record, TaskManifest) and winner is None:
            self.timeline.record_detached_commit(task, record)
        self.blocked_tasks.remove_task(task.task_id)
        if isinstance(record, TaskManifest) and winner is not None and not winner.is_adopted:
            # A driver that works off a backlog learns of a queued attempt's start just before its end.
            statistics = task.task_set.statistics
            seconds = max(now - winner.started_at, 0 if task.spec.group else record.result.metrics.wall_seconds)
            statistics.timings.append((size_bytes, seconds))
            worker_seconds = record.result.metrics.wall_seconds or seconds
            statistics.worker_timings.append((size_bytes, worker_seconds))
            sync_seconds = now - winner.progressed_at if winner.is_syncing else 0.0
            statistics.timings_without_sync.append((size_bytes, min(worker_seconds, seconds - sync_seconds)))
            record_rewrite_outcome(task, winner, now)
        elif isinstance(record, TaskManifest) and (started_at := task.task_set.statistics.started_at):
            # The set's age decides which attempts commit a prefix, and an adopted attempt is older than this driver.
            task.task_set.statistics.started_at = min(started_at, now - (record.finished_at - record.started_at))
        for running in task.attempts:
            self.detach_attempt(running, "committed" if running is winner else "superseded")
            if running is not winner and running is not reporter:
                stop_attempt(running, self._context)
                if winner is not None and is_on_slow_worker(
                    running, winner, (size_bytes + 1) / (task.spec.size_bytes + 1), now
                ):
                    self._context.pool.workers[running.worker_id].record_slow_attempt(now, now - running.started_at)
                    task.task_set.statistics.duplicate_count = max(task.task_set.statistics.duplicate_count - 1, 0)
        if children and isinstance(record, TaskManifest):
            self.resizer.divide_remainder(children[-1])
        self.progressed_at = task.task_set.statistics.finished_at = now
        task.task_set.statistics.commit_times.append(now)
        self.totals.end_stall()
        self.storage_failures.record_progress()
        # Recovery can discard the manifest that holds a sum, which would change the layout of a later fixed stage.
        histogram = None if task.task_set.is_fixed else next(iter(task.task_set.histograms), None)
        self._checkpoint.add_record(record, task.task_set.name, histogram.bucket_count if histogram else 0)
        if self._checkpoint.record_count >= self._context.config.checkpoint_record_count:
            self.requests.issue(WriteCheckpoint(self.spec.job_id, self._checkpoint.build_records()), now)
            self._checkpoint = CheckpointBuilder()

    def handle_failure(self, running: RunningAttempt, failure: AttemptFailure) -> None:
        """A detached attempt's file is checked too: reads of lost files can hang a mount, and so make it unhealthy."""
        task = running.task
        # A task returns to a worker on which it failed only if no other can run it.
        is_repeated_worker_failure = task is not None and running.worker_id in task.failed_worker_ids
        if task is not None:
            if failure.kind in ("storage", "intermediate"):
                self.storage_failures.record_failure(failure.message, self._context.now)
                self.retention.handle_storage_failure(failure.message)
            self._apply_retry_policy(task, running, failure)
        if failure.path is None or not self.graph.has_file(failure.path) or not self.is_dispatching:
            return
        if failure.kind != "intermediate":
            self.loss_detector.check_read(BlockedRead(failure.path, failure.byte_range, 0.0))
        elif self.loss_detector.confirm_corruption(failure.path, running.worker_id) or is_repeated_worker_failure:
            self.recompute_lost_files([failure.path])
        else:
            self.loss_detector.check_read(BlockedRead(failure.path, (0, 0), 0.0))  # This finds a truncated file.

    def handle_worker_loss(self, running: RunningAttempt, reason: str) -> None:
        if (task := running.task) is not None:
            self.timeline.lost_attempt_count += 1
            self.detach_attempt(running, "failed", reason)
            action = retry_policy.handle_worker_loss(task, running, self.graph.plan, self._context)
            self._apply_recovery_action(action, task, running.worker_id)

    def handle_file_check(self, event: FilesChecked) -> None:
        paths = self.loss_detector.find_lost_paths(event)
        if self.is_dispatching:
            self.recompute_lost_files(paths)

    def recompute_lost_files(self, paths: Iterable[str]) -> None:
        paths = list(paths)
        self.retention.record_lost_files(paths)
        producers = {self.graph.tasks_by_path[path]: path for path in paths if path in self.graph.tasks_by_path}
        if not producers:
            return
        # A read of a lost file can block until the mount's timeout, while the producers need its slot.
        self.stop_attempts(find_readers(self.running_tasks.values(), producers))
        lost_paths = set(producers.values())
        for running in self._context.pool.list_attempts(self.spec.job_id):
            if running.task is None and running.blocked_paths & lost_paths:
                stop_attempt(running, self._context)  # On an unhealthy worker, it would delay its task's retry.
        self._delete_bundles(producers)
        for producer, path in producers.items():
            producer.recomputation_count += 1
            if producer.recomputation_count > self._context.config.max_task_recomputations:
                message = f"the files of task {producer.task_id} were lost {producer.recomputation_count} times"
                message += f": {path} is missing, damaged or unreadable"
                if (umask := self.graph.plan.sink.umask) & 0o040:
                    message += (
                        f". With the submitter's umask {umask:03o}, only the worker's user can read it. "
                        "If the nodes run as different users, submit a new job with umask 027."
                    )
                self.fail(JobError(message, producer.task_id))
                return
            self.graph.invalidate_task(producer)
        self.storage_failures.record_progress()
        self._context.pool.confirmed_worker_ids.clear()  # A producer may have written to a copy of the storage.
        self.loss_detector.sample_other_files()

    def _delete_bundles(self, producers: Iterable[TaskState]) -> None:
        """While a read of a bundle's lost chunk is blocked, so is each close of that bundle on the same mount."""
        files = (task.manifest.result.exchange_file for task in producers if task.manifest)
        if paths := sorted({file.bundle_entry.path for file in files if file and file.bundle_entry}):
            self.requests.issue(DeleteFiles(self.spec.job_id, tuple(paths)), self._context.now)

    def stop_attempts(self, tasks: Iterable[TaskState]) -> None:
        """Also recalls all queued assignments, which were built from the same outdated state."""
        self._context.pool.abandon_queues(self.spec.job_id)
        for running in [running for task in tasks for running in task.attempts]:
            self.detach_attempt(running, "superseded")
            stop_attempt(running, self._context)

    def preempt_attempt(self, running: RunningAttempt, job_id: str) -> None:
        self.recall_assignments(running.worker_id)
        self.detach_attempt(running, "superseded", f"preempted by job {job_id}")
        stop_attempt(running, self._context)

    def record_attempt_progress(self) -> None:
        self._attempt_progressed_at = self._context.now
        self.storage_failures.record_progress()

    def handle_blocked_attempt(self, blocked: BlockedAttempt) -> None:
        if task := self._find_unfinished_task(blocked.attempt.task_id, blocked.attempt.generation):
            self.blocked_tasks.record_reads(task.task_id, blocked.reads, self._context.now)
        for read in blocked.reads:
            self.loss_detector.check_read(read)

    def delay_task(self, task: TaskState, delay_seconds: float) -> None:
        task.wait_reason = "backoff"
        heapq.heappush(self._backoff_queue, (self._context.now + delay_seconds, task.task_id))

    def end_expired_backoffs(self) -> None:
        while self._backoff_queue and self._backoff_queue[0][0] <= self._context.now:
            task = self.graph.tasks.get(heapq.heappop(self._backoff_queue)[1])
            if task is not None and task.wait_reason == "backoff":
                task.wait_reason = None
                self.graph.enqueue(task)

    def find_stall(self) -> Stall | None:
        """Returns the longest stall of the workers or their attempts. It may have begun under an earlier driver."""
        now = self._context.now
        pool_stall = None if self._context.cluster_slot_count else self._context.pool.find_stall(now)
        stalls = [self._find_storage_stall(), self._find_worker_stall(), pool_stall]
        stall = find_longest_stall(
            [*stalls, *self.attempt_stalls.list_stalls(is_in_function=False)], self.progressed_at
        )
        stall = self.totals.continue_stall(stall, self.spec.stall_timeout_seconds, now)
        # A worker times each call of a function itself, regardless of takeovers and of other tasks' progress.
        return find_longest_stall([stall, *self.attempt_stalls.list_stalls(is_in_function=True)])

    def _find_storage_stall(self) -> Stall | None:
        """The check of a suspect file does not count towards the stall timeout: a short one would always end it."""
        now = self._context.now
        stall = self.storage_failures.find_stall(now) or self.blocked_tasks.find_stall(self._attempt_progressed_at, now)
        return stall._replace(observed_at=stall.since) if stall and self.loss_detector.is_file_check_pending else stall

    def count_demanded_slots(self) -> int:
        """For the running tasks, and for all that could start."""
        tasks = filter(None, (task_set.peek_ready_task() for task_set in self.graph.task_sets))
        queues = self._context.pool.job_queues.get(self.spec.job_id)
        return (
            self.busy_slot_count
            + (sum(len(queue.attempts) for queue in queues.filled) if queues else 0)
            + sum(len(task.task_set.queue) * (task.spec.group or task).slot_count for task in tasks)
        )

    def count_free_slots(self) -> int:
        return self._context.pool.count_free_slots()

    def _find_worker_stall(self) -> Stall | None:
        """Nothing runs, because the next task needs packages or slots that no active worker has."""
        pool, now = self._context.pool, self._context.now
        task = None if self.running_tasks or not pool.active_workers else self.graph.peek_ready_task()
        if task is None or (reason := explain_missing_worker(task, self.graph.plan, pool)) is None:
            self._worker_missing_since = None
            return None
        if self._worker_missing_since is None:
            self._worker_missing_since = now
        return Stall(self._worker_missing_since, now, reason)

    def fail(self, error: JobError) -> None:
        self.error = self.error or self._delayed_error or error

    def _fail_after_publication(self, error: JobError) -> None:
        """Other jobs may wait for the run of a complete scan, and would repeat the scan if its check never ran."""
        if (delay_seconds := self.retention.estimate_publication_delay()) is None:
            self.fail(error)
        elif self._delayed_error is None:
            self._delayed_error = error
            self.graph.halt_queries()
            self._failure_deadline = self._context.now + delay_seconds + self._context.config.max_failure_delay_seconds
            self.stop_attempts(task for task in self.running_tasks.values() if not task.task_set.may_complete_run)

    def advance(self) -> None:
        """Start the next step of each set that has changed, and release the files that are no longer needed."""
        graph = self.graph
        if self._delayed_error and (
            self.retention.estimate_publication_delay() is None or self._context.now >= self._failure_deadline
        ):
            self.fail(self._delayed_error)
            return
        if graph.integrity_error is not None:
            self.fail(JobError(str(graph.integrity_error)))
            return
        if (message := self._bad_files.advance(self._context.now)) is not None:
            self.fail(JobError(message))
            return
        if self.retention.replace_selections() or self._request_fallback():
            self.phase = "reloading"
            self.stop_attempts(self.running_tasks.values())
            return
        if graph.has_loaded_tasks:
            graph.has_loaded_tasks = False
            self.adopt_attempts()
        self.retention.advance()
        self.totals.save_totals(self.timeline.add_totals(self.totals.loaded), self._context.now)
        while graph.completed_sets:
            task_set = graph.completed_sets.popleft()
            if task_set in graph.compaction_set.sink_sets:
                self._unreleased_sink_sets.append(task_set)
            elif not task_set.sink_sets:
                self._delete_unneeded_files(task_set)
            if task_set.kind == "snapshot":
                self._save_catalog(task_set)
        # Without a long compaction, the commit and the job's cleanup follow at once.
        while self._unreleased_sink_sets and len(graph.compaction_set.tasks) > 1:
            self._delete_unneeded_files(self._unreleased_sink_sets.pop())
        graph.start_due_checks(self._context.now)
        if graph.needs_refresh:
            graph.refresh()
        self.planner.plan_resolved_sets()

    def _delete_unneeded_files(self, completed_set: TaskSet) -> None:
        if paths := self.graph.release_unneeded_files(completed_set):
            self.requests.issue(DeleteFiles(self.spec.job_id, tuple(paths)), self._context.now)

    def _request_fallback(self) -> bool:
        if reason := self._fallback_reason or find_fallback_reason(self.graph, self.planner.slot_count):
            self.requests.issue(CommitFallback(self.spec.job_id, reason), self._context.now)
        return reason is not None

    def _save_catalog(self, task_set: TaskSet) -> None:
        manifests = sorted(task_set.manifests.items(), key=lambda item: item[0].spec.key_range.start)
        if blocks := [block for _, manifest in manifests if (block := manifest.result.catalog_block)]:
            key = compute_catalog_key(self.graph.plan, task_set.plan_index)
            self.requests.issue(SaveCatalog(self.spec.job_id, key, blocks), self._context.now)

    def _handle_new_tasks(self) -> None:
        self.progressed_at = self._context.now
        self.adopt_attempts()

    def _apply_retry_policy(self, task: TaskState, running: RunningAttempt, failure: AttemptFailure) -> None:
        self.detach_attempt(running, "failed", failure.message)
        if not self.is_dispatching or task.wait_reason in ("split", "bad_file"):
            return
        group, plan = self._context.pool.get_group(task.task_set), self.graph.plan
        action: retry_policy.RecoveryAction
        if retry_policy.should_ungroup(task, failure):
            action = retry_policy.Split(ungroup_task(task.spec))
        elif failure.kind == "memory":
            action = retry_policy.handle_memory_failure(task, running, failure.message, group, plan)
        elif failure.is_spill_limit:
            action = retry_policy.handle_spill_limit(task, running, failure, group, plan, self._context.config)
        elif failure.defects and self.graph.max_bad_files and (children := isolate_files(task, failure.defects)):
            action = retry_policy.Split(children)  # The other files need not wait until this one is skipped.
        else:
            action = retry_policy.handle_failure(task, running.worker_id, failure, self._context.config)
        self._apply_recovery_action(action, task, running.worker_id, failure)

    def _apply_recovery_action(
        self,
        action: retry_policy.RecoveryAction,
        task: TaskState,
        worker_id: str,
        failure: AttemptFailure | None = None,
    ) -> None:
        match action:
            case retry_policy.Retry(delay_seconds) if delay_seconds and task.wait_reason is None:
                self.delay_task(task, delay_seconds)
            case retry_policy.Split(children):
                self.planner.commit_split(task, children)
            case retry_policy.SkipFiles(defects):
                self._bad_files.add_task(task, defects)
            case retry_policy.UseFallback(reason):
                self._fallback_reason = reason
            case retry_policy.Fail(message):
                stage = self.graph.plan.stages[task.task_set.plan_index] if task.task_set.kind == "query" else None
                if stage and stage.statement_labels and not (failure and failure.is_output_value):
                    labels = stage.fallible_statement_labels if failure and failure.kind == "permanent" else ()
                    message = f"in {' or '.join(labels or stage.statement_labels)}: {message}"
                fail_job = self.fail if task.task_set.may_complete_run else self._fail_after_publication
                fail_job(JobError(message, task.task_id, worker_id, failure.log if failure else ""))

    def _find_unfinished_task(self, task_id: str, generation: int) -> TaskState | None:
        task = self.graph.tasks.get(task_id)
        return task if task is not None and task.generation == generation and not task.is_finished else None


def stop_attempt(running: RunningAttempt, context: SchedulerContext) -> None:
    if not running.is_stopping:
        running.is_stopping = True
        context.outbox.append(StopAttempt(running.worker_id, running.attempt.attempt_id))
