"""The supervisor's side of the fork server. Imports little, so that the fork server can be started first."""

import socket
from contextlib import suppress

from partita.control.spawn import start_module
from partita.model.hash_seed import HASH_SEED_ENVIRONMENT

REQUEST_BYTES = 8
_EXECUTOR_ENVIRONMENT = {
    # An executor owns one core. These also size PyArrow's thread pool and those of libraries that UDFs import.
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    # PyArrow reuses freed buffers for this many milliseconds, instead of faulting their pages in again.
    "MIMALLOC_PURGE_DELAY": "10000",
    "PYTHONUNBUFFERED": "1",
}
_PAGE_REPORTING_ORDER_PATH = "/sys/module/page_reporting/parameters/page_reporting_order"
_MAX_PAGE_ORDER = 10
"""Without a driver for free page reporting, the kernel shows -1 or a higher order."""


def is_free_memory_returned(path: str = _PAGE_REPORTING_ORDER_PATH) -> bool:
    """Whether this is a virtual machine that returns its free pages to the host."""
    with suppress(OSError, ValueError), open(path, "rb") as file:
        return 0 <= int(file.read()) <= _MAX_PAGE_ORDER
    return False


class ExecutorLauncher:
    def __init__(self, spill_directory: str, cache_bytes: int, log_level: str) -> None:
        self._arguments = (spill_directory, str(cache_bytes), log_level)
        self.cache_generation = 0
        self._start_fork_server()

    def launch_executor(self, executor_socket: socket.socket, log_descriptor: int, state_descriptor: int) -> None:
        """Asks for an executor that serves executor_socket."""
        self._send_request([executor_socket.fileno(), log_descriptor, state_descriptor])

    def clear_read_cache(self) -> None:
        self.cache_generation += 1
        self._send_request([])

    def close(self) -> None:
        """Waits until the fork server has killed its executors and removed their spill files."""
        self._socket.close()
        self._process.wait()

    def _send_request(self, descriptors: list[int]) -> None:
        """Restarts the fork server if it has died."""
        request = self.cache_generation.to_bytes(REQUEST_BYTES)
        if self._socket.fileno() >= 0:  # A failed restart can leave it closed.
            with suppress(ConnectionError):
                socket.send_fds(self._socket, [request], descriptors)
                return
        self.close()
        self._start_fork_server()
        socket.send_fds(self._socket, [request], descriptors)

    def _start_fork_server(self) -> None:
        # Huge pages for PyArrow save 4 to 10% of the CPU time, but cost more than that if the host must supply
        # each one again (journal/huge-pages.md).
        page_environment = {"MIMALLOC_ALLOW_THP": "0"} if is_free_memory_returned() else {}
        self._socket, server_socket = socket.socketpair()
        with server_socket:
            self._process = start_module(
                "partita.worker.fork_server",
                self._arguments,
                _EXECUTOR_ENVIRONMENT | page_environment | HASH_SEED_ENVIRONMENT,
                stdin=server_socket.fileno(),
            )
