"""The supervisor's handle on one executor process."""

import asyncio
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import select
import signal
import socket
from collections.abc import AsyncIterator

import msgspec
import psutil

from partita.model.call_record import RECORD_BYTES, STACK_SIGNAL, CallRecord
from partita.worker.launcher import ExecutorLauncher
from partita.worker.pipe import SIZE_PREFIX, ExecutorReport, ExecutorRequest, ExecutorStarted, encode_message

DESCRIPTOR_LIMIT_ERRNOS = (errno.EMFILE, errno.ENFILE)
_OPEN_RETRY_SECONDS = 0.1
_LOG_TAIL_BYTES = 8 << 10
_MAX_STACK_BYTES = 16 << 10
_MFD_CLOEXEC = 1
_REPORT_DECODER: msgspec.msgpack.Decoder[ExecutorReport] = msgspec.msgpack.Decoder(ExecutorReport)


class ExecutorHandle:
    """Accepts a request at once, even if the fork server is still importing and the process does not exist yet."""

    def __init__(self, launcher: ExecutorLauncher) -> None:
        self._socket, executor_socket = socket.socketpair()
        with executor_socket, contextlib.ExitStack() as resources:
            resources.enter_context(self._socket)
            self._log_descriptor = _create_memory_file()
            resources.callback(os.close, self._log_descriptor)
            self._state_descriptor = _create_memory_file()
            resources.callback(os.close, self._state_descriptor)
            os.ftruncate(self._state_descriptor, RECORD_BYTES)
            self.call_record = CallRecord(mmap.mmap(self._state_descriptor, RECORD_BYTES))
            launcher.launch_executor(executor_socket, self._log_descriptor, self._state_descriptor)
            resources.pop_all()
        self.prefetch_started_at = 0.0
        self._log_tail = b""
        self._process: psutil.Process | None = None
        self._writer: asyncio.StreamWriter | None = None
        self._unsent_request = b""
        self._is_killed = False
        self._resident_bytes = 0
        self._cpu_seconds = 0.0

    @property
    def has_started(self) -> bool:
        return self._process is not None

    def send_request(self, request: ExecutorRequest) -> None:
        if self._writer is None:
            self._unsent_request = encode_message(request)
        else:
            self._writer.write(encode_message(request))

    async def receive_reports(self) -> AsyncIterator[ExecutorReport]:
        """Ends when the process has exited."""
        reader, writer = await asyncio.open_unix_connection(sock=self._socket)
        # A process that is killed in the middle of a report leaves a truncated or undecodable message.
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, ValueError, psutil.NoSuchProcess):
            while True:
                (size,) = SIZE_PREFIX.unpack(await reader.readexactly(SIZE_PREFIX.size))
                report = _REPORT_DECODER.decode(await reader.readexactly(size))
                if isinstance(report, ExecutorStarted):
                    if (process := await self._open_process(report.process_id)) is None:
                        return
                    self._process, self._writer = process, writer
                    writer.write(self._unsent_request)
                    self._unsent_request = b""
                yield report

    async def _open_process(self, process_id: int) -> psutil.Process | None:
        """Waits for a free descriptor. Returns None once the handle is killed, or the process has exited."""
        while not self._is_killed:
            try:
                return psutil.Process(process_id)
            except OSError as error:
                if error.errno not in DESCRIPTOR_LIMIT_ERRNOS:
                    raise
            await asyncio.sleep(_OPEN_RETRY_SECONDS)
            if self._socket.fileno() < 0 or _has_peer_closed(self._socket):  # Its process id may be reused.
                break
        return None

    def read_resident_bytes(self) -> int:
        """Returns the previous value while /proc cannot be read, as after EMFILE. So does read_cpu_seconds."""
        with contextlib.suppress(psutil.NoSuchProcess):
            with contextlib.suppress(OSError):
                self._resident_bytes = self._process.memory_info().rss if self._process else 0
            return self._resident_bytes
        return 0

    def read_cpu_seconds(self) -> float:
        with contextlib.suppress(psutil.NoSuchProcess):
            with contextlib.suppress(OSError):
                self._cpu_seconds = sum(self._process.cpu_times()[:2]) if self._process else 0.0
            return self._cpu_seconds
        return 0.0

    def is_stopped(self) -> bool:
        return self._read_status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)

    def is_waiting(self) -> bool:
        """Whether the main thread is blocked, as on storage or on another thread."""
        return self._read_status() in (psutil.STATUS_SLEEPING, psutil.STATUS_DISK_SLEEP)

    def _read_status(self) -> str | None:
        with contextlib.suppress(psutil.NoSuchProcess, OSError):
            return self._process.status() if self._process else None
        return None

    def trim_log(self) -> None:
        """Moves the end of the executor's output into a bounded buffer."""
        size = os.fstat(self._log_descriptor).st_size
        if size > _LOG_TAIL_BYTES:
            self._log_tail = os.pread(self._log_descriptor, _LOG_TAIL_BYTES, size - _LOG_TAIL_BYTES)
            os.ftruncate(self._log_descriptor, 0)

    def take_log(self) -> str:
        """Returns the end of what the executor has printed since the previous call."""
        self.trim_log()
        content = self._log_tail + os.pread(self._log_descriptor, _LOG_TAIL_BYTES, 0)
        self._log_tail = b""
        os.ftruncate(self._log_descriptor, 0)
        return content[-_LOG_TAIL_BYTES:].decode(errors="replace")

    def send_signal(self, signal_number: int) -> None:
        if self._process is not None:
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                try:
                    self._process.send_signal(signal_number)
                except OSError:
                    # psutil reads /proc to rule out a reused process id. The socket closes once the process is reaped.
                    if self._socket.fileno() >= 0 and not _has_peer_closed(self._socket):
                        os.kill(self._process.pid, signal_number)

    def request_stack(self) -> None:
        os.ftruncate(self._state_descriptor, RECORD_BYTES)
        self.send_signal(STACK_SIGNAL)

    def read_stack(self) -> str:
        """Returns the Python stack that the executor last wrote, on request or as it crashed."""
        text = os.pread(self._state_descriptor, _MAX_STACK_BYTES, RECORD_BYTES).decode(errors="replace")
        return text[max(text.rfind("Fatal Python error"), 0) :]

    def kill(self) -> None:
        """Does not wait: a process that is blocked on a hung mount exits only when its call returns."""
        self._is_killed = True
        os.close(self._log_descriptor)
        os.close(self._state_descriptor)
        self.send_signal(signal.SIGKILL)


def _has_peer_closed(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLHUP)
    return bool(poller.poll(0))


def _create_memory_file() -> int:
    """Returns the descriptor of an in-memory file, which stays readable after a crash and with a full disk."""
    # Interpreters that were built against an old glibc, such as conda-forge's, lack os.memfd_create.
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(b"executor", _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    return descriptor
