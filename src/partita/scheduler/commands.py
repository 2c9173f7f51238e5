"""Actions that the scheduler asks of the driver."""

from collections.abc import Callable, Sequence

from partita.model.assignment import Assignment, ByteRange, StagingDirectory
from partita.model.job import JobHistory, JobSpec, StageLedger, TaskManifest, TaskRecord, TaskSplit
from partita.model.plan import Plan, Sink
from partita.model.record import Record
from partita.model.status import JobStatus
from partita.model.task import CatalogBlock, FileSplit, OutputFile
from partita.scheduler.graph.cached_results import CachedResults
from partita.scheduler.graph.layout import StageLayout
from partita.scheduler.graph.results import SetResult
from partita.scheduler.graph.retained import RetainedScan
from partita.storage.input_summary import InputSummary
from partita.storage.staging import PartialOutput
from partita.storage.state.file_catalog import CatalogKey
from partita.storage.state.selection import RunSelection, SelectionRequest


class StartAttempt(Record, frozen=True):
    """Send the assignment to the worker, which answers with AttemptFinished or AttemptFailed."""

    worker_id: str
    assignment: Assignment
    job_slot_count: int = 0
    """If not 0, the job holds this many slots of the worker, and the assignment is queued for one of them."""


class RecallAssignments(Record, frozen=True):
    """The worker answers with AssignmentsReturned for those that are still queued."""

    worker_id: str
    attempt_ids: tuple[str, ...]


class StopAttempt(Record, frozen=True):
    """Ask the worker to kill the attempt. Its slots stay occupied until AttemptFinished or AttemptFailed."""

    worker_id: str
    attempt_id: str


class RequestPrefix(Record, frozen=True):
    """Ask the worker to end the attempt after its current query, and to commit that prefix. It may be unable to."""

    worker_id: str
    attempt_id: str


class PrefetchInput(Record, frozen=True):
    """Ask the worker to copy these splits to its local disk while a slot is idle. There is no answer."""

    worker_id: str
    job_id: str
    splits: tuple[FileSplit, ...]


class ClearReadCache(Record, frozen=True):
    worker_id: str


class DisconnectWorker(Record, frozen=True):
    """Close the worker's connection. The scheduler has forgotten the worker, which may join again."""

    worker_id: str
    reason: str


class Compute(Record, frozen=True):
    """Call the function in any thread, and answer with Computed. It uses no storage and no state that events change."""

    job_id: str
    function: Callable[[], object]
    is_long: bool = False
    """It may take seconds. Such computations should run one at a time, and no other should wait for them."""


class ContinueWork(Record, frozen=True):
    """The event reached its limit of work. Answer with WorkContinued once the earlier assignments have been sent."""


class NotifyJobFinished(Record, frozen=True):
    """The job's final state is on storage. Wake the clients that wait for it."""

    job_id: str


class _SubmissionCommand(Record, frozen=True, kw_only=True):
    submission_id: str = ""
    """StorageRequests sets it, once the job's records have been read."""


class StorageCommand(_SubmissionCommand, frozen=True):
    """Pass to effects.run_storage_command in any thread, and give the returned event to the scheduler."""

    job_id: str


class ReadHistory(StorageCommand, frozen=True):
    known_history: JobHistory


class LoadJob(StorageCommand, frozen=True):
    """Read the specification, the plan and all saved work."""


class CommitLayout(StorageCommand, frozen=True):
    set_name: str
    name: str
    layout: StageLayout


class CommitFallback(StorageCommand, frozen=True):
    reason: str


class SaveTotals(StorageCommand, frozen=True):
    """Commit an adaptive record of RunTotals. The job does not wait for it."""

    name: str
    content: bytes


class SaveStall(StorageCommand, frozen=True):
    """Create a marker whose name states the duration of a stall. The job does not wait for it."""

    name: str


class SelectRuns(StorageCommand, frozen=True):
    """Choose the runs that a retained stage reuses, and commit that choice."""

    scan: RetainedScan | CachedResults
    request: SelectionRequest


class PublishRun(StorageCommand, frozen=True):
    """Link the files of final into the state directory. A failure is ignored."""

    scan: RetainedScan | CachedResults
    selection: RunSelection
    scanned: SetResult
    final: SetResult
    output_table_path: str
    max_state_bytes: int | None


class TrimState(StorageCommand, frozen=True):
    """Remove the runs that the job has superseded, idle state, and state beyond the limit. A failure is ignored."""

    scans: tuple[RetainedScan | CachedResults, ...]
    now: float
    max_state_bytes: int | None
    has_job_ended: bool = True


class ConfirmDefects(StorageCommand, frozen=True):
    """Fail the job if the driver's view of the input contradicts a defect, by path, that workers have reported."""

    defects: dict[str, str]


class CommitSplit(StorageCommand, frozen=True):
    record: TaskSplit


class WriteCheckpoint(StorageCommand, frozen=True):
    """Copy committed records into one file, so that recovery opens few files."""

    records: tuple[TaskRecord, ...]


class ConfirmRecord(StorageCommand, frozen=True):
    """Read the record that an attempt has reported."""

    worker_id: str
    attempt_id: str
    record: TaskRecord


class CheckFile(StorageCommand, frozen=True):
    """Read byte_range of an intermediate file, or else samples of it, and compare its size."""

    path: str
    size_bytes: int
    byte_range: ByteRange | None


class ProbeStorage(StorageCommand, frozen=True):
    """Write and remove a file, which shows that a blocked CheckFile is not due to an outage."""


class DeleteFiles(StorageCommand, frozen=True):
    paths: tuple[str, ...]


class SaveCatalog(StorageCommand, frozen=True):
    """Keep what the snapshot of a source has read, for later jobs. A failure is ignored."""

    key: CatalogKey
    blocks: Sequence[CatalogBlock]


class CreateStaging(StorageCommand, frozen=True):
    epoch: int
    overwrite: bool


class LinkSavedFiles(StorageCommand, frozen=True):
    """Link the output files of tasks that were committed before the staging directory existed."""

    staging: StagingDirectory
    sink: Sink
    manifests: Sequence[TaskManifest]


class CommitJob(StorageCommand, frozen=True):
    """Stage the output, compete for the run's decision and publish."""

    history: JobHistory
    epoch: int
    spec: JobSpec
    plan: Plan
    output_files: Sequence[OutputFile]
    row_ledger: tuple[StageLedger, ...]
    inputs: tuple[InputSummary, ...]
    status: JobStatus
    partial_output: PartialOutput | None = None


class PublishOutput(StorageCommand, frozen=True):
    """Roll a commit intent forward."""

    history: JobHistory


class FailJob(StorageCommand, frozen=True):
    history: JobHistory
    message: str
    decided_at: float
    status: JobStatus


class FinalizeJob(StorageCommand, frozen=True):
    """Store the status, if this driver ran the job, and remove the job directory if no run can follow."""

    history: JobHistory
    status: JobStatus | None


Command = (
    StartAttempt
    | RecallAssignments
    | StopAttempt
    | RequestPrefix
    | PrefetchInput
    | ClearReadCache
    | DisconnectWorker
    | Compute
    | ContinueWork
    | NotifyJobFinished
    | StorageCommand
)
