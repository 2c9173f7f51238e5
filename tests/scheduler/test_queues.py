"""Assignments ahead of time: the scheduler against the workers' real queues, with messages that are delayed."""

import random
from collections import deque

import pytest

from partita.model.assignment import AttemptFailure
from partita.model.job import Cancellation
from partita.model.settings import JobSettings
from partita.scheduler import commands, events
from partita.worker.assignment_queue import AssignmentQueue
from tests.scheduler import plans
from tests.scheduler.fake_cluster import JOB_ID, FakeCluster, get_task_id

SMALL_TASKS = JobSettings(task_size_bytes=1)


class QueueingCluster(FakeCluster):
    """running holds only the attempts that have started. While is_delayed, messages wait in orders and reports."""

    def __init__(self, directory, slot_counts):
        super().__init__(directory)
        self.queues, self.orders, self.reports, self.is_delayed = {}, deque(), deque(), False
        self.released_ids = set()
        for worker_id, slot_count in slot_counts.items():
            self.add_worker(worker_id, slot_count)

    def add_worker(self, worker_id, slot_count=2):
        def start_attempt(assignment):
            self.running[assignment.attempt.attempt_id] = commands.StartAttempt(worker_id, assignment)
            attempt_ids = {start.assignment.attempt.attempt_id for start in self.list_running(worker_id=worker_id)}
            assert len(attempt_ids - self.released_ids) <= slot_count

        self.slot_counts[worker_id] = slot_count
        state = self.queues.setdefault(worker_id, AssignmentQueue(start_attempt)).get_state()
        attempts = tuple(start.assignment.attempt for start in self.list_running(worker_id=worker_id))
        self.send_event(events.WorkerJoined(worker_id, "host", slot_count, 1 << 30, attempts, state))

    def send_order(self, command):
        self.orders.append(command)

    def send_event(self, event):
        self.reports.append(event)
        while not self.is_delayed and (self.orders or self.reports):
            self.deliver_order() if self.orders else self.deliver_report()

    def deliver_report(self):
        super().send_event(self.reports.popleft())

    def deliver_order(self):
        command = self.orders.popleft()
        queue = self.queues[command.worker_id]
        if command.worker_id in self.silent_worker_ids:
            return
        if isinstance(command, commands.StartAttempt):
            queue.add_assignment(command.assignment, command.job_slot_count)
        elif isinstance(command, commands.RecallAssignments):
            self.reports.append(
                events.AssignmentsReturned(command.worker_id, queue.remove_assignments(command.attempt_ids))
            )
        elif start := self.running.pop(command.attempt_id, None):
            queue.release_slot(start.assignment.attempt)
            self.reports.append(
                events.AttemptFailed(start.worker_id, command.attempt_id, AttemptFailure("aborted", ""))
            )

    def finish_attempt(self, start):
        report = self.execute_attempt(start)
        self.queues[start.worker_id].release_slot(start.assignment.attempt)
        self.send_event(report)

    def release_slot(self, start):
        """The attempt only waits for its commit."""
        self.released_ids.add(start.assignment.attempt.attempt_id)
        self.queues[start.worker_id].release_slot(start.assignment.attempt)

    def send_heartbeat(self, worker_id):
        self.send_event(self._build_heartbeat(worker_id))

    def count_queued(self):
        return sum(len(queue.list_attempt_ids()) for queue in self.queues.values())


@pytest.fixture
def cluster(tmp_path):
    """Its four slots are busy with a job of 64 tasks, and each has a queued assignment."""
    cluster = QueueingCluster(tmp_path, {"a": 2, "b": 2})
    cluster.submit_job(plans.build_scan_plan(), file_count=16, settings=SMALL_TASKS)
    cluster.run_until(lambda: cluster.count_queued() == 4 and cluster.list_running("stage0"))
    return cluster


def assert_each_task_ran_once(cluster):
    status = cluster.run_to_commit()
    assert (status.failed_attempt_count, status.lost_attempt_count) == (0, 0)
    assert len(cluster.executed) == status.attempt_count == status.task_count


def test_slots_stay_busy_without_the_driver(cluster):
    cluster.is_delayed = True
    for start in cluster.list_running():
        cluster.finish_attempt(start)
    assert (len(cluster.running), cluster.count_queued()) == (4, 0)
    cluster.is_delayed = False
    assert_each_task_ran_once(cluster)


def test_queued_assignment_is_neither_busy_nor_an_attempt(cluster):
    cluster.advance_time(1)
    stage = cluster.get_stage("stage0")
    assert (stage.running_task_count, stage.attempt_count - stage.committed_task_count) == (4, 4)
    assert sum(worker.busy_slot_count for worker in cluster.scheduler.list_worker_statuses()) == 4


