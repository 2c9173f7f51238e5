"""Tasks that would take too long are split."""

import itertools

import pytest
from msgspec.structs import replace

from partita.scheduler.commands import StopAttempt
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, FakeCluster


def run_scan(directory, get_seconds, sync_seconds=0, worker_ids="abcd", **config):
    """get_seconds receives the worker and the number of row groups. Returns the status and the longest attempt."""
    cluster = FakeCluster(directory, replace(TEST_CONFIG, min_speculation_seconds=1e6, **config))
    for worker_id in worker_ids:
        cluster.add_worker(worker_id, 1)
    cluster.submit_job(plans.build_scan_plan(), file_count=1, row_groups_per_file=1280)
    cluster.run_to_set("stage0")
    start_times, max_seconds = {}, 0
    while cluster.running:
        stopped_ids = {command.attempt_id for command in cluster.list_commands(StopAttempt)}
        for attempt_id, start in list(cluster.running.items()):
            splits = start.assignment.task.file_splits["rows"]
            seconds = get_seconds(start.worker_id, sum(item.row_group_end - item.row_group_start for item in splits))
            elapsed_seconds = cluster.now - start_times.setdefault(attempt_id, cluster.now)
            cluster.progress[attempt_id] = min(elapsed_seconds / seconds, 1)
            max_seconds = max(max_seconds, elapsed_seconds)
            if attempt_id in stopped_ids:
                cluster.fail_attempt(start, "aborted")
            elif elapsed_seconds >= seconds + sync_seconds:
                cluster.finish_attempt(start)
        cluster.advance_time(1)
    return cluster.run_to_commit(), max_seconds


def test_no_attempt_of_a_slow_stage_runs_much_longer_than_the_limit(tmp_path):
    status, max_seconds = run_scan(tmp_path, lambda _, row_group_count: 2.5 * row_group_count)
    assert max_seconds <= 120
    assert status.attempt_count == status.task_count + 4  # Only the first wave was interrupted.


@pytest.mark.parametrize("slow_worker_ids", ["", "a"])
def test_fast_stage_is_not_split_for_one_slow_worker(tmp_path, slow_worker_ids):
    status, _ = run_scan(tmp_path, lambda worker_id, count: count * (2.5 if worker_id in slow_worker_ids else 0.2))
    assert status.split_task_count == 0


@pytest.mark.parametrize("is_stage_slow", [False, True])
def test_one_slow_attempt_on_the_only_slot_does_not_split_the_waiting_tasks(tmp_path, is_stage_slow):
    elapsed_seconds = itertools.count()

    def get_seconds(_, row_group_count):
        return row_group_count * (1 if next(elapsed_seconds) <= 160 or is_stage_slow else 0.1)

    status, _ = run_scan(tmp_path, get_seconds, worker_ids="a", max_task_bytes=1600 * plans.ROW_BYTES)
    assert (status.split_task_count > 0) == is_stage_slow


def test_fixed_cost_does_not_make_tasks_ever_smaller(tmp_path):
    status, _ = run_scan(tmp_path, lambda *_: 200)
    assert status.split_task_count == 4


@pytest.mark.parametrize("sync_seconds", [100, 200])
def test_stage_that_waits_in_fsync_is_not_split(tmp_path, sync_seconds):
    status, _ = run_scan(tmp_path, lambda *_: 40, sync_seconds, max_task_bytes=800 * plans.ROW_BYTES)
    assert status.stages[1].task_count > 8 and status.split_task_count == 0


def test_slow_stage_is_split_although_it_waits_in_fsync(tmp_path):
    status, _ = run_scan(tmp_path, lambda _, row_group_count: 2.5 * row_group_count, sync_seconds=100)
    assert status.split_task_count > 0


def test_stage_whose_first_batch_takes_minutes_is_split(cluster):
    cluster.submit_job(plans.build_scan_plan(), file_count=1, row_groups_per_file=1280)
    cluster.run_to_set("stage0")
    cluster.progress = dict.fromkeys(cluster.running, 0.1)
    cluster.advance_time(65)
    assert cluster.run_to_commit().split_task_count >= 4
