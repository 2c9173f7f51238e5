"""No copy of an input stays on a worker's disk after a purge, or once no job can use it."""

import pytest
from msgspec.structs import replace

from partita.scheduler.commands import ClearReadCache
from tests.scheduler import plans
from tests.scheduler.timed_cluster import TimedCluster, TimedJob
from tests.support.cluster import Cluster, wait_until


@pytest.mark.parametrize(("state_policy", "expected_count"), [("off", 1), ("purge", 2)])
def test_caches_are_cleared_after_a_purge_and_after_the_last_job(tmp_path, state_policy, expected_count):
    def collect_commands(_seconds):
        worker_ids.extend(command.worker_id for command in cluster.list_commands(ClearReadCache))

    cluster, worker_ids = TimedCluster(tmp_path, slowdowns=(1, 1)), []
    short_job = TimedJob(4, plan=replace(plans.build_scan_plan(), state_policy=state_policy))
    cluster.run_jobs([short_job, TimedJob(40)], collect_commands)
    collect_commands(0)
    assert worker_ids == ["worker0", "worker1"] * expected_count


def test_worker_that_loses_its_driver_clears_its_cache(tmp_path):
    with Cluster(tmp_path) as cluster:
        driver, _ = cluster.start_driver(), cluster.start_worker()
        cluster.workers[0].wait_for_log("joined the driver")
        (directory,) = wait_until(lambda: list(tmp_path.glob("partita-spill-*/read-cache-0")), "the cache exists")
        (directory / "entry").write_text("rows")
        driver.kill()
        wait_until((directory.parent / "read-cache-1").exists, "the cache is replaced")
        assert list(directory.parent.glob("*/entry")) == []
