"""Duplicates do not add to the load of storage that is busy or frozen."""

import random
from collections import Counter
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from partita.model.settings import JobSettings
from partita.model.task import TaskMetrics
from partita.scheduler.commands import StartAttempt, StopAttempt
from tests.scheduler import plans
from tests.scheduler.fake_cluster import FakeCluster, get_task_id

MANY_TASKS = JobSettings(task_size_bytes=1)


def start_scan(cluster: FakeCluster, worker_count: int):
    for index in range(worker_count):
        cluster.add_worker(f"worker{index}", 1)
    cluster.submit_job(plans.build_scan_plan(), file_count=worker_count, settings=MANY_TASKS)
    return cluster.run_to_set("stage0")


def test_widely_varying_durations_cause_few_duplicates(tmp_path):
    cluster, generator, times = FakeCluster(tmp_path), random.Random(1), {}
    start_scan(cluster, 50)
    while cluster.running:
        for attempt_id, start in list(cluster.running.items()):
            started_at, seconds = times.setdefault(attempt_id, (cluster.now, generator.choice([2, 2, 2, 3, 8])))
            cluster.progress[attempt_id] = (cluster.now + 0.5 - started_at) / seconds
            if cluster.now >= started_at + seconds:
                cluster.finish_attempt(start)
        cluster.advance_time(0.5)
    status = cluster.run_to_commit()
    assert 0 < status.speculative_attempt_count <= 0.02 * status.task_count


@pytest.mark.parametrize(("slot_count", "expected_count"), [(2, 0), (8, 5)])
def test_small_set_beside_many_idle_slots_is_duplicated_sooner_and_more(cluster, slot_count, expected_count):
    """Five tasks need 2.2 times as long as the other 43."""
    for index in range(48):
        cluster.add_worker(f"worker{index}", slot_count)
    cluster.submit_job(plans.build_scan_plan(), "job", 48, 1, MANY_TASKS)
    cluster.run_to_set("stage0")
    starts = cluster.list_running()
    for seconds in range(1, 5):
        cluster.progress = dict.fromkeys(cluster.running, seconds / 8.8)
        cluster.advance_time(1)
    for start in starts[5:]:
        cluster.finish_attempt(start)
    cluster.advance_time(0.5)
    assert len(cluster.running) == 5 + expected_count


def test_stalled_metadata_server_causes_few_duplicates_within_a_minute(cluster):
    for index in range(100):
        cluster.add_worker(f"worker{index}", 2)
    cluster.submit_job(plans.build_scan_plan(), file_count=20, settings=MANY_TASKS)
    cluster.run_to_set("stage0")
    cluster.advance_time(0.5)
    for start in cluster.list_running()[:20]:
        cluster.finish_attempt(start)
    cluster.advance_time(50)
    assert len(cluster.running) == 60 + 10, "the budget of a small set beside idle slots is an eighth of its tasks"
    cluster.advance_time(15)
    assert min(Counter(map(get_task_id, cluster.list_running())).values()) == 2
    cluster.run_to_commit()


def test_task_on_a_frozen_server_holds_two_slots_and_the_status_names_its_file(cluster):
    task_id = get_task_id(start_scan(cluster, 8))
    for _ in range(250):
        for start in cluster.list_running():
            if get_task_id(start) != task_id:
                cluster.finish_attempt(start)
                continue
            *_, since = cluster.blocked_reads.setdefault(start.worker_id, (start, "/input/frozen", cluster.now))
            if cluster.now - since > 10:
                cluster.unhealthy_reasons[start.worker_id] = "a read has not returned"
        cluster.advance_time(1)
    assert Counter(map(get_task_id, cluster.list_running())) == {task_id: 2}
    status = cluster.get_status()
    assert (status.state, status.remaining_seconds) == ("stalled", None)
    assert status.stall_reason.endswith("reads of /input/frozen")
    cluster.run_to_commit()


def test_status_names_the_file_while_a_retry_approaches_it(cluster):
    start = start_scan(cluster, 8)
    cluster.blocked_reads[start.worker_id] = (start, "/input/frozen", cluster.now - 30)
    cluster.fail_attempt(start, "storage")
    cluster.finish_attempt(cluster.list_running()[0])
    for step in range(1, 10):
        cluster.progress = dict.fromkeys(cluster.running, step / 10)
        cluster.advance_time(1)
        status = cluster.get_status()
        assert "/input/frozen" in status.stall_reason and status.remaining_seconds is None


