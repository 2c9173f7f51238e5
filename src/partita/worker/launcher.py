"""Starts executors through multiprocessing's fork server. Imports little, so that the server can be started first."""

import fcntl
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import threading
from contextlib import suppress
from multiprocessing import forkserver
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from pathlib import Path

from partita.control.spawn import start_module

_EXECUTOR_ENVIRONMENT = {
    # An executor owns one core. These also size PyArrow's thread pool and those of libraries that UDFs import.
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    # PyArrow reuses freed buffers for this many milliseconds, instead of faulting their pages in again.
    "MIMALLOC_PURGE_DELAY": "10000",
    # A virtual machine must fetch a fresh huge page from its host, which is slow (journal/main-job-speed.md).
    "MIMALLOC_ALLOW_THP": "0",
    "PYTHONSAFEPATH": "1",
    "PYTHONUNBUFFERED": "1",
}


class ExecutorLauncher:
    def __init__(self, spill_directory: str, cache_bytes: int, log_level: str) -> None:
        os.environ.update(_EXECUTOR_ENVIRONMENT)
        forkserver.set_forkserver_preload(["partita.worker.preload", __name__])
        forkserver.ensure_running()
        self.cache_generation = 0
        self._log_level = log_level
        self._spill_root = Path(spill_directory, f"partita-spill-{os.urandom(8).hex()}")
        self._spill_root.mkdir(0o700)
        self._spill_process = start_module(
            "partita.worker.spill", [str(self._spill_root), str(cache_bytes)], {}, stdin=subprocess.PIPE, bufsize=0
        )
        self._executors: set[BaseProcess] = set()
        self._lock = threading.Lock()
        """Process.start also reads the exit codes of other processes, and each can be read only once."""

    def launch_executor(self, executor_socket: socket.socket, log_descriptor: int, state_descriptor: int) -> None:
        """Returns at once, although Process.start waits for the imports of the fork server."""
        arguments = executor_socket.dup(), Connection(os.dup(log_descriptor)), Connection(os.dup(state_descriptor))
        threading.Thread(target=self._supervise_executor, args=arguments, daemon=True).start()

    def clear_read_cache(self) -> None:
        self.cache_generation += 1
        assert self._spill_process.stdin is not None
        self._spill_process.stdin.write(b"\n")

    def close(self) -> None:
        for process in list(self._executors):
            process.kill()
        self._spill_process.communicate()

    def _supervise_executor(self, connection: socket.socket, log: Connection, state: Connection) -> None:
        from partita.worker.pipe import ExecutorExited, encode_message

        arguments = connection, log, state, self._spill_root, self._log_level
        process = multiprocessing.get_context("forkserver").Process(target=_run_executor, args=arguments)
        with connection, log, state, suppress(OSError, EOFError):
            with self._lock:
                process.start()
            self._executors.add(process)
            wait([process.sentinel])
            with self._lock:
                exit_code, process_id = process.exitcode or 0, process.pid
                self._executors.remove(process)
                process.close()
            shutil.rmtree(self._spill_root / str(process_id), ignore_errors=True)
            connection.send(encode_message(ExecutorExited(exit_code)), socket.MSG_DONTWAIT)


def _run_executor(connection: socket.socket, log: Connection, state: Connection, spill_root: Path, level: str) -> None:
    from partita.control.logs import configure_logging
    from partita.worker.executor import serve_attempts

    # The fork server lives as long as its children, so the kernel must kill this one when the supervisor's pipe closes.
    parent = multiprocessing.parent_process()
    assert parent is not None
    fcntl.fcntl(parent.sentinel, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(parent.sentinel, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(parent.sentinel, fcntl.F_SETFL, os.O_ASYNC)
    os.dup2(log.fileno(), 1)
    os.dup2(log.fileno(), 2)
    configure_logging(level)
    serve_attempts(connection, spill_root / str(os.getpid()), state.fileno())
