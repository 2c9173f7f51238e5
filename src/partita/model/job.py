"""The durable records of a job: its specification, task outcomes, run decisions and output manifest."""

from collections.abc import Sequence
from typing import Literal, Self

import xxhash
from msgspec import field
from msgspec.structs import asdict, replace

from partita.model.input_record import InputRecord
from partita.model.ledger import StepStatus
from partita.model.object_version import ObjectVersion
from partita.model.plan import Bucketing, Column, CsvFraming, FileSample, KeyRange
from partita.model.record import Record
from partita.model.settings import JobSettings
from partita.model.status import FINAL_JOB_STATES, JobError, JobState, JobStatus
from partita.model.table import TableIntent, TableState
from partita.model.task import TaskResult
from partita.model.version import RESULT_VERSION

FORMAT_VERSION = 5
"""Version of every record and output manifest that is written. All earlier versions are read."""
DEFAULT_STALL_TIMEOUT_SECONDS = 3600.0
OUTPUT_MANIFEST_NAME = "_manifest.json"
MAX_PRIORITY = 16
NO_PORT = 0
MAX_BAD_FILE_COUNT = 10_000
_REPLACED_TAG = "replaced"
_INPUT_PREFIX = "inputs-"
_OPTION_PREFIX = "option-"
_WATERMARK_PREFIX = "watermark-"


class Preconditions(Record, frozen=True):
    """What a Parquet output must be for the job to replace it. Those of a table are in TableIntent."""

    commit_id: str | None = None
    """Set if the job reads its output: the commit that it read, or "" if the output was absent."""
    member_names: tuple[str, ...] = ()
    """Set if the script has several COPY statements: the only subdirectories that it may replace."""
    excludes_later_jobs: bool = False
    """Unused. The specifications of 0.6.0 have it."""


class WriteIdentity(Record, frozen=True):
    """What an output records with a job id."""

    request_digest: str
    """Empty in format versions 1 and 2."""
    is_replaced: bool = False
    """A later job has overwritten the Parquet output without reading it."""
    refresh_options: tuple[str, ...] = ()
    input_set_digest: str = ""
    """Of the files in the job's InputRecord, which it outlives. Empty before RESULT_VERSION 3."""
    input_watermark_ns: int = 0
    """InputRecord.watermark_ns."""

    @classmethod
    def parse_text(cls, text: str) -> Self:
        """Ignores the parts that only earlier releases wrote."""
        *parts, request_digest = text.split("/")

        def list_values(prefix: str) -> tuple[str, ...]:
            return tuple(part.removeprefix(prefix) for part in parts if part.startswith(prefix))

        input_set_digest = "".join(list_values(_INPUT_PREFIX))
        watermark_ns = int("".join(list_values(_WATERMARK_PREFIX)) or 0)
        return cls(request_digest, _REPLACED_TAG in parts, list_values(_OPTION_PREFIX), input_set_digest, watermark_ns)

    def has_same_input(self, other: Self) -> bool:
        """Under a watermark, the digest does not cover a rewrite in place that precedes it."""
        return (self.input_set_digest, self.input_watermark_ns) == (other.input_set_digest, other.input_watermark_ns)

    def format_text(self) -> str:
        parts = [_REPLACED_TAG] if self.is_replaced else [_OPTION_PREFIX + name for name in self.refresh_options]
        if self.input_set_digest:
            parts.append(_INPUT_PREFIX + self.input_set_digest)
        if self.input_watermark_ns:
            parts.append(f"{_WATERMARK_PREFIX}{self.input_watermark_ns}")
        return "/".join([*parts, self.request_digest])


