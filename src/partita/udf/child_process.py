"""Runs functions in a new interpreter that by default has the hash seed of an executor."""

import os
import subprocess
import sys
import traceback
import weakref
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe
from typing import Any, Self, TypeVar

from partita.model.errors import PartitaError
from partita.model.hash_seed import HASH_SEED_ENVIRONMENT

_Result = TypeVar("_Result")


class ChildProcess:
    """Starts on the first call, and ends when this object is stopped or released."""

    def __init__(self, *, is_silent: bool = False, hash_seed: int | None = None) -> None:
        self._variables = HASH_SEED_ENVIRONMENT if hash_seed is None else {"PYTHONHASHSEED": str(hash_seed)}
        self._output = subprocess.DEVNULL if is_silent else None
        self._connection: Connection | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    @property
    def is_running(self) -> bool:
        return self._connection is not None

    def stop(self) -> None:
        self._connection = None

    def call(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        """function must be importable. Raises ChildProcessError if it raises, and EOFError if the process exits."""
        # An interrupted call may leave its reply unread, so only a complete one keeps the connection.
        connection, self._connection = self._connection or self._start_process(), None
        try:
            connection.send((function, arguments))
            result, error_message = connection.recv()
        except ConnectionError as error:
            raise EOFError from error
        self._connection = connection
        if error_message is not None:
            raise ChildProcessError(error_message)
        return result  # type: ignore[no-any-return]

    def _start_process(self) -> Connection:
        connection, child_connection = Pipe()
        with child_connection:
            descriptor = child_connection.fileno()
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, str(descriptor)],
                stdin=subprocess.DEVNULL,
                stdout=self._output,
                stderr=self._output,
                pass_fds=[descriptor],
                env=os.environ | self._variables,
            )
        weakref.finalize(connection, _stop_process, process)
        connection.send(list(map(os.path.abspath, sys.path)))
        return connection


def _stop_process(process: "subprocess.Popen[bytes]") -> None:
    process.kill()
    process.wait()


def _format_error(error: BaseException) -> str:
    if isinstance(error, PartitaError):
        return str(error)
    frames = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.name == "<module>"]
    location = f" ({frames[-1].filename}, line {frames[-1].lineno})" if frames else ""
    return f"{type(error).__name__}: {error}{location}"


def _serve_calls(connection: Connection) -> None:
    import cloudpickle

    search_path = connection.recv()
    while True:
        function, arguments = connection.recv()
        if search_path:  # Set after the first import of function, whose own imports no local module may shadow.
            sys.path[:], search_path = search_path, None
        try:
            reply = cloudpickle.dumps((function(*arguments), None))
        except (Exception, SystemExit) as error:
            reply = cloudpickle.dumps((None, _format_error(error)))
        connection.send_bytes(reply)


if __name__ == "__main__":
    with suppress(EOFError, ConnectionError, KeyboardInterrupt):
        _serve_calls(Connection(int(sys.argv.pop())))
