"""Under a metadata server that syncs each change, a prefetch and the wave of tasks that follows it start gradually."""

from collections import Counter

import pytest
from msgspec.structs import replace

from partita.model.settings import JobSettings
from partita.scheduler.commands import CommitLayout, PrefetchInput, RequestPrefix
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, FakeCluster

CONFIG = replace(TEST_CONFIG, is_storage_remote=True, changes_per_second=160, min_paced_task_count=40)


def start_key_stage(directory, config=CONFIG) -> FakeCluster:
    cluster, plan = FakeCluster(directory, config), plans.build_fetch_plan()
    for index in range(20):
        cluster.add_worker(f"worker{index}", 2)
    exchanges = (replace(plan.exchanges[0], estimated_bytes=1 << 30),)
    cluster.submit_job(replace(plan, exchanges=exchanges), "job", 40, 1, JobSettings(task_size_bytes=1))
    cluster.run_to_set("stage0")
    return cluster


def finish_key_stages(cluster: FakeCluster, seconds: float) -> None:
    """The fetch is planned this many seconds after the scan's end."""
    cluster.held_command_types = (CommitLayout,)
    cluster.run_until(lambda: cluster.held_commands)
    cluster.advance_time(seconds)
    cluster.release_held_commands()
    cluster.run_to_set("stage1")


def start_fetch(directory, config=CONFIG) -> FakeCluster:
    cluster = start_key_stage(directory, config)
    cluster.advance_time(3)
    finish_key_stages(cluster, 3)
    return cluster


def advance_with_progress(cluster: FakeCluster, progress: float, seconds: float) -> None:
    cluster.progress = dict.fromkeys(cluster.running, progress)
    cluster.advance_time(seconds)


def test_hints_follow_the_rate_of_changes_and_half_of_them_await_the_scan(tmp_path):
    cluster = start_key_stage(tmp_path)
    cluster.advance_time(1)
    assert 14 <= len(cluster.list_commands(PrefetchInput)) <= 16
    cluster.advance_time(10)
    assert list(Counter(hint.worker_id for hint in cluster.list_commands(PrefetchInput)).values()) == [1] * 20
    finish_key_stages(cluster, 0.5)
    hints = {hint.splits: hint.worker_id for hint in cluster.list_commands(PrefetchInput)}
    for start in cluster.list_running("stage1"):
        assert hints[tuple(start.assignment.task.file_splits["rows"])] == start.worker_id
    cluster.run_to_commit()
    assert 29 <= len(cluster.list_commands(PrefetchInput)) <= 31


def test_half_of_the_wave_runs_while_its_attempts_wait_in_fsync(tmp_path):
    cluster = start_fetch(tmp_path)
    assert len({start.worker_id for start in cluster.list_running("stage1")}) == len(cluster.running) == 20
    advance_with_progress(cluster, 0.5, 3)
    advance_with_progress(cluster, 1.0, 10)
    assert len(cluster.running) == 20
    for start in cluster.list_running()[:5]:
        cluster.finish_attempt(start)
    assert len(cluster.running) == 20
    cluster.run_to_commit()
    assert [item.cache_mode for item in cluster.list_executed("stage1")] == ["read"] * 40


@pytest.mark.parametrize(("progress", "seconds"), [(0.5, 4.5), (1.0, 60.5)])
def test_whole_wave_starts_if_its_attempts_compute_or_never_end(tmp_path, progress, seconds):
    advance_with_progress(cluster := start_fetch(tmp_path), progress, seconds)
    assert len(cluster.running) == 40


@pytest.mark.parametrize("fields", [{"changes_per_second": None}, {"min_paced_task_count": 41}])
def test_small_wave_or_fast_metadata_server_is_not_paced(tmp_path, fields):
    assert len(start_fetch(tmp_path, replace(CONFIG, **fields)).list_running("stage1")) == 40


@pytest.mark.parametrize("fault", ["takeover", "lost workers"])
def test_paced_wave_survives_a_fault(tmp_path, fault):
    advance_with_progress(cluster := start_fetch(tmp_path), 1.0, 5)
    for index in range(0, 20, 4):
        cluster.kill_worker(f"worker{index}")
    if fault == "takeover":
        cluster.restart_driver()
    assert len(cluster.running) == (30 if fault == "takeover" else 20)
    cluster.run_to_commit()


def test_new_attempts_commit_no_prefix_because_earlier_ones_waited_in_fsync(tmp_path):
    cluster = start_fetch(tmp_path)
    executor = cluster.executors["job"]
    execute_task = executor.execute_task

    def execute_slow_task(*arguments):
        result = execute_task(*arguments)
        return replace(result, metrics=replace(result.metrics, wall_seconds=20))

    executor.execute_task = execute_slow_task
    advance_with_progress(cluster, 1.0, 20)
    for start in cluster.list_running():
        cluster.finish_attempt(start)
    for progress in (0.0, 0.2, 0.5, 0.8, 1.0, 1.0):
        advance_with_progress(cluster, progress, 1)
    assert not cluster.list_commands(RequestPrefix)
