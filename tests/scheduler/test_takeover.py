"""What a new driver recovers besides the saved tasks."""

import pytest

from tests.scheduler import plans
from tests.scheduler.fake_cluster import FakeCluster

STALL_TIMEOUT_SECONDS = 30


@pytest.mark.parametrize("is_stage_complete", [False, True])
def test_elapsed_time_of_a_stage_survives_a_takeover(tmp_path, is_stage_complete):
    cluster = FakeCluster(tmp_path)
    cluster.add_worker("a")
    cluster.submit_job(plans.build_shuffle_plan())
    start, started_at = cluster.run_to_set("stage0"), cluster.now
    cluster.advance_time(3)
    cluster.finish_attempt(start)
    if is_stage_complete:
        cluster.run_to_set("stage1")
    cluster.restart_driver()
    cluster.advance_time(2)
    cluster.run_to_commit()
    stage = cluster.get_stage("stage0")
    assert (stage.started_at, stage.wall_seconds) == (started_at, 3 if is_stage_complete else 5)


def test_stall_that_has_ended_does_not_count_after_a_takeover(tmp_path):
    cluster = FakeCluster(tmp_path)
    cluster.submit_job(plans.build_scan_plan(), stall_timeout_seconds=STALL_TIMEOUT_SECONDS)
    cluster.advance_time(STALL_TIMEOUT_SECONDS - 1)
    cluster.add_worker("a")
    cluster.advance_time(5)
    cluster.kill_worker("a")
    cluster.restart_driver()
    cluster.advance_time(STALL_TIMEOUT_SECONDS - 1)
    cluster.add_worker("b")
    assert cluster.run_to_end().state == "committed"
