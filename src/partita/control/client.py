"""A blocking client for requests to the active driver."""

import errno
import socket
import time
from contextlib import closing, suppress
from typing import Any, Self

import msgspec

from partita.control import authentication
from partita.control.errors import DriverUnavailableError, OtherStorageError, VersionMismatchError
from partita.control.framing import HEADER_SIZE, FrameCodec, parse_payload_size
from partita.control.messages import (
    MAX_WAIT_SECONDS,
    NONCE_TIMEOUT_SECONDS,
    ClientHello,
    ClientRequest,
    ClusterStatus,
    ClusterStatusRequest,
    HelloReply,
    JobStatusRequest,
    NonceRequest,
    NotifyJobRequest,
    Refusal,
)
from partita.control.threads import start_daemon_call
from partita.model.errors import CorruptRecordError
from partita.model.job import EpochRecord
from partita.model.status import JobStatus
from partita.model.version import __version__
from partita.storage.cluster import create_nonce, has_nonce, load_secret, read_latest_epoch, remove_nonce
from partita.storage.interface import Storage

_TIMEOUT_SECONDS = 5.0
_READ_ONLY_ERRNOS = (errno.EROFS, errno.EACCES, errno.EPERM)
_MAX_CONNECTION_SECONDS = 15.0
"""A driver that is cut off from storage cannot know that it was replaced, so its clients look the driver up again."""


class DriverConnection:
    """One authenticated connection. Its methods raise OSError."""

    def __init__(self, host: str, port: int, secret: bytes) -> None:
        self._socket = socket.create_connection((host, port), _TIMEOUT_SECONDS)
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            answer, keys = authentication.answer_greeting(secret, self._receive_bytes(authentication.GREETING_SIZE))
            self._socket.sendall(answer)
            self._codec: FrameCodec = keys.create_client_codec(self._receive_bytes(authentication.PROOF_SIZE))
            reply = self.send_request(ClientHello(__version__), HelloReply)
            if isinstance(reply, Refusal):
                raise VersionMismatchError(reply.reason)
        except BaseException:
            self.close()
            raise

    def send_request(self, request: ClientHello | ClientRequest, reply_type: Any, wait_seconds: float = 0.0) -> Any:
        self._socket.settimeout(_TIMEOUT_SECONDS + wait_seconds)
        self._socket.sendall(self._codec.encode_frame(request))
        header = self._receive_bytes(HEADER_SIZE)
        payload = self._receive_bytes(parse_payload_size(header))
        return self._codec.decode_frame(header, payload, msgspec.msgpack.Decoder(reply_type))

    def close(self) -> None:
        self._socket.close()

    def _receive_bytes(self, size: int) -> bytes:
        data = bytearray()
        while len(data) < size:
            chunk = self._socket.recv(min(size - len(data), 1 << 20))
            if not chunk:
                raise ConnectionError("the driver closed the connection")
            data += chunk
        return bytes(data)


def request_storage_proof(storage: Storage, epoch: EpochRecord, secret: bytes) -> bool:
    """Has the driver of epoch prove that it serves storage, because a copy or clone has the same records and secret.

    Raises OtherStorageError if one side lacks a file that the other creates, or another OSError if it is unreachable.
    Returns False if the storage of either side fails. The caller then trusts epoch: nodes must talk during an outage.
    """
    with closing(DriverConnection(epoch.host, epoch.port, secret)) as connection:
        nonce = storage.generate_token()
        try:
            start_daemon_call(create_nonce, storage, nonce).result(NONCE_TIMEOUT_SECONDS)
        except OSError as error:  # Includes TimeoutError.
            is_found = _find_driver_nonce(storage, connection) if error.errno in _READ_ONLY_ERRNOS else None
        else:
            try:
                is_found = connection.send_request(NonceRequest(nonce), bool | None)
            finally:
                with suppress(OSError):  # Otherwise gc removes it.
                    start_daemon_call(remove_nonce, storage, nonce).result(NONCE_TIMEOUT_SECONDS)
    if is_found is False:
        raise OtherStorageError("the driver serves another storage directory, of which this one may be a copy")
    return bool(is_found)


def _find_driver_nonce(storage: Storage, connection: DriverConnection) -> bool | None:
    """Uses a new name, because the mount may have cached the absence of one that it has refused to create."""
    is_found = None
    if connection.send_request(NonceRequest(nonce := storage.generate_token(), "create"), bool | None):
        with suppress(OSError):
            is_found = start_daemon_call(has_nonce, storage, nonce).result(NONCE_TIMEOUT_SECONDS)
        connection.send_request(NonceRequest(nonce, "remove"), bool | None)
    return is_found


class DriverClient:
    """Finds the driver through the epoch records and keeps one connection to it. Not for use by several threads.

    Requests raise DriverUnavailableError or StorageUnavailableError. The next request looks the driver up again.
    """

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._connection: DriverConnection | None = None
        self._connected_at = 0.0
        self._proven_epoch: EpochRecord | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def notify_job(self, job_id: str) -> None:
        """Makes the driver read the job's records now. Otherwise it finds the change within a few seconds."""
        self._send_request(NotifyJobRequest(job_id), None)

    def get_job_status(self, job_id: str, wait_seconds: float = 0.0) -> JobStatus | None:
        """Returns as soon as the job finishes, or after wait_seconds. None if the driver does not hold the job.

        Only the job's history on storage is authoritative for its outcome.
        """
        wait_seconds = max(0.0, min(wait_seconds, MAX_WAIT_SECONDS))
        status: JobStatus | None = self._send_request(
            JobStatusRequest(job_id, wait_seconds), JobStatus | None, wait_seconds
        )
        return status

    def get_cluster_status(self) -> ClusterStatus:
        status: ClusterStatus = self._send_request(ClusterStatusRequest(), ClusterStatus)
        return status

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _send_request(self, request: ClientRequest, reply_type: Any, wait_seconds: float = 0.0) -> Any:
        if time.monotonic() - self._connected_at > _MAX_CONNECTION_SECONDS:
            self.close()
        is_reused = self._connection is not None
        connection, self._connection = self._connection or self._connect(), None
        try:
            reply = connection.send_request(request, reply_type, wait_seconds)
        except BaseException as error:  # After KeyboardInterrupt, too, the next reply would be the wrong one.
            connection.close()
            if is_reused and isinstance(error, ConnectionError):  # A driver with too many clients keeps none open.
                return self._send_request(request, reply_type, wait_seconds)
            if isinstance(error, OSError):
                raise DriverUnavailableError(f"lost the connection to the driver: {error}") from error
            raise
        self._connection = connection
        return reply

    def _connect(self) -> DriverConnection:
        try:
            epoch = read_latest_epoch(self._storage)
        except CorruptRecordError as error:
            raise DriverUnavailableError(str(error)) from error
        self._connected_at = time.monotonic()
        if epoch is None:
            raise DriverUnavailableError("no driver has served this storage directory")
        try:
            secret = load_secret(self._storage)
            if epoch != self._proven_epoch and request_storage_proof(self._storage, epoch, secret):
                self._proven_epoch = epoch
            return DriverConnection(epoch.host, epoch.port, secret)
        except OSError as error:
            raise DriverUnavailableError(f"cannot reach the driver at {epoch.host}:{epoch.port}: {error}") from error
