"""The state of jobs and workers as users see it. JobStatus is also the content of --report.

Times named *_at are Unix times. Every collection is bounded, whatever the number of tasks.
"""

from collections.abc import Sequence
from typing import Literal

from partita.model.ledger import StepStatus
from partita.model.plan import FileSample
from partita.model.record import Record
from partita.model.table import TableChange

JobState = Literal["pending", "running", "stalled", "committing", "committed", "failed", "cancelled", "unknown"]
FINAL_JOB_STATES: frozenset[JobState] = frozenset({"committed", "failed", "cancelled", "unknown"})
MIN_HOT_KEY_SHARE = 0.01
MAX_HOT_KEY_COUNT = 4


class SkewAction(Record, frozen=True):
    """What the scheduler did about one oversized bucket or routing key."""

    kind: Literal["large_bucket", "hot_key"]
    index: int
    """The bucket index, or the routing key."""
    size_bytes: int
    action: Literal["split_by_key", "divided", "isolated"]
    """isolated: the key cannot be divided, so it has a task of its own that spills to disk."""
    task_count: int


class HotKey(Record, frozen=True):
    """A key with at least MIN_HOT_KEY_SHARE of the rows that a stage routes to a hash exchange."""

    routing_key: int
    column_names: tuple[str, ...]
    row_count: int
    """Over the committed tasks in which the key is hot, so a lower bound."""
    dropped_row_count: int
    """Those that the stage did not write, because the consumer would drop them."""
    value: str | None = None
    """Only the client of the job's owner sets it. See storage/hot_key_values.py."""


class BucketSummary(Record, frozen=True):
    """Decoded bytes per bucket of the exchanges that a stage reads."""

    bucket_count: int
    mean_bytes: int
    max_bytes: int
    sizes: tuple[int, ...]
    """At most 256 values, each the size of the largest bucket in an equal share of the buckets."""
    skew_actions: tuple[SkewAction, ...]
    """The largest first, at most 16."""


class StageStatus(Record, frozen=True):
    """A source snapshot, a merge level, a stage of the plan, its retained runs or the compaction of the output."""

    name: str
    """For example snapshot0, stage1 or stage2-merge0-1."""
    kind: Literal["snapshot", "merge", "query", "compaction", "retained", "check"]
    description: str
    input_names: tuple[str, ...]
    state: Literal["waiting", "running", "complete"]
    task_count: int
    """0 until the stage's inputs are complete and its tasks are decided."""
    committed_task_count: int
    running_task_count: int
    attempt_count: int
    progress: float
    """Share of the stage's bytes in committed tasks, from 0 to 1."""
    started_at: float | None
    finished_at: float | None
    wall_seconds: float
    cpu_seconds: float
    remaining_seconds: float | None
    input_row_count: int
    output_row_count: int
    buckets: BucketSummary | None = None
    off_cpu_seconds: float | None = None
    """Run time minus CPU time, over committed tasks: waits for storage, or for a core on an overloaded machine."""
    slot_wait_seconds: float | None = None
    """Wall time in which the inputs were complete but no task ran."""
    steps: tuple[StepStatus, ...] = ()
    """Set once a stage of the plan is complete."""
    hot_keys: tuple[HotKey, ...] = ()
    """The most frequent first, at most MAX_HOT_KEY_COUNT. Set once the stage is complete."""
    core_wait_seconds: float | None = None
    """The part of off_cpu_seconds in which the tasks' main threads were runnable, but had no core."""
    is_waiting_for_slot: bool = False


class LedgerEntry(Record, frozen=True):
    """Rows that one stage was given and read through one input, counting repeated rows once."""

    producer_name: str
    consumer_name: str
    relation: str
    written_row_count: int
    read_row_count: int


class SampleStatus(Record, frozen=True):
    """A trial on some files, and what it suggests for the job over all of them."""

    files: FileSample
    projected_input_bytes: int = 0
    projected_output_bytes: int = 0
    projected_wall_seconds: float = 0.0
    """On the same slots."""


