"""The crawl job on a durable MooseFS, whose driver enables bundles."""

import signal
from functools import partial

import pytest

from partita.storage.layout import BUNDLE_SUFFIX
from tests.moosefs.cluster import MooseFsCluster
from tests.moosefs.test_storage_faults import assert_saved_work_is_kept
from tests.support.cluster import wait_until
from tools.moosefs import MooseFs


@pytest.fixture(autouse=True)
def use_durable_service(monkeypatch):
    monkeypatch.setattr("tools.moosefs.MooseFs", partial(MooseFs, is_durable=True))


def test_job_keeps_its_work_after_losing_a_bundle_and_retains_no_entry(cluster: MooseFsCluster) -> None:
    """Later tasks create another bundle of that name, in which the earlier offsets hold other files."""
    cluster.start_job("--late-materialization=on")
    cluster.signal_workers(signal.SIGCONT)
    paths = wait_until(lambda: list(cluster.job_directory.glob(f"*{BUNDLE_SUFFIX}")), "a bundle exists")
    wait_until(lambda: paths[0].stat().st_size > 3 << 26, "the bundle has four files")
    paths[0].unlink()
    status = cluster.assert_job_commits()
    assert status["recomputed_task_count"] == 0
    assert_saved_work_is_kept(cluster)
    manifests = [path.read_bytes() for path in cluster.storage_directory.glob("state/run*/manifest")]
    assert manifests and not any(BUNDLE_SUFFIX.encode() in content for content in manifests)


@pytest.mark.parametrize("should_restart_driver", [False, True])
def test_job_commits_under_a_quota_that_only_its_bundle_exceeds(cluster: MooseFsCluster, should_restart_driver) -> None:
    cluster.start_job("--late-materialization=on", "--stall-timeout=60")
    cluster.signal_workers(signal.SIGCONT)
    paths = wait_until(lambda: list(cluster.job_directory.glob(f"*{BUNDLE_SUFFIX}")), "a bundle exists")
    wait_until(lambda: paths[0].stat().st_size > 3 << 26, "the bundle has four files")
    cluster.signal_workers(signal.SIGSTOP)
    if should_restart_driver:
        cluster.nodes["driver"].kill()
    cluster.service.run_tool("mfssetquota", "-L", "150M", str(cluster.storage_directory))
    if should_restart_driver:
        cluster.start_node("driver").wait_for_log("became the active driver")
    cluster.signal_workers(signal.SIGCONT)
    assert cluster.assert_job_commits()["recomputed_task_count"] == 0
