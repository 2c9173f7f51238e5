"""Orders the jobs of one priority by shortest remaining time (journal/shared-reads.md)."""

from collections.abc import Sequence

from partita.scheduler.dispatch.sharing import ReadSharing
from partita.scheduler.reporting.remaining_time import estimate_remaining_work
from partita.scheduler.run import JobRun

_KEPT_SHARE = 0.25
"""Of its equal share. A job that is not first still advances, and its estimate stays current."""
_MAX_KEPT_SHARE_COUNT = 1.5
"""Equal shares, for all jobs that are not first. If 30 jobs kept a quarter each, most would still end late."""
_MAX_WAIT_SECONDS = 3600.0
"""For a job's next slot, even if it has used many that no other job needed."""
_MAX_BORROWER_RANK = 3
"""If many small jobs all borrowed slots, they would all end late."""
_MIN_TASK_SECONDS = 1.0
_MAX_FIRST_WAIT_SECONDS = 60.0
"""The same for a job that has used its whole share until it got an estimate."""
_MAX_SMALL_CLUSTER_SLOT_COUNT = 256
_MIN_ORDERED_SECONDS = 120.0
"""Of all jobs' remaining work on a larger cluster. There dispatch_rate.py plans a stage for only its job's share of the
slots, so the job that came last would run on a mostly idle cluster (journal/idle-slots.md)."""


class JobShares:
    """The job with the least remaining work comes first, together with those that share its reads.

    The weights of one priority keep their sum. A job without an estimate, such as a new one, keeps its own.
    """

    def __init__(self, sharing: ReadSharing) -> None:
        self._sharing = sharing
        self._weights: dict[JobRun, float] = {}
        self._excess_seconds: dict[JobRun, float] = {}
        """The slot-seconds by which a job has exceeded a share of less than one slot."""
        self._penalties: dict[JobRun, float] = {}
        """In slots. Without it, each job that has no slot would come first, however small its weight."""
        self._updated_at = self._slots_per_weight = 0.0

    def get_weight(self, run: JobRun) -> float:
        return self._weights.get(run, run.weight)

    def is_far_behind(self, run: JobRun) -> bool:
        """Whether run has used its share, and several jobs of its priority have less remaining work."""
        return self._penalties.get(run, 0) > _MAX_BORROWER_RANK

    def compute_usage(self, run: JobRun, slot_count: int) -> float:
        """Return slot_count relative to the weight of run. A free slot goes to the job with the lowest value."""
        return (slot_count + self._penalties.get(run, 0)) / self.get_weight(run)

    def update_weights(self, runs: Sequence[JobRun], now: float) -> None:
        estimates_by_weight: dict[float, dict[JobRun, float]] = {}
        for run in runs if len(runs) > 1 else ():
            if (work := estimate_remaining_work(run, now)) is not None:
                estimates_by_weight.setdefault(run.weight, {})[run] = sum(work.slot_seconds.values())
        slot_count = sum(run.busy_slot_count for run in runs)
        slot_seconds = sum(sum(estimates.values()) for estimates in estimates_by_weight.values())
        if slot_count > _MAX_SMALL_CLUSTER_SLOT_COUNT and slot_seconds < _MIN_ORDERED_SECONDS * slot_count:
            estimates_by_weight.clear()
        self._update_excess(runs, now)
        ranked_runs, self._weights, self._penalties = self._weights.keys(), {}, {}
        for weight, estimates in estimates_by_weight.items():
            ordered_runs = sorted(estimates, key=estimates.__getitem__)
            first_runs = estimates.keys() & {ordered_runs[0], *self._sharing.list_peer_runs(ordered_runs[0])}
            kept_share = min(_KEPT_SHARE, _MAX_KEPT_SHARE_COUNT / len(estimates))
            first_share = kept_share + (1 - kept_share) * len(estimates) / len(first_runs)
            for index, run in enumerate(ordered_runs):
                self._weights[run] = weight * (first_share if run in first_runs else kept_share)
                if run not in first_runs and run not in ranked_runs:
                    share = self._slots_per_weight * self._weights[run]
                    if share < 1:  # Otherwise each would get one more task at once.
                        used_seconds = max(run.used_slot_seconds, _MIN_TASK_SECONDS)
                        self._excess_seconds[run] = min(used_seconds, share * _MAX_FIRST_WAIT_SECONDS)
                if run not in first_runs and run in self._excess_seconds:
                    self._penalties[run] = 1 + index

    def _update_excess(self, runs: Sequence[JobRun], now: float) -> None:
        seconds, self._updated_at = now - self._updated_at, now
        self._slots_per_weight = sum(run.busy_slot_count for run in runs) / (sum(run.weight for run in runs) or 1)
        excess_seconds = {}
        for run in runs:
            share = self._slots_per_weight * self.get_weight(run)
            excess = self._excess_seconds.get(run, 0) + (min(run.busy_slot_count, 1) - share) * seconds
            if share < 1 and excess > 0:
                excess_seconds[run] = min(excess, share * _MAX_WAIT_SECONDS)
        self._excess_seconds = excess_seconds
