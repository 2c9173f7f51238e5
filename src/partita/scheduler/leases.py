"""Divides a large cluster among several schedulers: each job has one, and each worker is leased to one at a time.

These decisions affect only speed. The commit protocol tolerates any number of schedulers for a job.
"""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from partita.model.plan import Plan
from partita.model.record import Record
from partita.scheduler.config import SchedulerConfig

_MAX_BUSY_JOB_COUNT = 16
"""A scheduler with this many jobs gets no urgent one while another has fewer."""
_DEMAND_SECONDS = 1.0
"""A scheduler keeps its peak demand for this long, which covers the gaps between a job's stages."""
_MIN_LEASE_SECONDS = 3.0
_QUOTA_TOLERANCE = 1 / 16
"""Of a scheduler's quota. A smaller deficit moves only workers that are mostly idle."""


class LeasedWorker(NamedTuple):
    worker_id: str
    slot_count: int
    free_slot_count: int
    environment_digest: int
    """Of its packages, or 0 if it has resources."""


class SchedulerLoad(Record, frozen=True):
    weight: float = 0.0
    """The sum over its running jobs."""
    demanded_slot_count: int = 0
    job_sizes: dict[str, float] = {}
    """See SchedulerContext."""
    workers: list[LeasedWorker] = []
    """The active ones that have announced their environment."""
    draining_ids: frozenset[str] = frozenset()


class SyncRequest(Record, frozen=True, tag=True):
    """What the driver tells each scheduler several times a second. The first two describe the whole cluster."""

    slot_count: int = 0
    job_sizes: dict[str, float] = {}
    moves: dict[str, int] = {}
    """The next scheduler of some of its workers, by worker id."""
    changed_job_ids: tuple[str, ...] = ()
    omits_job_statuses: bool = False
    """From the reply, because the driver has recent ones."""


class JobProfile(NamedTuple):
    priority: int
    input_description: str
    """Of the largest source."""
    is_quick: bool
    has_functions: bool


def build_job_profile(plan: Plan, priority: int, config: SchedulerConfig) -> JobProfile:
    source = max(plan.sources, key=lambda source: source.estimated_bytes, default=None)
    is_small = source is None or source.estimated_bytes < config.min_own_scheduler_bytes
    has_limit = any(stage.row_limit is not None for stage in plan.stages)
    return JobProfile(priority, source.description if source else "", is_small or has_limit, bool(plan.functions))


def choose_scheduler(
    job: JobProfile, placed_jobs: Sequence[tuple[int, JobProfile]], slot_counts: Sequence[int], config: SchedulerConfig
) -> int:
    """placed_jobs are the unfinished ones, with their schedulers. slot_counts has each scheduler's leased slots."""
    if job.has_functions:  # Only scheduler 0 holds the workers with resources or unusual packages.
        return 0
    for index, other in placed_jobs:
        if other.input_description == job.input_description and not (job.is_quick or other.is_quick):
            return index  # They share their reads and retained runs.
    job_counts = Counter(index for index, _ in placed_jobs)
    if job.is_quick or (placed_jobs and job.priority > statistics.median(item.priority for _, item in placed_jobs)):
        index = max(range(len(slot_counts)), key=lambda index: slot_counts[index] / (job_counts[index] + 1))
        if job_counts[index] < _MAX_BUSY_JOB_COUNT:
            return index  # It may borrow or preempt slots there.
    if len(placed_jobs) < config.max_single_scheduler_job_count:
        return 0
    return min(range(len(slot_counts)), key=job_counts.__getitem__)


def list_common_workers(loads: Mapping[int, SchedulerLoad]) -> dict[int, list[LeasedWorker]]:
    """Returns those that have the most common packages and no resources, by scheduler."""
    counts = Counter(worker.environment_digest for load in loads.values() for worker in load.workers)
    digest = max(filter(None, counts), key=counts.__getitem__, default=-1)
    return {
        index: [worker for worker in load.workers if worker.environment_digest == digest]
        for index, load in loads.items()
    }


