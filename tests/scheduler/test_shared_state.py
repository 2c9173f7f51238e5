"""A job waits for the retained run that an earlier job is computing, but only while that saves time."""

import pytest
from msgspec.structs import replace

from partita.model.plan import ExchangeInput
from partita.model.state import Retention
from partita.scheduler.commands import PublishRun
from tests.scheduler import plans


def build_retained_plan(fingerprint="0"):
    plan = plans.build_shuffle_plan()
    stages = replace(plan.stages[0], retention=Retention(fingerprint, position_column_index=0)), plan.stages[1]
    return replace(plan, stages=stages, state_policy="reuse")


def has_scanned(cluster, job_id):
    return any(
        item.attempt.job_id == job_id and item.task.file_splits["rows"] for item in cluster.list_executed("stage0")
    )


@pytest.mark.parametrize(
    ("options", "is_shared"),
    [
        ({}, True),
        ({"priority": -1}, True),
        ({"plan": build_retained_plan("1")}, False),
        ({"first_file_index": 100}, False),
        ({"file_count": 3}, False),
    ],
)
def test_only_one_job_scans_common_files(cluster, options, is_shared):
    cluster.submit_job(build_retained_plan(), "first")
    cluster.submit_job(**{"plan": build_retained_plan(), "job_id": "second"} | options)
    cluster.run_to_commit("first")
    cluster.run_to_commit("second")
    assert has_scanned(cluster, "second") != is_shared
    assert cluster.now == 1000


@pytest.mark.parametrize(("failure_kind", "max_seconds"), [("permanent", 0), ("storage", 250)])
def test_next_job_scans_if_the_first_fails_or_stalls(cluster, failure_kind, max_seconds):
    def end_attempt(start):
        attempt = start.assignment.attempt
        if attempt.job_id == "first" and attempt.task_id.startswith("stage0-00000000"):
            cluster.fail_attempt(start, failure_kind)
        else:
            cluster.finish_attempt(start)

    for job_id in ("first", "second", "third"):
        cluster.submit_job(build_retained_plan(), job_id)
    assert cluster.run_to_commit("third", end_attempt).wall_seconds <= max_seconds
    assert has_scanned(cluster, "second") and not has_scanned(cluster, "third")


def test_job_does_not_wait_for_a_lower_priority(cluster):
    def end_attempt(start):
        attempt = start.assignment.attempt
        if attempt.job_id == "first" and attempt.task_id.startswith("stage0"):
            cluster.fail_attempt(start, "storage")
        else:
            cluster.finish_attempt(start)

    cluster.submit_job(build_retained_plan(), "first", priority=-1)
    cluster.submit_job(build_retained_plan(), "second")
    assert cluster.run_to_commit("second", end_attempt).wall_seconds == 0


@pytest.mark.parametrize("is_publication_hung", [False, True])
def test_failure_waits_for_the_publication_of_a_run_until_its_timeout(cluster, is_publication_hung):
    cluster.held_command_types = (PublishRun,)
    cluster.submit_job(build_retained_plan(), "first")
    cluster.submit_job(build_retained_plan(), "second")
    cluster.fail_attempt(cluster.run_to_set("stage1"), "permanent")
    for start in cluster.list_running("stage1"):
        cluster.fail_attempt(start, "aborted")
    cluster.run_until(lambda: cluster.held_commands)
    cluster.advance_time(1)
    assert cluster.get_status("first").state == "running" and not cluster.running
    if is_publication_hung:
        cluster.advance_time(cluster.config.max_failure_delay_seconds)
        cluster.held_commands.clear()
    cluster.release_held_commands()
    assert cluster.get_status("first").error.message.endswith("permanent error")
    cluster.run_to_commit("second")
    assert has_scanned(cluster, "second") == is_publication_hung


def test_failure_of_another_scan_does_not_wait_for_consumers_that_cannot_start(cluster):
    def end_attempt(start):
        if start.assignment.attempt.task_id.startswith("stage1-"):
            cluster.fail_attempt(start, "permanent")
        else:
            cluster.finish_attempt(start)

    stages = [
        build_retained_plan().stages[0],
        plans.build_stage(plans.SCAN, output=1),
        plans.build_stage(ExchangeInput("rows", 0), ExchangeInput("other", 1)),
    ]
    cluster.submit_job(replace(plans.build_plan(stages, ["hash", "hash"]), state_policy="reuse"))
    cluster.run_until(
        lambda: cluster.get_stage("stage0").state == "complete",
        lambda _: cluster.finish_attempt((cluster.list_running("stage0") or cluster.list_running())[0]),
    )
    status = cluster.run_to_end(end_attempt=end_attempt)
    assert (status.state, status.wall_seconds) == ("failed", 0)
    assert cluster.list_executed("stage0-run") and cluster.list_commands(PublishRun)