class JobSpec(Record, frozen=True, forbid_unknown_fields=False):
    """What was submitted. The plan and the listings are stored beside it. Earlier releases stored more fields."""

    job_id: str
    script: str
    """The script text after variable substitution."""
    settings: JobSettings
    output_path: str
    overwrite: bool
    priority: int
    stall_timeout_seconds: float
    user: str
    submitted_at: float
    partita_version: str
    engine_version: str
    fingerprint: str
    """Hash of the script, settings, output path, overwrite, listings, UDF code, engine version and format version."""
    pins_clock: bool
    force: bool = False
    """The job may replace another user's output."""
    max_bad_files: int = 0
    """The number of input files that the first run may skip."""
    request_digest: str = ""
    """With job_id, the identity of the write, which the output records. Empty in format versions 1 and 2."""
    input_set_digest: str = ""
    """Set if the job has an InputRecord."""
    input_watermark_ns: int = 0
    preconditions: Preconditions = Preconditions()
    output_commit_id: str = ""
    """For an overwrite of a Parquet output: its commit at the submission, which alone the first run may replace."""
    earlier_writes: dict[str, str] = {}
    """OutputManifest.writes of the Parquet output that the job reads and replaces."""
    result_version: int = 1
    """The RESULT_VERSION of the submitter."""
    added_umask: int = 0
    """That of the latest Resumption, after JobHistory.apply_run_settings."""
    ticket_path: str = ""
    """Of the directory that must exist when the first run publishes. Empty if the run needs none."""

    @property
    def write_identity(self) -> WriteIdentity:
        refresh_options = self.settings.table.refresh_options if self.settings.table else ()
        return WriteIdentity(
            self.request_digest, False, refresh_options, self.input_set_digest, self.input_watermark_ns
        )

    @property
    def is_from_earlier_release(self) -> bool:
        """The plan and the listings must not be decoded. Only a decided commit of such a job can be finished."""
        return self.result_version != RESULT_VERSION

    @property
    def submission_id(self) -> str:
        """Distinguishes this job from one that had its id earlier, or has it in another storage directory.

        Stored names contain it, so its formula must not change between releases.
        """
        identity = f"{self.fingerprint} {self.submitted_at!r} 3 {self.result_version}"
        return xxhash.xxh3_64_hexdigest(identity.encode())


class EpochRecord(Record, frozen=True, forbid_unknown_fields=False):
    """Names the active driver. The record with the highest epoch is current. Format 4 has three further fields."""

    epoch: int
    driver_id: str
    """Unique per driver process."""
    host: str
    port: int
    """NO_PORT if no driver can be reached through this record."""
    started_at: float = 0.0


class TaskManifest(Record, frozen=True, tag="manifest"):
    """One attempt's result. Once it holds the name of its task and generation, the task is saved."""

    task_id: str
    generation: int
    attempt_id: str
    lineage_digest: str
    """Identifies the content of the inputs that the attempt consumed."""
    result: TaskResult
    worker_id: str = ""
    started_at: float = 0.0
    finished_at: float = 0.0


class TaskSplit(Record, frozen=True, tag="split"):
    """Replaces a task by children. It competes with the task's attempts for the same name."""

    task_id: str
    generation: int
    content: bytes
    """Describes the children, in the scheduler's encoding."""


class CorruptTaskRecord(Record, frozen=True, tag="corrupt"):
    """Stands for a task record that cannot be decoded. The task needs a new generation."""

    task_id: str
    generation: int


TaskRecord = TaskManifest | TaskSplit | CorruptTaskRecord


class TaskCommit(Record, frozen=True):
    """The outcome of a task commit. After "unknown" the record may still win, so none of its files may be deleted."""

    outcome: Literal["won", "lost", "unknown"]
    winner: TaskRecord | None
    """None if and only if the outcome is "unknown"."""
    error: str = ""


class DirectoryIntent(Record, frozen=True):
    """The part of a commit intent that publishes a Parquet output."""

    lock_name: str
    """Of the prepared lock in the job directory."""
    replaced_commit_id: str = ""
    """Empty if the output path must be absent or an empty directory."""
    backup_name: str = ""
    """Of the directory to which that commit moves."""


class CommitIntent(Record, frozen=True, tag="commit"):
    """The complete output is in staging_directory, and any driver must now publish it."""

    commit_id: str
    staging_directory: str
    """Relative to the job directory, or an absolute path in the commit directory of a local run.

    Empty if the output already records the job.
    """
    decided_at: float = 0.0
    table: TableIntent | None = None
    directory: DirectoryIntent | None = None


class Published(Record, frozen=True, tag="published"):
    """The staging directory of the preceding intent was renamed to the output path."""

    decided_at: float = 0.0


class Failure(Record, frozen=True, tag="fail"):
    message: str
    decided_at: float = 0.0
    backup_path: str = ""
    """Where the previous output is, if the job has moved it and could not move it back."""


class UnknownOutcome(Failure, frozen=True, tag="unknown"):
    """The preceding intent can no longer be published, and nothing shows whether it was. The job can be resumed."""


class Cancellation(Record, frozen=True, tag="cancel"):
    user: str = ""
    decided_at: float = 0.0


class RunSettings(Record, frozen=True):
    """The fields of JobSpec that a repeated command may change, because no row depends on them."""

    priority: int
    stall_timeout_seconds: float
    force: bool


