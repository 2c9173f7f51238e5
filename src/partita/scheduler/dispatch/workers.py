"""The workers' slots and health, and the choice of a worker for an attempt."""

import math
from collections import Counter, deque
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain, islice
from typing import Literal

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from partita.model.requirements import Environment, Requirements
from partita.model.resources import Resources
from partita.model.status import WorkerStatus
from partita.scheduler.commands import Command, ConfirmRecord
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.dispatch.blocking import AttemptIndex
from partita.scheduler.dispatch.queues import JobQueues, WorkerQueue
from partita.scheduler.graph.task_set import RunningAttempt, TaskSet, TaskState
from partita.scheduler.recovery.stall import Stall
from partita.scheduler.sizing.pricing import Capacity, choose_group_slot_count

_MIN_SLOW_SECONDS = 4.0
_MAX_SLOW_SECONDS = 64.0
_MAX_LOST_WORKER_COUNT = 1000
_MAX_HEARTBEAT_AGE_SECONDS = 5.0
_CLOCK_DRIFT_SECONDS = 0.001
"""Per heartbeat."""


@dataclass(eq=False)
class Worker:
    worker_id: str
    host: str
    slot_count: int
    task_memory_bytes: int
    last_message_at: float
    has_queue: bool = False
    attempts: dict[str, RunningAttempt] = field(default_factory=dict)
    """Those that have started."""
    confirmations: deque[ConfirmRecord] = field(default_factory=deque)
    """Only the first is in flight, because its success spares the others."""
    environment: Environment = field(default_factory=Environment)
    environment_digest: int | None = None
    """See LeasedWorker."""
    busy_slot_count: int = 0
    busy_resources: Counter[str] = field(default_factory=Counter)
    reported_busy_slot_count: int = 0
    """By its latest heartbeat. Behind a busy driver, assigned attempts may have ended or not have arrived yet."""
    heartbeat_sent_at: float = 0.0
    """On the scheduler's clock."""
    clock_offset: float = math.inf
    """The least difference between the handling of a heartbeat and its sent_at."""
    start_order_count: int = 0
    """The StartAttempt commands since it joined."""
    is_draining: bool = False
    is_unresponsive: bool = False
    unhealthy_reason: str | None = None
    has_only_slow_writes: bool = False
    """It is unhealthy and gets no new task, but its attempts are repeated only within the budget of slow_writes.py."""
    quarantine_reason: str | None = None
    quarantined_until: float = 0.0
    quarantine_seconds: float = 0.0
    cluster_commit_count_at_quarantine: int = -1
    slow_until: float = 0.0
    """The worker lost to a speculative attempt, so others are preferred until then."""
    slow_seconds: float = 0.0
    suspect_attempt_id: str = ""
    """The latest attempt of a task that has lost workers repeatedly. No queued assignment may start beside it."""
    consecutive_failure_count: int = 0
    committed_attempt_count: int = 0
    failed_attempt_count: int = 0
    cached_bytes: float = 0.0
    """An estimate of all that was ever written to its read cache."""

    @property
    def state(self) -> Literal["active", "draining", "unhealthy", "quarantined", "unresponsive"]:
        if self.is_unresponsive:
            return "unresponsive"
        if self.is_draining:
            return "draining"
        if self.unhealthy_reason is not None:
            return "unhealthy"
        return "active" if self.quarantine_reason is None else "quarantined"

    @property
    def has_mount_failure(self) -> bool:
        return self.unhealthy_reason is not None and not self.has_only_slow_writes

    @property
    def free_slot_count(self) -> int:
        return self.slot_count - self.busy_slot_count

    @property
    def has_group(self) -> bool:
        return any(running.is_group for running in self.attempts.values())

    @property
    def memory_bytes(self) -> int:
        return self.slot_count * self.task_memory_bytes

    def count_resource_tasks(self, resources: Resources, *, is_free: bool) -> float:
        """Returns how many tasks that each hold resources fit in the worker's free units, or in all its units."""
        units = self.environment.resources
        counts = ((units.get(name, 0) - is_free * self.busy_resources[name]) // count for name, count in resources)
        return min(counts, default=math.inf)

    def count_missing_units(self, resources: Resources, ending: Iterable[RunningAttempt] = ()) -> int:
        """Returns how many units of resources are not free, even once the attempts in ending have ended."""
        free_units = Counter(self.environment.resources) - self.busy_resources
        for running in ending:
            free_units.update(dict(running.attempt.resources))
        return (Counter(dict(resources)) - free_units).total()

    def record_slow_attempt(self, now: float, attempt_seconds: float = 0.0) -> None:
        """One pause delays all running attempts, so the worker is avoided for long only if it is slow again later.

        It is avoided for at least attempt_seconds, because another trial can delay a stage by as much.
        """
        if self.is_unresponsive:
            return
        if now >= self.slow_until:
            is_repeated = now - self.slow_until < _MAX_SLOW_SECONDS
            self.slow_seconds = min(max(is_repeated * 4 * self.slow_seconds, _MIN_SLOW_SECONDS), _MAX_SLOW_SECONDS)
        self.slow_until = max(self.slow_until, now + max(self.slow_seconds, attempt_seconds))

    def record_heartbeat(self, sent_at: float, now: float) -> None:
        self.clock_offset = min(now - sent_at, self.clock_offset + _CLOCK_DRIFT_SECONDS)
        self.heartbeat_sent_at = sent_at + self.clock_offset

    def measure_lag(self, now: float) -> float:
        """Returns how far the driver is behind the worker's messages, or 0 if it is not."""
        age_seconds = now - self.heartbeat_sent_at if self.heartbeat_sent_at else 0.0
        return age_seconds if age_seconds > _MAX_HEARTBEAT_AGE_SECONDS and not self.is_unresponsive else 0.0

    def get_status(self, now: float) -> WorkerStatus:
        """Behind a backlog of reports, the busy slots are those of an old heartbeat, and the status gives its age."""
        busy_slot_count = min(self.busy_slot_count, self.reported_busy_slot_count, self.slot_count)
        return WorkerStatus(
            self.worker_id,
            self.host,
            self.state,
            self.unhealthy_reason or self.quarantine_reason,
            self.slot_count,
            0 if self.is_unresponsive else busy_slot_count,
            self.task_memory_bytes,
            self.committed_attempt_count,
            self.failed_attempt_count,
            lag_seconds=self.measure_lag(now),
            resources=self.environment.resources,
            busy_resources=dict(+self.busy_resources),
        )


class WorkerGroup:
    """The workers that meet some Requirements, indexed by their free slots. A slot counts only with its resources."""

    def __init__(self, workers: Iterable[Worker] = (), resources: Resources = ()) -> None:
        self.resources = resources
        self.workers: dict[str, Worker] = {}
        self.active_workers: dict[str, Worker] = {}
        self._workers_by_free_slots: dict[int, dict[str, Worker]] = {}
        self._indexed_free_slots: dict[str, int] = {}
        self._capacity: Capacity | None = None
        for worker in workers:
            self.index_worker(worker)

    @property
    def has_free_slot(self) -> bool:
        return bool(self._workers_by_free_slots)

    @property
    def needs_several_units(self) -> bool:
        return sum(count for _, count in self.resources) > 1

    @property
    def is_mostly_free(self) -> bool:
        return self.count_free_slots() * 8 > (self.get_capacity() or Capacity(0, 0)).slot_count

    def count_free_slots(self) -> int:
        return sum(count * len(workers) for count, workers in self._workers_by_free_slots.items())

    def count_usable_slots(self, worker: Worker) -> int:
        """Returns the worker's free slots for which it also has free resources."""
        count = worker.free_slot_count
        return int(min(count, worker.count_resource_tasks(self.resources, is_free=True))) if self.resources else count

    def index_worker(self, worker: Worker) -> None:
        """Adds the worker, or records a change of its state."""
        self.workers[worker.worker_id] = worker
        if (is_active := worker.state == "active") != (worker.worker_id in self.active_workers):
            self._capacity = None
        if is_active:
            self.active_workers[worker.worker_id] = worker
            self._index_free_slots(worker, self.count_usable_slots(worker))
        else:
            self.active_workers.pop(worker.worker_id, None)
            self._index_free_slots(worker, 0)

    def discard_worker(self, worker: Worker) -> None:
        self._capacity = None
        self.workers.pop(worker.worker_id, None)
        self.active_workers.pop(worker.worker_id, None)
        self._index_free_slots(worker, 0)

    def choose_worker(self, slot_count: int, excluded_ids: Container[str], now: float) -> Worker | None:
        """The worker of at least slot_count slots with the most free ones, which may still be too few."""
        slow_worker = None
        for worker in self.iterate_free_workers():
            if worker.slot_count >= slot_count and worker.worker_id not in excluded_ids:
                if worker.slow_until <= now:
                    return worker
                slow_worker = slow_worker or worker
        return slow_worker

    def get_capacity(self) -> Capacity | None:
        if self._capacity is None and (workers := self.active_workers.values()):
            counts = [int(min(w.slot_count, w.count_resource_tasks(self.resources, is_free=False))) for w in workers]
            memory_bytes = min(worker.task_memory_bytes for worker in workers)
            self._capacity = Capacity(sum(counts), memory_bytes, choose_group_slot_count(counts))
        return self._capacity

    def get_max_slot_count(self) -> int:
        return max((worker.slot_count for worker in self.workers.values() if not worker.is_draining), default=1)

    def has_more_memory(self, running: RunningAttempt) -> bool:
        """Whether all slots of some active worker have more memory than the attempt had."""
        worker, largest = self.workers.get(running.worker_id), self._find_largest_worker()
        return bool(worker and largest and largest.memory_bytes > worker.task_memory_bytes * running.attempt.slot_count)

    def list_undersized_ids(self, task: TaskState) -> list[str]:
        """Returns the workers on which get_task_slot_count(task) slots have less memory than task needs."""
        if not task.needs_largest_worker or (largest := self._find_largest_worker()) is None:
            return []
        return [key for key, worker in self.workers.items() if worker.task_memory_bytes < largest.task_memory_bytes]

    def get_task_slot_count(self, task: TaskState) -> int:
        if task.spec.group is not None and (capacity := self.get_capacity()):
            return min(task.spec.group.slot_count, capacity.group_slot_count)
        if task.needs_largest_worker and (largest := self._find_largest_worker()):
            return largest.slot_count
        slot_count = max(task.slot_count, task.task_set.slot_count)
        return slot_count if slot_count == 1 else min(slot_count, self.get_max_slot_count())

    def iterate_free_workers(self) -> Iterator[Worker]:
        """Those with the most free slots come first."""
        groups = self._workers_by_free_slots
        return chain.from_iterable(groups[count].values() for count in sorted(groups, reverse=True))

    def _find_largest_worker(self) -> Worker | None:
        return max(self.active_workers.values(), key=lambda worker: worker.memory_bytes, default=None)

    def _index_free_slots(self, worker: Worker, free_slot_count: int) -> None:
        if (previous_count := self._indexed_free_slots.pop(worker.worker_id, None)) is not None:
            del self._workers_by_free_slots[previous_count][worker.worker_id]
            if not self._workers_by_free_slots[previous_count]:
                del self._workers_by_free_slots[previous_count]
        if free_slot_count > 0:
            self._indexed_free_slots[worker.worker_id] = free_slot_count
            self._workers_by_free_slots.setdefault(free_slot_count, {})[worker.worker_id] = worker


class WorkerPool(WorkerGroup):
    """All workers. Call update_worker after any change to a worker's state."""

    def __init__(self, config: SchedulerConfig, outbox: list[Command]) -> None:
        super().__init__()
        self.job_queues: dict[str, JobQueues] = {}
        """By job id."""
        self._attempts_by_job: dict[str, dict[RunningAttempt, None]] = {}
        self._outbox = outbox
        self.lost_workers: dict[str, WorkerStatus] = {}
        """In the order of their loss. A worker that reconnects is removed."""
        self.confirmed_worker_ids: set[str] = set()
        """The driver has read a record that they committed, so they write to its storage and not to a stale copy."""
        self.attempt_index = AttemptIndex()
        self.change_count = 0
        """The calls of update_worker."""
        self._config = config
        self._groups: dict[Requirements, WorkerGroup] = {}
        self._distinct_groups: list[WorkerGroup] = []
        self.commit_count = 0
        self._inactive_since: float | None = None

    def get_group(self, task_set: TaskSet) -> WorkerGroup:
        """Returns the workers that can run the set's tasks. Only the first call per requirements visits all."""
        if not (requirements := task_set.requirements).versions:
            return self
        if (group := self._groups.get(requirements)) is None:
            workers = {key: item for key, item in self.workers.items() if not requirements.list_unmet(item.environment)}
            candidates = (other for other in self._distinct_groups if other.resources == requirements.resources)
            equal_groups = (other for other in candidates if other.workers.keys() == workers.keys())
            group = next(equal_groups, None) or WorkerGroup(workers.values(), requirements.resources)
            self._set_groups(self._groups | {requirements: group})
        return group

    def remove_unused_groups(self, task_sets: Iterable[TaskSet]) -> None:
        """Keeps those of task_sets. Each distinct group adds to the cost of update_worker."""
        if self._groups:
            used_requirements = {task_set.requirements for task_set in task_sets}
            self._set_groups({key: group for key, group in self._groups.items() if key in used_requirements})

    def set_environment(self, worker: Worker, environment: Environment) -> None:
        """Requirements share a group until a worker meets only some of them."""
        worker.environment = environment
        content = msgspec.msgpack.encode(environment, order="deterministic")
        worker.environment_digest = 0 if environment.resources else xxh3_64_intdigest(content)
        met_groups = {key: group for key, group in self._groups.items() if not key.list_unmet(environment)}
        unmet_groups = dict.fromkeys(group for key, group in self._groups.items() if key not in met_groups)
        for group in unmet_groups:
            group.discard_worker(worker)
        replacements = {
            group: WorkerGroup(group.workers.values(), group.resources) if group in unmet_groups else group
            for group in dict.fromkeys(met_groups.values())
        }
        for group in replacements.values():
            group.index_worker(worker)
        self._set_groups(self._groups | {key: replacements[group] for key, group in met_groups.items()})

    def _set_groups(self, groups: dict[Requirements, WorkerGroup]) -> None:
        self._groups, self._distinct_groups = groups, list(dict.fromkeys(groups.values()))

    def add_worker(self, worker: Worker) -> None:
        if previous := self.lost_workers.pop(worker.worker_id, None):
            worker.committed_attempt_count = previous.committed_attempt_count
            worker.failed_attempt_count = previous.failed_attempt_count
        self.update_worker(worker)

    def remove_worker(self, worker: Worker) -> None:
        self.confirmed_worker_ids.discard(worker.worker_id)
        for queues, queue in self.list_queues(worker):
            for queued in islice(queue.attempts.values(), queue.slot_count):  # These may have started unreported.
                if queued.task is not None:
                    queued.task.queue_loss_count += 1
            queues.remove_queue(queue)
        for running in worker.attempts.values():
            self._forget_attempt(running)
        for group in (self, *self._distinct_groups):
            group.discard_worker(worker)

    def update_worker(self, worker: Worker) -> None:
        self.change_count += 1
        self.index_worker(worker)
        for group in self._distinct_groups:
            if worker.worker_id in group.workers:
                group.index_worker(worker)
        if self.active_workers:
            self._inactive_since = None

    def add_attempt(self, worker: Worker, running: RunningAttempt) -> None:
        worker.attempts[running.attempt.attempt_id] = running
        self.attempt_index.add_attempt(running)
        self._attempts_by_job.setdefault(running.attempt.job_id, {})[running] = None
        if running.attempt.job_id not in self.job_queues:
            self.job_queues[running.attempt.job_id] = JobQueues(self._outbox)
        worker.busy_slot_count += running.attempt.slot_count
        for name, count in running.attempt.resources:
            worker.busy_resources[name] += count
        self.update_worker(worker)

    def remove_attempt(self, worker: Worker, running: RunningAttempt) -> None:
        del worker.attempts[running.attempt.attempt_id]
        self._forget_attempt(running)
        worker.busy_slot_count -= running.attempt.slot_count
        for name, count in running.attempt.resources:
            worker.busy_resources[name] -= count
        self.update_worker(worker)

    def _forget_attempt(self, running: RunningAttempt) -> None:
        self.attempt_index.remove_attempt(running)
        job_id = running.attempt.job_id
        del self._attempts_by_job[job_id][running]
        if not self._attempts_by_job[job_id]:
            del self._attempts_by_job[job_id], self.job_queues[job_id]

    def list_attempts(self, job_id: str) -> list[RunningAttempt]:
        return list(self._attempts_by_job.get(job_id, ()))

    def count_attempts(self, job_id: str) -> int:
        return len(self._attempts_by_job.get(job_id, ()))

    def list_queues(self, worker: Worker) -> list[tuple[JobQueues, WorkerQueue]]:
        return [(item, queue) for item in self.job_queues.values() if (queue := item.by_worker.get(worker.worker_id))]

    def abandon_queues(self, job_id: str) -> None:
        """Call it before the job's attempts are stopped, whose slots would go to the queued ones."""
        if queues := self.job_queues.get(job_id):
            for queue in queues.by_worker.values():
                queues.abandon_attempts(queue)

    def record_message(self, worker: Worker, now: float) -> None:
        worker.last_message_at = now
        if worker.is_unresponsive:
            worker.is_unresponsive = False
            self.update_worker(worker)

    def record_loss(self, worker: Worker, reason: str, now: float) -> None:
        status = replace(worker.get_status(now), state="lost", reason=reason, busy_slot_count=0, lost_at=now)
        self.lost_workers[worker.worker_id] = status
        if len(self.lost_workers) > _MAX_LOST_WORKER_COUNT:
            del self.lost_workers[next(iter(self.lost_workers))]

    def record_success(self, worker: Worker) -> None:
        self.commit_count += 1
        worker.committed_attempt_count += 1
        worker.consecutive_failure_count = 0
        worker.quarantine_seconds = 0.0

    def record_failure(self, worker: Worker, reason: str, now: float) -> None:
        """Quarantine a worker that keeps failing, unless it is the last active one."""
        worker.consecutive_failure_count += 1
        if worker.consecutive_failure_count < self._config.quarantine_failure_count:
            return
        if worker.state != "active" or len(self.active_workers) == 1:
            return
        # If nobody has committed since its last quarantine, the cause is probably shared, and may end at any moment.
        if self.commit_count > worker.cluster_commit_count_at_quarantine:
            worker.quarantine_seconds *= 2
        worker.quarantine_seconds = min(
            max(worker.quarantine_seconds, self._config.min_quarantine_seconds), self._config.max_quarantine_seconds
        )
        worker.cluster_commit_count_at_quarantine = self.commit_count
        worker.quarantined_until = now + worker.quarantine_seconds
        worker.quarantine_reason = f"{worker.consecutive_failure_count} attempts failed in a row: {reason}"
        self.update_worker(worker)

    def end_expired_quarantines(self, now: float) -> None:
        for worker in self.workers.values():
            if worker.quarantine_reason is not None and worker.quarantined_until <= now:
                worker.quarantine_reason = None
                self.update_worker(worker)

    def find_stall(self, now: float) -> Stall | None:
        """No worker accepts tasks, and no healthy one is finishing any."""
        if self.active_workers or any(
            worker.attempts and worker.unhealthy_reason is None for worker in self.workers.values()
        ):
            self._inactive_since = None
            return None
        if self._inactive_since is None:
            self._inactive_since = now
        for worker in self.workers.values():
            if (reason := worker.unhealthy_reason or worker.quarantine_reason) is not None:
                return Stall(self._inactive_since, now, f"no worker is healthy; worker {worker.worker_id}: {reason}")
        return Stall(self._inactive_since, now, "no worker is connected")
