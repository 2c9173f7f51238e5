"""One job crashes each driver, which a supervisor starts again."""

import os
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import pytest

from partita.client.job import JobClient
from partita.driver import job_crashes
from partita.model.job import TaskSplit
from tests.support.cluster import Cluster, wait_until
from tests.support.fault_job import SETTINGS, FaultJob

CRASHING_JOB_ID = "crashing"
PLANT_CRASH = """
import os, signal
from partita.storage.job_store import JobStore
from partita.storage.publish import DirectoryPublisher

def call(self, function={method}):
    if getattr(self, "_store", self).job_id == {job_id!r} and os.path.exists({switch_path!r}):
        {crash}
    return function(self)

{method} = call
"""
PLANT_DISPATCH_CRASH = """
import signal
from partita.scheduler.dispatch.dispatch import Dispatcher

Dispatcher._start_attempt = lambda *_: signal.raise_signal(signal.SIGKILL)
"""
CRASHES = {"exception": "raise RuntimeError('planted')", "signal": "signal.raise_signal(signal.SIGKILL)"}


class CrashingCluster:
    """While switch_path exists, method crashes in the driver and in its subprocesses."""

    def __init__(self, cluster: Cluster, job: FaultJob, directory: Path, method: str, crash: str) -> None:
        self._cluster, self._module_directory = cluster, directory / "modules"
        self.switch_path = directory / "switch"
        self.switch_path.touch()
        self._module_directory.mkdir()
        fields = {"job_id": CRASHING_JOB_ID, "switch_path": str(self.switch_path), "crash": CRASHES[crash]}
        (self._module_directory / "sitecustomize.py").write_text(PLANT_CRASH.format(method=method, **fields))
        (directory / "other").mkdir()
        self.other_job = FaultJob(directory / "other", 1)
        cluster.start_worker(2)
        with mock.patch("tests.support.cluster.generate_job_id", return_value=CRASHING_JOB_ID):
            self.store = cluster.submit_script(job.script, SETTINGS)
        self.other_store = cluster.submit_script(self.other_job.script, SETTINGS)

    def restart_drivers_until(self, condition: Callable[[], object]) -> None:
        def check_condition() -> object:
            drivers = self._cluster.drivers
            if not drivers or drivers[-1].process.poll() is not None:
                assert len(drivers) < 10, "the job crashes every driver"
                path = os.pathsep.join(filter(None, (str(self._module_directory), os.environ.get("PYTHONPATH"))))
                with mock.patch.dict(os.environ, PYTHONPATH=path):
                    self._cluster.start_driver()
            return condition()

        wait_until(check_condition, "a driver survives the job", timeout=300)

    def assert_other_job_commits(self) -> None:
        assert self._cluster.wait_for_job(self.other_store).state == "committed"
        self.other_job.assert_exact_output()


def test_job_whose_load_kills_each_driver_fails_and_can_be_resumed(
    cluster: Cluster, job: FaultJob, tmp_path: Path
) -> None:
    crashing = CrashingCluster(cluster, job, tmp_path, "JobStore.load_saved_work", "signal")
    crashing.restart_drivers_until(lambda: crashing.store.read_history().state == "failed")
    assert "6 times without progress, last by a signal" in crashing.store.read_history().failure_message
    crashing.assert_other_job_commits()
    crashing.switch_path.unlink()
    JobClient(cluster.storage, crashing.store.read_spec()).resume()
    assert cluster.wait_for_job(crashing.store).state == "committed"
    job.assert_exact_output()


@pytest.mark.parametrize(("crash", "cause"), [("exception", "RuntimeError: planted"), ("signal", "a subprocess")])
def test_job_whose_publication_crashes_stalls_until_the_cause_is_gone(
    cluster: Cluster, job: FaultJob, tmp_path: Path, crash: str, cause: str
) -> None:
    crashing = CrashingCluster(cluster, job, tmp_path, "DirectoryPublisher.publish", crash)
    crashing.restart_drivers_until(
        lambda: (status := cluster.get_job_status(crashing.store)) and cause in (status.stall_reason or "")
    )
    crashing.assert_other_job_commits()
    assert not job.output_directory.exists()
    crashing.switch_path.unlink()
    assert cluster.wait_for_job(crashing.store).state == "committed"
    job.assert_exact_output()


def test_task_record_resets_the_crash_count(cluster: Cluster, job: FaultJob) -> None:
    store = cluster.submit_script(job.script, SETTINGS)

    def count_exception() -> job_crashes.CrashSummary:
        job_crashes.record_exception(cluster.storage, store.job_id, RuntimeError("planted"))
        return job_crashes.count_crashes(store)

    assert [count_exception().crash_count for _ in range(2)] == [1, 2]
    assert job_crashes.count_crashes(store).crash_count == 2
    store.commit_task(TaskSplit("stage0-00000000-ffffffff", 0, b""))
    assert job_crashes.count_crashes(store).crash_count == 0
    assert [count_exception().has_failed_job for _ in range(3)] == [False, False, True]
    assert "RuntimeError: planted" in store.read_history().failure_message


def test_job_whose_dispatch_kills_each_driver_fails(cluster: Cluster, job: FaultJob, tmp_path: Path) -> None:
    """The worker joins after the recovery. Earlier crashes are recorded directly, to spare 18 restarts."""
    (tmp_path / "sitecustomize.py").write_text(PLANT_DISPATCH_CRASH)
    first_driver = cluster.start_driver()
    first_driver.wait_for_log("became the active driver")
    first_driver.kill()
    store = cluster.submit_script(job.script, SETTINGS)
    marker_path = Path(cluster.storage.resolve_path(store.job_directory), "crash-dispatch")
    for _ in range(18):
        marker_path.touch()
        assert job_crashes.count_crashes(store) == (0, False)
    path = os.pathsep.join(filter(None, (str(tmp_path), os.environ.get("PYTHONPATH"))))
    for _ in range(2):
        with mock.patch.dict(os.environ, PYTHONPATH=path):
            driver = cluster.start_driver()
        wait_until(lambda: cluster.get_job_status(store) and marker_path.exists(), "the recovery ends", timeout=30)
        wait_until(lambda: not marker_path.with_name("crash-recovery").exists(), "its marker is removed")
        worker = cluster.start_worker(1)
        assert driver.process.wait(60) == -9
        worker.kill()
    cluster.start_driver()
    assert "20 times without progress" in cluster.wait_for_job(store).failure_message


def test_stopped_driver_leaves_no_crash_marker(cluster: Cluster, job: FaultJob) -> None:
    first_driver = cluster.start_driver()
    first_driver.wait_for_log("became the active driver")
    first_driver.kill()
    store = cluster.submit_script(job.script, SETTINGS)
    directory = Path(cluster.storage.resolve_path(store.job_directory))
    driver = cluster.start_driver()
    wait_until((directory / job_crashes.DISPATCH_NAME).exists, "the recovery ends", timeout=30)
    driver.process.terminate()
    assert driver.process.wait(30) == 0
    assert list(directory.glob("crash-*")) == []
