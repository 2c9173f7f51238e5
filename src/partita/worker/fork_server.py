"""Imports DuckDB and PyArrow once, then forks an executor for each request on the socket at standard input.

A request states the generation of the read cache. One without descriptors forks nothing.
When that socket closes, which includes SIGKILL of the supervisor, it kills the executors and removes their spill files.
"""

import contextlib
import ctypes
import os
import select
import shutil
import signal
import socket
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from partita.control.logs import configure_logging
from partita.control.start_up import freeze_new_objects, run_during_block
from partita.control.thread_starts import retry_dead_threads
from partita.worker.launcher import REQUEST_BYTES
from partita.worker.pipe import ExecutorExited, encode_message
from partita.worker.spill import create_spill_root, get_cache_directory, replace_read_cache, trim_read_cache
from partita.worker.stop_signal import handle_stop_signal

_CACHE_TRIM_SECONDS = 1.0
_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_libc = ctypes.CDLL(None)

_ExecutorMain = Callable[[socket.socket, Path, int], None]


class _ForkServer:
    def __init__(self, requests: socket.socket, spill_root: Path, serve_attempts: _ExecutorMain) -> None:
        self._serve_attempts = serve_attempts
        self._requests = requests
        self._spill_root = spill_root
        self._sockets: dict[int, socket.socket] = {}
        """Each executor's end of its socket, by process id."""

    def serve_requests(self, cache_bytes: int) -> None:
        signal_reader, signal_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(signal_writer)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        trimmed_at, cache_generation = time.monotonic(), -1
        try:
            while True:
                if time.monotonic() - trimmed_at >= _CACHE_TRIM_SECONDS:
                    trim_read_cache(get_cache_directory(self._spill_root, cache_generation), cache_bytes)
                    trimmed_at = time.monotonic()
                readable, _, _ = select.select([signal_reader, self._requests.fileno()], [], [], _CACHE_TRIM_SECONDS)
                if not readable:
                    continue
                if signal_reader in readable:
                    os.read(signal_reader, 4096)
                    self._reap_executors()
                    continue
                data, descriptors, _, _ = socket.recv_fds(self._requests, REQUEST_BYTES, 3)
                if not data:
                    return
                if (generation := int.from_bytes(data)) != cache_generation:
                    cache_generation = generation
                    replace_read_cache(self._spill_root, generation)
                if descriptors:
                    self._fork_executor(socket.socket(fileno=descriptors[0]), *descriptors[1:])
        finally:
            # Does not wait: a process that is blocked on a hung mount exits only when its call returns.
            for process_id in self._sockets:
                os.kill(process_id, signal.SIGKILL)

    def _fork_executor(self, connection: socket.socket, log_descriptor: int, state_descriptor: int) -> None:
        parent_id = os.getpid()
        process_id = os.fork()
        if process_id == 0:
            self._run_executor(connection, log_descriptor, state_descriptor, parent_id)
        os.close(log_descriptor)
        os.close(state_descriptor)
        self._sockets[process_id] = connection

    def _run_executor(
        self, connection: socket.socket, log_descriptor: int, state_descriptor: int, parent_id: int
    ) -> NoReturn:
        try:
            _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            if os.getppid() != parent_id:
                os._exit(1)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            handle_stop_signal()
            for other_connection in self._sockets.values():
                other_connection.close()
            os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
            os.dup2(log_descriptor, 1)
            os.dup2(log_descriptor, 2)
            self._serve_attempts(connection, self._spill_root / str(os.getpid()), state_descriptor)
            os._exit(0)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _reap_executors(self) -> None:
        while self._sockets:
            process_id, status = os.waitpid(-1, os.WNOHANG)
            if process_id == 0:
                return
            with self._sockets.pop(process_id) as connection, contextlib.suppress(OSError):
                report = ExecutorExited(os.waitstatus_to_exitcode(status))
                connection.send(encode_message(report), socket.MSG_DONTWAIT)
            shutil.rmtree(self._spill_root / str(process_id), ignore_errors=True)


@freeze_new_objects()
def _load_executor() -> _ExecutorMain:
    """Imports what an executor needs, and opens the database that each one inherits."""
    from partita.execution.session import warm_up

    with run_during_block(warm_up):
        import partita.formats.csv.format
        import partita.formats.json.format
        import partita.formats.parquet.checker
        import partita.formats.parquet.format  # noqa: F401
        from partita.worker.executor import serve_attempts
    return serve_attempts


def main() -> None:
    # A terminal or a service manager signals the whole process group, but the supervisor decides when attempts end.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    spill_directory, cache_bytes, log_level = sys.argv[1:]
    retry_dead_threads()
    configure_logging(log_level)
    # DuckDB's Arrow buffers come from malloc, which would return each one to the kernel.
    _libc.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
    _libc.mallopt(_M_TRIM_THRESHOLD, 64 << 20)
    serve_attempts = _load_executor()
    requests = socket.socket(fileno=0)
    with create_spill_root(Path(spill_directory)) as spill_root:
        _ForkServer(requests, spill_root, serve_attempts).serve_requests(int(cache_bytes))
    os._exit(0)  # The supervisor waits for this process, and unloading the libraries is slow.


if __name__ == "__main__":
    main()
