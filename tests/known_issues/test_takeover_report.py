import pytest

from tests.scheduler import plans
from tests.scheduler.fake_cluster import FakeCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a driver times only the attempts that it has seen")
def test_elapsed_time_of_a_stage_survives_a_takeover(tmp_path):
    cluster = FakeCluster(tmp_path)
    cluster.add_worker("a")
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.run_to_set("stage1")
    cluster.restart_driver()
    cluster.run_to_commit()
    assert cluster.get_stage("stage0").started_at is not None
