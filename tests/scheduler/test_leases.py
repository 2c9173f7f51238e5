"""The placement of jobs, and the leases of workers, among several schedulers."""

from collections import Counter

import pytest

from partita.scheduler.config import SchedulerConfig
from partita.scheduler.leases import JobProfile, LeaseBalancer, LeasedWorker, SchedulerLoad, choose_scheduler

JOB = JobProfile(0, "new/*.parquet", is_quick=False, has_functions=False)
PLACED_JOBS = [(index, JOB._replace(input_description=str(number))) for number, index in enumerate([0, 0, 0, 0, 1])]


@pytest.mark.parametrize(
    ("job", "placed_count", "expected_index"),
    [
        (JOB, 3, 0),
        (JOB, 5, 2),
        (JOB._replace(has_functions=True), 5, 0),
        (JOB._replace(input_description="4"), 5, 1),
        (JOB._replace(is_quick=True), 5, 1),
        (JOB._replace(priority=1), 5, 1),
    ],
)
def test_placement(job, placed_count, expected_index):
    assert choose_scheduler(job, PLACED_JOBS[:placed_count], [10, 90, 0], SchedulerConfig()) == expected_index


def test_burst_of_small_jobs_is_spread_before_any_worker_has_moved():
    job, placed_jobs = JOB._replace(is_quick=True), []
    for _ in range(90):
        placed_jobs.append((choose_scheduler(job, placed_jobs, [100, 0, 0], SchedulerConfig()), job))
    assert Counter(index for index, _ in placed_jobs) == {0: 30, 1: 30, 2: 30}


def balance_workers(indexes, jobs, pinned_ids=(), round_count=12):
    """indexes has each worker's scheduler, and jobs each scheduler's weight and demand. Returns indexes by round."""
    balancer, rounds = LeaseBalancer(), []
    for now in range(round_count):
        loads = {
            index: SchedulerLoad(
                *load,
                workers=[LeasedWorker(key, 10, 0, key not in pinned_ids) for key in indexes if indexes[key] == index],
            )
            for index, load in enumerate(jobs)
        }
        for moves in balancer.plan_moves(loads, now).values():
            indexes = indexes | moves
        rounds.append(indexes)
    return rounds


@pytest.mark.parametrize(
    ("jobs", "expected_counts"),
    [
        ([(1, 9999), (1, 9999), (2, 9999)], [25, 25, 50]),
        ([(1, 100), (1, 9999), (0, 0)], [10, 90, 0]),
        ([(1, 10), (3, 30), (0, 0)], [25, 75, 0]),
        ([(0, 0), (0, 0), (1, 5)], [0, 0, 100]),
        ([(0, 0), (0, 0), (0, 0)], [100, 0, 0]),
    ],
)
def test_leases_follow_weights_and_demands_and_then_stay(jobs, expected_counts):
    first, *_, last = balance_workers(dict.fromkeys(map(str, range(100)), 0), jobs)
    counts = Counter(last.values())
    assert [counts[index] for index in range(3)] == pytest.approx(expected_counts, abs=100 / 16)
    assert first == last


def test_worker_with_resources_returns_to_scheduler_0():
    indexes = balance_workers({"gpu": 1, "a": 0, "b": 0}, [(0, 0), (1, 99)], pinned_ids={"gpu"})[-1]
    assert indexes == {"gpu": 0, "a": 1, "b": 1}


def test_schedulers_take_turns_with_a_single_worker():
    assert {indexes["a"] for indexes in balance_workers({"a": 0}, [(1, 99)] * 3)} == {0, 1, 2}
