"""Layouts on a network mount follow the measured storage, and use idle slots whatever its latency."""

import pytest
from msgspec.structs import replace

from partita.model.task import SnapshotTask, TaskMetrics
from partita.scheduler.config import MEBIBYTE, SchedulerConfig, build_config
from partita.scheduler.sizing.merging import MergePlanner
from partita.scheduler.sizing.pricing import Capacity
from partita.scheduler.sizing.scan_layout import ScanPricer
from partita.scheduler.sizing.sizing import choose_task_sizes, limit_retained_scan_count
from partita.scheduler.sizing.stage_planner import StagePlanner
from partita.scheduler.storage_measurement import measure_wait_seconds_per_byte
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, FakeCluster

REMOTE_CONFIG = replace(TEST_CONFIG, is_storage_remote=True)
HIGH_LATENCY_CONFIG = replace(build_config(0.01, True), tail_task_bytes=800 * MEBIBYTE)
TASK_MEMORY_BYTES = 3 << 30


def record_first_planner(directory, monkeypatch, config, file_count, opens_per_second, commit_seconds=0.0):
    """All snapshot tasks wait until a server of opens_per_second has opened all files."""

    def plan_stage(planner, task_set, original=StagePlanner.plan_stage):
        planners.append(planner)
        return original(planner, task_set)

    def execute_task(task, attempt_id):
        assert isinstance(task, SnapshotTask)
        return replace(execute_original(task, attempt_id), metrics=TaskMetrics(wall_seconds=wait_seconds))

    planners, wait_seconds = [], file_count / opens_per_second
    monkeypatch.setattr(StagePlanner, "plan_stage", plan_stage)
    cluster = FakeCluster(directory, config)
    cluster.add_worker("a", 64)
    executor = cluster.submit_job(plans.build_shuffle_plan(), file_count=file_count, row_groups_per_file=1)
    execute_original, executor.execute_task = executor.execute_task, execute_task
    cluster.now += wait_seconds + commit_seconds
    cluster.run_until(lambda: planners)
    return planners[0]


@pytest.mark.parametrize(
    ("config", "file_count", "opens_per_second", "expected_rate"),
    [
        pytest.param(REMOTE_CONFIG, 1200, 1500, 1500, id="slow server"),
        pytest.param(REMOTE_CONFIG, 1200, 50_000, 12_000, id="fast server"),
        pytest.param(REMOTE_CONFIG, 20, 15, 12_000, id="few slow files"),
        pytest.param(replace(REMOTE_CONFIG, lookup_seconds=0.1), 1200, 1500, 12_000, id="latency without a queue"),
        pytest.param(TEST_CONFIG, 1200, 1500, 12_000, id="local disk"),
    ],
)
def test_snapshot_measures_the_rate_of_opens(
    tmp_path, monkeypatch, config, file_count, opens_per_second, expected_rate
):
    config = record_first_planner(tmp_path, monkeypatch, config, file_count, opens_per_second).config
    assert config.opens_per_second == pytest.approx(expected_rate, rel=0.01)
    assert config.min_merge_open_count / config.opens_per_second == pytest.approx(10_000 / 12_000, rel=0.01)


@pytest.mark.parametrize(("opens_per_second", "expected_wave_count"), [(50_000, 5), (200, 1)])
def test_slow_server_gets_fewer_waves(tmp_path, monkeypatch, opens_per_second, expected_wave_count):
    config = SchedulerConfig(is_storage_remote=True)
    config = record_first_planner(tmp_path, monkeypatch, config, 1200, opens_per_second).config
    assert len(choose_task_sizes(64 * 200 * MEBIBYTE, 64, config.max_task_bytes, config)) == 64 * expected_wave_count


