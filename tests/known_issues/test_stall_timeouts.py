"""A mount counts as unhealthy only after up to 23 s."""

from tests.scheduler.fake_cluster import FakeCluster
from tests.scheduler.test_frozen_mounts import run_stalled_function
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("the function's stall counts until the mount of its worker is unhealthy")
def test_short_stall_timeout_does_not_fail_a_job_whose_duplicate_runs(tmp_path):
    state = run_stalled_function(FakeCluster(tmp_path), is_frozen=True, stall_timeout_seconds=15)
    with expect_known_issue():
        assert state == "running"