class LeaseBalancer:
    """Gives each scheduler the slots that its jobs' priorities entitle it to, as far as it has tasks for them."""

    def __init__(self) -> None:
        self._demands: list[tuple[float, dict[int, int]]] = []
        self._served_at: dict[int, float] = {}
        """When each scheduler last had a worker."""
        self._moves: dict[str, tuple[float, int, LeasedWorker]] = {}
        """The recent ones by worker id, each with its time and target."""

    def plan_moves(self, loads: Mapping[int, SchedulerLoad], now: float) -> dict[int, dict[str, int]]:
        """Returns the target of each worker that should move, by its scheduler. Omit a scheduler that is down."""
        self._moves = {key: move for key, move in self._moves.items() if now - move[0] < _MIN_LEASE_SECONDS}
        common_workers = list_common_workers(loads)
        moves: dict[int, dict[str, int]] = {index: {} for index in loads}
        slot_counts = Counter[int]()
        for index, workers in common_workers.items():
            slot_counts[index] = sum(worker.slot_count for worker in workers if worker.worker_id not in self._moves)
        for _, target, worker in self._moves.values():
            slot_counts[target] += worker.slot_count
        quotas = self._compute_quotas(loads, slot_counts.total(), now)

        def move_worker(source: int, worker: LeasedWorker, target: int) -> None:
            moves[source][worker.worker_id], self._moves[worker.worker_id] = target, (now, target, worker)
            slot_counts[source] -= worker.slot_count
            slot_counts[target] += worker.slot_count

        common_ids = {worker.worker_id for workers in common_workers.values() for worker in workers}
        # The most idle come last. Their slots are available soonest.
        candidates = {
            index: sorted(
                (worker for worker in load.workers if worker.worker_id not in self._moves),
                key=lambda worker: (worker.worker_id in common_ids, worker.free_slot_count),
            )
            for index, load in loads.items()
        }
        self._served_at |= {index: now for index, load in loads.items() if load.workers}
        for target in sorted(loads, key=lambda index: self._served_at.get(index, -math.inf)):
            if loads[target].weight and not (loads[target].workers or slot_counts[target]):
                # With fewer workers than schedulers, they take turns.
                source = max(candidates, key=lambda index: len(candidates[index]) - bool(loads[index].weight) / 2)
                if candidates[source]:
                    move_worker(source, candidates[source].pop(), target)
        for source, workers in candidates.items():
            for worker in reversed(workers):
                if worker.worker_id not in common_ids:
                    if source and 0 in loads and (common_workers[source] or not loads[source].weight):
                        move_worker(source, worker, 0)
                elif slot_counts[source] - worker.slot_count >= max(quotas[source], bool(loads[source].weight)):
                    # A worker that has ended its connection to a scheduler must wait until that one has closed it.
                    targets = (index for index, load in loads.items() if worker.worker_id not in load.draining_ids)
                    target = min(targets, key=lambda index: (slot_counts[index] + 1) / max(quotas[index], 1e-9))
                    is_idle = 2 * worker.free_slot_count > worker.slot_count or not loads[source].weight
                    tolerance = 0 if is_idle else _QUOTA_TOLERANCE
                    if slot_counts[target] < quotas[target] * (1 - tolerance):
                        move_worker(source, worker, target)
        return moves

    def count_slots(self, workers: Iterable[LeasedWorker]) -> int:
        """Adds the moving workers, which no scheduler may list."""
        workers = (*workers, *(worker for _, _, worker in self._moves.values()))
        return sum({worker.worker_id: worker.slot_count for worker in workers}.values())

    def _compute_quotas(self, loads: Mapping[int, SchedulerLoad], slot_count: int, now: float) -> dict[int, float]:
        """Weighted max-min fairness. Slots beyond all demands follow the weights, and without jobs they stay."""
        self._demands = [item for item in self._demands if now - item[0] < _DEMAND_SECONDS]
        self._demands.append((now, {index: load.demanded_slot_count for index, load in loads.items()}))
        weights = {index: load.weight for index, load in loads.items() if load.weight}
        demands = {index: max(item.get(index, 0) for _, item in self._demands) for index in weights}
        quotas, free_count, total_weight = dict.fromkeys(loads, 0.0), float(slot_count), math.fsum(weights.values())
        for index in sorted(weights, key=lambda index: demands[index] / weights[index]):
            remaining_weight = math.fsum(weights[other] for other in weights if other in demands)
            quotas[index] = min(demands.pop(index), free_count * weights[index] / remaining_weight)
            free_count -= quotas[index]
        for index, weight in weights.items():
            quotas[index] += free_count * weight / total_weight
        return quotas
