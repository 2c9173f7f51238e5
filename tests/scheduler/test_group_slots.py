"""The driver's reservation for a group shrinks for a job below its share, grows back, and ends with its merges."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from partita.model.assignment import Attempt
from partita.model.plan import ALL_KEYS
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.dispatch.group_slots import has_room, release_idle_slots, restore_groups, shrink_groups
from partita.scheduler.dispatch.workers import Worker, WorkerPool
from partita.scheduler.graph.layout import GroupSpec, TaskSpec
from partita.scheduler.graph.task_set import RunningAttempt, TaskSet, TaskState

SLOT_COUNT = 8


def create_task(group: GroupSpec | None = None, queue_length: int = 1) -> TaskState:
    task_set = TaskSet("stage0", "query", 0, "", (0,), queue=[None] * queue_length)
    return TaskState(task_set, "task", TaskSpec(ALL_KEYS, 1, group=group), ALL_KEYS)


def create_run(busy_slot_count: int, ready_task: TaskState | None = None) -> Mock:
    return Mock(busy_slot_count=busy_slot_count, graph=Mock(peek_ready_task=lambda: ready_task))


@pytest.fixture
def group() -> SimpleNamespace:
    """It holds all slots of the only worker."""
    pool, worker = WorkerPool(SchedulerConfig(), []), Worker("worker", "host", SLOT_COUNT, 1 << 30, 0)
    task = create_task(GroupSpec(SLOT_COUNT, (1,), ()))
    running = RunningAttempt(Attempt("job", "task", 0, "group", SLOT_COUNT), "worker", "first", 0, 0, 0, task=task)
    pool.add_worker(worker)
    pool.add_attempt(worker, running)
    return SimpleNamespace(pool=pool, worker=worker, running=running, run=create_run(SLOT_COUNT))


@pytest.mark.parametrize(
    ("task_count", "weight", "expected_count"), [(1, 1, 1), (99, 1, 4), (99, 1 / 64, 1), (99, 64, 7)]
)
def test_waiting_job_gets_slots_up_to_its_share(group, task_count: int, weight: float, expected_count: int) -> None:
    waiting_run = create_run(0, create_task(queue_length=task_count))
    shrink_groups([(group.run, group.running)], {group.run: 1, waiting_run: weight}, group.pool)
    assert group.worker.free_slot_count == expected_count
    assert group.run.busy_slot_count == group.running.attempt.slot_count == SLOT_COUNT - expected_count


@pytest.mark.parametrize(
    ("other_count", "has_ready_task", "subtask_count", "expected_count"),
    [(99, True, 0, 8), (5, True, 0, 3), (5, False, 0, 3), (0, True, 0, 1), (99, True, 1, 1)],
)
def test_shrunk_group_grows_back_up_to_its_share(group, other_count, has_ready_task, subtask_count, expected_count):
    shrink_groups([(group.run, group.running)], {group.run: 1, create_run(0, create_task(None, 99)): 64}, group.pool)
    assert group.running.attempt.slot_count == 1
    other_run = create_run(other_count, create_task(None, 99) if has_ready_task else None)
    group.running.subtask_count = subtask_count
    for adjust_groups in (restore_groups, shrink_groups):
        adjust_groups([(group.run, group.running)], {group.run: 1, other_run: 1}, group.pool)
        assert group.run.busy_slot_count == group.worker.busy_slot_count == expected_count
    group.pool.remove_attempt(group.worker, group.running)
    assert group.worker.free_slot_count == SLOT_COUNT


def test_group_whose_last_merges_were_stopped_grows_back(group) -> None:
    group.running.subtask_count = SLOT_COUNT
    shrink_groups([(group.run, group.running)], {group.run: 1, create_run(0, create_task(None, 99)): 64}, group.pool)
    restore_groups([(group.run, group.running)], {group.run: 1, create_run(99): 1}, group.pool)
    assert group.running.attempt.slot_count == SLOT_COUNT


def test_group_does_not_grow_at_the_cost_of_a_waiting_job_with_fewer_slots(group) -> None:
    weights = {group.run: 1, create_run(0, create_task(None, 99)): 1, create_run(99): 1}
    for adjust_groups in (shrink_groups, restore_groups):
        adjust_groups([(group.run, group.running)], weights, group.pool)
        assert group.running.attempt.slot_count == 4


@pytest.mark.parametrize(("subtask_count", "expected_count"), [(0, 0), (7, 1), (3, 5), (1, 7)])
def test_only_the_last_merges_release_slots(group, subtask_count: int, expected_count: int) -> None:
    group.running.progress, group.running.subtask_count = 0.9, subtask_count
    release_idle_slots([(group.run, group.running)], group.pool)
    assert group.worker.free_slot_count == expected_count
    assert has_room(group.worker, group.running.task, SLOT_COUNT) == (expected_count > 1)
    group.pool.remove_attempt(group.worker, group.running)
    assert group.worker.free_slot_count == SLOT_COUNT
