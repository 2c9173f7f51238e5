"""Commit, cancel, resume and recovery after a driver restart."""

from collections import Counter

import msgspec
import pytest

from partita.driver.effects import run_storage_command
from partita.model.job import Cancellation, Resumption
from partita.model.status import JobStatus
from partita.scheduler import commands, events
from partita.storage.reports import read_status
from tests.scheduler import plans
from tests.scheduler.fake_cluster import JOB_ID, TEST_CONFIG, FakeCluster

PLANS = {
    "scan": plans.build_scan_plan(),
    "three_exchanges": plans.build_shuffle_plan(3),
    "single": plans.build_shuffle_plan(kind="single"),
    "join": plans.build_join_plan(),
    "broadcast": plans.build_join_plan(is_broadcast=True),
    "fetch": plans.build_fetch_plan(),
}


def count_executions(cluster: FakeCluster) -> set[int]:
    return set(Counter(assignment.attempt.task_id for assignment in cluster.executed).values())


@pytest.mark.parametrize("plan_name", PLANS)
def test_job_commits_each_row_once(cluster, plan_name):
    cluster.submit_job(PLANS[plan_name])
    status = cluster.run_to_commit()
    assert status.task_count == status.attempt_count == len(cluster.executed)
    assert status.output_row_count == 320
    assert {(entry.written_row_count, entry.read_row_count) for entry in status.ledger} == {(320, 320)}
    assert cluster.list_commands(commands.NotifyJobFinished) == [commands.NotifyJobFinished(JOB_ID)]
    store = cluster.get_store()
    assert read_status(store, store.read_history(), JobStatus) == status
    assert not cluster.executors[JOB_ID].job_directory.exists()


@pytest.mark.parametrize("plan_name", PLANS)
def test_empty_input_runs_one_task_per_stage(cluster, plan_name):
    cluster.submit_job(PLANS[plan_name], row_groups_per_file=0)
    assert {stage.task_count for stage in cluster.run_to_commit().stages} == {1}


def test_single_exchange_has_one_consumer(cluster):
    cluster.submit_job(PLANS["single"])
    cluster.run_to_commit()
    assert len(cluster.list_executed("stage1")) == 1


def test_no_task_starts_before_its_layout_is_committed(cluster):
    cluster.held_command_types = (commands.CommitLayout,)
    cluster.submit_job(PLANS["scan"])
    cluster.run_until(lambda: cluster.held_commands)
    cluster.advance_time(5)
    assert not cluster.running
    cluster.release_held_commands()
    assert len(cluster.running) == 4


@pytest.mark.parametrize("plan_name", ["three_exchanges", "fetch"])
def test_restart_after_every_task_reruns_nothing(cluster, plan_name):
    def finish_and_restart(start):
        cluster.finish_attempt(start)
        if cluster.get_status().state == "running":
            cluster.slot_counts["a"] = 2 + len(cluster.executed) % 3  # A new layout would differ from the saved one.
            cluster.restart_driver()

    cluster.submit_job(PLANS[plan_name])
    status = cluster.run_to_commit(end_attempt=finish_and_restart)
    assert count_executions(cluster) == {1}
    assert status.recovered_task_count == status.task_count - 1
    attempt_ids = [start.assignment.attempt.attempt_id for start in cluster.list_commands(commands.StartAttempt)]
    assert len(set(attempt_ids)) == len(attempt_ids) == status.task_count


@pytest.mark.parametrize("is_checkpoint_damaged", [False, True])
def test_recovery_reads_checkpoints_in_place_of_manifests(tmp_path, is_checkpoint_damaged):
    cluster = FakeCluster(tmp_path, msgspec.structs.replace(TEST_CONFIG, checkpoint_record_count=3))
    cluster.add_worker("a")
    job_directory = cluster.submit_job(PLANS["join"]).job_directory
    cluster.run_until(lambda: len(cluster.executed) == 9)
    for path in job_directory.glob("*.checkpoint" if is_checkpoint_damaged else "*.task"):
        path.write_text("damaged")
    cluster.restart_driver()
    assert cluster.run_to_commit().recovered_task_count == 9
    assert count_executions(cluster) == {1}


