"""Messages on the private socket between the supervisor and one executor."""

import socket
import struct

import msgspec

from partita.model.assignment import Assignment, AttemptFailure, BlockedRead
from partita.model.job import TaskRecord
from partita.model.record import Record
from partita.model.task import FileSplit
from partita.storage.directory_identity import DirectoryIdentity

SIZE_PREFIX = struct.Struct("<I")


class RunAttempt(Record, frozen=True, tag=True):
    storage_directory: str
    worker_id: str
    assignment: Assignment
    memory_limit_bytes: int
    cache_generation: int = 0
    storage_identity: DirectoryIdentity | None = None
    hides_pandas: bool = False
    """PyArrow would import it, which takes 0.3 s. It never looks again, so the executor may then run no function."""
    variables: dict[str, str] = {}
    """Added to the executor's environment."""


class StartPrefetch(Record, frozen=True, tag=True):
    job_id: str
    splits: tuple[FileSplit, ...]
    limit_bytes: int
    cache_generation: int


ExecutorRequest = RunAttempt | StartPrefetch


class ExecutorStarted(Record, frozen=True, tag=True):
    process_id: int
    module_names: frozenset[str]
    """The top-level modules that the fork server has imported."""


class ProgressMade(Record, frozen=True, tag=True):
    fraction: float
    blocked_reads: tuple[BlockedRead, ...] = ()


class InputConsumed(Record, frozen=True, tag=True):
    """Only the writes, checks and commit of the attempt's result remain."""


class RecordCommitted(Record, frozen=True, tag=True):
    record: TaskRecord
    """The record that holds the task's name, which another attempt may have written."""


class FailureRaised(Record, frozen=True, tag=True):
    failure: AttemptFailure


class ExecutorExited(Record, frozen=True, tag=True):
    """Sent by the fork server, which is the executor's parent."""

    exit_code: int
    """Negative for a signal."""


ExecutorReport = ExecutorStarted | ProgressMade | InputConsumed | RecordCommitted | FailureRaised | ExecutorExited


def encode_message(message: ExecutorRequest | ExecutorReport) -> bytes:
    payload = msgspec.msgpack.encode(message)
    return SIZE_PREFIX.pack(len(payload)) + payload


def receive_request(connection: socket.socket) -> ExecutorRequest | None:
    """Blocks until a request arrives. Returns None when the supervisor has closed the socket."""
    prefix = connection.recv(SIZE_PREFIX.size, socket.MSG_WAITALL)
    if not prefix:
        return None
    payload = connection.recv(SIZE_PREFIX.unpack(prefix)[0], socket.MSG_WAITALL)
    request: ExecutorRequest = msgspec.msgpack.decode(payload, type=ExecutorRequest)
    return request
