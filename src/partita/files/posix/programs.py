"""Runs the file system's programs, and tells them from the other children of this process, such as a function's."""

import os
import resource
import subprocess
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path


class _ChildMonitor:
    """The kernel only sums the usage of all exited children, so a change while no program ran shows another child."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._program_count = 0
        self._known_usage: tuple[float, ...] = ()
        self._has_other_child = False

    @contextmanager
    def ignore_children(self) -> Iterator[None]:
        with self._lock:
            self._has_other_child = self.has_started_other_child()
            self._program_count += 1
        try:
            yield
        finally:
            with self._lock:
                self._known_usage = tuple(resource.getrusage(resource.RUSAGE_CHILDREN))
                self._program_count -= 1

    def has_started_other_child(self) -> bool:
        """Takes no lock, so that a signal handler can call it."""
        if self._has_other_child or self._program_count:
            return self._has_other_child
        with suppress(ChildProcessError):
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            return True
        usage = tuple(resource.getrusage(resource.RUSAGE_CHILDREN))
        return any(usage) and usage != self._known_usage


_monitor = _ChildMonitor()
has_started_other_child = _monitor.has_started_other_child


def run_program(command: Sequence[str | Path], timeout_seconds: float) -> bytes:
    """Returns the standard output. Raises OSError or SubprocessError."""
    with _monitor.ignore_children():
        return subprocess.run(command, capture_output=True, check=True, timeout=timeout_seconds).stdout