class Resumption(Record, frozen=True, tag="resume"):
    user: str = ""
    decided_at: float = 0.0
    max_bad_files: int = 0
    replaced_files: dict[str, ObjectVersion] = field(default_factory=dict, name="replaced_versions")
    """The input files that this run reads in another version than the listed one, by path."""
    settings: RunSettings | None = None
    """None keeps those of the specification."""
    legacy_files: dict[str, tuple[int, int]] = field(default_factory=dict, name="replaced_files")
    legacy_inodes: dict[str, int] = field(default_factory=dict, name="replaced_inodes")
    """Versions up to 0.6.0 stored these two. They are only decoded."""
    output_commit_id: str = ""
    ticket_path: str = ""
    """These two are like those of JobSpec, for this run."""
    added_umask: int = 0
    """The mode bits that a repeated command's umask clears, but the plan's does not. The commit clears them."""


class Expiration(Record, frozen=True, tag="gc"):
    """The failed job's saved work is released, so it can no longer be resumed."""

    decided_at: float = 0.0


RunDecision = CommitIntent | Published | Failure | UnknownOutcome | Cancellation | Resumption | Expiration
RunState = Literal["running", "publishing", "committed", "failed", "cancelled", "expired"]

_STATE_AFTER: dict[type[RunDecision], RunState] = {
    CommitIntent: "publishing",
    Published: "committed",
    Failure: "failed",
    UnknownOutcome: "failed",
    Cancellation: "cancelled",
    Resumption: "running",
    Expiration: "expired",
}
_JOB_STATES: dict[RunState, JobState] = {
    "running": "pending",
    "publishing": "committing",
    "committed": "committed",
    "failed": "failed",
    "expired": "failed",
    "cancelled": "cancelled",
}
_ALLOWED_DECISIONS: dict[RunState, tuple[type[RunDecision], ...]] = {
    "running": (CommitIntent, Failure, Cancellation),
    "publishing": (),  # Only publish_output may follow an intent, because the rename decides the outcome.
    "failed": (Resumption, Cancellation, Expiration),
    "committed": (),
    "cancelled": (),
    "expired": (),
}


class JobHistory(Record, frozen=True):
    """A prefix of a job's numbered decisions: the only authority on the job's state."""

    decisions: tuple[RunDecision, ...] = ()

    @property
    def state(self) -> RunState:
        return _STATE_AFTER[type(self.decisions[-1])] if self.decisions else "running"

    @property
    def job_state(self) -> JobState:
        """The state that users see, unless a driver reports the progress of a pending job."""
        state = _JOB_STATES[self.state]
        # A later failure or cancellation does not show that the job's output was never visible.
        if state in ("failed", "cancelled") and any(isinstance(item, UnknownOutcome) for item in self.decisions):
            return "unknown"
        return state

    @property
    def has_outcome(self) -> bool:
        """The latest run has ended. Unlike is_final, this includes a failed job that can be resumed."""
        return self.job_state in FINAL_JOB_STATES

    @property
    def is_final(self) -> bool:
        """No decision can follow, so the job directory may be removed."""
        return self.state in ("committed", "cancelled", "expired")

    @property
    def intents(self) -> list[CommitIntent]:
        return [decision for decision in self.decisions if isinstance(decision, CommitIntent)]

    @property
    def published_commit_id(self) -> str | None:
        return self.intents[-1].commit_id if self.state == "committed" else None

    @property
    def final_decision(self) -> RunDecision | None:
        """The decision that ended the latest run. A failed job's cancellation or expiration follows it."""
        if not self.has_outcome:
            return None
        *earlier, last = self.decisions
        was_failed = earlier and isinstance(earlier[-1], Failure) and isinstance(last, Cancellation | Expiration)
        return earlier[-1] if was_failed else last

    @property
    def failure_message(self) -> str | None:
        """The cause if the latest run failed, even if the job was then cancelled, or if the outcome is unknown."""
        if not (isinstance(self.final_decision, Failure) or self.job_state == "unknown"):
            return None
        return next(decision.message for decision in reversed(self.decisions) if isinstance(decision, Failure))

    def get_run_options(self, spec: JobSpec) -> Resumption:
        """Returns the record that started the latest run, or its equivalent for the first run."""
        resumptions = (decision for decision in reversed(self.decisions) if isinstance(decision, Resumption))
        first_run = Resumption(
            max_bad_files=spec.max_bad_files, output_commit_id=spec.output_commit_id, ticket_path=spec.ticket_path
        )
        return next(resumptions, first_run)

    def get_expected_commit_id(self, spec: JobSpec) -> str:
        """Returns the only commit of a Parquet output that the latest run may replace, or ""."""
        read_commit_id = spec.preconditions.commit_id
        return self.get_run_options(spec).output_commit_id if read_commit_id is None else read_commit_id

    def apply_run_settings(self, spec: JobSpec) -> JobSpec:
        run = self.get_run_options(spec)
        return spec if run.settings is None else replace(spec, **asdict(run.settings), added_umask=run.added_umask)

    def allows(self, decision: RunDecision) -> bool:
        return isinstance(decision, _ALLOWED_DECISIONS[self.state])

    def correct_status(self, status: JobStatus) -> JobStatus:
        """Gives a status from before the last decision the recorded state and error. Its figures are kept."""
        error = None
        if (message := self.failure_message) is not None:
            error = status.error if status.error and status.error.message == message else JobError(message)
        if self.state == "committed" and (table := self.intents[-1].table) is not None:
            status = replace(status, table=table.change, output_row_count=table.change.row_count)
        status = replace(status, stall_reason=None, stall_seconds=None, remaining_seconds=None)
        return replace(status, state=self.job_state, error=error)


