"""Fair sharing among jobs, preemption, and workers that join mid-job."""

from collections import Counter
from statistics import median
from unittest import mock

import pytest

from partita.model.settings import JobSettings
from partita.scheduler.commands import StopAttempt
from partita.scheduler.dispatch import shares
from partita.scheduler.reporting.remaining_time import RemainingWork
from tests.scheduler import plans
from tests.scheduler.fake_cluster import FakeCluster
from tests.scheduler.test_prefixes import SlowCluster

MANY_TASKS = JobSettings(task_size_bytes=1)


def count_slots(cluster: FakeCluster) -> Counter[str]:
    attempts = (start.assignment.attempt for start in cluster.running.values())
    return Counter(attempt.job_id for attempt in attempts for _ in range(attempt.slot_count))


@pytest.mark.parametrize(("priority", "expected_slot_count"), [(0, 6), (1, 8), (-1, 4), (1000, 11)])
def test_each_step_of_priority_doubles_the_share(cluster, priority, expected_slot_count):
    cluster.add_worker("c", 8)
    cluster.submit_job(plans.build_scan_plan(), "first", file_count=32, settings=MANY_TASKS)
    cluster.submit_job(plans.build_scan_plan(), "second", file_count=32, settings=MANY_TASKS, priority=priority)
    cluster.run_until(lambda: len(cluster.executed) == 60)
    assert count_slots(cluster) == {"first": 12 - expected_slot_count, "second": expected_slot_count}


def test_small_job_gets_the_next_free_slot(cluster):
    cluster.submit_job(plans.build_scan_plan(), "large", file_count=32, settings=MANY_TASKS)
    start = cluster.run_to_set("stage0")
    cluster.submit_job(plans.build_scan_plan(), "small", file_count=1)
    cluster.finish_attempt(start)
    assert count_slots(cluster) == {"large": 3, "small": 1}
    cluster.run_to_commit("small")
    assert cluster.get_status("large").committed_task_count < 30


def test_median_of_more_equal_jobs_than_slots_ends_early_and_every_job_advances(tmp_path):
    cluster, end_times = SlowCluster(tmp_path, 8), {}
    job_ids, started_at = [f"job{index}" for index in range(30)], cluster.now
    for job_id in job_ids:
        cluster.submit_job(plans.build_scan_plan(), job_id, 16, 2, JobSettings(task_size_bytes=20 * plans.ROW_BYTES))
    while len(end_times) < len(job_ids):
        cluster.advance_attempts()
        statuses = [cluster.get_status(job_id) for job_id in job_ids if job_id not in end_times]
        end_times |= {item.job_id: cluster.now - started_at for item in statuses if item.state == "committed"}
        assert len(end_times) < 20 or all(item.stages[1].committed_task_count > 1 for item in statuses)
    assert median(end_times.values()) <= 0.6 * max(end_times.values())


@pytest.mark.parametrize(
    ("slot_count", "seconds", "expected_weights"), [(640, 60, [1, 1]), (640, 600, [1.75, 0.25]), (64, 60, [1.75, 0.25])]
)
def test_jobs_get_equal_shares_near_the_end_on_a_large_cluster(monkeypatch, slot_count, seconds, expected_weights):
    runs = [mock.Mock(weight=1, busy_slot_count=slot_count, used_slot_seconds=0) for _ in range(2)]
    works = {run: RemainingWork({"stage0": slot_count * seconds + index}, True) for index, run in enumerate(runs)}
    monkeypatch.setattr(shares, "estimate_remaining_work", lambda run, _: works[run])
    job_shares = shares.JobShares(mock.Mock(list_peer_runs=lambda _: []))
    job_shares.update_weights(runs, 0)
    assert list(map(job_shares.get_weight, runs)) == expected_weights


def abort_stopped_attempts(cluster: FakeCluster) -> None:
    for command in cluster.list_commands(StopAttempt):
        if command.attempt_id in cluster.running:
            cluster.fail_attempt(cluster.running[command.attempt_id], "aborted")


@pytest.mark.parametrize(
    ("priority", "file_count", "expected_count"), [(-1, 1, 0), (0, 1, 0), (16, 1, 1), (1, 200, 2), (16, 200, 3)]
)
def test_higher_priority_preempts_up_to_its_need_and_its_share(cluster, priority, file_count, expected_count):
    cluster.submit_job(plans.build_scan_plan(), "large", file_count=32, settings=MANY_TASKS)
    cluster.run_to_set("stage0")
    cluster.submit_job(plans.build_scan_plan(), "new", file_count=file_count, priority=priority)
    for _ in range(2):
        cluster.advance_time(2)
        abort_stopped_attempts(cluster)
    assert len(cluster.list_commands(StopAttempt)) == expected_count
    assert count_slots(cluster)["new"] == max(expected_count, priority == 0)  # An equal priority borrows a slot.
    cluster.run_to_commit("new")
    assert cluster.run_to_commit("large").failed_attempt_count == 0


