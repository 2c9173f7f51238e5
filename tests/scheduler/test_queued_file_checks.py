"""The driver has few threads for file checks, so on a saturated file service a check waits long before it starts."""

import pytest

from partita.scheduler.commands import CheckFile, ProbeStorage
from tests.scheduler import plans
from tests.scheduler.fake_cluster import FakeCluster

FILE_COUNT = 8
CHECK_SECONDS = 4


def report_blocked_reads(cluster: FakeCluster) -> list[str]:
    """A worker reports one read of each of FILE_COUNT intact files, and the driver's checks are held."""
    cluster.submit_job(plans.build_shuffle_plan(), file_count=16)
    start = cluster.run_to_set("stage1")
    paths = [file.path for file in start.assignment.task.exchange_files["rows"]][:FILE_COUNT]
    cluster.held_command_types = (CheckFile,)
    for path in paths:
        cluster.blocked_reads[start.worker_id] = (start, path, cluster.now - 35)
        cluster.advance_time(0.5)
    cluster.blocked_reads.clear()
    assert len(paths) == FILE_COUNT
    return paths


def finish_checks_in_order(cluster: FakeCluster, count: int) -> None:
    for _ in range(count):
        cluster.send_event(cluster.run_command(cluster.held_commands.pop(0)))
        cluster.advance_time(CHECK_SECONDS)


def test_file_whose_check_waits_in_an_advancing_queue_is_not_lost(cluster):
    report_blocked_reads(cluster)
    finish_checks_in_order(cluster, FILE_COUNT)
    assert cluster.get_status().recomputed_task_count == 0


def test_file_whose_check_blocks_is_lost_although_later_checks_finish(cluster):
    paths = report_blocked_reads(cluster)
    assert cluster.held_commands.pop(0).path == paths[0]
    finish_checks_in_order(cluster, FILE_COUNT // 2)
    assert cluster.get_status().recomputed_task_count == 1


def test_check_gets_more_time_while_writes_are_slow(cluster):
    report_blocked_reads(cluster)
    cluster.held_commands.clear()
    cluster.held_command_types = (CheckFile, ProbeStorage)

    def finish_slow_probes(count: int) -> None:
        for _ in range(count):
            cluster.advance_time(CHECK_SECONDS)
            (probe,) = (command for command in cluster.held_commands if isinstance(command, ProbeStorage))
            cluster.held_commands.remove(probe)
            cluster.send_event(cluster.run_command(probe))

    finish_slow_probes(3)
    assert cluster.get_status().recomputed_task_count == 0
    finish_slow_probes(3)
    assert cluster.get_status().recomputed_task_count > 0


@pytest.mark.parametrize(("probe_seconds", "expects_samples"), [(0, True), (2, False)])
def test_other_files_are_sampled_only_beside_a_check_that_outlasts_the_probes(cluster, probe_seconds, expects_samples):
    cluster.submit_job(plans.build_shuffle_plan(), file_count=16)
    start = cluster.run_to_set("stage1")
    path = start.assignment.task.exchange_files["rows"][0].path
    cluster.held_command_types = (CheckFile, ProbeStorage)
    cluster.blocked_reads[start.worker_id] = (start, path, cluster.now - 10)
    while not any(isinstance(command, ProbeStorage) for command in cluster.held_commands):
        cluster.advance_time(0.5)
    cluster.now += probe_seconds
    (probe,) = (command for command in cluster.held_commands if isinstance(command, ProbeStorage))
    cluster.send_event(cluster.run_command(probe))
    paths = {command.path for command in cluster.held_commands if isinstance(command, CheckFile)}
    assert path in paths and (len(paths) > 1) == expects_samples
