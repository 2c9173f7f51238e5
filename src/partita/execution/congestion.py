"""Limits the bytes that a process has requested from the file service, by the delay that its reads measure.

As with delay-based congestion control in a network, no coordinator is needed: all processes together keep about the
service's throughput times the target delay in flight, however many they are (journal/storage-congestion.md).
"""

import math
import random
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

REQUEST_BYTES = 4 << 20
"""The usual size of a large read."""
_MIN_READ_BYTES = 256 << 10
"""A smaller read counts as this size, because it occupies a server's thread too."""
_MIN_LIMIT_BYTES = REQUEST_BYTES // 4
_MAX_LIMIT_BYTES = 8 * REQUEST_BYTES


class CongestionWindow:
    """Additive increase and multiplicative decrease of limit_bytes. It reads no clock."""

    def __init__(self, target_delay_seconds: float) -> None:
        self.limit_bytes: float = 2 * REQUEST_BYTES
        self._target_delay_seconds = target_delay_seconds
        self._base_seconds = math.inf
        self._decreased_at = -math.inf

    def record_read(self, size_bytes: int, started_at: float, finished_at: float) -> float:
        """Returns the seconds to pause before the next read, which is how a limit below one request takes effect."""
        seconds = finished_at - started_at
        self._base_seconds = min(self._base_seconds, seconds)
        delay_seconds = seconds - self._base_seconds
        if delay_seconds <= self._target_delay_seconds:
            increase_bytes = size_bytes * min(REQUEST_BYTES / self.limit_bytes, 1)
            self.limit_bytes = min(self.limit_bytes + increase_bytes, _MAX_LIMIT_BYTES)
            return 0
        if started_at >= self._decreased_at:  # Reads that were in flight together report the same queue.
            factor = max(self._target_delay_seconds / delay_seconds, 0.5)
            self.limit_bytes, self._decreased_at = max(self.limit_bytes * factor, _MIN_LIMIT_BYTES), finished_at
        return max(size_bytes / self.limit_bytes - 1, 0) * min(seconds, 2 * self._target_delay_seconds)


class ReadLimiter:
    """Applies a CongestionWindow to the reads of several threads."""

    def __init__(self, target_delay_seconds: float) -> None:
        self._window = CongestionWindow(target_delay_seconds)
        self._condition = threading.Condition()
        self._requested_bytes = 0
        self._paused_until = 0.0

    @contextmanager
    def admit_read(self, size_bytes: int) -> Iterator[None]:
        size_bytes = min(max(size_bytes, _MIN_READ_BYTES), REQUEST_BYTES)
        with self._condition:
            self._condition.wait_for(lambda: self._requested_bytes < self._window.limit_bytes)
            self._requested_bytes += size_bytes
        started_at = max(time.monotonic(), self._paused_until)
        try:
            if (pause_seconds := started_at - time.monotonic()) > 0:
                time.sleep(pause_seconds)
            yield
        finally:
            with self._condition:
                self._requested_bytes -= size_bytes
                now = time.monotonic()
                # The jitter keeps processes that saw the same delay from returning together.
                self._paused_until = now + self._window.record_read(size_bytes, started_at, now) * random.random()
                self._condition.notify_all()
