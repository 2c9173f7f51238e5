"""No node or client of a copy or clone of a storage directory uses the original's driver."""

import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from partita.control.errors import DriverUnavailableError
from partita.storage.layout import SCRATCH_DIRECTORY
from tests.support.cluster import Cluster, wait_until
from tests.support.fault_job import SETTINGS, FaultJob


@pytest.fixture
def clone(cluster: Cluster, tmp_path: Path) -> Iterator[Cluster]:
    """Has the inode numbers and change times that the running driver first saw, because it is the renamed original."""
    driver = cluster.start_driver()
    cluster.wait_for_workers(0)
    driver.pause()
    (tmp_path / "clone").mkdir()
    moved_directory = shutil.move(cluster.storage.directory, tmp_path / "clone/storage")
    # A system call of the paused driver can still remove a temporary file.
    shutil.copytree(moved_directory, cluster.storage.directory, ignore=shutil.ignore_patterns("*.tmp"))
    driver.resume()
    with Cluster(tmp_path / "clone") as clone:
        yield clone


def test_client_and_worker_of_a_clone_refuse_the_original_driver(cluster: Cluster, clone: Cluster) -> None:
    with pytest.raises(DriverUnavailableError, match="serves another storage directory"):
        clone.client.get_cluster_status()
    (entry,) = clone.start_worker().wait_for_log("no connection to the driver")
    assert "serves another storage directory" in entry["reason"]
    assert not cluster.drivers[0].read_log("worker joined")


def test_worker_of_a_clone_leaves_the_original_driver_after_an_outage(cluster: Cluster, clone: Cluster) -> None:
    scratch_directory = Path(cluster.storage.resolve_path(SCRATCH_DIRECTORY))
    moved_directory = scratch_directory.rename(cluster.directory / "scratch")
    clone.start_worker().wait_for_log("joined the driver")
    moved_directory.rename(scratch_directory)
    cluster.drivers[0].wait_for_log("worker left")


def test_worker_joins_a_successor_before_its_proof_and_leaves_if_that_fails(cluster: Cluster, tmp_path: Path) -> None:
    (mount := tmp_path / "mount").symlink_to(cluster.storage.directory)
    driver, worker = cluster.start_driver(), cluster.start_worker(storage=mount)
    cluster.wait_for_workers(1)
    worker.pause()
    driver.kill()
    successor = cluster.start_driver()
    successor.wait_for_log("became the active driver")
    ignore_temporary_files = shutil.ignore_patterns("*.tmp")
    mount.unlink()
    mount.symlink_to(shutil.copytree(cluster.storage.directory, tmp_path / "copy", ignore=ignore_temporary_files))
    worker.resume()

    successor.wait_for_log("worker left")
    assert "serves another storage directory" in worker.wait_for_log("no connection to the driver", 2)[-1]["reason"]
    time.sleep(1)
    assert len(successor.read_log("worker joined")) == 1


def test_driver_of_a_clone_takes_over_beside_the_original(cluster: Cluster, clone: Cluster, job: FaultJob) -> None:
    clone.start_driver()
    clone.start_worker()
    assert clone.wait_for_job(clone.submit_script(job.script, SETTINGS)).state == "committed"
    job.assert_exact_output()
    status = cluster.client.get_cluster_status()
    assert (status.driver.epoch, status.workers, status.jobs) == (1, (), ())


def test_nodes_accept_the_driver_through_another_path_and_remove_their_nonces(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "mount").symlink_to(cluster.storage.directory)
    cluster.start_driver()
    cluster.start_worker(storage=tmp_path / "mount")
    cluster.wait_for_workers(1)
    wait_until(lambda: not cluster.storage.list_directory(SCRATCH_DIRECTORY), "no nonce remains")


def test_client_reaches_a_driver_whose_mount_is_gone(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "mount").symlink_to(cluster.storage.directory)
    cluster.start_driver(storage=tmp_path / "mount").wait_for_log("became the active driver")
    (tmp_path / "mount").unlink()
    assert cluster.client.get_cluster_status().driver.epoch == 1
