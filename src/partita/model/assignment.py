"""What the driver asks of a worker, and how a worker describes a failure."""

import math
from typing import Literal

from partita.model.record import Record
from partita.model.resources import Resources
from partita.model.task import Task


class Attempt(Record, frozen=True, array_like=True):
    """One execution of a task. All attempts of a task's generation compete for one manifest name."""

    job_id: str
    task_id: str
    generation: int
    attempt_id: str
    """Unique in the cluster, across drivers. Usable in a file name."""
    slot_count: int = 1
    """The attempt occupies this many slots and may use the memory of all of them. A group runs a subtask on each."""
    submission_id: str = ""
    resources: Resources = ()
    """The attempt holds these too."""


class QueueState(Record, frozen=True):
    """Of a worker that joins a driver."""

    attempts: tuple[Attempt, ...] = ()
    """Those that have not started, the oldest first."""
    slot_holder_ids: tuple[str, ...] = ()
    """The unreported attempts whose end will start a queued one."""


class StagingDirectory(Record, frozen=True, array_like=True):
    """The directory that a rename turns into the output."""

    commit_id: str
    path: str
    """Relative to the job directory, or absolute."""


CacheMode = Literal["bypass", "read", "read_write"]
"""How an attempt uses its worker's read cache for Parquet input on a network mount."""
PREFETCH_MEMORY_SHARE = 0.25
"""A slot prefetches at most this share of its task memory into the read cache."""


class Assignment(Record, frozen=True):
    attempt: Attempt
    task: Task
    lineage: str
    """Digest of the content of the task's inputs, to be copied into the manifest."""
    staging: StagingDirectory | None = None
    """If the attempt wins, it links its output files into this directory before it reports."""
    stall_timeout_seconds: float = math.inf
    function_memory_bytes: int = 0
    """The part of the attempt's memory that is left to Python functions."""
    cache_mode: CacheMode = "bypass"
    is_prefetched: bool = False
    """The read cache was filled for this task, so its hits count as the job's input_bytes."""
    has_functions: bool = False
    """The task calls Python functions, which the executor loads."""
    job_has_functions: bool = False
    group_id: str = ""
    """Set by the worker for a subtask that commits nothing: the id of its group's attempt."""
    is_repeated: bool = False
    """An earlier attempt has ended, so a mount may have cached its failed lookup of the task's record."""


ByteRange = tuple[int, int]


class BlockedRead(Record, frozen=True, array_like=True):
    path: str
    """Relative to the job directory for an intermediate file."""
    byte_range: ByteRange | None
    seconds: float
    """Since the read began."""


class BlockedAttempt(Record, frozen=True, array_like=True):
    attempt: Attempt
    reads: tuple[BlockedRead, ...]


class AttemptStall(Record, frozen=True, array_like=True):
    seconds: float
    """Since the attempt's last progress."""
    reason: str
    is_in_function: bool


FailureKind = Literal[
    "permanent", "input", "memory", "intermediate", "storage", "disk", "environment", "crash", "aborted"
]
"""
permanent: PermanentTaskError. The job fails.
input: InputFileError or CorruptRecordError. The job fails once retries, on other workers if possible, confirm it.
memory: TaskMemoryError, or the resident memory limit. The task is split or given more slots.
intermediate: IntermediateFileError. The file's producer runs again once a retry confirms it.
storage: storage is unreachable or full, a file is missing or unreadable, or the commit's outcome is unknown.
disk: the worker's local disk failed or is full.
environment: UnmetRequirementError. The worker's packages have changed since it announced them.
crash: the executor died or raised an unexpected exception.
aborted: the worker stopped the attempt on request or to drain. Spends no retry budget.
"""


class AttemptFailure(Record, frozen=True, omit_defaults=True):
    kind: FailureKind
    message: str
    path: str | None = None
    """The intermediate file that the attempt could not read."""
    log: str = ""
    """The traceback or the end of the executor's log."""
    byte_range: ByteRange | None = None
    """The part of path that was being read."""
    defects: dict[str, str] = {}
    """Of a BadFileError."""
    is_spill_limit: bool = False
    """Of a SpillLimitError."""
    is_output_value: bool = False
    """Of an OutputValueError."""
