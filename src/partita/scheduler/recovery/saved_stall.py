"""Stores how long a run has been stalled, so that a takeover does not restart the stall timeout."""

from partita.model.job import JobHistory, JobSpec
from partita.scheduler.commands import SaveStall
from partita.scheduler.recovery.stall import Stall
from partita.storage.job_store import SavedWork

_INTERVAL_COUNT = 10
_MIN_INTERVAL_SECONDS = 5.0


class SavedStall:
    """Each interval of the timeout that has elapsed gets an empty adaptive record.

    Its name has the numbers of decisions and task records, so a resumption or a committed task outdates it. The last
    interval gets no record, which leaves workers that long to connect to a new driver.
    """

    def __init__(self, spec: JobSpec, history: JobHistory, saved_work: SavedWork) -> None:
        self._spec = spec
        self._interval_seconds = max(spec.stall_timeout_seconds / _INTERVAL_COUNT, _MIN_INTERVAL_SECONDS)
        self._decision_count = len(history.decisions)
        self._task_record_count = len(saved_work.task_records)
        counts = (count for count in range(_INTERVAL_COUNT) if self._format_name(count) in saved_work.adaptive_records)
        self._loaded_interval_count = self._saved_interval_count = max(counts, default=0)

    def count_task_record(self) -> None:
        self._task_record_count += 1
        self._loaded_interval_count = self._saved_interval_count = 0

    def compute_total_seconds(self, stall: Stall, run_started_at: float) -> float:
        """Only a stall that begins in the run's first interval continues the stored one."""
        seconds = stall.observed_at - stall.since
        if not self._loaded_interval_count or stall.since > run_started_at + self._interval_seconds:
            return seconds
        # A worker's report of a stalled attempt already includes the time before the takeover.
        new_seconds = min(seconds, stall.observed_at - run_started_at)
        return max(seconds, self._loaded_interval_count * self._interval_seconds + new_seconds)

    def take_due_command(self, total_seconds: float) -> SaveStall | None:
        if total_seconds < (self._saved_interval_count + 1) * self._interval_seconds:
            return None
        self._saved_interval_count = int(total_seconds / self._interval_seconds)
        if (self._saved_interval_count + 1) * self._interval_seconds > self._spec.stall_timeout_seconds:
            return None
        return SaveStall(self._spec.job_id, self._format_name(self._saved_interval_count))

    def _format_name(self, interval_count: int) -> str:
        return f"stall-{self._decision_count}-{self._task_record_count}-{interval_count}"