def test_loss_of_a_worker_counts_only_its_started_attempts(cluster):
    cluster.kill_worker("a")
    status = cluster.run_to_commit()
    assert (status.lost_attempt_count, status.attempt_count) == (2, status.task_count + 2)


def test_queued_task_that_kills_its_worker_is_charged_instead_of_its_predecessors(tmp_path):
    cluster, worker_ids = QueueingCluster(tmp_path, {"worker0": 1}), (f"worker{index}" for index in range(1, 100))
    cluster.submit_job(plans.build_scan_plan(), file_count=16, settings=SMALL_TASKS)
    fatal_task_id = "stage0-00000014-00000014"

    def end_attempt(start):
        cluster.release_slot(start)
        if fatal_task_id in map(get_task_id, cluster.list_running()):
            cluster.kill_worker(start.worker_id)
            cluster.advance_time(3)
            cluster.add_worker(next(worker_ids), 1)
        else:
            cluster.finish_attempt(start)

    message = cluster.run_to_end(end_attempt=end_attempt).error.message
    assert message.endswith(f"workers were lost while they ran task {fatal_task_id}")


def test_new_driver_adopts_the_queues(cluster):
    attempt_ids = {key for queue in cluster.queues.values() for key in queue.list_attempt_ids()}
    cluster.restart_driver()
    assert_each_task_ran_once(cluster)
    assert attempt_ids <= {assignment.attempt.attempt_id for assignment in cluster.executed}


def test_records_that_are_reported_during_a_load_are_not_assigned_again(cluster):
    cluster.held_command_types = (commands.Compute,)
    cluster.restart_driver()
    task_ids = {start.assignment.attempt.task_id for start in cluster.list_running()}
    for start in cluster.list_running():
        cluster.finish_attempt(start)
    cluster.commands.clear()
    cluster.release_held_commands()
    assert_each_task_ran_once(cluster)
    assert task_ids.isdisjoint(
        start.assignment.attempt.task_id for start in cluster.list_commands(commands.StartAttempt)
    )


def test_no_queue_is_recalled_while_the_job_loads(cluster):
    cluster.held_command_types = (commands.Compute,)
    cluster.restart_driver()
    for _ in range(4):
        cluster.finish_attempt(cluster.list_running(worker_id="b")[0])
    cluster.advance_time(1)
    assert len(cluster.queues["a"].list_attempt_ids()) == 2


def test_queue_of_one_slot_is_kept_while_each_other_slot_ends_a_task(tmp_path):
    cluster = QueueingCluster(tmp_path, dict.fromkeys("abcdef", 1))
    cluster.submit_job(plans.build_scan_plan(), file_count=16, settings=SMALL_TASKS)
    cluster.run_until(lambda: cluster.count_queued() == 6 and cluster.list_running("stage0"))
    cluster.commands.clear()
    for _ in range(12):
        cluster.finish_attempt(cluster.list_running()[0])
        cluster.send_event(events.TimerFired())
    assert not cluster.list_commands(commands.RecallAssignments)


def test_stale_queue_moves_to_workers_that_advance(cluster):
    for _ in range(6):
        cluster.finish_attempt(cluster.list_running(worker_id="b")[0])
    cluster.advance_time(0.5)
    assert cluster.queues["a"].list_attempt_ids() == []
    assert_each_task_ran_once(cluster)


def test_new_job_gets_the_next_free_slot(cluster, monkeypatch):
    monkeypatch.setattr("partita.scheduler.dispatch.borrowing._MAX_USED_SLOT_SECONDS", -1)
    cluster.submit_job(plans.build_scan_plan(), "small", file_count=1)
    cluster.advance_time(0.5)
    cluster.finish_attempt(cluster.list_running()[0])
    assert cluster.list_running()[-1].assignment.attempt.job_id == "small"
    cluster.run_to_commit("small")
    cluster.run_until(lambda: cluster.count_queued() == 4)


def test_idle_slots_take_the_queue_of_a_busy_worker(cluster):
    blocked_starts = cluster.list_running(worker_id="a")
    while starts := cluster.list_running(worker_id="b"):
        cluster.finish_attempt(starts[0])
    assert (cluster.list_running(), cluster.count_queued()) == (blocked_starts, 0)
    assert cluster.get_stage("stage0").committed_task_count == 62
    assert_each_task_ran_once(cluster)


def test_tasks_of_a_silent_worker_start_elsewhere_without_its_answer(cluster):
    cluster.silent_worker_ids.add("a")
    cluster.run_to_commit()
    assert cluster.get_worker_states()["a"] == "unresponsive"


