"""Layouts and placement for a metadata server that syncs the first open of each file on each mount."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from partita.model.settings import JobSettings
from partita.model.task import BundleEntry, SnapshotTask
from partita.scheduler.commands import CommitLayout, DeleteFiles, PrefetchInput, StartAttempt
from partita.scheduler.config import MEBIBYTE, SchedulerConfig, apply_change_seconds
from partita.scheduler.graph.task_builder import list_intermediate_files
from partita.scheduler.sizing.fixed_tasks import apply_nominal_capacity
from partita.scheduler.sizing.merging import MergePlanner
from partita.scheduler.sizing.pricing import Capacity
from partita.scheduler.sizing.scan_layout import ScanPricer
from partita.scheduler.sizing.sizing import limit_wave_size
from partita.scheduler.sizing.stage_planner import StagePlanner
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, FakeCluster, get_set_name
from tests.scheduler.test_measured_storage import record_first_planner
from tests.scheduler.test_shared_state import build_retained_plan

DURABLE_CONFIG = SchedulerConfig(is_storage_remote=True, changes_per_second=750)
PRICED_CONFIG = replace(DURABLE_CONFIG, opens_per_second=1500, min_merge_open_count=1250)
CAPACITY = Capacity(800, 3 << 30, 2)
SMALL_CONFIG = replace(
    TEST_CONFIG, is_storage_remote=True, changes_per_second=750, key_bytes_per_second=plans.ROW_BYTES
)


def start_cluster(directory, config=SMALL_CONFIG, worker_count=40):
    cluster = FakeCluster(directory, config)
    for index in range(worker_count):
        cluster.add_worker(f"worker{index}")
    return cluster


def list_opens(cluster, set_name):
    """Returns the pairs of a worker and a file."""
    opens = set()
    for start in cluster.list_commands(StartAttempt):
        if get_set_name(start.assignment) == set_name:
            task = start.assignment.task
            files = list(task.files if isinstance(task, SnapshotTask) else list_intermediate_files(task))
            if set_name == "stage0":
                files += (split.file for split in task.unpack_splits().file_splits["rows"])
            opens.update((start.worker_id, file.path) for file in files)
    return opens


def run_small_job(directory):
    """It has 8 snapshot tasks, 16 scan tasks and 16 readers, on 40 workers of 2 slots."""
    config = replace(SMALL_CONFIG, key_bytes_per_second=1)
    cluster = start_cluster(directory, config)
    settings = JobSettings(task_size_bytes=4 * 10 * plans.ROW_BYTES, bucket_count=16)
    cluster.submit_job(build_retained_plan(), file_count=64, row_groups_per_file=1, settings=settings)
    return cluster


@pytest.mark.parametrize(
    ("change_seconds", "expected_rate"),
    [(None, None), (0.0001, None), (0.0002, 3000), (0.0005, 750), (0.001, 750), (0.002, 750), (0.5, 750)],
)
def test_rate_is_rounded_and_bounded(change_seconds, expected_rate):
    assert apply_change_seconds(SchedulerConfig(), change_seconds).changes_per_second == expected_rate


def test_waits_of_the_snapshot_change_no_price(tmp_path, monkeypatch):
    config = replace(DURABLE_CONFIG, lookup_seconds=0.003)
    first, second = (
        record_first_planner(tmp_path / name, monkeypatch, config, 1200, rate, commit_seconds)
        for name, rate, commit_seconds in (("fast", 50_000, 0), ("slow", 100, 0.25))
    )
    assert (first.config, first.capacity) == (second.config, second.capacity)
    assert first.config.opens_per_second == 1500


def test_scan_runs_on_the_workers_of_its_snapshot(tmp_path):
    cluster = run_small_job(tmp_path)
    cluster.run_to_commit()
    assert list_opens(cluster, "stage0") == list_opens(cluster, "snapshot0")


@pytest.mark.parametrize(("min_bundled_task_count", "is_aligned"), [(None, False), (4, True)])
def test_scan_into_a_bundle_has_the_ranges_of_its_snapshot(tmp_path, min_bundled_task_count, is_aligned):
    config = replace(SMALL_CONFIG, min_bundled_task_count=min_bundled_task_count, tail_task_bytes=MEBIBYTE)
    cluster = start_cluster(tmp_path, config, worker_count=6)
    cluster.submit_job(plans.build_shuffle_plan(), file_count=70)
    cluster.run_to_commit()
    assert (list_opens(cluster, "stage0") == list_opens(cluster, "snapshot0")) == is_aligned


def test_workers_of_the_snapshot_prefetch_its_files(tmp_path):
    config = replace(SMALL_CONFIG, min_large_wave_size=8, tail_task_bytes=MEBIBYTE)
    cluster, plan = start_cluster(tmp_path, config, worker_count=16), plans.build_fetch_plan()
    cluster.submit_job(replace(plan, exchanges=(replace(plan.exchanges[0], estimated_bytes=1 << 30),)), file_count=64)
    cluster.run_to_set("stage0")
    cluster.held_command_types = (CommitLayout,)
    cluster.run_until(lambda: len(cluster.list_commands(PrefetchInput)) == 32)
    opens = {
        (item.worker_id, split.file.path) for item in cluster.list_commands(PrefetchInput) for split in item.splits
    }
    assert len(opens & list_opens(cluster, "snapshot0")) == 8 * 2 * 2


def test_fixed_tasks_ignore_the_rate_and_the_bundles():
    plan, stage_set = plans.build_shuffle_plan(), SimpleNamespace(profiles={})
    measured_config = replace(DURABLE_CONFIG, min_bundled_task_count=16)
    planners = (StagePlanner(plan, JobSettings(), CAPACITY, config) for config in (SchedulerConfig(), measured_config))
    first, second = (apply_nominal_capacity(planner, stage_set) for planner in planners)
    assert first == second


def test_readers_share_workers_and_the_run_merge_follows_them(tmp_path):
    cluster = run_small_job(tmp_path)
    cluster.run_to_commit()
    assert len(list_opens(cluster, "stage1")) == 16 * 8
    assert set() < list_opens(cluster, "stage0-run") <= list_opens(cluster, "stage1")


def test_readers_of_a_bundle_are_spread_and_the_run_merge_starts_beside_them(tmp_path):
    def execute_task(task, attempt_id):
        result = execute_original(task, attempt_id)
        file = result.exchange_file
        return replace(result, exchange_file=file and replace(file, bundle_entry=BundleEntry("bundle", 0)))

    cluster = run_small_job(tmp_path)
    executor = cluster.executors["job"]
    execute_original, executor.execute_task = executor.execute_task, execute_task
    cluster.run_to_set("stage1")
    assert len({start.worker_id for start in cluster.list_running("stage1")}) == 16
    assert cluster.list_running("stage0-run")


def test_loss_of_a_bundled_file_deletes_the_bundle_and_its_recomputation_appends_nothing(tmp_path):
    def execute_task(task, attempt_id):
        result = execute_original(task, attempt_id)
        if path := getattr(task, "bundle_path", ""):
            file = result.exchange_file
            return replace(result, exchange_file=file and replace(file, bundle_entry=BundleEntry(path, 0)))
        return result

    cluster = start_cluster(tmp_path, replace(SMALL_CONFIG, min_bundled_task_count=1), worker_count=2)
    cluster.submit_job(plans.build_shuffle_plan())
    executor = cluster.executors["job"]
    execute_original, executor.execute_task = executor.execute_task, execute_task
    reader = cluster.run_to_set("stage1")
    file = reader.assignment.task.exchange_files["rows"][0]
    (executor.job_directory / file.path).unlink()
    cluster.fail_attempt(reader, "storage", file.path)
    assert cluster.run_to_set("stage0").assignment.task.bundle_path == ""
    assert [command.paths for command in cluster.list_commands(DeleteFiles)] == [(file.bundle_entry.path,)]
    assert cluster.run_to_commit().recomputed_task_count == 1


@pytest.mark.parametrize(("exchange_count", "expected_count"), [(1, 20), (2, 14)])
def test_run_merge_has_fewer_tasks_if_further_stages_follow(tmp_path, exchange_count, expected_count):
    plan, retention = plans.build_shuffle_plan(exchange_count), build_retained_plan().stages[0].retention
    plan = replace(plan, stages=(replace(plan.stages[0], retention=retention), *plan.stages[1:]), state_policy="reuse")
    cluster = start_cluster(tmp_path, replace(SMALL_CONFIG, key_bytes_per_second=MEBIBYTE, open_cost_bytes=1))
    cluster.submit_job(plan, file_count=256, settings=JobSettings(task_size_bytes=640 * plans.ROW_BYTES))
    cluster.run_to_commit()
    assert cluster.get_stage("stage0-run").task_count == expected_count


def test_run_merge_starts_elsewhere_if_the_workers_of_the_readers_are_lost(tmp_path):
    cluster = run_small_job(tmp_path)
    cluster.run_to_set("stage1")
    assert not cluster.list_running("stage0-run")
    for worker_id in {start.worker_id for start in cluster.list_running("stage1")}:
        cluster.kill_worker(worker_id)
    cluster.run_to_commit()


@pytest.mark.parametrize(("changes_per_second", "expected_count"), [(None, 64), (750, 8)])
def test_task_reads_several_buckets(tmp_path, changes_per_second, expected_count):
    config = replace(SMALL_CONFIG, changes_per_second=changes_per_second, tail_task_bytes=MEBIBYTE)
    cluster = start_cluster(tmp_path, config, worker_count=4)
    cluster.submit_job(plans.build_shuffle_plan(), file_count=64, settings=JobSettings(bucket_count=64))
    cluster.run_to_commit()
    assert cluster.get_stage("stage1").task_count == expected_count


@pytest.mark.parametrize(("min_large_wave_size", "expected_count"), [(8, 8), (9, 48)])
def test_large_fetch_has_one_wave(tmp_path, min_large_wave_size, expected_count):
    cluster = start_cluster(tmp_path, replace(SMALL_CONFIG, min_large_wave_size=min_large_wave_size), worker_count=4)
    cluster.submit_job(plans.build_fetch_plan(), file_count=256)
    assert cluster.run_to_commit().stages[-1].task_count == expected_count


@pytest.mark.parametrize(("total_bytes", "expected_count"), [(1e8, 25), (1e10, 200), (4e11, 800)])
def test_short_stage_gets_fewer_tasks_than_slots(total_bytes, expected_count):
    assert limit_wave_size(total_bytes, 800, PRICED_CONFIG) == expected_count


def choose_scan_count(total_bytes, other_bytes, config=PRICED_CONFIG):
    scan, exchange = (MergePlanner(total_bytes, total_bytes, size, CAPACITY, config) for size in (0, other_bytes))
    return ScanPricer(scan, exchange, builds_run=False, reuses_runs=False).choose_layout(800, 1 << 30).task_count


def test_scan_of_the_smaller_input_takes_as_long_as_that_of_the_larger():
    assert (choose_scan_count(1e10, 2.5e9), choose_scan_count(2.5e9, 1e10)) == (100, 25)


def test_bundle_spares_a_merge_level():
    def choose_shapes(bundled_share):
        return MergePlanner(1e10, 3e9, 0, CAPACITY, PRICED_CONFIG, bundled_share).choose_levels(200, 200, 200).shapes

    assert choose_shapes(0) and not choose_shapes(1)
