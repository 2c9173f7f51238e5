"""Jobs over the same files read them about once, through caches that hold a small share of them. Times are modelled."""

import os

import pytest
from msgspec.structs import replace

from partita.model import thresholds
from partita.model.plan import ScanInput
from partita.scheduler.commands import StartAttempt
from tests.scheduler import plans
from tests.scheduler.fake_cluster import FakeCluster
from tests.scheduler.timed_cluster import REMOTE_CONFIG, ROW_GROUPS_PER_FILE, TimedCluster, TimedJob

ROW_GROUP_COUNT = TimedJob.file_count * ROW_GROUPS_PER_FILE
VARIANTS = [TimedJob(write_cost=cost) for cost in (1.7, 0.6, 0.3)]
SPLITTING_CONFIG = replace(REMOTE_CONFIG, max_task_seconds=6)
SCENARIOS = {
    "unequal costs": (VARIANTS, {}),
    "uneven workers": ([TimedJob(cpu_seconds=0.4)] * 3, {"slowdowns": (1, 2, 8)}),
    "split tasks": (VARIANTS, {"config": SPLITTING_CONFIG}),
    "task sizes": ([TimedJob(row_groups_per_task=count, write_cost=0.5) for count in (12, 7, 4)], {}),
    "globs": ([TimedJob(count, first, write_cost=0.5) for count, first in ((240, 0), (200, 1), (150, 89))], {}),
}


@pytest.fixture(autouse=True)
def omit_fixed_costs(monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    monkeypatch.setattr(thresholds, "INPUT_FILE_COST_BYTES", 0)


@pytest.mark.parametrize("name", SCENARIOS)
def test_concurrent_jobs_read_the_input_about_once(tmp_path, name):
    jobs, options = SCENARIOS[name]
    cluster = TimedCluster(tmp_path, **options)
    cluster.run_jobs(jobs)
    assert ROW_GROUP_COUNT <= cluster.read_row_group_count < 1.35 * ROW_GROUP_COUNT
    assert (cluster.get_status("job0").split_task_count > 0) == (name == "split tasks")


def test_late_jobs_join_the_earlier_ones_and_wrap_around(tmp_path):
    cluster = TimedCluster(tmp_path)
    cluster.run_jobs([TimedJob(delay_seconds=25 * index, write_cost=0.5) for index in range(4)])
    assert cluster.read_row_group_count < 1.8 * ROW_GROUP_COUNT


def test_slow_job_does_not_hold_the_others(tmp_path):
    """Its half of the slots would make the fast job take twice as long, and one common rate eleven times."""
    fast_job = TimedJob(cpu_seconds=1)
    (single_seconds,) = TimedCluster(tmp_path / "single").run_jobs([fast_job])
    fast_seconds, _ = TimedCluster(tmp_path / "both").run_jobs([fast_job, TimedJob(cpu_seconds=10)])
    assert fast_seconds < 2.3 * single_seconds


def test_job_does_not_lend_slots_to_a_lower_priority(tmp_path):
    jobs = [TimedJob(cpu_seconds=1, priority=1), TimedJob(cpu_seconds=1)]
    high_seconds, low_seconds = TimedCluster(tmp_path).run_jobs(jobs)
    assert high_seconds < 0.85 * low_seconds


def test_failed_job_does_not_affect_the_others(tmp_path):
    cluster = TimedCluster(tmp_path)

    def fail_first_job(seconds):
        for start in cluster.list_running() if seconds >= 30 else ():
            if start.assignment.attempt.job_id == "job0":
                cluster.fail_attempt(start, "permanent")

    cluster.run_jobs(VARIANTS, fail_first_job)
    assert [cluster.get_status(job_id).state for job_id in cluster.executors] == ["failed", "committed", "committed"]
    assert cluster.read_row_group_count < 1.35 * ROW_GROUP_COUNT


def test_unrelated_jobs_run_in_order_and_a_small_one_does_not_wait(tmp_path):
    jobs = [TimedJob(first_file_index=1000 * index) for index in range(3)]
    *seconds, small_seconds = TimedCluster(tmp_path).run_jobs([*jobs, TimedJob(10, 9000, delay_seconds=30)])
    assert sum(seconds) / 3 < 0.8 * max(seconds)
    assert small_seconds < min(seconds) / 2


def build_plan_of_columns(*column_names):
    plan = plans.build_plan([plans.build_stage(ScanInput("rows", 0, column_names))], [])
    return replace(plan, sources=(replace(plan.sources[0], estimated_column_widths={"a": 20, "b": 490, "c": 490}),))


@pytest.mark.parametrize(
    ("column_names", "first_file_index", "expected_mode"),
    [("b", 0, "read_write"), ("ac", 0, "bypass"), ("ab", 100, "bypass")],
)
def test_cache_is_written_only_for_common_files_and_columns(tmp_path, column_names, first_file_index, expected_mode):
    cluster = FakeCluster(tmp_path, REMOTE_CONFIG)
    cluster.submit_job(build_plan_of_columns("a", "b"), "first", file_count=30)
    cluster.submit_job(build_plan_of_columns(*column_names), file_count=30, first_file_index=first_file_index)
    cluster.add_worker("a")
    cluster.run_until(lambda: len(cluster.list_executed("stage0")) == 6)
    failed_start = max(cluster.list_running(), key=lambda start: start.assignment.cache_mode == "read_write")
    cluster.fail_attempt(failed_start, "input")
    cluster.advance_time(1)
    cluster.run_to_commit("first")
    cluster.run_to_commit()
    failed = failed_start.assignment.attempt
    assert [
        start.assignment.cache_mode
        for start in cluster.list_commands(StartAttempt)
        if replace(start.assignment.attempt, attempt_id=failed.attempt_id) == failed
    ] == [expected_mode, "bypass"]
