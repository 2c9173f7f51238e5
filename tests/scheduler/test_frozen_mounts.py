"""A worker's mount blocks every call, while another worker's is healthy."""

import pytest
from msgspec.structs import replace

from partita.model.assignment import AttemptStall
from tests.scheduler import plans
from tests.scheduler.fake_cluster import FakeCluster


def start_only_task(cluster, **options):
    cluster.add_worker("first", 1)
    cluster.submit_job(plans.build_scan_plan(), file_count=1, row_groups_per_file=1, **options)
    return cluster.run_to_set("stage0")


@pytest.fixture
def cluster(tmp_path):
    return FakeCluster(tmp_path)


@pytest.mark.parametrize(("duplicate_progress", "expected_count"), [(0.0, 1), (0.5, 0)])
def test_task_does_not_wait_for_a_duplicate_that_never_reached_its_files(cluster, duplicate_progress, expected_count):
    start_only_task(cluster)
    cluster.slow_writer_ids.add("first")
    cluster.add_worker("second", 2)
    cluster.advance_time(2)
    (duplicate,) = cluster.list_running(worker_id="second")
    cluster.progress[duplicate.assignment.attempt.attempt_id] = duplicate_progress
    cluster.slow_writer_ids.add("second")
    cluster.add_worker("healthy", 200)
    cluster.advance_time(5)
    assert len(cluster.list_running(worker_id="healthy")) == expected_count


def run_stalled_function(cluster, is_frozen, stall_timeout_seconds):
    """Returns the job's state after 62 s. With is_frozen, the mount of the stalled attempt is unhealthy after 23 s."""

    def build_heartbeat(worker_id):
        stall = AttemptStall(cluster.now - started_at, "no progress in function score", is_in_function=True)
        stalls = {start.assignment.attempt.attempt_id: stall} if worker_id == "first" else {}
        return replace(build_original_heartbeat(worker_id), stalls=stalls)

    start, started_at = start_only_task(cluster, stall_timeout_seconds=stall_timeout_seconds), cluster.now
    build_original_heartbeat, cluster._build_heartbeat = cluster._build_heartbeat, build_heartbeat
    cluster.add_worker("healthy", 1)
    cluster.advance_time(23)
    cluster.slow_writer_ids.update(["first"] if is_frozen else [])
    for step in range(1, 40):
        cluster.advance_time(1)
        cluster.progress = {
            item.assignment.attempt.attempt_id: step / 100 for item in cluster.list_running(worker_id="healthy")
        }
    return cluster.get_status().state


@pytest.mark.parametrize(("is_frozen", "expected_state"), [(True, "running"), (False, "failed")])
def test_function_on_a_frozen_mount_does_not_fail_a_job_whose_duplicate_runs(cluster, is_frozen, expected_state):
    assert run_stalled_function(cluster, is_frozen, stall_timeout_seconds=40) == expected_state
