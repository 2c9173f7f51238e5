"""A driver with a further scheduler, whose process is killed and paused."""

import os
import signal
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import psutil
import pytest

from partita.client.job import JobClient
from partita.model.job import Cancellation
from partita.storage.submission import generate_job_id
from tests.faults.test_busy_driver import start_patched_node
from tests.support.cluster import Cluster, Node, list_manifests, wait_until
from tests.support.fault_job import SETTINGS, FaultJob

USE_TWO_SCHEDULERS = """
import itertools, os
from msgspec.structs import replace
from partita.scheduler import config, leases

os.sched_getaffinity = lambda _: {{0, 1}}
build_config, indexes = config.build_config, itertools.cycle({indexes})
config.build_config = lambda *items: replace(build_config(*items), min_leased_slot_count=2, slots_per_scheduler=1)
leases.choose_scheduler = lambda *_: next(indexes)
"""
BREAK_PROCESS = "from partita.driver import scheduler_process; scheduler_process.__name__ = 'absent_module'"
KEEP_LEASE = """
def plan_moves(self, loads, now, function=leases.LeaseBalancer.plan_moves):
    return function(self, loads, now) | ({{1: {{}}}} if 1 in loads and os.path.exists({path!r}) else {{}})

leases.LeaseBalancer.plan_moves = plan_moves
"""
"""No worker leaves scheduler 1 while path exists."""

CRASH_ON_JOB = """
from pathlib import Path
from partita.driver import scheduler_process
from partita.scheduler import run
from partita.scheduler.graph import topology
from partita.storage.job_store import JobStore

def plant_error(owner, name, is_affected):
    def call(*arguments, function=getattr(owner, name)):
        if is_affected(Path({path!r}).read_text(), *arguments):
            raise RuntimeError("planted")
        return function(*arguments)
    setattr(owner, name, call)

plant_error(*{{
    "event": (run.JobRun, "advance", lambda job_id, self: self.spec.job_id == job_id),
    "computation": (topology, "create_task_sets", lambda job_id, plan, _: job_id and "/other/" not in plan.sink.path),
    "storage command": (JobStore, "load_saved_work", lambda job_id, self, *_: self.job_id == job_id),
}}[{location!r}])
scheduler_process._run_process()
"""


def start_cluster(cluster: Cluster, indexes: tuple[int, ...] = (1,), patch: str = "", **worker_options: str) -> Node:
    """The driver gives its jobs to the schedulers with these indexes, in turn."""
    driver = start_patched_node(cluster, "driver", USE_TWO_SCHEDULERS.format(indexes=indexes) + patch)
    cluster.start_worker(2, **worker_options)
    cluster.wait_for_workers(1)
    cluster.workers[0].wait_for_log("joined the driver")
    return driver


def get_scheduler_process(driver: Node) -> psutil.Process:
    return psutil.Process(driver.wait_for_log("scheduler started")[-1]["process_id"])


def wait_for_exit(process: psutil.Process) -> None:
    wait_until(lambda: not process.is_running() or process.status() == psutil.STATUS_ZOMBIE, "the scheduler exits")


def assert_no_task_ran_twice(cluster: Cluster) -> None:
    assert set(Counter(cluster.list_executed_tasks()).values()) == {1}


