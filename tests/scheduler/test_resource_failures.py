"""A task that lacks memory or spill space fails its job only after the other workers have been tried."""

import pytest

from partita.model.assignment import AttemptFailure
from partita.scheduler import commands, events
from tests.scheduler import plans
from tests.scheduler.fake_cluster import get_set_name, get_task_id

GIB = 1 << 30


def fail_with_spill_limit(cluster, start):
    attempt_id = start.assignment.attempt.attempt_id
    del cluster.running[attempt_id]
    failure = AttemptFailure("disk", "the disk is full", is_spill_limit=True)
    cluster.send_event(events.AttemptFailed(start.worker_id, attempt_id, failure))


@pytest.mark.parametrize("slot_count", [1, 2])
def test_task_runs_on_the_worker_with_the_most_memory(cluster, slot_count):
    def end_attempt(start):
        has_memory = start.worker_id == "large" and start.assignment.attempt.slot_count == slot_count
        if get_set_name(start.assignment) == "stage1" and not has_memory:
            cluster.fail_attempt(start, "memory")
        else:
            cluster.finish_attempt(start)

    cluster.add_worker("many_slots", 8, GIB)
    cluster.add_worker("large", slot_count, 16 * GIB)
    cluster.submit_job(plans.build_shuffle_plan(kind="single"))
    assert cluster.run_to_end(end_attempt=end_attempt).error is None


def test_task_that_exceeds_the_worker_with_the_most_memory_fails_the_job(cluster):
    cluster.add_worker("large", 1, 16 * GIB)
    cluster.submit_job(plans.build_shuffle_plan(kind="single"))
    task_id = get_task_id(cluster.run_to_set("stage1"))
    status = cluster.run_to_end(end_attempt=lambda start: cluster.fail_attempt(start, "memory"))
    starts = [start for start in cluster.list_commands(commands.StartAttempt) if get_task_id(start) == task_id]
    assert [start.assignment.attempt.slot_count for start in starts] == [1, 2, 1, 1, 1, 1]
    assert [start.assignment.task.memory_failure_count for start in starts] == [0, 0, 0, 1, 2, 3]
    assert {start.worker_id for start in starts[2:]} == {"large"} and "ran out of memory" in status.error.message


def test_task_moves_away_from_a_full_spill_disk(cluster):
    def end_attempt(start):
        if get_set_name(start.assignment) == "stage1" and start.worker_id == "full":
            fail_with_spill_limit(cluster, start)
        else:
            cluster.finish_attempt(start)

    cluster.add_worker("full", 8)
    cluster.submit_job(plans.build_shuffle_plan(kind="single"))
    assert cluster.run_to_commit(end_attempt=end_attempt).failed_attempt_count == 1


@pytest.mark.parametrize("needed_slot_count", [2, 3])
def test_task_that_fills_every_spill_disk_gets_more_memory(cluster, needed_slot_count):
    def end_attempt(start):
        if get_set_name(start.assignment) == "stage1" and start.assignment.attempt.slot_count < needed_slot_count:
            fail_with_spill_limit(cluster, start)
        else:
            cluster.finish_attempt(start)

    cluster.submit_job(plans.build_shuffle_plan(kind="single"))
    error = cluster.run_to_end(end_attempt=end_attempt).error
    assert error is None if needed_slot_count == 2 else error.message.endswith("last with: the disk is full")
