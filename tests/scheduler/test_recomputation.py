"""Lost intermediate files, lineage, and the deletion of files that nothing can need."""

import errno
from functools import partial
from unittest.mock import Mock

import msgspec
import pytest

from partita.model.job import Resumption
from partita.scheduler.commands import CheckFile, ProbeStorage, StartAttempt, StopAttempt
from partita.scheduler.events import JobChanged
from partita.storage.posix import PosixStorage
from tests.scheduler import plans
from tests.scheduler.fake_cluster import JOB_ID, TEST_CONFIG, FakeCluster


def list_files(cluster: FakeCluster, set_name: str) -> list:
    job_directory = cluster.executors[JOB_ID].job_directory
    paths = [job_directory / assignment.attempt.attempt_id for assignment in cluster.list_executed(set_name)]
    return [path for path in paths if path.exists()]


def count_reruns(cluster: FakeCluster, set_name: str) -> int:
    return sum(assignment.attempt.generation > 0 for assignment in cluster.list_executed(set_name))


@pytest.mark.parametrize(("is_deterministic", "expected_consumer_reruns"), [(True, 0), (False, 1)])
def test_consumers_rerun_only_if_the_recomputed_file_differs(cluster, is_deterministic, expected_consumer_reruns):
    cluster.submit_job(plans.build_shuffle_plan()).is_deterministic = is_deterministic
    cluster.finish_attempt(cluster.run_to_set("stage1"))
    list_files(cluster, "stage0")[0].unlink()
    cluster.run_to_commit()
    assert (count_reruns(cluster, "stage0"), count_reruns(cluster, "stage1")) == (1, expected_consumer_reruns)


def test_late_commit_that_consumed_a_replaced_file_is_not_used(cluster):
    cluster.submit_job(plans.build_shuffle_plan()).is_deterministic = False
    late_report = cluster.execute_attempt(cluster.run_to_set("stage1"))
    list_files(cluster, "stage0")[0].unlink()
    cluster.run_until(lambda: count_reruns(cluster, "stage0"))
    cluster.send_event(late_report)
    cluster.run_to_commit()
    assert count_reruns(cluster, "stage1") == 1


def test_restart_finds_the_new_generation_and_the_outdated_consumers(cluster):
    cluster.submit_job(plans.build_shuffle_plan()).is_deterministic = False
    cluster.finish_attempt(cluster.run_to_set("stage1"))
    list_files(cluster, "stage0")[0].unlink()
    cluster.run_until(lambda: count_reruns(cluster, "stage0"))
    cluster.running.clear()
    cluster.restart_driver()
    cluster.run_to_commit()
    assert (count_reruns(cluster, "stage0"), count_reruns(cluster, "stage1")) == (1, 1)


def test_files_lost_together_are_recomputed_together(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    start = cluster.run_to_set("stage1")
    paths = list_files(cluster, "stage0")
    for path in paths:
        path.unlink()
    cluster.finish_attempt(start)
    assert cluster.get_status().recomputed_task_count == len(paths)
    cluster.run_to_commit()


def fail_reads(monkeypatch, paths: list, error_number: int = errno.EIO, damaged_offset: int | None = None) -> None:
    names, read_file = [path.name for path in paths], PosixStorage.read_file

    def read_or_fail(storage, path, offset=0, max_bytes=1 << 30, **options):
        if path in names and (damaged_offset is None or offset <= damaged_offset < offset + max_bytes):
            raise OSError(error_number, "injected")
        return read_file(storage, path, offset, max_bytes, **options)

    monkeypatch.setattr(PosixStorage, "read_file", read_or_fail)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EBADMSG])
def test_first_read_error_finds_the_unreadable_files_of_all_inputs(cluster, monkeypatch, error_number):
    cluster.submit_job(plans.build_join_plan())
    start = cluster.run_to_set("stage2")
    paths = [*list_files(cluster, "stage0")[:2], *list_files(cluster, "stage1")[:1]]
    fail_reads(monkeypatch, paths, error_number)
    cluster.fail_attempt(start, "storage", paths[0].name)
    assert cluster.get_status().recomputed_task_count == 3
    consumer_ids = {other.assignment.attempt.attempt_id for other in cluster.list_running("stage2")}
    assert consumer_ids and consumer_ids == {command.attempt_id for command in cluster.list_commands(StopAttempt)}
    assert cluster.run_to_commit().recomputed_task_count == 3


