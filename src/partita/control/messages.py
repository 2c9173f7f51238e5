"""Every message of the control protocol. A connection starts with a hello, answered by HelloAccepted or Refusal."""

from typing import Annotated, Literal

import msgspec

from partita.model.assignment import Assignment, Attempt, AttemptFailure, AttemptStall, BlockedAttempt, QueueState
from partita.model.job import TaskRecord
from partita.model.record import Record
from partita.model.requirements import Environment
from partita.model.status import JobStatus, WorkerStatus
from partita.model.task import FileSplit
from partita.model.version import RESULT_VERSION
from partita.scheduler.config import MAX_SCHEDULER_COUNT

HEARTBEAT_SECONDS = 1.0
MAX_WAIT_SECONDS = 60.0
NONCE_TIMEOUT_SECONDS = 2.0
"""For each storage call on the file of a nonce. It is less than a client waits for a reply."""

_PositiveInteger = Annotated[int, msgspec.Meta(gt=0)]


class ClientHello(Record, frozen=True, tag=True):
    partita_version: str


class WorkerHello(Record, frozen=True, tag=True):
    partita_version: str
    engine_version: str
    worker_id: str
    host: str
    slot_count: _PositiveInteger
    task_memory_bytes: _PositiveInteger
    running_attempts: tuple[Attempt, ...] = ()
    queue: QueueState | None = None
    is_draining: bool = False
    """An assignment that precedes a DrainNotice could find the connection already closed for sending."""
    result_version: int = RESULT_VERSION
    """Two checkouts with one partita_version can differ in it."""


class SchedulerHello(Record, frozen=True, tag=True):
    """Has the driver pass the connection to a further scheduler. After its HelloAccepted, the WorkerHello follows."""

    partita_version: str
    scheduler_index: Annotated[int, msgspec.Meta(gt=0, lt=MAX_SCHEDULER_COUNT)]


class HelloAccepted(Record, frozen=True, tag=True):
    pass


class Refusal(Record, frozen=True, tag=True):
    reason: str


Hello = ClientHello | WorkerHello | SchedulerHello
HelloReply = HelloAccepted | Refusal


class Heartbeat(Record, frozen=True, tag=True):
    progress: dict[str, float]
    """By attempt id, from 0 to 1."""
    unhealthy_reason: str | None
    blocked_attempts: tuple[BlockedAttempt, ...] = ()
    stalls: dict[str, AttemptStall] = {}
    """By attempt id."""
    start_order_count: int = 0
    """The StartOrder messages that the worker has received on this connection."""
    sent_at: float = 0.0
    """On the worker's monotonic clock."""
    has_only_slow_writes: bool = False
    ending_group_ids: tuple[str, ...] = ()
    """The attempts of groups that have started all their merges."""


class AttemptReport(Record, frozen=True, tag=True):
    """Exactly one of record and failure is set."""

    attempt: Attempt
    record: TaskRecord | None = None
    failure: AttemptFailure | None = None

    def __post_init__(self) -> None:
        if (self.record is None) == (self.failure is None):
            raise ValueError("an attempt report needs either a record or a failure")


class AssignmentsReturned(Record, frozen=True, tag=True):
    """These attempts have not started, and never will."""

    attempt_ids: tuple[str, ...]


class DrainNotice(Record, frozen=True, tag=True):
    pass


class LeaseNotice(Record, frozen=True, tag=True):
    """The lease has returned to a scheduler at which the worker was still draining."""

    running_attempts: tuple[Attempt, ...]
    queue: QueueState


class EnvironmentNotice(Record, frozen=True, tag=True):
    """Replaces the previous one of the connection. Before the first, the worker gets no task with requirements."""

    environment: Environment


WorkerMessage = Heartbeat | AttemptReport | AssignmentsReturned | DrainNotice | LeaseNotice | EnvironmentNotice


class HeartbeatReply(Record, frozen=True, tag=True):
    worker_count: int = 0
    """Those that are connected to the scheduler. It is 0 in a keepalive."""


class StartOrder(Record, frozen=True, tag=True):
    assignment: Assignment
    job_slot_count: int = 0
    """See StartAttempt."""


class RecallOrder(Record, frozen=True, tag=True):
    attempt_ids: tuple[str, ...]


class StopOrder(Record, frozen=True, tag=True):
    attempt_id: str


class PrefixOrder(Record, frozen=True, tag=True):
    attempt_id: str


class PrefetchOrder(Record, frozen=True, tag=True):
    job_id: str
    splits: tuple[FileSplit, ...]


class ClearCacheOrder(Record, frozen=True, tag=True):
    pass


class RemovalOrder(Record, frozen=True, tag=True):
    """Remove these files from the directories in the trash, spread over duration_seconds. There is no answer."""

    names_by_token: dict[str, list[str]]
    duration_seconds: float


class MoveOrder(Record, frozen=True, tag=True):
    """Leases the worker to another scheduler. No StartOrder follows, but the sender gets its attempts' reports."""

    scheduler_index: int


Order = StartOrder | RecallOrder | StopOrder | PrefixOrder | PrefetchOrder | ClearCacheOrder | RemovalOrder | MoveOrder
DriverMessage = HeartbeatReply | Order


class NotifyJobRequest(Record, frozen=True, tag=True):
    """The client has written a submission, cancellation or resumption to storage. The reply is None."""

    job_id: str


class JobStatusRequest(Record, frozen=True, tag=True):
    """The reply is JobStatus, or None if the driver does not hold the job."""

    job_id: str
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)]


class TimelineRequest(Record, frozen=True, tag=True):
    """From the driver to a further scheduler. The reply is a list of AttemptStatus."""

    job_id: str


class ClusterStatusRequest(Record, frozen=True, tag=True):
    """The reply is ClusterStatus."""


class DriverStatusRequest(Record, frozen=True, tag=True):
    """The reply is DriverStatus."""


class NonceRequest(Record, frozen=True, tag=True):
    """The reply is whether the driver's storage directory has the file of this nonce, or None if it cannot tell."""

    nonce: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{16}\Z")]
    action: Literal["find", "create", "remove"] = "find"
    """A client that may not write has the driver create the file, and looks for it itself. The reply is then True."""


class WorkerRegistrationRequest(Record, frozen=True, tag=True):
    """The reply is True if the scheduler holds a connection of this worker."""

    worker_id: str
    scheduler_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_SCHEDULER_COUNT)] = 0


ClientRequest = (
    NotifyJobRequest
    | JobStatusRequest
    | TimelineRequest
    | ClusterStatusRequest
    | DriverStatusRequest
    | NonceRequest
    | WorkerRegistrationRequest
)


class DriverStatus(Record, frozen=True):
    epoch: int
    driver_id: str
    process_id: int
    seconds_without_storage: float
    """Time since the driver last read the epoch records."""
    web_url: str | None
    write_problem: str | None = None
    """Set while the driver's write probe fails or is blocked."""


class ClusterStatus(Record, frozen=True):
    driver: DriverStatus
    workers: tuple[WorkerStatus, ...]
    jobs: tuple[JobStatus, ...]
    lost_workers: tuple[WorkerStatus, ...] = ()
