"""Judges the health of a node's mount by storage calls that run in threads."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial

from partita.control.process import run_in_thread
from partita.model.errors import CorruptRecordError, StorageUnavailableError
from partita.storage.cluster import write_health_probe
from partita.storage.interface import Storage

_WRITE_TIMEOUT_SECONDS = 20.0
"""MooseFS stalls writes for up to 10 s when one chunkserver fails, which is no fault of this node."""
_WRITE_CHECK_SECONDS = 3.0
_WORKERS_PER_CHECK = 12
_MAX_CHECKS_PER_PROBE = 10


def count_checks_per_probe(worker_count: int) -> int:
    """Returns for how many consecutive checks of watch_writes an attempt must be idle before its worker probes.

    On saturated storage the attempts of all workers are idle, and each probe adds seven changes of metadata.
    """
    return min(math.ceil(worker_count / _WORKERS_PER_CHECK), _MAX_CHECKS_PER_PROBE)


class TimedCall:
    """Repeats one kind of storage call, and knows whether the latest one failed or is overdue."""

    def __init__(self, function: Callable[[], None], description: str, timeout_seconds: float) -> None:
        self._function = function
        self._description = description
        self._timeout_seconds = timeout_seconds
        self._error: str | None = None
        self._started_at: float | None = None

    @property
    def is_only_overdue(self) -> bool:
        """Whether the running call is overdue, and its predecessor did not fail."""
        return self._error is None and self.get_problem() is not None

    def get_problem(self) -> str | None:
        if self._started_at is not None and time.monotonic() - self._started_at > self._timeout_seconds:
            return f"{self._description} has not returned for over {self._timeout_seconds:.0f} s"
        return self._error

    async def run(self) -> None:
        self._started_at = time.monotonic()
        try:
            await run_in_thread(self._function)
            self._error = None
        except (StorageUnavailableError, CorruptRecordError) as error:
            self._error = str(error)
        finally:
            self._started_at = None


class WriteProbe(TimedCall):
    """With its data servers down or full, a file service still answers reads of metadata, but blocks writes."""

    def __init__(self, storage: Storage, directory: str) -> None:
        super().__init__(partial(write_health_probe, storage), f"a write to {directory}", _WRITE_TIMEOUT_SECONDS)

    async def watch_writes(self, is_storage_suspect: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(_WRITE_CHECK_SECONDS)
            if is_storage_suspect() or self.get_problem():
                await self.run()