class StageLedger(Record, frozen=True):
    """Rows into and out of one stage, over its winning attempts."""

    stage_index: int
    description: str
    task_count: int
    input_row_counts: dict[str, int]
    """By relation name."""
    output_row_count: int
    steps: tuple[StepStatus, ...] = ()


class ManifestFile(Record, frozen=True):
    path: str
    """Relative to the output directory."""
    size_bytes: int
    checksum: str
    """xxh3_64 of the whole file, in hexadecimal."""
    footer_hash: str
    row_count: int
    key_range: KeyRange


class ManifestInputFile(Record, frozen=True, array_like=True):
    path: str
    size_bytes: int
    token: str | int
    """ObjectVersion.token. Versions up to 0.6.0 stored the modification time in nanoseconds."""
    footer_hash: str


class ManifestInput(Record, frozen=True, omit_defaults=True):
    description: str
    files: tuple[ManifestInputFile, ...]
    compressed_files: Sequence[bytes] = ()
    """In place of a long list of files: SnapshotBlock.manifest_entries."""


class OutputManifest(Record, frozen=True):
    """The content of _manifest.json. Files are in the order of their key ranges."""

    format_version: int
    job_id: str
    commit_id: str
    created_at: float
    partita_version: str
    engine_version: str
    script: str
    columns: tuple[Column, ...]
    partition_by: tuple[str, ...]
    bucketing: Bucketing | None
    is_ordered: bool
    row_count: int
    row_ledger: tuple[StageLedger, ...]
    files: tuple[ManifestFile, ...]
    inputs: tuple[ManifestInput, ...]
    user: str = ""
    table: TableState | None = None
    """Set in the directory of a table version, which holds only the files that the version wrote."""
    skipped_files: dict[str, str] = {}
    """The defect of each bad input file, by path. The output is the query's result without them."""
    sample: FileSample | None = None
    members: tuple[str, ...] = ()
    """The subdirectories that hold the files of several COPY statements. Each has a manifest of its own too."""
    writes: dict[str, str] = {}
    """WriteIdentity.format_text of the earlier jobs of this path and then of this job, by job id."""
    input_record: InputRecord | None = None
    csv_framings: dict[str, CsvFraming] = {}
    """By the directory of a member with a slash after it, or by "" without members."""

    def list_member_files(self, name: str) -> tuple[ManifestFile, ...]:
        """Their paths are relative to the member's directory."""
        files = (file for file in self.files if file.path.startswith(f"{name}/"))
        return tuple(replace(file, path=file.path.removeprefix(f"{name}/")) for file in files)


class AppliedWrite(Record, frozen=True):
    """An output's record of one job."""

    identity: WriteIdentity
    manifest: OutputManifest | None
    """None once vacuum or a later job has removed it."""
    table_version: int | None = None
    committed_by: float = 0.0
    """Without a manifest, the Unix time of this commit or of the earliest later one that the output still shows."""

    def describe_commit(self, output_path: str) -> str:
        if self.table_version is not None:
            return f"version {self.table_version} of {output_path}"
        return f"commit {self.manifest.commit_id} of {output_path}" if self.manifest else f"an update of {output_path}"
