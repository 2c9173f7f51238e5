import pytest

from tests.scheduler import plans
from tests.scheduler.fake_cluster import FakeCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed attempt leaves no record on storage")
def test_count_of_failed_attempts_survives_a_takeover(tmp_path):
    cluster = FakeCluster(tmp_path)
    cluster.add_worker("a")
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.fail_attempt(cluster.run_to_set("stage0"), "crash")
    cluster.run_to_set("stage1")
    cluster.restart_driver()
    assert cluster.run_to_commit().failed_attempt_count == 1