@pytest.mark.parametrize("fault", ["outage", "dead mount", "unmounted"])
def test_check_by_a_driver_without_storage_causes_no_recomputation(cluster, monkeypatch, tmp_path, fault):
    cluster.submit_job(plans.build_shuffle_plan())
    start = cluster.run_to_set("stage1")
    paths = list_files(cluster, "stage0")
    with monkeypatch.context() as patch:
        if fault == "unmounted":
            patch.setattr(cluster, "storage", PosixStorage(tmp_path / "absent"))
        else:
            fail_reads(patch, paths, errno.EIO if fault == "outage" else errno.ENOTCONN)
        if fault == "outage":
            patch.setattr(PosixStorage, "write_file", Mock(side_effect=OSError(errno.EIO, "injected")))
        cluster.fail_attempt(start, "storage", paths[0].name)
    assert cluster.list_commands(CheckFile)
    assert cluster.run_to_commit().recomputed_task_count == 0


def end_attempt_unless_it_reads(cluster: FakeCluster, path: str, start: StartAttempt, kind="storage") -> None:
    if path in [file.path for file in start.assignment.task.exchange_files.get("rows", ())]:
        cluster.fail_attempt(start, kind, path)
    else:
        cluster.finish_attempt(start)


def test_file_with_an_unreadable_block_between_the_samples_is_recomputed(cluster, monkeypatch):
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.run_to_set("stage1")
    path = list_files(cluster, "stage0")[0]
    fail_reads(monkeypatch, [path], damaged_offset=path.stat().st_size // 2)
    status = cluster.run_to_commit(end_attempt=partial(end_attempt_unless_it_reads, cluster, path.name))
    assert status.recomputed_task_count == 1


def test_stall_timeout_waits_for_a_slow_check(cluster, monkeypatch):
    cluster.submit_job(plans.build_shuffle_plan(), stall_timeout_seconds=10)
    cluster.run_to_set("stage1")
    path, check_end = list_files(cluster, "stage0")[0], cluster.now + 30
    fail_reads(monkeypatch, [path])
    cluster.held_command_types = (CheckFile,)
    cluster.run_until(lambda: cluster.now > check_end, lambda start: cluster.fail_attempt(start, "storage", path.name))
    assert cluster.get_status().state == "stalled"
    cluster.release_held_commands()
    cluster.advance_time(1)
    assert cluster.run_to_commit().recomputed_task_count == 1


def test_pending_check_does_not_hold_the_job(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.run_to_set("stage1")
    cluster.held_command_types = (CheckFile,)
    for start in cluster.list_running():
        cluster.fail_attempt(start, "storage", list_files(cluster, "stage0")[0].name)
    assert cluster.run_to_commit().recomputed_task_count == 0
    assert len(cluster.held_commands) == 1


def block_read(cluster: FakeCluster, file_count: int = 1) -> None:
    """A worker's read of one file blocks, and so do the driver's reads of file_count files."""
    start = cluster.run_to_set("stage1")
    cluster.blocked_reads[start.worker_id] = (start, list_files(cluster, "stage0")[0].name, cluster.now)
    cluster.blocked_paths = {path.name for path in list_files(cluster, "stage0")[:file_count]}


def test_blocked_files_that_no_worker_has_reached_are_found_in_the_same_minute(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    block_read(cluster, file_count=4)
    cluster.advance_time(50)
    assert cluster.get_status().recomputed_task_count == 4
    cluster.run_to_commit()


@pytest.mark.parametrize("driver_lifetime_seconds", [15, 20, 60])
def test_file_whose_reads_block_is_replaced_within_a_minute(cluster, driver_lifetime_seconds):
    cluster.submit_job(plans.build_shuffle_plan())
    block_read(cluster)
    for second in range(1, 60):
        cluster.advance_time(1)
        if cluster.get_status().recomputed_task_count:
            break
        if second % driver_lifetime_seconds == 0:
            cluster.restart_driver()
    assert second > 40 and cluster.get_status().recomputed_task_count == 1
    cluster.run_to_commit()


@pytest.mark.parametrize("held_command_types", [(), (CheckFile, ProbeStorage)], ids=["hung worker", "outage"])
def test_blocked_read_alone_causes_no_recomputation(cluster, held_command_types):
    cluster.submit_job(plans.build_shuffle_plan())
    block_read(cluster, file_count=0)
    cluster.held_command_types = held_command_types
    cluster.advance_time(100)
    cluster.held_commands.reverse()  # After an outage, a write may return before the read.
    cluster.release_held_commands()
    assert cluster.run_to_commit().recomputed_task_count == 0
    assert sum(command.byte_range is not None for command in cluster.list_commands(CheckFile)) == 1


def test_reader_of_a_lost_file_is_stopped_on_an_unhealthy_worker_too(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    block_read(cluster)
    ((start, *_),) = cluster.blocked_reads.values()
    cluster.unhealthy_reasons[start.worker_id] = "a read has not returned"
    cluster.advance_time(50)
    assert StopAttempt(start.worker_id, start.assignment.attempt.attempt_id) in cluster.commands


def test_tasks_that_do_not_read_a_lost_file_keep_starting(cluster):
    cluster.submit_job(plans.build_fetch_plan(), file_count=32)
    start = cluster.run_to_set("stage1")
    (cluster.executors[JOB_ID].job_directory / start.assignment.task.exchange_files["rows"][0].path).unlink()
    cluster.finish_attempt(start)
    while consumers := cluster.list_running("stage1"):
        cluster.finish_attempt(consumers[0])
    stage = cluster.get_stage("stage1")
    assert cluster.list_running("stage0") and stage.committed_task_count >= stage.task_count - 2 > 4
    assert cluster.run_to_commit().recomputed_task_count == 1


def test_new_driver_continues_a_running_recomputation(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    block_read(cluster)
    cluster.advance_time(50)
    start = cluster.run_to_set("stage0")
    cluster.restart_driver()
    assert cluster.get_stage("stage0").running_task_count == 1
    cluster.run_to_commit()
    assert cluster.list_executed("stage0")[-1] == start.assignment


def test_only_the_readers_of_a_lost_file_are_stopped(cluster):
    cluster.submit_job(plans.build_fetch_plan())
    cluster.run_to_set("stage1")
    start, *others = cluster.list_running()
    file = start.assignment.task.exchange_files["rows"][-1]
    (cluster.executors[JOB_ID].job_directory / file.path).unlink()
    cluster.fail_attempt(others.pop(), "storage", file.path)
    readers = [item for item in (start, *others) if file in item.assignment.task.exchange_files["rows"]]
    assert len(readers) <= len(others)
    stopped_ids = [command.attempt_id for command in cluster.list_commands(StopAttempt)]
    assert stopped_ids == [item.assignment.attempt.attempt_id for item in readers]
    assert cluster.run_to_commit().recomputed_task_count == 1


@pytest.mark.parametrize(("kind", "stale_worker_count"), [("storage", 1), ("storage", 5), ("intermediate", 1)])
def test_workers_with_a_stale_view_cause_no_recomputation(cluster, kind, stale_worker_count):
    def end_attempt(start):
        if start.worker_id.startswith("stale"):
            cluster.fail_attempt(start, kind, start.assignment.task.exchange_files["rows"][0].path)
        else:
            cluster.finish_attempt(start)

    cluster.submit_job(plans.build_shuffle_plan(), file_count=64)
    cluster.run_to_set("stage1")
    for index in range(stale_worker_count):
        cluster.add_worker(f"stale{index}", 4)
    status = cluster.run_to_commit(end_attempt=end_attempt)
    assert status.failed_attempt_count and status.recomputed_task_count == 0


def test_commit_to_a_copy_of_the_storage_is_not_used(cluster):
    def end_attempt(start):
        report = cluster.execute_attempt(start)
        attempt = start.assignment.attempt
        if start.worker_id == "b" and report.record.attempt_id == attempt.attempt_id:
            (executor.job_directory / attempt.attempt_id).unlink(missing_ok=True)
            next(executor.job_directory.glob(f"{attempt.task_id}.*.task")).unlink()
        cluster.send_event(report)

    executor = cluster.submit_job(plans.build_shuffle_plan(), file_count=64)
    assert cluster.run_to_commit(end_attempt=end_attempt).recomputed_task_count == 0
    assert cluster.get_worker_states()["b"] == "quarantined"


@pytest.mark.parametrize("worker_count", [1, 2])
def test_corrupt_file_is_recomputed_once_a_retry_confirms_it(cluster, worker_count):
    if worker_count == 1:
        cluster.kill_worker("b")
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.run_to_set("stage1")
    path = list_files(cluster, "stage0")[0].name
    end_attempt = partial(end_attempt_unless_it_reads, cluster, path, kind="intermediate")
    assert cluster.run_to_commit(end_attempt=end_attempt).recomputed_task_count == 1


def test_failures_of_one_worker_are_no_stall_while_other_attempts_progress(cluster):
    cluster.submit_job(plans.build_shuffle_plan(), stall_timeout_seconds=10)
    cluster.run_to_set("stage1")
    for second in range(30):
        cluster.progress = dict.fromkeys(cluster.running, second / 30)
        for start in cluster.list_running(worker_id="b"):
            cluster.fail_attempt(start, "storage")
        cluster.advance_time(1)
    cluster.run_to_commit()


def test_file_that_only_workers_cannot_read_stalls_each_run_without_a_recomputation(cluster):
    cluster.submit_job(plans.build_shuffle_plan(), stall_timeout_seconds=10)
    cluster.run_to_set("stage1")
    end_attempt = partial(end_attempt_unless_it_reads, cluster, list_files(cluster, "stage0")[0].name)
    for _ in range(2):
        assert "stalled for 10 seconds" in cluster.run_to_end(end_attempt=end_attempt).error.message
        cluster.get_store().commit_latest_decision(Resumption("user", cluster.now))
        cluster.send_event(JobChanged(JOB_ID))
    cluster.run_to_commit()
    assert count_reruns(cluster, "stage0") == 0


def test_failure_on_an_unhealthy_worker_starts_a_check(cluster, monkeypatch):
    cluster.submit_job(plans.build_shuffle_plan())
    start = cluster.run_to_set("stage1")
    path = list_files(cluster, "stage0")[0]
    fail_reads(monkeypatch, [path])
    cluster.unhealthy_reasons[start.worker_id] = "a read has not returned"
    cluster.advance_time(1)
    cluster.fail_attempt(start, "storage", path.name)
    assert cluster.get_status().recomputed_task_count == 1


def test_resumed_run_starts_tasks_without_a_check(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.fail_attempt(cluster.run_to_set("stage1"), "permanent")
    cluster.running.clear()
    cluster.restart_driver()
    cluster.held_command_types = (CheckFile,)
    cluster.get_store().commit_latest_decision(Resumption("user", cluster.now))
    cluster.send_event(JobChanged(JOB_ID))
    assert cluster.list_running("stage1") and not cluster.held_commands


def test_slow_check_does_not_take_released_files_for_lost(cluster):
    cluster.submit_job(plans.build_shuffle_plan(3))
    start = cluster.run_to_set("stage1")
    cluster.held_command_types = (CheckFile,)
    cluster.fail_attempt(start, "storage", list_files(cluster, "stage0")[0].name)
    cluster.run_to_set("stage3")
    assert not list_files(cluster, "stage0")
    cluster.release_held_commands()
    assert cluster.run_to_commit().recomputed_task_count == 0


def test_read_errors_of_an_outage_cause_no_recomputation(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.run_to_set("stage1")
    path, outage_end = list_files(cluster, "stage0")[0].name, cluster.now + 60
    cluster.run_until(lambda: cluster.now > outage_end, lambda start: cluster.fail_attempt(start, "storage", path))
    assert cluster.run_to_commit().recomputed_task_count == 0


def test_dead_mount_of_one_worker_causes_no_recomputation(cluster):
    cluster.submit_job(plans.build_shuffle_plan(), file_count=256)
    cluster.add_worker("unmounted", 8)
    cluster.run_to_set("stage1")
    for start in cluster.list_running("stage1", "unmounted"):
        cluster.fail_attempt(start, "storage", start.assignment.task.exchange_files["rows"][0].path)
        for other in cluster.list_running("stage1", "a")[:1]:
            cluster.finish_attempt(other)
    assert cluster.run_to_commit().recomputed_task_count == 0


@pytest.mark.parametrize("umask", [0o027, 0o077])
def test_file_that_is_always_lost_fails_the_job(cluster, umask):
    def end_attempt(start):
        cluster.finish_attempt(start)
        for path in list_files(cluster, "stage0"):
            path.unlink()

    plan = plans.build_shuffle_plan()
    cluster.submit_job(msgspec.structs.replace(plan, sink=msgspec.structs.replace(plan.sink, umask=umask)))
    message = cluster.run_to_end(end_attempt=end_attempt).error.message
    assert "were lost 7 times" in message
    assert (f"umask {umask:03o}" in message) == (umask == 0o077)


def test_output_file_lost_before_the_commit_is_recomputed(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.finish_attempt(cluster.run_to_set("stage1"))
    list_files(cluster, "stage1")[0].unlink()
    assert cluster.run_to_commit().recomputed_task_count == 1


@pytest.mark.parametrize("damage", ["forget", "corrupt"])
def test_damaged_manifest_cannot_mix_attempts(cluster, damage):
    executor = cluster.submit_job(plans.build_shuffle_plan())
    executor.is_deterministic = False
    cluster.finish_attempt(cluster.run_to_set("stage1"))
    manifest_path = min(executor.job_directory.glob("stage0-*.task"))
    if damage == "forget":
        manifest_path.unlink()
    else:
        manifest_path.write_text("damaged")
    cluster.running.clear()
    cluster.restart_driver()
    cluster.run_to_commit()
    assert count_reruns(cluster, "stage1") == 1


def test_files_are_deleted_once_their_consumers_files_are_consumed(cluster):
    cluster.submit_job(plans.build_shuffle_plan(3))
    cluster.run_to_set("stage2")
    assert list_files(cluster, "stage0")
    cluster.run_to_set("stage3")
    assert not list_files(cluster, "stage0")
    assert list_files(cluster, "stage1")
    cluster.run_to_commit()


@pytest.mark.parametrize("loses_files", [False, True])
def test_consumed_files_are_deleted_during_the_compaction(tmp_path, loses_files):
    limits = {"small_file_bytes": 1000, "compacted_file_bytes": 2000, "max_uncompacted_file_count": 0}
    cluster = FakeCluster(tmp_path, msgspec.structs.replace(TEST_CONFIG, max_merge_fan_in=4, **limits))
    cluster.add_worker("worker")
    executor = cluster.submit_job(plans.build_shuffle_plan(2))
    start = cluster.run_to_set("compaction")
    assert not list_files(cluster, "stage0") and list_files(cluster, "stage1")
    if loses_files:
        for path in list_files(cluster, "stage1"):
            path.unlink()
        (executor.job_directory / start.assignment.task.output_files[0].path).unlink()
    assert bool(cluster.run_to_commit().recomputed_task_count) == loses_files


@pytest.mark.parametrize("is_deterministic", [True, False])
@pytest.mark.parametrize("is_restarted", [True, False])
def test_deleted_files_are_restored_when_a_loss_needs_them(cluster, is_deterministic, is_restarted):
    cluster.submit_job(plans.build_shuffle_plan(3)).is_deterministic = is_deterministic
    cluster.run_to_set("stage3")
    list_files(cluster, "stage1")[0].unlink()
    list_files(cluster, "stage2")[0].unlink()
    if is_restarted:
        cluster.run_to_set("stage0")
        cluster.restart_driver()
    cluster.run_to_commit()
    assert count_reruns(cluster, "stage0") == cluster.get_stage("stage0").task_count
