"""A process dies at each crash point of a job with three outputs, which must leave all of them or none."""

import os
import signal

import pyarrow.parquet as pq
import pytest

from partita.storage.crash_points import CRASH_POINT_VARIABLE
from partita.storage.verification import verify_output
from tests.faults import test_crash_points as points
from tests.support.command import run_command
from tests.support.fault_job import SETTINGS, FaultJob, poll_output

NAMES = ("kept", "rejected", "statistics")


class ThreeOutputJob(FaultJob):
    @property
    def script(self):
        return f"""
            CREATE VIEW newest AS FROM read_parquet('{self.input_directory}/*.parquet')
            QUALIFY row_number() OVER (PARTITION BY key ORDER BY version DESC) = 1;
            CREATE VIEW pages AS SELECT * FROM newest;
            COPY (FROM pages WHERE key >= 100) TO '{self.output_directory}/kept' (FORMAT parquet);
            COPY (FROM pages WHERE key < 100) TO '{self.output_directory}/rejected' (FORMAT parquet);
            COPY (SELECT count(*) AS n FROM pages) TO '{self.output_directory}/statistics' (FORMAT parquet)"""

    def is_published(self):
        kept, rejected, statistics = (pq.read_table(self.output_directory / name) for name in NAMES)
        rows = rejected.sort_by("key").to_pylist() + kept.sort_by("key").to_pylist()
        assert [
            problem for name in ("", *NAMES) for problem in verify_output(self.output_directory / name).problems
        ] == []
        return rows == self.expected_rows and statistics.to_pylist() == [{"n": len(rows)}]

    def assert_exact_output(self):
        assert self.is_published()


@pytest.fixture
def job(tmp_path):
    job = ThreeOutputJob(tmp_path)
    with poll_output(job.output_directory):
        yield job


@pytest.mark.parametrize("point", points.DRIVER_POINTS + points.SPLIT_POINTS)
def test_driver_crash(cluster, job, point):
    driver = cluster.start_driver(crash_point=point)
    cluster.start_worker(task_memory="400MB")
    is_split = point in points.SPLIT_POINTS
    store = job.submit_with_fault(cluster, "allocate") if is_split else cluster.submit_script(job.script, SETTINGS)
    driver.wait_for_crash_point()
    assert not job.output_directory.exists() or job.is_published()
    points.restart_driver_after_crash(cluster, driver)
    points.assert_job_commits(cluster, store, job)


@pytest.mark.parametrize("point", points.TASK_POINTS)
def test_executor_crash_in_the_stage_that_writes_two_outputs(cluster, job, point):
    cluster.start_driver()
    worker = cluster.start_worker(crash_point=f"{point}:kill:11")
    store = cluster.submit_script(job.script, SETTINGS)
    worker.wait_for_crash_point()
    points.assert_job_commits(cluster, store, job)


@pytest.mark.parametrize("point", points.REPLACE_POINTS + points.ABORT_POINTS)
def test_driver_crash_at_an_occupied_path(cluster, tmp_path, point):
    old_job, new_job = ThreeOutputJob(tmp_path, seed=1), ThreeOutputJob(tmp_path, seed=2)
    driver = cluster.start_driver(crash_point=point)
    cluster.start_worker()
    points.assert_job_commits(cluster, cluster.submit_script(old_job.script, SETTINGS), old_job)
    store = cluster.submit_script(new_job.script, SETTINGS, overwrite=point in points.REPLACE_POINTS)
    driver.wait_for_crash_point()
    assert not os.path.exists(old_job.output_directory) or old_job.is_published() or new_job.is_published()
    points.restart_driver_after_crash(cluster, driver)

    if point in points.REPLACE_POINTS:
        points.assert_job_commits(cluster, store, new_job)
    else:
        assert cluster.wait_for_job(store).state == "failed"
        old_job.assert_exact_output()


@pytest.mark.parametrize("point", points.SUBMIT_POINTS)
def test_client_crash(job, tmp_path, point):
    (tmp_path / "job.sql").write_text(job.script)
    arguments = ("run", tmp_path / "job.sql", "--slots=1")
    run_command(*arguments, environment={CRASH_POINT_VARIABLE: point}, exit_code=-signal.SIGKILL)
    assert not job.output_directory.exists()
    run_command(*arguments)
    job.assert_exact_output()