class JobError(Record, frozen=True):
    message: str
    task_id: str | None = None
    worker_id: str | None = None
    log: str = ""


class MemberStatus(Record, frozen=True):
    """One output of a script with several COPY statements."""

    row_count: int
    size_bytes: int


class JobStatus(Record, frozen=True):
    job_id: str
    state: JobState
    output_path: str = ""
    priority: int = 0
    started_at: float | None = None
    finished_at: float | None = None
    wall_seconds: float = 0.0
    remaining_seconds: float | None = None
    stall_reason: str | None = None
    error: JobError | None = None
    task_count: int = 0
    committed_task_count: int = 0
    recovered_task_count: int = 0
    """Tasks that were already committed when this driver loaded the job."""
    attempt_count: int = 0
    """Those of this driver, one for each recovered task, and those of earlier drivers that did not commit."""
    failed_attempt_count: int = 0
    speculative_attempt_count: int = 0
    lost_attempt_count: int = 0
    """Attempts that the driver gave up without a report. Those of a lost worker also count as failed."""
    recomputed_task_count: int = 0
    split_task_count: int = 0
    reused_file_count: int = 0
    """Input files that a retained run spared a scan, summed over the stages."""
    input_bytes: int = 0
    shuffle_bytes: int = 0
    """Bytes written to exchange files, including merged ones."""
    shuffle_read_bytes: int = 0
    output_bytes: int = 0
    output_row_count: int = 0
    files_created: int = 0
    files_opened: int = 0
    object_request_count: int = 0
    peak_task_memory_bytes: int = 0
    cpu_seconds: float = 0.0
    function_error_count: int = 0
    """Calls in committed tasks whose error or timeout on_error="null" turned into NULL."""
    stages: tuple[StageStatus, ...] = ()
    ledger: tuple[LedgerEntry, ...] = ()
    """One entry for each input of each complete stage."""
    skipped_files: dict[str, str] = {}
    """The defect of each bad input file that the job skips, by path."""
    sample: SampleStatus | None = None
    members: dict[str, MemberStatus] = {}
    """By the name of the directory under output_path."""
    table: TableChange | None = None
    """Set once a version of a Delta table is committed."""
    fallback_reason: str | None = None
    stall_seconds: float | None = None
    """The age of the current stall. None unless the driver can still fail the job at the stall timeout."""

    def describe_unknown_outcome(self) -> str:
        return f"it is unknown whether job {self.job_id} has published its output: {self.error and self.error.message}"


class AttemptStatus(Record, frozen=True, array_like=True):
    """One bar of a job's timeline."""

    stage_name: str
    task_id: str
    attempt_id: str
    worker_id: str
    kind: Literal["first", "retry", "speculative"]
    outcome: Literal["running", "committed", "superseded", "failed"]
    started_at: float
    finished_at: float | None
    message: str = ""


class WorkerStatus(Record, frozen=True):
    worker_id: str
    host: str
    state: Literal["active", "draining", "unhealthy", "quarantined", "unresponsive", "lost"]
    reason: str | None
    slot_count: int
    busy_slot_count: int
    task_memory_bytes: int
    committed_attempt_count: int
    failed_attempt_count: int
    lost_at: float | None = None
    lag_seconds: float = 0.0
    """The age of busy_slot_count if the driver is behind the worker's messages, and otherwise 0."""
    resources: dict[str, int] = {}
    busy_resources: dict[str, int] = {}
    """These two count units, by the resource's name."""


def count_resource_units(workers: Sequence[WorkerStatus]) -> dict[str, tuple[int, int]]:
    """Returns the number of busy units and of all units, by the resource's name."""
    return {
        name: (sum(w.busy_resources.get(name, 0) for w in workers), sum(w.resources.get(name, 0) for w in workers))
        for name in sorted({name for worker in workers for name in worker.resources})
    }