def test_commit_that_recovery_did_not_see_is_not_rerun(cluster):
    cluster.submit_job(PLANS["scan"])
    start = cluster.run_to_set("stage0")
    del cluster.running[start.assignment.attempt.attempt_id]
    cluster.restart_driver()
    cluster.execute_attempt(start)
    cluster.run_to_commit()
    assert count_executions(cluster) == {1}


def test_driver_uses_the_layout_that_won(cluster):
    cluster.held_command_types = (commands.CommitLayout,)
    cluster.submit_job(PLANS["scan"])
    cluster.run_until(lambda: cluster.held_commands)
    old_command = cluster.held_commands[0]
    cluster.add_worker("c", 12)
    cluster.restart_driver()
    assert cluster.held_commands[0].layout != old_command.layout
    run_storage_command(cluster.storage, old_command)
    cluster.release_held_commands()
    cluster.run_to_commit()
    assert len(cluster.list_executed("stage0")) == len(old_command.layout.tasks)


@pytest.mark.parametrize("is_notified", [True, False])
def test_cancel_stops_attempts_and_leaves_no_output(cluster, is_notified):
    cluster.submit_job(PLANS["join"])
    cluster.run_to_set("stage2")
    cluster.get_store().commit_latest_decision(Cancellation())
    if is_notified:
        cluster.send_event(events.JobChanged(JOB_ID))
    else:
        cluster.advance_time(cluster.config.history_poll_seconds)
    assert cluster.get_status().state == "cancelled"
    assert {stop.attempt_id for stop in cluster.list_commands(commands.StopAttempt)} == set(cluster.running)
    cluster.run_until(lambda: not cluster.running)
    assert not (cluster.directory / JOB_ID).exists()
    assert [worker.busy_slot_count for worker in cluster.scheduler.list_worker_statuses()] == [0, 0]


def test_cancel_that_precedes_the_commit_decision_wins(cluster):
    cluster.held_command_types = (commands.CommitJob,)
    cluster.submit_job(PLANS["scan"])
    cluster.run_until(lambda: cluster.held_commands)
    assert cluster.get_status().state == "committing"
    cluster.get_store().commit_latest_decision(Cancellation())
    cluster.release_held_commands()
    assert cluster.get_status().state == "cancelled"
    assert not (cluster.directory / JOB_ID).exists()


def test_change_during_a_history_read_causes_another_read(cluster):
    cluster.submit_job(PLANS["scan"])
    cluster.held_command_types = (commands.ReadHistory,)
    cluster.send_event(events.JobChanged(JOB_ID))
    stale_result = run_storage_command(cluster.storage, cluster.held_commands.pop())
    cluster.get_store().commit_latest_decision(Cancellation())
    cluster.send_event(events.JobChanged(JOB_ID))
    cluster.release_held_commands()
    cluster.send_event(stale_result)
    assert cluster.get_status().state == "cancelled"


def test_permanent_error_fails_at_once_and_resume_keeps_saved_work(cluster):
    cluster.submit_job(PLANS["join"])
    start = cluster.run_to_set("stage2")
    cluster.fail_attempt(start, "permanent")
    status = cluster.get_status()
    assert (status.state, status.error.message, status.error.worker_id) == (
        "failed",
        "permanent error",
        start.worker_id,
    )
    assert not (cluster.directory / JOB_ID).exists()
    cluster.get_store().commit_latest_decision(Resumption())
    cluster.send_event(events.JobChanged(JOB_ID))
    assert cluster.run_to_commit().error is None
    assert count_executions(cluster) == {1}


def test_commit_whose_result_was_lost_is_reported_as_committed(cluster):
    cluster.held_command_types = (commands.CommitJob,)
    cluster.submit_job(PLANS["scan"])
    cluster.run_until(lambda: cluster.held_commands)
    command = cluster.held_commands.pop()
    cluster.held_command_types = ()
    run_storage_command(cluster.storage, command)
    cluster.send_event(events.StorageCommandFailed(command, "Input/output error", "unavailable"))
    cluster.run_to_commit()


