"""The main loop of an executor process, which runs one attempt at a time."""

import faulthandler
import mmap
import os
import signal
import socket
import sys
import threading
import time
from pathlib import Path

from msgspec.structs import replace

from partita.execution.io_buffers import select_page_size
from partita.execution.read_errors import list_blocked_reads
from partita.model.assignment import AttemptFailure
from partita.model.call_record import RECORD_BYTES, STACK_SIGNAL, TIMEOUT_SIGNAL
from partita.storage.posix import PosixStorage
from partita.udf.calls import call_state, interrupt_expired_call
from partita.udf.sources import set_copy_directory
from partita.worker.attempt import AttemptRunner
from partita.worker.pipe import (
    ExecutorReport,
    ExecutorStarted,
    FailureRaised,
    InputConsumed,
    ProgressMade,
    RunAttempt,
    StartPrefetch,
    encode_message,
    receive_request,
)
from partita.worker.prefetch import InputPrefetcher

_PROGRESS_SECONDS = 0.5


class _PandasFilter:
    """An import hook. A None in sys.modules would not do, because Cython's import returns it."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("pandas is hidden from a job without functions", name=name)


class _Executor:
    def __init__(self, connection: socket.socket, spill_directory: Path) -> None:
        self._connection = connection
        self._runner = AttemptRunner(spill_directory, lambda: self._send_report(InputConsumed()))
        self._prefetcher = InputPrefetcher(spill_directory)
        self._send_lock = threading.Lock()
        self._storage_descriptor = os.open("/", os.O_PATH)
        """Its number is constant, because a loaded function keeps the paths of its files."""

    def serve_requests(self) -> None:
        self._send_report(ExecutorStarted(os.getpid(), frozenset(name for name in sys.modules if "." not in name)))
        threading.Thread(target=self._report_progress, daemon=True).start()
        while (request := receive_request(self._connection)) is not None:
            if isinstance(request, StartPrefetch):
                self._prefetcher.start_reads(request)
            else:
                os.environ.update(request.variables)
                select_page_size(request.memory_limit_bytes)
                if request.hides_pandas:
                    sys.meta_path.insert(0, _PandasFilter())
                if request.assignment.cache_mode != "bypass":
                    self._prefetcher.stop_reads()  # The tasks for which it was started have begun.
                with self._prefetcher.pause_reads():
                    self._send_report(self._run_attempt(request))

    def _run_attempt(self, request: RunAttempt) -> ExecutorReport:
        """Tasks and functions open files by path, so in a local run that path leads through a checked descriptor."""
        if request.storage_identity is None:
            return self._runner.run_attempt(request)
        try:
            with PosixStorage(request.storage_directory, request.storage_identity).open_identified_root() as descriptor:
                os.dup2(descriptor, self._storage_descriptor, inheritable=False)
        except OSError as error:
            return FailureRaised(AttemptFailure("storage", f"storage error: {error}"))
        descriptor_path = f"{os.path.realpath('/proc/self')}/fd/{self._storage_descriptor}"
        report = self._runner.run_attempt(replace(request, storage_directory=descriptor_path))
        if isinstance(report, FailureRaised):
            message = report.failure.message.replace(f"{descriptor_path}/", f"{request.storage_directory}/")
            return FailureRaised(replace(report.failure, message=message))
        return report

    def _report_progress(self) -> None:
        while True:
            time.sleep(_PROGRESS_SECONDS)
            # The lock keeps an attempt's progress from being sent after its result.
            with self._send_lock:
                if (fraction := self._runner.get_progress()) is not None:
                    self._connection.sendall(encode_message(ProgressMade(fraction, list_blocked_reads())))

    def _send_report(self, report: ExecutorReport) -> None:
        with self._send_lock:
            self._connection.sendall(encode_message(report))


def serve_attempts(connection: socket.socket, spill_directory: Path, state_descriptor: int) -> None:
    """Returns when the supervisor closes the connection."""
    call_state.record.attach_buffer(mmap.mmap(state_descriptor, RECORD_BYTES))
    faulthandler.enable(state_descriptor, all_threads=False)
    faulthandler.register(STACK_SIGNAL, state_descriptor, all_threads=False)
    signal.signal(TIMEOUT_SIGNAL, interrupt_expired_call)
    set_copy_directory(spill_directory)
    _Executor(connection, spill_directory).serve_requests()
