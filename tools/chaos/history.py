"""The events of a history, stored as JSON Lines. One client process writes all events of a job, on one clock."""

import threading
from pathlib import Path
from typing import Any, Literal

import msgspec

SPLIT_WINNER_ID = "split"


class Digest(msgspec.Struct, frozen=True):
    """Identifies a multiset of rows with its column names and types."""

    columns: tuple[tuple[str, str], ...]
    row_count: int
    hash_sum: str


class Job(msgspec.Struct, frozen=True, tag=True):
    """Written before the job's first command. Without --job-id, job_id only labels its events."""

    job_id: str
    output_path: str
    query_name: str
    options: tuple[str, ...]
    expected: Digest | Literal["refusal", "failure", "update"]
    """update: the job adds its id to the rows that its output holds, which a WriterList shows."""
    allowed_error: str | None = None
    """If the client itself gives the job a cause to fail or be refused: text that the message must contain."""
    bad_files: tuple[str, ...] = ()
    """The input files that the client has damaged."""
    shard_hashes: tuple[str, ...] = ()
    """With --shards: those of a local run without faults."""

    @property
    def writes_table(self) -> bool:
        return "delta" in self.options


class Command(msgspec.Struct, frozen=True, tag=True):
    """One invocation of partita. exit_code is negative if the client killed it."""

    job_id: str
    name: Literal[
        "run",
        "submit",
        "run_changed",
        "run_new_input",
        "wait",
        "status",
        "cancel",
        "cancel_foreign",
        "resume",
        "verify",
        "gc",
        "vacuum",
        "list",
    ]
    """submit is run --detach. run_changed has other settings or lacks the job id that it needs. run_new_input repeats a
    committed job after its input has gained a file. cancel_foreign is another user's. list is status without a job id,
    and its report has only job_ids.
    """
    started_at: float
    finished_at: float
    exit_code: int
    message: str = ""
    report: dict[str, Any] | None = None


class Observation(msgspec.Struct, frozen=True, tag=True):
    """Consecutive polls of an output path that had the same result."""

    output_path: str
    result: Literal["absent", "complete", "partial", "error"]
    first_finished_at: float
    last_started_at: float
    poll_count: int = 1
    job_id: str = ""
    commit_id: str = ""
    message: str = ""
    version: int = -1
    """The latest version, if the path holds a Delta table."""


class Content(msgspec.Struct, frozen=True, tag=True):
    """The rows that DuckDB read from all data files in job_id's output."""

    job_id: str
    digest: Digest
    format_problems: tuple[str, ...] = ()
    shard_hashes: tuple[str, ...] = ()
    """Of the decompressed bytes of each JSON Lines file, in the order of their names."""


class WriterList(msgspec.Struct, frozen=True, tag=True):
    """The rows of an output that jobs update in place, read while none of them was running."""

    output_path: str
    job_ids: tuple[str, ...]
    read_at: float


class FunctionCalls(msgspec.Struct, frozen=True, tag=True):
    """A cached function received called_count arguments in a job that needed the results of distinct_count."""

    job_id: str
    distinct_count: int
    called_count: int


class Leftovers(msgspec.Struct, frozen=True, tag=True):
    """The files that outlasted all jobs and gc --retention 0."""

    paths: tuple[str, ...]


class UnindexedJobs(msgspec.Struct, frozen=True, tag=True):
    """The jobs on storage that had no entry in the job index after the faults."""

    job_ids: tuple[str, ...]


class TableContent(msgspec.Struct, frozen=True, tag=True):
    """The rows that deltalake read from one version of a table. digest is None if they stayed unreadable."""

    output_path: str
    version: int
    job_id: str
    digest: Digest | None
    message: str = ""


class UncleanedJobs(msgspec.Struct, frozen=True, tag=True):
    """The finished jobs whose intermediate files, or the output that they replaced, outlasted gc."""

    job_ids: tuple[str, ...]


class Execution(msgspec.Struct, frozen=True, tag=True):
    """From a worker's log: it began to execute an attempt. dispatched_at is from the driver's log."""

    job_id: str
    task_id: str
    generation: int
    attempt_id: str
    dispatched_at: float | None


class TaskCommit(msgspec.Struct, frozen=True, tag=True):
    """From a worker's log: attempt_id found winner_id's record under the task's name."""

    job_id: str
    task_id: str
    generation: int
    attempt_id: str
    winner_id: str
    """SPLIT_WINNER_ID for a record that splits the task."""
    resolved_at: float
    remainder_start: int | None = None
    """Set if the winner committed only the keys below this one."""


class UnavailableFile(msgspec.Struct, frozen=True, tag=True):
    """While its job ran, a saved file had no copy on the connected chunkservers, or its name was removed."""

    job_id: str
    file_name: str
    cause: Literal["unreachable", "deleted"]
    observed_at: float


class LostFile(msgspec.Struct, frozen=True, tag=True):
    """Evidence against the record of this generation of a task, or a file that it names."""

    job_id: str
    task_id: str
    generation: int
    file_name: str
    cause: Literal["unreadable", "unreachable", "deleted", "outdated"] = "unreadable"
    """unreadable: after the faults had ended. outdated: the next generation consumed other content."""
    observed_at: float | None = None
    """That of the UnavailableFile."""


class Takeover(msgspec.Struct, frozen=True, tag=True):
    """From a driver's log: it became the active driver."""

    epoch: int
    address: str


class Fault(msgspec.Struct, frozen=True, tag=True):
    """From a log: a signal of tools.chaos.faults, or a fault of tools.chaos.cluster_faults."""

    name: str
    started_at: float = 0.0


class Mechanism(msgspec.Struct, frozen=True, tag=True):
    """From the nodes' logs: one use of a mechanism that no report shows."""

    name: str
    job_id: str = ""


class NodeExit(msgspec.Struct, frozen=True, tag=True):
    """From a node's log: a driver or worker ended. exit_code is negative for a signal."""

    exit_code: int


Event = (
    Job
    | Command
    | Observation
    | Content
    | TableContent
    | WriterList
    | FunctionCalls
    | UncleanedJobs
    | Leftovers
    | UnindexedJobs
    | Mechanism
    | Execution
    | TaskCommit
    | UnavailableFile
    | LostFile
    | Takeover
    | Fault
    | NodeExit
)


class HistoryWriter:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()

    def append_event(self, event: Event) -> None:
        with self._lock, self._path.open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")


def read_history(path: Path) -> list[Event]:
    events: list[Event] = msgspec.json.Decoder(Event).decode_lines(path.read_bytes())
    return events
