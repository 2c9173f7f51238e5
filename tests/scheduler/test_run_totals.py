"""A new driver continues a run's counts of attempts, and its stall."""

import errno
from contextlib import ExitStack
from unittest import mock

import pytest
from msgspec.structs import replace

from partita.model.assignment import AttemptStall
from partita.model.job import JobHistory, Resumption
from partita.scheduler import events
from partita.scheduler.commands import SaveTotals, StartAttempt
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.recovery.run_totals import RunTotals, TotalsRecorder
from partita.scheduler.recovery.stall import Stall
from partita.scheduler.recovery.storage_requests import StorageRequests
from partita.storage.posix import PosixStorage
from tests.scheduler import plans
from tests.scheduler.fake_cluster import JOB_ID, FakeCluster


@pytest.fixture
def empty_cluster(tmp_path) -> FakeCluster:
    """Has no worker, and a job with a stall timeout of 100 s."""
    cluster = FakeCluster(tmp_path)
    cluster.submit_job(plans.build_scan_plan(), stall_timeout_seconds=100)
    return cluster


def get_state(cluster: FakeCluster) -> str:
    return cluster.get_store().read_history().state


def test_counts_of_attempts_survive_takeovers(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    for set_name in ("stage0", "stage1"):
        cluster.fail_attempt(cluster.run_to_set(set_name), "crash")
        cluster.restart_driver()
    status = cluster.run_to_commit()
    assert (status.failed_attempt_count, status.attempt_count) == (2, status.task_count + 2)


def test_job_without_failures_saves_no_totals(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.advance_time(20)
    cluster.run_to_commit()
    assert not cluster.list_commands(SaveTotals)


def test_job_without_workers_fails_after_its_stall_timeout_despite_takeovers(empty_cluster):
    for _ in range(3):
        empty_cluster.advance_time(31)
        empty_cluster.restart_driver()
    assert get_state(empty_cluster) == "running"
    empty_cluster.advance_time(12)
    assert get_state(empty_cluster) == "failed"


@pytest.mark.parametrize("has_free_inodes", [True, False])
def test_job_on_full_storage_fails_after_its_stall_timeout_despite_takeovers(empty_cluster, has_free_inodes):
    with ExitStack() as stack:
        for name in ("write_file", "create_empty_file")[: 2 - has_free_inodes]:
            stack.enter_context(mock.patch.object(PosixStorage, name, side_effect=OSError(errno.ENOSPC, "full")))
        for _ in range(3):
            empty_cluster.advance_time(31)
            empty_cluster.restart_driver()
    assert get_state(empty_cluster) == "running"
    empty_cluster.advance_time(12)
    assert get_state(empty_cluster) == "failed"


def make_worker_unhealthy(cluster: FakeCluster, start: StartAttempt) -> None:
    cluster.unhealthy_reasons["a"] = "the mount hangs"


def block_read(cluster: FakeCluster, start: StartAttempt) -> None:
    cluster.blocked_reads["a"] = (start, "/input/0.parquet", cluster.now)


def hang_attempt(cluster: FakeCluster, start: StartAttempt, is_in_function: bool = False) -> None:
    build_heartbeat, started_at = cluster._build_heartbeat, cluster.now

    def build_stalled_heartbeat(worker_id: str) -> events.HeartbeatReceived:
        stall = AttemptStall(seconds=cluster.now - started_at, reason="it hangs", is_in_function=is_in_function)
        return replace(build_heartbeat(worker_id), stalls={start.assignment.attempt.attempt_id: stall})

    cluster._build_heartbeat = build_stalled_heartbeat


def hang_function(cluster: FakeCluster, start: StartAttempt) -> None:
    hang_attempt(cluster, start, is_in_function=True)


@pytest.mark.parametrize("begin_stall", [make_worker_unhealthy, block_read, hang_attempt, hang_function])
def test_job_with_a_worker_fails_after_its_stall_timeout_despite_takeovers(empty_cluster, begin_stall):
    empty_cluster.add_worker("a", 1)
    begin_stall(empty_cluster, empty_cluster.run_to_set("stage0"))
    for _ in range(3):
        empty_cluster.advance_time(31)
        empty_cluster.restart_driver()
    assert get_state(empty_cluster) == "running"
    empty_cluster.advance_time(12)
    assert get_state(empty_cluster) == "failed"


@pytest.mark.parametrize("is_task_committed", [False, True])
def test_stall_that_ends_under_the_new_driver_is_not_continued(empty_cluster, is_task_committed):
    empty_cluster.advance_time(91)
    empty_cluster.restart_driver()
    empty_cluster.add_worker("a")
    if is_task_committed:
        empty_cluster.run_to_set("stage0")
    else:
        empty_cluster.advance_time(16)
    empty_cluster.kill_worker("a")
    empty_cluster.advance_time(95)
    assert get_state(empty_cluster) == "running"


def test_function_that_loads_after_a_restart_has_the_whole_stall_timeout(empty_cluster):
    empty_cluster.advance_time(91)
    empty_cluster.restart_driver()
    empty_cluster.add_worker("a", 1)
    hang_function(empty_cluster, empty_cluster.list_running()[0])
    empty_cluster.advance_time(95)
    assert get_state(empty_cluster) == "running"


def test_new_driver_waits_for_workers_to_reconnect(empty_cluster):
    empty_cluster.advance_time(99)
    empty_cluster.now += 3600
    empty_cluster.restart_driver()
    empty_cluster.advance_time(9)
    empty_cluster.add_worker("a")
    empty_cluster.advance_time(50)
    empty_cluster.run_to_commit()


def test_stall_that_has_ended_is_not_continued(empty_cluster):
    empty_cluster.advance_time(91)
    empty_cluster.add_worker("a")
    empty_cluster.advance_time(0.5)
    empty_cluster.kill_worker("a")
    empty_cluster.restart_driver()
    empty_cluster.advance_time(95)
    assert get_state(empty_cluster) == "running"


def test_resumption_restarts_the_stall_timeout(empty_cluster):
    empty_cluster.advance_time(101)
    history = empty_cluster.get_store().read_history()
    assert history.state == "failed"
    empty_cluster.get_store().commit_decision(history, Resumption(decided_at=empty_cluster.now))
    empty_cluster.send_event(events.JobChanged(JOB_ID))
    empty_cluster.advance_time(95)
    assert get_state(empty_cluster) == "running"


def test_progress_after_the_latest_observation_of_a_stall_saves_no_marker():
    """A negative duration in a marker's name made every later driver raise while loading the job."""
    outbox = []
    recorder = TotalsRecorder(JOB_ID, JobHistory(), {}, StorageRequests(JOB_ID, outbox, SchedulerConfig()))
    recorder.continue_stall(Stall(11.0, 10.0, "no progress"), 100, 11.0)
    recorder.save_totals(RunTotals(), 11.0)
    assert outbox == []
