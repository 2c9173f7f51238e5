"""A process dies at each named crash point, and the restarted cluster reaches the right outcome."""

import os
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from partita.model.errors import JobNotFoundError
from partita.storage.crash_points import CRASH_POINT_VARIABLE, CrashPoint
from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster, Node, list_manifests
from tests.support.command import run_command, write_pages
from tests.support.delta import assert_table_equals
from tests.support.fault_job import SETTINGS, FaultJob


def select_points(*prefixes: str) -> list[CrashPoint]:
    return [point for point in CrashPoint if point.startswith(prefixes)]


DRIVER_POINTS = select_points("epoch", "adaptive", "staging", "decision", "lock", "publish", "outcome", "cleanup")
TASK_POINTS = select_points("task")
SPLIT_POINTS = select_points("split")
REPLACE_POINTS = select_points("replace")
ABORT_POINTS = select_points("abort")
SUBMIT_POINTS = select_points("submit")
VERSION_POINTS = select_points("version")
S3_POINTS = select_points("request")
"""tests/object_store/cases/test_commit.py covers them."""


def restart_driver_after_crash(cluster: Cluster, driver: Node) -> None:
    driver.wait_for_crash_point()
    assert driver.process.wait() == -signal.SIGKILL
    cluster.start_driver()


def assert_job_commits(cluster: Cluster, store: JobStore, job: FaultJob) -> None:
    assert cluster.wait_for_job(store).state == "committed"
    cluster.wait_for_cleanup(store)
    job.assert_exact_output()


def test_every_crash_point_is_covered() -> None:
    covered_points = DRIVER_POINTS + TASK_POINTS + SPLIT_POINTS + REPLACE_POINTS + ABORT_POINTS + SUBMIT_POINTS
    assert sorted(covered_points + VERSION_POINTS + S3_POINTS) == sorted(CrashPoint)


@pytest.mark.parametrize("point", DRIVER_POINTS)
def test_driver_crash(cluster: Cluster, job: FaultJob, point: CrashPoint) -> None:
    driver = cluster.start_driver(crash_point=point)
    cluster.start_worker()
    store = cluster.submit_script(job.script, SETTINGS)
    restart_driver_after_crash(cluster, driver)

    assert_job_commits(cluster, store, job)
    assert set(Counter(cluster.list_executed_tasks()).values()) == {1}


@pytest.mark.parametrize("point", TASK_POINTS)
def test_executor_crash(cluster: Cluster, job: FaultJob, point: CrashPoint) -> None:
    cluster.start_driver()
    worker = cluster.start_worker(crash_point=f"{point}:kill:11")
    store = cluster.submit_script(job.script, SETTINGS)
    worker.wait_for_crash_point()

    assert_job_commits(cluster, store, job)
    executed_task_ids = cluster.list_executed_tasks()
    assert len(executed_task_ids) - len(set(executed_task_ids)) == (point != CrashPoint.TASK_AFTER_LINK)


@pytest.mark.parametrize("point", SPLIT_POINTS)
def test_driver_crash_while_splitting(cluster: Cluster, job: FaultJob, point: CrashPoint) -> None:
    driver = cluster.start_driver(crash_point=point)
    cluster.start_worker(task_memory="400MB")
    store = job.submit_with_fault(cluster, "allocate")
    restart_driver_after_crash(cluster, driver)

    assert_job_commits(cluster, store, job)


@pytest.mark.parametrize("point", REPLACE_POINTS)
def test_driver_crash_while_overwriting(cluster: Cluster, tmp_path: Path, point: CrashPoint) -> None:
    old_job, new_job = FaultJob(tmp_path, seed=1), FaultJob(tmp_path, seed=2)
    driver = cluster.start_driver(crash_point=point)
    cluster.start_worker()
    assert_job_commits(cluster, cluster.submit_script(old_job.script, SETTINGS), old_job)
    store = cluster.submit_script(new_job.script, SETTINGS, overwrite=True)
    restart_driver_after_crash(cluster, driver)

    assert_job_commits(cluster, store, new_job)


@pytest.mark.parametrize("point", ABORT_POINTS)
def test_driver_crash_while_giving_up_an_occupied_path(cluster: Cluster, tmp_path: Path, point: CrashPoint) -> None:
    first_job, second_job = FaultJob(tmp_path, seed=1), FaultJob(tmp_path, seed=2)
    driver = cluster.start_driver(crash_point=point)
    cluster.start_worker()
    assert_job_commits(cluster, cluster.submit_script(first_job.script, SETTINGS), first_job)
    store = cluster.submit_script(second_job.script, SETTINGS)
    restart_driver_after_crash(cluster, driver)

    assert cluster.wait_for_job(store).state == "failed"
    assert list_manifests(store), "the failed job keeps its saved work"
    first_job.assert_exact_output()


@pytest.mark.parametrize("point", SUBMIT_POINTS)
def test_client_crash_while_submitting(cluster: Cluster, job: FaultJob, point: CrashPoint) -> None:
    cluster.start_driver()
    cluster.start_worker()
    cluster.wait_for_workers(1)
    script_path = cluster.directory / "job.sql"
    script_path.write_text(job.script)
    command = [Path(sys.executable).with_name("partita"), "run", script_path]
    command += ["--storage", cluster.storage.directory, "--job-id", "nightly"]
    store = JobStore(cluster.storage, "nightly")

    assert subprocess.run(command, env=os.environ | {CRASH_POINT_VARIABLE: point}).returncode == -signal.SIGKILL
    if point == CrashPoint.SUBMIT_BEFORE_RENAME:
        with pytest.raises(JobNotFoundError):
            store.read_spec()

    assert subprocess.run(command).returncode == 0
    assert_job_commits(cluster, store, job)


@pytest.mark.parametrize("point", VERSION_POINTS + select_points("staging_after", "publish", "outcome_before"))
def test_driver_crash_during_a_refresh_beside_vacuum(cluster: Cluster, tmp_path: Path, point: CrashPoint) -> None:
    table_path, script_path = tmp_path / "table", tmp_path / "job.sql"
    query = f"FROM '{tmp_path}/pages/*.parquet' QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1"
    script_path.write_text(f"COPY ({query}) TO '{table_path}' (FORMAT parquet)")
    arguments = ("run", script_path, "--output-format=delta", "--overwrite")
    write_pages(tmp_path / "pages/0.parquet", 0)
    run_command(*arguments, "--slots=1")
    write_pages(tmp_path / "pages/1.parquet", 1000, row_count=30)
    driver = cluster.start_driver(crash_point=point)
    cluster.start_worker()
    storage = ("--storage", cluster.storage.directory)
    run_command(*arguments, *storage, "--job-id=night", "--detach")

    driver.wait_for_crash_point()
    run_command("vacuum", table_path, "--retention=0")
    is_linked = point in (CrashPoint.VERSION_AFTER_LINK, CrashPoint.OUTCOME_BEFORE_LINK)
    assert_table_equals(table_path, query if is_linked else query.replace("*", "0"))
    restart_driver_after_crash(cluster, driver)

    assert "version 1: 670 rows reused, 30 added, 30 deleted" in run_command("wait", "night", *storage).stdout
    assert_table_equals(table_path, query)
    run_command("verify", table_path)
