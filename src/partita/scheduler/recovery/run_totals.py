"""Saves the figures of a run that no task record holds, so that the next driver continues them."""

from collections.abc import Mapping

import msgspec

from partita.model.job import JobHistory
from partita.model.record import Record
from partita.scheduler.commands import SaveStall, SaveTotals
from partita.scheduler.recovery.stall import Stall
from partita.scheduler.recovery.storage_requests import StorageRequests

_SAVE_INTERVAL_SECONDS = 5.0
_MIN_STALL_SECONDS = 10.0
"""A new driver observes a stall for at least this long, however long its predecessors have."""
_MAX_STALL_GAP_SECONDS = 15.0
"""A new driver that sees no stall for longer concludes that it has ended. A blocked read takes 10 s to show."""
_TIMEOUT_STEP_COUNT = 10
_MIN_STALL_STEP_SECONDS = 1.0


class RunTotals(Record, frozen=True):
    """Of all drivers since the submission or the latest resumption."""

    uncommitted_attempt_count: int = 0
    """Attempts that failed or were superseded."""
    failed_attempt_count: int = 0
    speculative_attempt_count: int = 0
    lost_attempt_count: int = 0


class TotalsRecorder:
    """Each change is a new adaptive record, and the one with the highest number counts.

    A marker, which can be created on full storage too, states for how long drivers have observed the current stall.
    """

    def __init__(
        self, job_id: str, history: JobHistory, adaptive_records: Mapping[str, bytes], requests: StorageRequests
    ) -> None:
        self._job_id = job_id
        self._requests = requests
        self._prefix = f"totals{len(history.decisions)}-"
        numbers = (int(name.removeprefix(self._prefix)) for name in adaptive_records if name.startswith(self._prefix))
        self._number = max(numbers, default=0)
        self.loaded = msgspec.json.decode(adaptive_records.get(f"{self._prefix}{self._number}", b"{}"), type=RunTotals)
        self._saved, self._saved_at = self.loaded, 0.0
        self._stall_prefix = f"stall{len(history.decisions)}-"
        markers = (name.split("-")[1:] for name in adaptive_records if name.startswith(self._stall_prefix))
        self._stall_number, milliseconds = max((tuple(map(int, fields)) for fields in markers), default=(0, 0))
        self._earlier_seconds = self._stalled_seconds = self._saved_seconds = milliseconds / 1000
        self._stall_seen_at: float | None = None

    def end_stall(self) -> None:
        self._earlier_seconds = self._stalled_seconds = 0.0

    def continue_stall(self, stall: Stall | None, timeout_seconds: float, now: float) -> Stall | None:
        """Returns this driver's stall, extended by the time for which earlier drivers observed it."""
        if stall is not None or self._stall_seen_at is None:
            self._stall_seen_at = now
        if now - self._stall_seen_at > _MAX_STALL_GAP_SECONDS:
            self.end_stall()
        seconds = max(stall.observed_at - stall.since, 0.0) if stall else 0.0  # Progress can follow observed_at.
        self._stalled_seconds = self._earlier_seconds + seconds - seconds % (timeout_seconds / _TIMEOUT_STEP_COUNT)
        max_seconds = max(timeout_seconds - _MIN_STALL_SECONDS, 0.0)
        return stall and stall._replace(since=stall.since - min(self._earlier_seconds, max_seconds))

    def save_totals(self, totals: RunTotals, now: float) -> None:
        """The end of a stall is saved at once, because its marker could make a successor fail a healthy job."""
        has_grown = self._stalled_seconds >= self._saved_seconds + _MIN_STALL_STEP_SECONDS
        if self._stalled_seconds < self._saved_seconds or (has_grown and not self._requests.is_pending(SaveStall)):
            self._saved_seconds, self._stall_number = self._stalled_seconds, self._stall_number + 1
            name = f"{self._stall_prefix}{self._stall_number}-{round(1000 * self._stalled_seconds)}"
            self._requests.issue(SaveStall(self._job_id, name), now)
        is_due = now - self._saved_at >= _SAVE_INTERVAL_SECONDS and totals != self._saved
        if is_due and not self._requests.is_pending(SaveTotals):
            self._saved, self._saved_at, self._number = totals, now, self._number + 1
            command = SaveTotals(self._job_id, f"{self._prefix}{self._number}", msgspec.json.encode(totals))
            self._requests.issue(command, now)