def test_duplicate_that_progresses_beside_a_hung_attempt_prevents_the_stall_timeout(cluster):
    cluster.submit_job(plans.build_shuffle_plan(kind="single"), stall_timeout_seconds=30)
    start = cluster.run_to_set("stage1")
    cluster.blocked_reads[start.worker_id] = (start, "/input/file", cluster.now)
    cluster.unhealthy_reasons[start.worker_id] = "a read has not returned"
    for step in range(1, 100):
        cluster.advance_time(1)
        cluster.progress = {list(cluster.running)[-1]: step / 100}
    cluster.run_to_commit()


def test_task_on_two_hung_mounts_runs_on_a_third_worker(cluster):
    task_id = get_task_id(start_scan(cluster, 8))
    hung_starts = []
    for _ in range(70):
        for start in cluster.list_running():
            if get_task_id(start) == task_id and len(hung_starts) < 2 and start not in hung_starts:
                hung_starts.append(start)
                cluster.unhealthy_reasons[start.worker_id] = "a read has not returned"
            elif start not in hung_starts:
                cluster.finish_attempt(start)
        cluster.advance_time(1)
    assert (len(hung_starts), cluster.get_status().state) == (2, "committed")


def run_writes(
    cluster: FakeCluster,
    get_sync_seconds: Callable[[StartAttempt, int], float],
    row_groups_per_file: int = 4,
    task_count: int = 100,
    cpu_seconds: float = 0,
) -> Counter[str]:
    """Runs one wave of tasks, which compute for 1 s and then wait in fsync. Returns the attempts of each task.

    get_sync_seconds receives an attempt and the number of its task's earlier attempts.
    """
    for index in range(task_count):
        cluster.add_worker(f"worker{index}", 1)
    file_count = task_count // row_groups_per_file
    executor = cluster.submit_job(plans.build_scan_plan(), "job", file_count, row_groups_per_file, MANY_TASKS)
    cluster.run_to_set("stage0")
    attempt_counts, times, execute_task = Counter(), {}, executor.execute_task
    executor.execute_task = lambda task, attempt_id: replace(
        execute_task(task, attempt_id), metrics=TaskMetrics(cpu_seconds=cpu_seconds, wall_seconds=times[attempt_id][1])
    )
    while cluster.list_running("stage0"):
        for command in cluster.list_commands(StopAttempt):
            if command.attempt_id in cluster.running:
                cluster.fail_attempt(cluster.running[command.attempt_id], "aborted")
        assert max(Counter(map(get_task_id, cluster.list_running())).values(), default=0) <= 3
        for attempt_id, start in list(cluster.running.items()):
            if attempt_id not in times:
                times[attempt_id] = cluster.now, 1 + get_sync_seconds(start, attempt_counts[get_task_id(start)])
                attempt_counts[get_task_id(start)] += 1
            started_at, seconds = times[attempt_id]
            cluster.progress[attempt_id] = min(cluster.now + 0.5 - started_at, 1)
            if cluster.now >= started_at + seconds:
                cluster.finish_attempt(start)
        cluster.advance_time(0.5)
    cluster.run_to_commit()
    return attempt_counts


def test_writes_on_slow_servers_are_repeated_until_one_avoids_them(tmp_path):
    cluster, generator = FakeCluster(tmp_path), random.Random(1)
    started_at = cluster.now
    attempt_counts = run_writes(cluster, lambda _, count: 100 if generator.random() < 0.2 else 1 if count else 10)
    assert cluster.now - started_at < 50
    assert max(attempt_counts.values()) > 2 and attempt_counts.total() < 135
    assert not any(worker.slow_until for worker in cluster.scheduler._pool.workers.values())


@pytest.mark.parametrize("has_takeover", [False, True])
def test_stalled_tail_of_writes_is_repeated_at_once(tmp_path, has_takeover):
    """80 tasks end after 20 s, and the other 20 would take 200 s."""
    cluster, task_ids = FakeCluster(tmp_path), {}
    started_at, advance_time = cluster.now, cluster.advance_time

    def get_sync_seconds(start: StartAttempt, count: int) -> float:
        return 1 if count else 200 if task_ids.setdefault(get_task_id(start), len(task_ids)) % 5 == 0 else 19

    def advance_with_takeover(seconds: float) -> None:
        advance_time(seconds)
        if has_takeover and cluster.now == started_at + 15:
            cluster.restart_driver()

    cluster.advance_time = advance_with_takeover
    assert run_writes(cluster, get_sync_seconds, row_groups_per_file=1).total() == 120
    assert cluster.now - started_at <= 28


def test_tail_of_a_large_wave_is_repeated_although_it_is_shorter_than_the_mean_task(tmp_path):
    """160 tasks end after 30 s, the other 40 evenly over the next 20 s, and a duplicate takes 2 s."""
    cluster, task_ids = FakeCluster(tmp_path), {}
    started_at = cluster.now

    def get_sync_seconds(start: StartAttempt, count: int) -> float:
        index = task_ids.setdefault(get_task_id(start), len(task_ids))
        return 1 if count else 29 + index / 10 * (index % 5 == 0)

    run_writes(cluster, get_sync_seconds, row_groups_per_file=1, task_count=200, cpu_seconds=1)
    assert cluster.now - started_at <= 40


