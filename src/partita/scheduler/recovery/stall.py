"""Recognizes that a job cannot make progress."""

from typing import NamedTuple

_MIN_FAILURE_COUNT = 3
_FAILURE_VALIDITY_SECONDS = 60.0


class Stall(NamedTuple):
    since: float
    observed_at: float
    """The latest evidence. Only the time up to it counts towards the stall timeout."""
    reason: str


class StorageFailureTracker:
    """Attempts that failed on storage since the job's last progress."""

    def __init__(self) -> None:
        self._stall: Stall | None = None
        self._failure_count = 0

    def record_failure(self, message: str, now: float) -> None:
        self._failure_count += 1
        self._stall = Stall(self._stall.since if self._stall else now, now, f"workers cannot use storage: {message}")

    def record_progress(self) -> None:
        self._stall = None
        self._failure_count = 0

    def find_stall(self, now: float) -> Stall | None:
        if self._stall is None or self._failure_count < _MIN_FAILURE_COUNT:
            return None
        return self._stall if now - self._stall.observed_at <= _FAILURE_VALIDITY_SECONDS else None
