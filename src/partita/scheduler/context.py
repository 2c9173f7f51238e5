"""What all parts of one scheduler share."""

from collections import deque
from dataclasses import dataclass, field

from partita.scheduler.commands import Command
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.dispatch.workers import WorkerPool
from partita.scheduler.recovery.stall import Stall

_MAX_CHECK_COUNT = 256


@dataclass
class SchedulerContext:
    config: SchedulerConfig
    epoch: int
    pool: WorkerPool
    now: float = 0.0
    """The time of the event being handled."""
    write_stall: Stall | None = None
    """Set while the driver's write probe fails or is blocked."""
    passed_file_checks: deque[tuple[float, float]] = field(default_factory=lambda: deque(maxlen=_MAX_CHECK_COUNT))
    """When each of the latest checks that found its file intact was issued, and when it ended. Jobs share one queue."""
    job_sizes: dict[str, float] = field(default_factory=dict)
    """The weighted input bytes of each running job, by id. Infinite until the job is loaded."""
    cluster_slot_count: int = 0
    cluster_job_sizes: dict[str, float] = field(default_factory=dict)
    """These two cover all schedulers, and are set only if there are several."""
    outbox: list[Command] = field(default_factory=list)
    """The commands that this event has caused so far."""