@pytest.mark.parametrize(("lookup_seconds", "expected_seconds"), [(0.01, 3), (0.0001, 10_000 / 12_000)])
def test_slow_commits_raise_the_price_of_a_stage(tmp_path, monkeypatch, lookup_seconds, expected_seconds):
    config = replace(REMOTE_CONFIG, lookup_seconds=lookup_seconds)
    planner = record_first_planner(tmp_path, monkeypatch, config, 20, 1000, commit_seconds=0.25)
    stage_cost = MergePlanner(1, 1, 0, planner.capacity, planner.config).stage_cost
    assert stage_cost / planner.config.opens_per_second == pytest.approx(expected_seconds)


@pytest.mark.parametrize(
    ("lookup_seconds", "commit_seconds", "expected_mebibytes"),
    [(0.003, 0.03, 26.7), (0.006, 0.06, 26.7), (0.01, 0.25, 96), (0.02, 0.25, 96), (0.0001, 0.25, 8)],
)
def test_last_tasks_follow_the_measured_commits(
    tmp_path, monkeypatch, lookup_seconds, commit_seconds, expected_mebibytes
):
    planner = record_first_planner(tmp_path, monkeypatch, build_config(lookup_seconds, True), 20, 1000, commit_seconds)
    assert planner.config.tail_task_bytes / MEBIBYTE == pytest.approx(expected_mebibytes, rel=0.01)


def test_latency_of_small_files_is_no_limit_of_bandwidth():
    scans = TaskMetrics(input_bytes=3 * 10**9, files_created=3200, wall_seconds=2800, cpu_seconds=580)
    assert measure_wait_seconds_per_byte([scans], file_seconds=1.0) == 0


def choose_scan_layout(total_bytes, capacity, config=HIGH_LATENCY_CONFIG, default_count=26):
    planner = MergePlanner(total_bytes, total_bytes, 0, capacity, config)
    return ScanPricer(planner, planner, builds_run=True, reuses_runs=False).choose_layout(default_count, 1 << 30)


@pytest.mark.parametrize("group_slot_count", [1, 4])
def test_short_scan_uses_idle_slots_and_its_consumers_do_not_await_the_run(group_slot_count):
    layout = choose_scan_layout(1e10, Capacity(1600, TASK_MEMORY_BYTES, group_slot_count, stage_latency_factor=2))
    assert 100 <= layout.task_count <= 400
    assert not (layout.is_grouped or layout.is_run_awaited)


def test_scan_counts_on_no_merge_level_that_its_consumers_would_decline():
    planner = MergePlanner(1e10, 1e10, 1e10, Capacity(1600, TASK_MEMORY_BYTES, 4), HIGH_LATENCY_CONFIG)
    pricer = ScanPricer(planner, planner, builds_run=False, reuses_runs=False)
    assert pricer.price_layout(200).cost < pricer.price_layout(400).cost


def test_slow_server_gets_fewer_files():
    capacity = Capacity(1600, TASK_MEMORY_BYTES, stage_latency_factor=2)
    slow_config = replace(HIGH_LATENCY_CONFIG, opens_per_second=600, min_merge_open_count=500)
    assert (
        2 * choose_scan_layout(1e10, capacity, slow_config).task_count <= choose_scan_layout(1e10, capacity).task_count
    )


def test_large_scan_gets_groups_and_its_consumers_await_the_run():
    layout = choose_scan_layout(1.1e13, Capacity(12_800, TASK_MEMORY_BYTES, 32), default_count=38_400)
    assert layout[1:] == (400, True, True)


def test_scan_of_new_files_is_not_limited_by_the_latency():
    assert len(limit_retained_scan_count([MEBIBYTE] * 1000, 1600, 1 << 30, HIGH_LATENCY_CONFIG)) == 15


def test_few_tasks_wait_for_their_own_opens():
    def price_reads(reader_count):
        config = SchedulerConfig(is_storage_remote=True)
        return MergePlanner(1e6, 1e6, 0, Capacity(1600, TASK_MEMORY_BYTES), config).choose_levels(100, reader_count, 1)

    assert price_reads(1) == price_reads(10)
