"""Runs commits and deletions in subprocesses, where they take no share of the GIL from the dispatch of other jobs.

A subprocess runs each call in a thread, as the driver would, and exits with the driver. A call has a socket of its own.
"""

import asyncio
import gc
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import msgspec

from partita.control.logs import configure_logging
from partita.control.spawn import start_module
from partita.control.thread_starts import retry_dead_threads
from partita.control.threads import start_daemon_call
from partita.driver.effects import run_storage_command
from partita.model.errors import StorageUnavailableError
from partita.model.packed import format_array
from partita.model.version import __version__
from partita.scheduler.commands import StorageCommand
from partita.scheduler.events import StorageCommandFailed, StorageEvent
from partita.storage.posix import PosixStorage

_PAUSE_POLL_SECONDS = 10.0
_CHUNK_SIZE = 256


@dataclass(eq=False)
class _Subprocess:
    process: subprocess.Popen[bytes]
    control_socket: socket.socket
    call_count: int = 0
    was_paused: bool = False


class SubprocessPool:
    """Threads may share it, and each call blocks its thread. A process starts when all others are busy."""

    def __init__(self, storage: PosixStorage, max_process_count: int = 1) -> None:
        self._storage = storage
        self._max_process_count = max_process_count
        self._subprocesses: list[_Subprocess] = []
        self._lock = threading.Lock()
        self._is_closed = False

    def run_command(self, command: StorageCommand) -> StorageEvent:
        """Like run_storage_command. The death of the subprocess is a storage error, so the command is repeated."""
        content = msgspec.msgpack.encode(
            {name: _encode_value(getattr(command, name)) for name in command.__struct_fields__}
        )
        try:
            event: StorageEvent = self.call_function(_run_encoded_command, type(command), content)
        except StorageUnavailableError as error:
            return StorageCommandFailed(command, str(error), "unavailable")
        return msgspec.structs.replace(event, command=command)

    def call_function(self, function: Callable[..., Any], *arguments: object) -> Any:
        """Returns function(storage, *arguments), or raises its exception or StorageUnavailableError."""
        child = None
        try:
            own_socket, peer_socket = socket.socketpair()
            with own_socket, own_socket.makefile("rwb") as stream:
                with peer_socket:
                    child = self._acquire_subprocess()
                    socket.send_fds(child.control_socket, [b"\0"], [peer_socket.fileno()])
                if is_same_version := pickle.load(stream) == __version__:
                    pickle.dump((self._storage.directory, self._storage.identity, function, arguments), stream)
                    stream.flush()
                    result, exception = pickle.load(stream)
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            raise StorageUnavailableError(f"a subprocess of the driver has failed: {error!r}") from error
        finally:
            if child is not None:
                with self._lock:
                    child.call_count -= 1
        if not is_same_version:  # The installation was replaced after the driver started.
            return function(self._storage, *arguments)
        if exception is not None:
            raise exception
        return result

    async def kill_paused_processes(self) -> None:
        """Kills each subprocess that two polls in a row find paused. No standby takes over from a driver that runs."""
        while True:
            await asyncio.sleep(_PAUSE_POLL_SECONDS)
            for child in self._subprocesses:
                if (is_paused := is_process_paused(child.process)) and child.was_paused:
                    child.process.kill()
                child.was_paused = is_paused

    def close(self) -> None:
        """The subprocesses exit, and their calls and all later ones fail."""
        with self._lock:
            self._is_closed = True
            for child in self._subprocesses:
                child.control_socket.close()

    def _acquire_subprocess(self) -> _Subprocess:
        with self._lock:
            if self._is_closed:
                raise StorageUnavailableError("the driver is no longer active")
            self._subprocesses = [child for child in self._subprocesses if child.process.poll() is None]
            if len(self._subprocesses) < self._max_process_count and all(
                child.call_count for child in self._subprocesses
            ):
                control_socket, input_socket = socket.socketpair()
                with input_socket:
                    process = start_module(__name__, [], {}, stdin=input_socket, stdout=subprocess.DEVNULL)
                self._subprocesses.append(_Subprocess(process, control_socket))
            child = min(self._subprocesses, key=lambda child: child.call_count)
            child.call_count += 1
            return child


def is_process_paused(process: subprocess.Popen[bytes]) -> bool:
    with suppress(ChildProcessError):
        return bool(os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT))
    return False


def _encode_value(value: object) -> object:
    """Encodes a long sequence in chunks, because one call for a million files would hold the GIL for a second."""
    if not isinstance(value, list | tuple):
        return value
    if len(value) <= _CHUNK_SIZE:
        return list(map(_encode_value, value))
    content = bytearray(format_array(b"", len(value)))
    for start in range(0, len(value), _CHUNK_SIZE):
        chunk = value[start : start + _CHUNK_SIZE]
        header_size = len(msgspec.msgpack.encode([None] * len(chunk))) - len(chunk)
        content += msgspec.msgpack.encode(chunk)[header_size:]
    return msgspec.Raw(content)


def _run_encoded_command(storage: PosixStorage, command_type: type[StorageCommand], content: bytes) -> StorageEvent:
    event = run_storage_command(storage, msgspec.msgpack.decode(content, type=command_type))
    return msgspec.structs.replace(event, command=StorageCommand(""))


def _serve_call(descriptor: int) -> None:
    with socket.socket(fileno=descriptor) as call_socket, call_socket.makefile("rwb") as stream:
        call_socket.sendall(pickle.dumps(__version__))
        directory, identity, function, arguments = pickle.load(stream)
        try:
            outcome: tuple[object, Exception | None] = function(PosixStorage(directory, identity), *arguments), None
        except Exception as error:
            error.add_note(traceback.format_exc())
            outcome = None, error
        pickle.dump(outcome, stream)


def _serve_calls() -> None:
    """A signal to the process group must not end the calls that a stopping driver waits for."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    retry_dead_threads()
    configure_logging("warning")
    gc.set_threshold(100_000, 10, 1000)
    control_socket = socket.socket(fileno=sys.stdin.fileno())
    while descriptors := socket.recv_fds(control_socket, 1, 1)[1]:
        start_daemon_call(_serve_call, descriptors[0])
    os._exit(0)  # The interpreter would wait for the threads of pools.


if __name__ == "__main__":
    _serve_calls()