@pytest.mark.parametrize("field", ["input_row_counts", "output_row_count"])
def test_row_count_mismatch_fails_the_job(cluster, field):
    cluster.submit_job(PLANS["join"])
    report = cluster.execute_attempt(cluster.run_to_set("stage2"))
    result = report.record.result
    wrong_values = {"input_row_counts": result.input_row_counts | {"build": 0}, "output_row_count": 0}
    result = msgspec.structs.replace(result, **{field: wrong_values[field]})
    cluster.send_event(msgspec.structs.replace(report, record=msgspec.structs.replace(report.record, result=result)))
    status = cluster.run_to_end()
    assert status.state == "failed"
    assert status.error.message.startswith("integrity check failed: the number of rows")
    assert not (cluster.directory / JOB_ID).exists()


def test_unknown_job_is_forgotten(cluster):
    cluster.send_event(events.JobChanged("absent"))
    cluster.advance_time(10)
    assert cluster.scheduler.list_job_statuses() == []
    assert len(cluster.commands) == 2


def test_corrupt_layout_record_is_replaced(cluster):
    executor = cluster.submit_job(PLANS["scan"])
    cluster.run_to_set("stage0")
    next(executor.job_directory.glob("stage0.*.0.adaptive")).write_text("damaged")
    cluster.restart_driver()
    assert any(executor.job_directory.glob("stage0.*.1.adaptive"))
    assert cluster.run_to_end().state == "committed"


def test_status_has_no_estimate_while_all_tasks_are_overdue(cluster):
    cluster.submit_job(PLANS["scan"], file_count=64)
    cluster.run_to_set("stage0")
    cluster.advance_time(2)
    for start in cluster.list_running():
        cluster.finish_attempt(start)
    assert cluster.get_status().remaining_seconds is not None
    cluster.advance_time(20)
    assert cluster.get_status().remaining_seconds is cluster.get_stage("stage0").remaining_seconds is None
    cluster.finish_attempt(cluster.list_running()[0])
    assert cluster.get_status().remaining_seconds is not None


def test_status_reports_progress_and_remaining_time(cluster):
    cluster.submit_job(PLANS["scan"], file_count=64)
    cluster.run_to_set("stage0")
    cluster.advance_time(10)
    for start in cluster.list_running():
        cluster.finish_attempt(start)
    stage = cluster.get_stage("stage0")
    assert (stage.state, stage.running_task_count, stage.committed_task_count) == ("running", 4, 4)
    assert stage.progress == pytest.approx(0.5, abs=0.02)
    assert stage.remaining_seconds == cluster.get_status().remaining_seconds == pytest.approx(10, abs=1)
    outcomes = Counter(
        entry.outcome for entry in cluster.scheduler.get_timeline(JOB_ID) if entry.stage_name == "stage0"
    )
    assert outcomes == {"committed": 4, "running": 4}


def test_replaced_driver_does_not_overwrite_the_final_report(cluster):
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.run_to_set("stage0")
    paused_scheduler = cluster.scheduler
    cluster.restart_driver()
    expected_row_count = cluster.run_to_commit().output_row_count
    cluster.scheduler = paused_scheduler
    cluster.send_event(events.JobChanged(JOB_ID))
    store = cluster.get_store()
    assert read_status(store, store.read_history(), JobStatus).output_row_count == expected_row_count


@pytest.mark.parametrize("compression_level", [1, 12])
def test_slow_codec_has_no_estimate_until_its_stage_is_measured(cluster, compression_level):
    plan = next(plan for plan in PLANS.values() if len(plan.stages) == 2)
    options = msgspec.structs.replace(plan.sink.options, compression="zstd", compression_level=compression_level)
    cluster.submit_job(
        msgspec.structs.replace(plan, sink=msgspec.structs.replace(plan.sink, options=options)), file_count=64
    )
    cluster.run_to_set("stage0")
    cluster.advance_time(2)
    cluster.finish_attempt(cluster.list_running()[0])
    assert (cluster.get_status().remaining_seconds is None) == (compression_level == 12)