def test_newest_attempt_is_preempted(cluster, monkeypatch):
    monkeypatch.setattr("partita.scheduler.dispatch.borrowing._MAX_USED_SLOT_SECONDS", -1)
    cluster.submit_job(plans.build_scan_plan(), "large", file_count=32, settings=MANY_TASKS)
    start = cluster.run_to_set("stage0")
    cluster.advance_time(5)
    cluster.finish_attempt(start)
    cluster.submit_job(plans.build_scan_plan(), "small", file_count=1, priority=1)
    cluster.advance_time(0.5)
    assert [command.attempt_id for command in cluster.list_commands(StopAttempt)] == list(cluster.running)[-1:]


def test_only_slot_goes_to_the_higher_priority(tmp_path):
    cluster = FakeCluster(tmp_path)
    cluster.add_worker("a", 1)
    cluster.submit_job(plans.build_scan_plan(), "large")
    cluster.submit_job(plans.build_shuffle_plan(), "small", file_count=1, priority=1)

    def end_attempt(start):
        if start.assignment.attempt.job_id == "small":
            cluster.finish_attempt(start)
        else:
            cluster.advance_time(0.5)
            abort_stopped_attempts(cluster)

    assert cluster.run_to_commit("small", end_attempt).wall_seconds <= 1.5


def test_joining_worker_is_used_at_once(cluster):
    cluster.submit_job(plans.build_scan_plan(), settings=MANY_TASKS)
    cluster.run_to_set("stage0")
    cluster.add_worker("late", 5)
    assert len(cluster.list_running(worker_id="late")) == 5


def test_task_that_needs_a_whole_worker_is_not_starved_by_another_job(cluster):
    cluster.kill_worker("b")
    cluster.submit_job(plans.build_shuffle_plan(kind="single"))
    start = cluster.run_to_set("stage1")
    cluster.submit_job(plans.build_scan_plan(), "other", file_count=32, settings=MANY_TASKS)
    cluster.fail_attempt(start, "memory")
    cluster.run_to_commit()
    assert cluster.get_status("other").committed_task_count < 10


def advance_with_preemption(cluster: FakeCluster) -> None:
    for _ in range(6):
        cluster.advance_time(0.5)
        abort_stopped_attempts(cluster)


def start_large_task(cluster: FakeCluster, job_id: str, priority: int) -> None:
    """The task runs on all 4 slots of a worker "large", after which the workers "a" and "b" are free."""
    cluster.add_worker("large", 4)
    cluster.submit_job(plans.build_shuffle_plan(kind="single"), job_id, priority=priority)
    cluster.run_to_set("stage1")
    for _ in range(2):
        cluster.fail_attempt(*cluster.running.values(), "memory")


def test_attempt_with_several_slots_is_not_preempted_repeatedly(cluster):
    start_large_task(cluster, "first", 0)
    cluster.submit_job(plans.build_scan_plan(), "urgent", file_count=400, priority=8)
    advance_with_preemption(cluster)
    assert count_slots(cluster) == {"first": 4, "urgent": 4}
    assert not cluster.list_commands(StopAttempt)


def test_task_with_several_slots_preempts_the_attempts_of_one_worker(cluster):
    start_large_task(cluster, "urgent", 8)
    cluster.submit_job(plans.build_scan_plan(), "other", file_count=200)
    cluster.kill_worker("large")
    advance_with_preemption(cluster)
    assert count_slots(cluster) == {"other": 2, "urgent": 2}
    assert len(cluster.list_commands(StopAttempt)) == 2


def test_last_slot_of_the_lowest_priority_does_not_protect_other_jobs(cluster):
    cluster.submit_job(plans.build_scan_plan(), "lowest", file_count=1, priority=-8)
    cluster.submit_job(plans.build_scan_plan(), "large", file_count=200)
    cluster.submit_job(plans.build_scan_plan(), "urgent", file_count=200, priority=8)
    cluster.add_worker("c", 1)
    advance_with_preemption(cluster)
    assert count_slots(cluster) == {"lowest": 1, "large": 1, "urgent": 3}


def test_small_jobs_that_are_far_behind_borrow_no_slots(tmp_path):
    cluster = SlowCluster(tmp_path, 8)
    for index in range(20):
        cluster.submit_job(plans.build_scan_plan(), f"job{index}", 24, 1, JobSettings(task_size_bytes=1))
    for _ in range(10):
        cluster.advance_attempts()
    running_counts = []
    for _ in range(10):
        cluster.advance_attempts()
        running_counts.append(len(cluster.running))
    assert sum(running_counts) <= 10 * (8 + 2)
