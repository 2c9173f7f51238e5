"""Runs the scheduler's computations, one at a time. Each busy thread takes a share of the GIL from the event loop."""

import asyncio
import concurrent.futures
import itertools
import time
from collections.abc import Callable

from partita.control.threads import start_daemon_call
from partita.scheduler.commands import Compute
from partita.scheduler.events import Computed

_EXCLUSIVE_SECONDS = 0.03
"""The event loop blocks this long for computations. Passing the GIL at each system call wastes a third of the time."""


class ComputationQueue:
    """The oldest job comes first. In the order of arrival, none of 100 new jobs would start before all others."""

    def __init__(self, handle_result: Callable[[Computed], None]) -> None:
        self._handle_result = handle_result
        self._entries: asyncio.PriorityQueue[tuple[float, int, Compute]] = asyncio.PriorityQueue()
        self._numbers = itertools.count()

    def add_computation(self, command: Compute, job_created_at: float) -> None:
        self._entries.put_nowait((job_created_at, next(self._numbers), command))

    async def run(self) -> None:
        """Runs until cancelled, or raises the exception of a computation."""
        blocked_seconds = 0.0
        while True:
            *_, command = await self._entries.get()
            started_at, future = time.monotonic(), start_daemon_call(_run_computation, command)
            concurrent.futures.wait([future], _EXCLUSIVE_SECONDS)
            blocked_seconds += time.monotonic() - started_at
            if blocked_seconds >= _EXCLUSIVE_SECONDS or not future.done():
                blocked_seconds = 0.0
                await asyncio.wrap_future(future)
            self._handle_result(Computed(command, future.result()))
            del command, future  # They may hold all of a job's memory.


def _run_computation(command: Compute) -> object:
    """Its frame tells job_crashes.find_job_id whose computation has raised."""
    return command.function()
