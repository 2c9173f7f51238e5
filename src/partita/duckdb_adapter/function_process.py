"""Calls a Python function in a child process, for the constants that DuckDB evaluates while it binds a query.

In the submitting program, the stored code would share the caches of installed packages with earlier jobs.
"""

import subprocess
import sys
import threading
import weakref
from collections.abc import Callable, Mapping
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe
from typing import Any

from partita.model.errors import PlanningError


class FunctionProcess:
    """Starts on the first call, and ends when this object is released."""

    def __init__(self, load_callables: Callable[[], Mapping[str, Callable[..., Any]]]) -> None:
        """load_callables is pickled, and runs in the child. It returns the callables by name."""
        self._load_callables = load_callables
        self._connection: Connection | None = None
        self._lock = threading.Lock()

    def call_function(self, name: str, *arguments: Any) -> Any:
        with self._lock:
            # An interrupted call may leave its reply unread, so only a complete one keeps the connection.
            connection, self._connection = self._connection or self._start_process(), None
            try:
                connection.send((name, arguments))
                result, error_message = connection.recv()
            except (EOFError, OSError) as error:
                raise PlanningError(f"the process that called function {name} exited unexpectedly") from error
            self._connection = connection
        if error_message is not None:
            raise PlanningError(error_message)
        return result

    def _start_process(self) -> Connection:
        connection, child_connection = Pipe()
        with child_connection:
            descriptor = child_connection.fileno()
            command = [sys.executable, "-P", "-m", __name__, str(descriptor)]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[descriptor])
        weakref.finalize(connection, _stop_process, process)
        connection.send(sys.path)
        connection.send(self._load_callables)
        return connection


def _stop_process(process: "subprocess.Popen[bytes]") -> None:
    process.kill()
    process.wait()


def _serve_calls(connection: Connection) -> None:
    import cloudpickle

    sys.path[:] = connection.recv()
    load_callables, callables = connection.recv(), None
    while True:
        name, arguments = connection.recv()
        try:
            callables = callables or load_callables()
            reply = cloudpickle.dumps((callables[name](*arguments), None))
        except Exception as error:
            reply = cloudpickle.dumps((None, str(error)))
        connection.send_bytes(reply)


if __name__ == "__main__":
    with suppress(EOFError, ConnectionError, KeyboardInterrupt):
        _serve_calls(Connection(int(sys.argv[1])))
