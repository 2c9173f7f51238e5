"""A driver that answers but cannot do its work yields to a standby, and a driver can start on a full file system."""

import resource
import sys
from pathlib import Path

import pytest

from partita.model.job import Cancellation
from partita.storage.cluster import read_latest_epoch
from tests.support.cluster import Cluster, wait_until
from tests.support.fault_job import SETTINGS, FaultJob

RUN_WITH_BLOCKED_PORT = """
import asyncio, runpy, sys
blocked_port, open_connection = int(sys.argv[1]), asyncio.open_connection
asyncio.open_connection = lambda host, port: asyncio.Future() if port == blocked_port else open_connection(host, port)
sys.argv = sys.argv[3:]
runpy.run_module(sys.argv[0], run_name="__main__")
"""
RUN_WITHOUT_SILENCE_TIMEOUT = """
import math, runpy, sys
from partita.driver import election
election.TAKEOVER_SECONDS = election._REACQUIRE_SECONDS = math.inf
sys.argv = sys.argv[2:]
runpy.run_module(sys.argv[0], run_name="__main__")
"""
"""On a loaded machine, a late answer would otherwise cause the takeover before the tested fault does."""


def test_standby_takes_over_from_a_driver_that_cannot_write(cluster: Cluster, job: FaultJob) -> None:
    cluster.python_command = [sys.executable, "-c", RUN_WITHOUT_SILENCE_TIMEOUT]
    driver = cluster.start_driver()
    driver.wait_for_log("became the active driver")
    standby = cluster.start_driver()
    cluster.python_command = [sys.executable]
    cluster.start_worker()
    standby.wait_for_log("standing by")

    resource.prlimit(driver.process.pid, resource.RLIMIT_FSIZE, (0, 0))

    assert cluster.wait_for_job(cluster.submit_script(job.script, SETTINGS)).state == "committed"
    job.assert_exact_output()
    assert len(standby.read_log("the active driver cannot write")) == 1


def test_standby_takes_over_from_a_driver_that_no_worker_reaches(cluster: Cluster, job: FaultJob) -> None:
    cluster.python_command = [sys.executable, "-c", RUN_WITHOUT_SILENCE_TIMEOUT]
    port = cluster.start_driver().wait_for_log("became the active driver")[0]["port"]
    standby = cluster.start_driver()
    cluster.python_command = [sys.executable, "-c", RUN_WITH_BLOCKED_PORT, str(port)]
    cluster.start_worker()

    assert cluster.wait_for_job(cluster.submit_script(job.script, SETTINGS)).state == "committed"
    job.assert_exact_output()
    assert len(standby.read_log("no worker reaches the active driver")) == 1


def test_drivers_start_and_take_over_on_a_full_file_system(small_mount: Path, job: FaultJob, tmp_path: Path) -> None:
    with Cluster(small_mount) as cluster:
        cluster.directory = tmp_path  # For the logs.
        driver = cluster.start_driver()
        wait_until((small_mount / "storage/reserve/block-3").exists, "the driver has reserved its blocks")
        store = cluster.submit_script(job.script, SETTINGS)
        for epoch in (2, 3):
            driver.pause()
            with pytest.raises(OSError, match="No space"), (small_mount / "filler").open("ab", buffering=0) as file:
                while True:
                    file.write(bytes(1 << 20))
            successor = cluster.start_driver()
            successor.wait_for_log("standing by")
            driver.kill()
            assert successor.wait_for_log("became the active driver")[0]["epoch"] == epoch
            driver = successor

        assert read_latest_epoch(cluster.storage).epoch == 3
        store.commit_latest_decision(Cancellation())
        cluster.wait_for_cleanup(store)
