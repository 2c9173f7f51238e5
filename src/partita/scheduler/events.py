"""Facts that the driver reports to the scheduler. Any event may be duplicated, late or about an unknown job."""

import math
from typing import Literal

from partita.model.assignment import Attempt, AttemptFailure, AttemptStall, BlockedAttempt, QueueState, StagingDirectory
from partita.model.job import JobHistory, JobSpec, TaskRecord
from partita.model.listing import PackedListing
from partita.model.plan import Plan
from partita.model.record import Record
from partita.model.requirements import Environment
from partita.scheduler.commands import Compute, StorageCommand
from partita.scheduler.graph.layout import StageLayout
from partita.storage.job_store import SavedWork
from partita.storage.state.selection import RunSelection


class Event(Record, frozen=True):
    """Base class of all events, including the results of storage commands."""


class TimerFired(Event, frozen=True):
    """Drives timeouts, backoff and speculation. Send about five per second."""

    live_worker_ids: frozenset[str] = frozenset()
    """Each one's socket has had data since the previous timer, or one of its messages awaits its turn."""
    write_problem: str | None = None
    """Set while the driver's write probe fails or is blocked."""


class WorkContinued(Event, frozen=True):
    """The answer to ContinueWork."""


class Computed(Event, frozen=True):
    command: Compute
    result: object


class JobChanged(Event, frozen=True):
    """The job was submitted, resumed or cancelled, or found unfinished. The scheduler reads the facts from storage."""

    job_id: str


class WorkerJoined(Event, frozen=True):
    """A worker connected or reconnected."""

    worker_id: str
    host: str
    slot_count: int
    task_memory_bytes: int
    running_attempts: tuple[Attempt, ...] = ()
    queue: QueueState | None = None
    """None if the worker accepts no assignment ahead of time."""
    is_draining: bool = False


class LeaseReturned(Event, frozen=True):
    """A worker that drained after a move accepts attempts again. It may now also run those of other schedulers."""

    worker_id: str
    running_attempts: tuple[Attempt, ...]
    queue: QueueState


class EnvironmentChanged(Event, frozen=True):
    """The worker has announced its packages. A worker that joins has none."""

    worker_id: str
    environment: Environment


class HeartbeatReceived(Event, frozen=True):
    worker_id: str
    progress: dict[str, float] = {}
    """The share of its input that each attempt has read, by attempt id. Lists every attempt not yet reported."""
    unhealthy_reason: str | None = None
    """Set while the worker's mount hangs or fails."""
    blocked_attempts: tuple[BlockedAttempt, ...] = ()
    """Includes attempts that failed recently."""
    stalls: dict[str, AttemptStall] = {}
    """By attempt id."""
    start_order_count: float = math.inf
    """How many StartAttempt commands since WorkerJoined the worker had received. progress cannot list a later one."""
    sent_at: float | None = None
    """On the worker's clock, which has an unknown offset."""
    has_only_slow_writes: bool = False
    """unhealthy_reason is an overdue write probe, which saturated storage causes on all workers."""
    ending_group_ids: tuple[str, ...] = ()
    """The attempts of groups that have started all their merges."""


class ClusterChanged(Event, frozen=True):
    """Covers all schedulers of the driver."""

    slot_count: int
    job_sizes: dict[str, float]


class WorkerDraining(Event, frozen=True):
    """The worker finishes its attempts and accepts no more."""

    worker_id: str


class WorkerLost(Event, frozen=True):
    """The worker's connection closed. Its attempts may still commit."""

    worker_id: str


class AssignmentsReturned(Event, frozen=True):
    """These attempts have not started, and never will."""

    worker_id: str
    attempt_ids: tuple[str, ...]


class AttemptFailed(Event, frozen=True):
    worker_id: str
    attempt_id: str
    failure: AttemptFailure


class AttemptFinished(Event, frozen=True):
    """The attempt committed, lost the race or found the task already committed."""

    worker_id: str
    attempt_id: str
    record: TaskRecord
    """The record that holds the name of the attempt's task and generation."""


class StorageEvent(Event, frozen=True):
    """The result of a storage command. A command that returns nothing gives this class itself."""

    command: StorageCommand


class StorageCommandFailed(StorageEvent, frozen=True):
    message: str
    kind: Literal["unavailable", "corrupt", "unknown_job"]


class HistoryRead(StorageEvent, frozen=True):
    history: JobHistory
    spec: JobSpec | None = None
    """Set if the command had no submission id."""


class JobLoaded(StorageEvent, frozen=True):
    spec: JobSpec
    plan: Plan
    listings: tuple[PackedListing, ...]
    saved_work: SavedWork
    skipped_files: dict[str, str] = {}
    """The defect of each file that saved_work skips and that has not changed since, by path."""


class LayoutCommitted(StorageEvent, frozen=True):
    set_name: str
    layout: StageLayout
    """The winner, which may be another driver's."""


class RunsSelected(StorageEvent, frozen=True):
    stage_index: int
    selection: RunSelection
    """The winner, which may be another driver's."""


class FallbackCommitted(StorageEvent, frozen=True):
    pass


class StagingCreated(StorageEvent, frozen=True):
    directory: StagingDirectory


class SplitCommitted(StorageEvent, frozen=True):
    record: TaskRecord
    """The winner, which may be a late attempt's manifest."""


class RecordRead(StorageEvent, frozen=True):
    record: TaskRecord | None


class FilesChecked(StorageEvent, frozen=True):
    lost_paths: tuple[str, ...]