@pytest.mark.parametrize(
    "crash_point",
    ["adaptive_after_link", "publish_before_rename", "publish_after_rename", "staging_after_manifest:stop"],
)
def test_job_commits_after_its_scheduler_dies_or_stays_paused(
    cluster: Cluster, job: FaultJob, crash_point: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    start_driver = cluster.start_driver
    monkeypatch.setattr(cluster, "start_driver", lambda: start_driver(crash_point=crash_point))
    driver = start_cluster(cluster)
    store = cluster.submit_script(job.script, SETTINGS)
    assert driver.wait_for_crash_point() == driver.read_log("scheduler started")[0]["process_id"]
    assert cluster.wait_for_job(store).state == "committed"
    cluster.wait_for_cleanup(store)
    job.assert_exact_output()
    assert_no_task_ran_twice(cluster)
    assert len(driver.read_log("became the active driver")) == 1


@pytest.mark.parametrize("victim", ["scheduler", "driver", "paused driver"])
def test_successor_adopts_the_running_attempt(cluster: Cluster, job: FaultJob, victim: str) -> None:
    driver = start_cluster(cluster, crash_point="task_after_link:stop:4")
    store = cluster.submit_script(job.script, SETTINGS)
    executor_id, process = cluster.workers[0].wait_for_crash_point(), get_scheduler_process(driver)
    if victim == "scheduler":
        process.kill()
    else:
        os.kill(driver.process.pid, signal.SIGKILL if victim == "driver" else signal.SIGSTOP)
        assert cluster.start_driver().wait_for_log("job placed")[0]["scheduler_index"] == 1
    wait_for_exit(process)
    cluster.workers[0].wait_for_log("joined the driver", 3)
    os.kill(executor_id, signal.SIGCONT)
    assert cluster.wait_for_job(store).state == "committed"
    job.assert_exact_output()
    assert_no_task_ran_twice(cluster)


def test_moved_worker_reports_its_attempt_to_the_earlier_scheduler(
    cluster: Cluster, job: FaultJob, tmp_path: Path
) -> None:
    (tmp_path / "other").mkdir()
    other_job, marker_path = FaultJob(tmp_path / "other", 1), tmp_path / "keep-lease"
    marker_path.touch()
    start_cluster(cluster, (0, 1), KEEP_LEASE.format(path=str(marker_path)), crash_point="task_before_link:stop:1")
    store = cluster.submit_script(job.script, SETTINGS)
    executor_id = cluster.workers[0].wait_for_crash_point()
    other_store = cluster.submit_script(other_job.script, SETTINGS)
    assert JobClient(cluster.storage, other_store.read_spec()).wait().state == "committed"
    assert cluster.workers[0].read_log("moving to another scheduler")[-1]["scheduler_index"] == 1
    os.kill(executor_id, signal.SIGCONT)
    wait_until(
        lambda: not any(stage.running_task_count for stage in cluster.get_job_status(store).stages), "the attempt ends"
    )
    status = cluster.get_job_status(store)
    assert (status.committed_task_count, status.lost_attempt_count) == (len(list_manifests(store)), 0)
    marker_path.unlink()
    report = cluster.wait_for_report(store)
    assert (report.state, report.failed_attempt_count, report.lost_attempt_count) == ("committed", 0, 0)
    job.assert_exact_output()
    other_job.assert_exact_output()
    wait_until(lambda: [item.state for item in cluster.get_status().jobs] == ["committed"] * 2, "both jobs are listed")
    assert len(cluster.get_status().workers) == 1


def test_lease_returns_without_the_loss_of_a_running_attempt(cluster: Cluster, job: FaultJob, tmp_path: Path) -> None:
    (tmp_path / "other").mkdir()
    start_cluster(cluster, (0, 1), crash_point="task_before_link:stop:1")
    store = cluster.submit_script(job.script, SETTINGS)
    executor_id = cluster.workers[0].wait_for_crash_point()
    other_store = cluster.submit_script(FaultJob(tmp_path / "other", 1).script, SETTINGS)
    assert cluster.wait_for_job(other_store).state == "committed"
    wait_until(
        lambda: not cluster.workers[0].read_log("moving to another scheduler")[-1]["scheduler_index"],
        "the lease returns",
    )
    os.kill(executor_id, signal.SIGCONT)
    report = cluster.wait_for_report(store)
    assert (report.state, report.lost_attempt_count) == ("committed", 0)
    job.assert_exact_output()


def test_job_of_a_further_scheduler_has_a_status_and_can_be_cancelled(cluster: Cluster, job: FaultJob) -> None:
    start_cluster(cluster, crash_point="task_before_link:stop:1")
    store = cluster.submit_script(job.script, SETTINGS)
    cluster.workers[0].wait_for_crash_point()
    assert cluster.get_job_status(store).attempt_count >= 1
    JobClient(cluster.storage, store.read_spec()).cancel()
    wait_until(lambda: cluster.get_job_status(store).state in ("cancelled", "committed"), "the scheduler ends the job")
    assert job.output_directory.exists() != isinstance(store.read_history().decisions[-1], Cancellation)


def test_cluster_status_keeps_a_job_between_the_reports_of_its_status(cluster: Cluster, job: FaultJob) -> None:
    start_cluster(cluster, crash_point="task_before_link:stop:1")
    store = cluster.submit_script(job.script, SETTINGS)
    wait_until(lambda: cluster.get_status().jobs, "the driver lists the job")
    deadline = time.monotonic() + 1.5
    while time.monotonic() < deadline:
        assert [status.job_id for status in cluster.get_status().jobs] == [store.job_id]
        time.sleep(0.05)
    JobClient(cluster.storage, store.read_spec()).cancel()
    wait_until(lambda: cluster.get_status().jobs[0].finished_at, "the driver lists the job's end")


def test_driver_runs_the_job_itself_if_no_process_starts(cluster: Cluster, job: FaultJob) -> None:
    driver = start_cluster(cluster, patch=BREAK_PROCESS)
    assert cluster.wait_for_job(cluster.submit_script(job.script, SETTINGS)).state == "committed"
    job.assert_exact_output()
    assert len(driver.read_log("scheduler failed")) == 3


def test_small_cluster_starts_no_scheduler_process(cluster: Cluster, job: FaultJob) -> None:
    driver = cluster.start_driver()
    cluster.start_worker(2)
    assert cluster.wait_for_job(cluster.submit_script(job.script, SETTINGS)).state == "committed"
    assert driver.list_descendants() == []


@pytest.mark.parametrize("location", ["event", "computation", "storage command"])
def test_job_that_always_crashes_its_scheduler_fails_and_can_be_resumed(
    cluster: Cluster, job: FaultJob, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, location: str
) -> None:
    (tmp_path / "other").mkdir()
    other_job, marker_path = FaultJob(tmp_path / "other", 1), tmp_path / "crashing-job"
    (tmp_path / "crashing_scheduler.py").write_text(CRASH_ON_JOB.format(path=str(marker_path), location=location))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    driver = start_cluster(cluster, patch=BREAK_PROCESS.replace("absent_module", "crashing_scheduler"))
    marker_path.write_text(job_id := generate_job_id())
    with mock.patch("tests.support.cluster.generate_job_id", return_value=job_id):
        store = cluster.submit_script(job.script, SETTINGS)
    other_store = cluster.submit_script(other_job.script, SETTINGS)
    assert "RuntimeError: planted" in cluster.wait_for_job(store).failure_message
    assert cluster.wait_for_job(other_store).state == "committed" and not job.output_directory.exists()
    marker_path.write_text("")
    JobClient(cluster.storage, store.read_spec()).resume()
    assert cluster.wait_for_job(store).state == "committed"
    job.assert_exact_output()
    other_job.assert_exact_output()
    assert len(driver.read_log("became the active driver")) == 1