def test_writes_on_saturated_storage_are_rarely_repeated(tmp_path):
    generator = random.Random(1)
    attempt_counts = run_writes(FakeCluster(tmp_path), lambda _, __: generator.uniform(5, 40))
    assert attempt_counts.total() <= 110


def test_further_write_replaces_the_oldest_duplicate(tmp_path):
    cluster, task_ids = FakeCluster(tmp_path), {}

    def get_sync_seconds(start: StartAttempt, count: int) -> float:
        is_first_task = task_ids.setdefault(get_task_id(start), len(task_ids)) == 0
        return 200 if is_first_task and count < 5 else 1

    assert max(run_writes(cluster, get_sync_seconds).values()) >= 6


def test_write_on_an_unhealthy_worker_is_repeated_within_the_budget(cluster):
    start_scan(cluster, 8)
    syncing_starts = cluster.list_running()
    cluster.progress = dict.fromkeys(cluster.running, 1.0)
    cluster.unhealthy_reasons = {start.worker_id: "a write has not returned" for start in syncing_starts}
    cluster.add_worker("healthy", 64)
    cluster.advance_time(0.5)
    task_ids = Counter(map(get_task_id, cluster.list_running()))
    assert set(task_ids.values()) == {1}
    for _ in range(60):
        for start in cluster.list_running(worker_id="healthy"):
            cluster.finish_attempt(start)
        cluster.advance_time(0.5)
    assert cluster.get_status().state == "committed"


def block_writes(cluster: FakeCluster, worker_count: int) -> None:
    """Starts 32 tasks on 8 workers, blocks the writes of worker_count of them, and adds an idle, healthy worker."""
    for index in range(8):
        cluster.add_worker(f"worker{index}", 4)
    cluster.submit_job(plans.build_scan_plan(), settings=MANY_TASKS)
    cluster.run_to_set("stage0")
    cluster.progress = dict.fromkeys(cluster.running, 0.5)
    cluster.slow_writer_ids = {f"worker{index}" for index in range(worker_count)}
    cluster.add_worker("healthy", 64)
    cluster.advance_time(1)


@pytest.mark.parametrize("worker_count", [1, 8])
def test_blocked_writes_are_repeated_for_one_worker_and_then_after_each_win(tmp_path, worker_count):
    block_writes(cluster := FakeCluster(tmp_path), worker_count)
    cluster.advance_time(30)
    assert len(cluster.list_running(worker_id="healthy")) == 4
    for _ in range(10):
        for start in cluster.list_running():
            if start.worker_id not in cluster.slow_writer_ids:
                cluster.finish_attempt(start)
        cluster.advance_time(0.5)
    assert cluster.get_status().state == "committed"


def test_blocked_writes_are_all_retried_once_the_mounts_fail(tmp_path):
    block_writes(cluster := FakeCluster(tmp_path), 8)
    cluster.unhealthy_reasons = dict.fromkeys(cluster.slow_writer_ids, "a read has not returned")
    cluster.slow_writer_ids.clear()
    cluster.advance_time(0.5)
    assert len(cluster.list_running(worker_id="healthy")) == 32


def test_idle_slots_enlarge_the_budget_of_repeated_writes(tmp_path):
    cluster, task_ids = FakeCluster(tmp_path), {}

    def get_sync_seconds(start: StartAttempt, count: int) -> float:
        if "idle" not in cluster.slot_counts:
            cluster.add_worker("idle", 300)
        index = task_ids.setdefault(get_task_id(start), len(task_ids))
        return 1 if count or not 50 <= index < 57 else 100 if index >= 53 else 3  # The first three duplicates lose.

    started_at = cluster.now
    run_writes(cluster, get_sync_seconds)
    assert cluster.now - started_at <= 7


def test_task_whose_duplicate_is_blocked_too_reaches_a_healthy_worker(tmp_path):
    """No task of the set has committed, so no rule but the budget of blocked writes can repeat it."""
    cluster = FakeCluster(tmp_path)
    cluster.add_worker("first", 1)
    cluster.submit_job(plans.build_scan_plan(), file_count=1, row_groups_per_file=1)
    cluster.run_to_set("stage0")
    for blocked_id, added_id in (("first", "second"), ("second", "healthy")):
        assert cluster.list_running(worker_id=blocked_id)
        cluster.slow_writer_ids.add(blocked_id)
        cluster.add_worker(added_id, 1)
        cluster.advance_time(2)
    cluster.advance_time(120)
    assert cluster.list_running(worker_id="healthy")
