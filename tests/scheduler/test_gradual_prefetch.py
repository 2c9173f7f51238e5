"""Under a metadata server that syncs each change, a large cluster prefetches gradually, and cuts few tasks."""

from collections import Counter

import pytest
from msgspec.structs import replace

from partita.model.settings import JobSettings
from partita.scheduler.commands import CommitLayout, PrefetchInput, RequestPrefix
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, FakeCluster

CONFIG = replace(TEST_CONFIG, is_storage_remote=True, changes_per_second=160, min_large_wave_size=40)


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


def test_hints_await_the_scan_and_follow_the_rate_of_changes(tmp_path):
    cluster = start_key_stage(tmp_path)
    cluster.advance_time(10)
    assert not cluster.list_commands(PrefetchInput)
    finish_key_stages(cluster, 1)
    hints = {hint.splits: hint.worker_id for hint in cluster.list_commands(PrefetchInput)}
    assert 14 <= len(hints) == len(set(hints.values())) <= 16
    starts = {
        tuple(item.assignment.task.file_splits["rows"]): item.worker_id for item in cluster.list_running("stage1")
    }
    assert len(starts) == 40 and starts.items() >= hints.items()
    cluster.run_to_commit()


def test_hint_awaits_its_worker_while_that_runs_a_task(tmp_path):
    cluster = start_key_stage(tmp_path)
    loser = cluster.list_running()[0]
    for start in cluster.list_running()[1:]:
        cluster.finish_attempt(start)
    cluster.advance_time(20)
    cluster.held_command_types = (CommitLayout,)
    cluster.finish_attempt(next(start for start in cluster.list_running() if start is not loser))
    cluster.advance_time(10)
    hint_counts = Counter(hint.worker_id for hint in cluster.list_commands(PrefetchInput))
    assert hint_counts.total() == 38 and loser.worker_id not in hint_counts


@pytest.mark.parametrize(
    ("fields", "expected_count"),
    [({"changes_per_second": None}, 40), ({"min_large_wave_size": 41}, 40), ({"max_prefetched_task_count": 0}, 0)],
)
def test_small_cluster_or_fast_metadata_server_prefetches_at_once(tmp_path, fields, expected_count):
    config = replace(CONFIG, **fields) if expected_count else replace(CONFIG, changes_per_second=None, **fields)
    assert len(start_key_stage(tmp_path, config).list_commands(PrefetchInput)) == expected_count


def test_retries_commit_no_prefix_because_earlier_attempts_waited_in_fsync(tmp_path):
    cluster = start_fetch(tmp_path)
    executor = cluster.executors["job"]
    execute_task = executor.execute_task

    def execute_slow_task(*arguments):
        result = execute_task(*arguments)
        return replace(result, metrics=replace(result.metrics, wall_seconds=20))

    executor.execute_task = execute_slow_task
    advance_with_progress(cluster, 1.0, 20)
    for start in cluster.list_running()[:36]:
        cluster.finish_attempt(start)
    for start in cluster.list_running():
        cluster.fail_attempt(start, "crash")
    for progress in (0.0, 0.0, 0.4, 0.8, 1.0, 1.0):
        advance_with_progress(cluster, progress, 1)
    assert not cluster.list_commands(RequestPrefix)
