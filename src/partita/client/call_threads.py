"""Daemon threads that are reused, for a program's calls of the API.

DuckDB's and PyArrow's allocators give each new thread another arena or heap, and keep the memory that it has freed.
"""

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextvars import Context
from queue import SimpleQueue
from typing import Any

from partita.control.threads import Result, start_daemon_call

_idle_threads: list["CallThread"] = []
os.register_at_fork(after_in_child=_idle_threads.clear)


class CallThread:
    """One caller uses it from take_thread until release or stop, so a blocked call delays no other."""

    def __init__(self) -> None:
        self._calls: SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None] = SimpleQueue()
        self.thread: threading.Thread | None = None
        """None until the thread runs."""

    @staticmethod
    def take_thread() -> "CallThread":
        try:
            return _idle_threads.pop()
        except IndexError:
            return CallThread()

    def start_call(self, function: Callable[[], Result]) -> Future[Result]:
        """function runs in an empty context, as in a new thread."""
        future: Future[Result] = Future()
        future.set_running_or_notify_cancel()
        if self.thread is None and (service := start_daemon_call(self._serve_calls)).done():
            service.result()  # No thread has started.
        self._calls.put((function, future))
        return future

    def release(self) -> None:
        """Its call must have returned."""
        _idle_threads.append(self)

    def stop(self) -> None:
        """The thread exits once its call has returned."""
        self._calls.put(None)

    def _serve_calls(self) -> None:
        self.thread = threading.current_thread()
        for call in iter(self._calls.get, None):
            _run_call(*call)
            del call  # An idle thread must not keep the arguments and the result alive.


def _run_call(function: Callable[[], Result], future: Future[Result]) -> None:
    try:
        future.set_result(Context().run(function))
    except BaseException as error:
        future.set_exception(error)