def test_task_that_started_during_a_hung_commit_runs_elsewhere(cluster):
    for start in cluster.list_running(worker_id="a"):
        cluster.release_slot(start)
    cluster.unhealthy_reasons["a"] = "the mount hangs"
    for _ in range(3):
        cluster.advance_time(0.5)
        while starts := cluster.list_running(worker_id="b"):
            cluster.finish_attempt(starts[0])
    assert cluster.get_status().state == "committed"


def test_returning_lease_counts_a_task_that_started_during_a_commit_once(cluster):
    cluster.release_slot(cluster.list_running(worker_id="a")[0])
    cluster.send_event(events.WorkerDraining("a"))
    queue = cluster.queues["a"]
    cluster.send_event(events.AssignmentsReturned("a", queue.remove_assignments(queue.list_attempt_ids())))
    attempts = tuple(start.assignment.attempt for start in cluster.list_running(worker_id="a"))
    cluster.send_event(events.LeaseReturned("a", attempts, queue.get_state()))
    assert_each_task_ran_once(cluster)
    assert [worker.busy_slot_count for worker in cluster.scheduler._pool.workers.values()] == [0, 0]


def test_cancellation_starts_no_queued_assignment(cluster):
    cluster.get_store().commit_latest_decision(Cancellation("user", cluster.now))
    cluster.commands.clear()
    cluster.send_event(events.JobChanged(JOB_ID))
    assert (cluster.get_status().state, cluster.running, cluster.count_queued()) == ("cancelled", {}, 0)
    assert len(cluster.list_commands(commands.StopAttempt)) == 4


@pytest.mark.parametrize("has_early_releases", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_scheduler_predicts_the_queues_under_any_delay(tmp_path, seed, has_early_releases):
    """No worker exceeds its slots, no task runs twice, and all slots are free in the end."""
    generator, cluster = random.Random(seed), QueueingCluster(tmp_path, {"a": 1, "b": 3, "c": 4})
    cluster.is_delayed, job_ids = True, []
    while len(job_ids) < 3 or cluster.running or cluster.orders or cluster.reports:
        if len(job_ids) < 3 and generator.random() < 0.01:
            job_ids.append(f"job{len(job_ids)}")
            cluster.submit_job(plans.build_shuffle_plan(), job_ids[-1], settings=SMALL_TASKS)
        actions = [cluster.deliver_order] * bool(cluster.orders) + [cluster.deliver_report] * bool(cluster.reports)
        actions += [lambda: cluster.finish_attempt(generator.choice(cluster.list_running()))] * bool(cluster.running)
        if has_early_releases and cluster.running:
            actions.append(lambda: cluster.release_slot(generator.choice(cluster.list_running())))
            actions.append(lambda: cluster.send_heartbeat(generator.choice("abc")))
        generator.choice(actions or [lambda: None])()
        if generator.random() < 0.05:
            cluster.send_event(events.TimerFired())
    statuses = [cluster.run_to_commit(job_id) for job_id in job_ids]
    assert len(cluster.executed) == sum(status.attempt_count for status in statuses)
    assert len(cluster.executed) == sum(status.task_count for status in statuses)
    assert (cluster.scheduler._pool.count_free_slots(), cluster.scheduler._pool.job_queues) == (8, {})
    assert any(start.job_slot_count for start in cluster.list_commands(commands.StartAttempt))


@pytest.mark.parametrize("task_seconds", [60, 600])
def test_tasks_are_queued_before_the_first_commit_once_their_size_is_settled(tmp_path, task_seconds):
    cluster = QueueingCluster(tmp_path, {"a": 2, "b": 2})
    cluster.submit_job(plans.build_scan_plan(), file_count=1, row_groups_per_file=1280)
    cluster.run_to_set("stage0")
    first_range = cluster.list_running()[0].assignment.task.key_range
    for elapsed_seconds in range(1, 20):
        assert elapsed_seconds > 15 or cluster.count_queued() == 0
        cluster.progress = dict.fromkeys(cluster.running, elapsed_seconds / task_seconds)
        cluster.advance_time(1)
    assert (cluster.count_queued(), cluster.get_stage("stage0").committed_task_count) == (4, 0)
    queued_ids = {attempt_id for queue in cluster.queues.values() for attempt_id in queue.list_attempt_ids()}
    for start in cluster.list_commands(commands.StartAttempt):
        if start.assignment.attempt.attempt_id in queued_ids:
            key_range = start.assignment.task.key_range
            assert task_seconds * (key_range.end - key_range.start) / (first_range.end - first_range.start) <= 120
            queued_ids.remove(start.assignment.attempt.attempt_id)
    assert not queued_ids
    cluster.run_to_commit()
