"""On a large cluster, tasks are sized by the job's share of the slots and by the driver's task rate."""

import pytest

from partita.model.settings import JobSettings
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.dispatch_rate import fit_to_dispatch_rate
from partita.scheduler.sizing.pricing import Capacity
from partita.scheduler.sizing.stage_planner import StagePlanner
from tests.scheduler import plans


def build_planner(slot_count):
    return StagePlanner(plans.build_scan_plan(), JobSettings(), Capacity(slot_count, 3 << 30), SchedulerConfig())


def test_small_cluster_is_unchanged():
    assert fit_to_dispatch_rate(planner := build_planner(256), 1e6, 100) is planner


@pytest.mark.parametrize(
    ("total_bytes", "job_count", "expected_count"),
    [(1e15, 1, 64_000), (1e15, 1.01, 64_000), (1e15, 100, 960), (1e11, 1, 2442), (1e6, 1, 256)],
)
def test_wave_fits_the_share_and_the_task_rate(total_bytes, job_count, expected_count):
    capacity = fit_to_dispatch_rate(build_planner(64_000), total_bytes, job_count).capacity
    assert min(capacity.slot_count, capacity.max_wave_size) == expected_count


@pytest.mark.parametrize(("other_file_count", "is_reduced"), [(0, False), (64, True)])
def test_other_jobs_reduce_the_task_count(cluster, other_file_count, is_reduced):
    cluster.add_worker("large", 1024)
    for index in range(15 * bool(other_file_count)):
        cluster.submit_job(plans.build_scan_plan(), f"other{index}", other_file_count)
    cluster.submit_job(plans.build_scan_plan(), file_count=64)
    cluster.run_until(
        lambda: cluster.get_stage("stage0").task_count, lambda _: cluster.finish_attempt(cluster.list_running()[-1])
    )
    assert (cluster.get_stage("stage0").task_count <= 50) == is_reduced


@pytest.mark.parametrize(
    ("slot_count", "scheduler_share", "expected_gibibytes"),
    [(12_800, 1, 5), (48_000, 1, 7.5), (64_000, 1, 10), (256_000, 1, 10), (64_000, 1 / 8, 5)],
)
def test_tasks_grow_with_the_slots_of_one_scheduler(slot_count, scheduler_share, expected_gibibytes):
    config = fit_to_dispatch_rate(build_planner(slot_count), 1e15, 1 / scheduler_share, scheduler_share).config
    assert config.max_grown_task_bytes == expected_gibibytes * 2**30
    assert config.max_task_bytes <= config.max_grown_task_bytes
