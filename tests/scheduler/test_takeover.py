"""What a new driver recovers besides the saved tasks."""

import pytest

from partita.model.job import Resumption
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


@pytest.fixture
def stalled_cluster(tmp_path):
    cluster = FakeCluster(tmp_path)
    cluster.submit_job(plans.build_scan_plan(), stall_timeout_seconds=STALL_TIMEOUT_SECONDS)
    return cluster


@pytest.mark.parametrize("has_saved_tasks", [False, True])
def test_stall_timeout_continues_after_a_takeover(stalled_cluster, has_saved_tasks):
    if has_saved_tasks:
        stalled_cluster.add_worker("a")
        stalled_cluster.finish_attempt(stalled_cluster.run_to_set("stage0"))
        stalled_cluster.kill_worker("a")
    for _ in range(3):
        assert stalled_cluster.get_store().read_history().state == "running"
        stalled_cluster.advance_time(STALL_TIMEOUT_SECONDS / 3 + 1)
        stalled_cluster.restart_driver()
    message = stalled_cluster.get_store().read_history().failure_message
    assert message == "stalled for 30 seconds: no worker is connected"


def test_saved_stall_does_not_fail_a_job_whose_workers_return(stalled_cluster):
    stalled_cluster.advance_time(STALL_TIMEOUT_SECONDS - 1)
    stalled_cluster.restart_driver()
    stalled_cluster.advance_time(4)
    stalled_cluster.add_worker("a")
    stalled_cluster.advance_time(STALL_TIMEOUT_SECONDS)
    stalled_cluster.kill_worker("a")
    stalled_cluster.advance_time(STALL_TIMEOUT_SECONDS - 1)
    stalled_cluster.add_worker("b")
    stalled_cluster.run_to_commit()


@pytest.mark.parametrize("event", ["commit", "resumption"])
def test_saved_stall_is_outdated(stalled_cluster, event):
    stalled_cluster.advance_time(STALL_TIMEOUT_SECONDS - 1)
    if event == "commit":
        stalled_cluster.add_worker("a")
        stalled_cluster.run_to_set("stage0")
        stalled_cluster.kill_worker("a")
    else:
        assert stalled_cluster.run_to_end().state == "failed"
        stalled_cluster.get_store().commit_latest_decision(Resumption(decided_at=stalled_cluster.now))
    stalled_cluster.restart_driver()
    stalled_cluster.advance_time(STALL_TIMEOUT_SECONDS - 1)
    stalled_cluster.add_worker("b")
    stalled_cluster.run_to_commit()
