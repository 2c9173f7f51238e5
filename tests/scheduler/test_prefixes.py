"""Prefixes, and the evidence that a task has killed its workers."""

import itertools
import random
from collections import defaultdict
from statistics import median

import pytest
from msgspec.structs import replace

from partita.model.plan import KeyRange
from partita.model.settings import JobSettings
from partita.model.status import FINAL_JOB_STATES
from partita.model.task import QueryTask, Remainder
from partita.scheduler.commands import RequestPrefix, StartAttempt, StopAttempt
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TIMER_SECONDS, FakeCluster, get_task_id
from tests.simulation.executor import cut_task

ONE_TASK = JobSettings(task_size_bytes=1 << 40)


def commit_prefix(cluster, start, row_group_count, seconds=1.0):
    """Ends a scan's attempt after its first row groups."""
    task, executor = start.assignment.task, cluster.executors[start.assignment.attempt.job_id]
    execute_task, end_key = executor.execute_task, task.key_range.start + row_group_count

    def execute_prefix(task, attempt_id):
        result = execute_task(cut_task(task, end_key), attempt_id)
        remainder = Remainder(KeyRange(end_key, task.key_range.end), 1 - row_group_count / count_row_groups(task))
        remainder = remainder if remainder.share else None
        return replace(result, remainder=remainder, metrics=replace(result.metrics, wall_seconds=seconds))

    executor.execute_task = execute_prefix
    cluster.finish_attempt(start)
    del executor.execute_task


def count_row_groups(task):
    splits = task.file_splits.get("rows", ()) if isinstance(task, QueryTask) else ()
    return sum(split.row_group_end - split.row_group_start for split in splits)


class SlowCluster(FakeCluster):
    """A row group takes a second. An attempt commits a prefix as soon as it is asked to, and has finished one."""

    def __init__(self, directory, worker_count):
        super().__init__(directory)
        self.prefix_count = 0
        self.slowdowns = defaultdict(lambda: 1)
        self._done_counts = {}
        for index in range(worker_count):
            self.add_worker(f"worker{index}", 1)

    def run_job(self, job_id="job", inject_fault=lambda: None, can_commit_prefix=True):
        """Returns the seconds until the job ends."""
        started_at = self.now
        while self.get_status(job_id).state not in FINAL_JOB_STATES:
            assert self.now < started_at + 5000
            inject_fault()
            self.advance_attempts(can_commit_prefix)
        return self.now - started_at

    def advance_attempts(self, can_commit_prefix=True):
        requested_ids = {command.attempt_id for command in self.list_commands(RequestPrefix)}
        stopped_ids = {command.attempt_id for command in self.list_commands(StopAttempt)}
        for attempt_id, start in list(self.running.items()):
            task, step = start.assignment.task, TIMER_SECONDS / self.slowdowns[start.worker_id]
            done_count = self._done_counts[attempt_id] = self._done_counts.get(attempt_id, 0) + step
            if attempt_id in stopped_ids:
                self.fail_attempt(start, "aborted")
            elif not (total_count := count_row_groups(task)):
                self.finish_attempt(start)
            elif done_count >= total_count:
                commit_prefix(self, start, total_count, self.now - self._start_times[attempt_id])
            elif (
                can_commit_prefix and attempt_id in requested_ids and task.prefix_policy != "never" and done_count >= 1
            ):
                self.prefix_count += 1
                commit_prefix(self, start, int(done_count), self.now - self._start_times[attempt_id])
            else:
                self.progress[attempt_id] = done_count / total_count
        self.advance_time(TIMER_SECONDS)

    def limit_lifetimes(self, seed):
        """Returns a fault that replaces each worker after 10 to 20 s."""
        generator, deadlines, numbers = random.Random(seed), {}, itertools.count()

        def replace_expired_workers():
            for worker_id in list(self.slot_counts):
                if deadlines.setdefault(worker_id, self.now + generator.uniform(10, 20)) <= self.now:
                    self.kill_worker(worker_id)
                    self.add_worker(f"new{next(numbers)}", 1)

        return replace_expired_workers


def submit_tasks_of_32_seconds(cluster, task_count, job_id="job"):
    settings = JobSettings(task_size_bytes=32 * 10 * plans.ROW_BYTES)
    cluster.submit_job(plans.build_scan_plan(), job_id, 8 * task_count, 4, settings)


@pytest.mark.parametrize("worker_count", [1, 5])
@pytest.mark.parametrize("seed", range(3))
def test_tasks_that_outlast_every_worker_commit_in_prefixes(tmp_path, worker_count, seed):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, worker_count), 3 * worker_count)
    assert cluster.run_job(inject_fault=cluster.limit_lifetimes(seed)) < 1.5 * 3 * 32
    assert cluster.run_to_commit().failed_attempt_count > worker_count


def test_attempts_know_their_prefix_in_advance_while_workers_are_lost(tmp_path):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 5), 10)
    cluster.run_job(inject_fault=cluster.limit_lifetimes(0))
    tasks = [start.assignment.task for start in cluster.list_commands(StartAttempt)]
    seconds = [task.prefix_share * count_row_groups(task) for task in tasks if count_row_groups(task) > 10]
    assert seconds[:5] == [32] * 5 and 2 < median(seconds) < 5


def test_no_prefix_is_routine_and_one_outage_affects_only_the_lost_attempts(tmp_path):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 8), 80)
    for _ in range(100):
        cluster.advance_attempts()
    assert not cluster.list_commands(RequestPrefix)
    for index in range(2):
        cluster.kill_worker(f"worker{index}")
    for _ in range(200):
        cluster.advance_attempts()
    assert cluster.prefix_count == 2


def test_task_that_outlasts_its_workers_and_commits_no_prefix_is_split(tmp_path):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 5), 5)
    cluster.run_job(inject_fault=cluster.limit_lifetimes(0), can_commit_prefix=False)
    assert cluster.run_to_commit().split_task_count >= 5


def test_indivisible_task_fails_the_job_only_after_many_losses_if_other_workers_are_lost_too(tmp_path):
    cluster = SlowCluster(tmp_path, 5)
    cluster.slowdowns = defaultdict(lambda: 32)
    cluster.submit_job(plans.build_scan_plan(), file_count=5, row_groups_per_file=1)
    cluster.run_job(inject_fault=cluster.limit_lifetimes(0))
    assert cluster.get_status().error.message.startswith("30 workers were lost while they ran task stage0")


@pytest.mark.parametrize("has_other_losses", [False, True])
def test_row_that_kills_its_worker_fails_the_job_despite_prefixes(tmp_path, has_other_losses):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 5), 20)
    replace_expired_workers, victims = cluster.limit_lifetimes(0), []

    def kill_worker_at_row_group_20():
        for start in cluster.list_running("stage0"):
            task, progress = start.assignment.task, cluster.progress.get(start.assignment.attempt.attempt_id, 0)
            if task.key_range.start <= 20 <= task.key_range.start + progress * count_row_groups(task):
                victims.append(start.worker_id)
                cluster.kill_worker(start.worker_id)
                cluster.add_worker(f"{start.worker_id}+", 1)
        if has_other_losses:
            replace_expired_workers()

    cluster.run_job(inject_fault=kill_worker_at_row_group_20)
    assert "workers were lost while they ran task stage0" in cluster.get_status().error.message
    assert 6 <= len(victims) <= 40


def test_tasks_that_all_kill_their_workers_do_not_explain_each_others_losses(tmp_path):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 20), 20)
    victims = []

    def kill_busy_workers():
        for start in cluster.list_running("stage0"):
            victims.append(start.worker_id)
            cluster.kill_worker(start.worker_id)
            cluster.add_worker(f"new{len(victims)}", 1)

    cluster.run_job(inject_fault=kill_busy_workers)
    assert cluster.get_status().error.message.startswith("6 workers were lost while they ran task stage0")
    assert len(victims) < 500


def test_new_driver_follows_a_long_chain_of_remainders_and_runs_no_prefix_again(cluster):
    cluster.submit_job(plans.build_scan_plan(), file_count=1, row_groups_per_file=1100, settings=ONE_TASK)
    for _ in range(1099):
        commit_prefix(cluster, cluster.run_to_set("stage0"), 1)
    cluster.restart_driver()
    assert cluster.run_to_commit().recovered_task_count == 1100 and len(cluster.list_executed("stage0")) == 1100


@pytest.mark.parametrize("restarts_driver", [False, True])
def test_lost_file_of_a_prefix_recomputes_only_the_prefix_and_without_a_further_cut(cluster, restarts_driver):
    executor = cluster.submit_job(plans.build_shuffle_plan(), settings=ONE_TASK)
    commit_prefix(cluster, first := cluster.run_to_set("stage0"), 5)
    cluster.run_to_set("stage1")
    (executor.job_directory / first.assignment.attempt.attempt_id).unlink()
    executed_count, retry = len(cluster.list_executed("stage0")), cluster.run_to_set("stage0")
    assert get_task_id(retry) == "stage0-00000000-00000004" and retry.assignment.task.prefix_policy == "never"
    cluster.finish_attempt(retry)
    if restarts_driver:
        cluster.restart_driver()
    cluster.run_to_commit()
    assert len(cluster.list_executed("stage0")) == executed_count + 1


def start_long_job(directory, worker_count=2):
    submit_tasks_of_32_seconds(cluster := SlowCluster(directory, worker_count), 4 * worker_count, "large")
    for _ in range(20):
        cluster.advance_attempts()
    return cluster


def test_small_job_borrows_a_slot_and_no_attempt_ends_early(tmp_path):
    cluster = start_long_job(tmp_path)
    cluster.submit_job(plans.build_shuffle_plan(), "small", file_count=1, row_groups_per_file=1)
    started_at = cluster.now
    while starts := [start for start in cluster.running.values() if start.assignment.attempt.job_id == "small"]:
        assert len(starts) == 1
        cluster.finish_attempt(starts[0])
    assert cluster.get_status("small").state == "committed" and cluster.now == started_at
    assert not cluster.list_commands(RequestPrefix | StopAttempt)


@pytest.mark.parametrize("can_borrow", [True, False])
def test_job_of_5_slot_seconds_ends_before_the_long_tasks(tmp_path, can_borrow, monkeypatch):
    if not can_borrow:
        monkeypatch.setattr("partita.scheduler.dispatch.borrowing._MAX_TASK_BYTES", -1)
    cluster = start_long_job(tmp_path)
    for worker_id in ("worker0", "worker1"):
        cluster.slowdowns[worker_id] = 0.5  # A task of 0.5 s ends before its lender is asked for a prefix.
    cluster.submit_job(plans.build_scan_plan(), "small", 10, 1, JobSettings(task_size_bytes=1))
    assert cluster.run_job("small") < 8
    assert cluster.get_status("small").state == "committed" and cluster.prefix_count <= 2 * (not can_borrow)


@pytest.mark.parametrize("can_commit_prefix", [True, False])
def test_lender_frees_its_slot_if_the_borrower_is_slow(tmp_path, can_commit_prefix):
    cluster = start_long_job(tmp_path, worker_count=1)
    for job_id in ("slow", "other"):
        cluster.submit_job(plans.build_scan_plan(), job_id, settings=ONE_TASK)
    counts = []
    for _ in range(24):
        cluster.advance_attempts(can_commit_prefix)
        counts.append(len(cluster.running))
    assert max(counts) == 2 and cluster.prefix_count >= can_commit_prefix
    assert bool(cluster.list_commands(StopAttempt)) != can_commit_prefix
    for job_id in ("slow", "other", "large"):
        cluster.run_job(job_id)
        cluster.run_to_commit(job_id)


@pytest.mark.parametrize("can_commit_prefix", [True, False])
def test_higher_priority_gives_a_long_attempt_time_to_commit_its_prefix(tmp_path, can_commit_prefix, monkeypatch):
    monkeypatch.setattr("partita.scheduler.dispatch.borrowing._MAX_USED_SLOT_SECONDS", -1)
    cluster = start_long_job(tmp_path)
    cluster.submit_job(plans.build_scan_plan(), "urgent", priority=1)
    seconds, long_ids = 0, set(cluster.running)
    while not any(item.attempt.job_id == "urgent" for item in cluster.executed):
        cluster.advance_attempts(can_commit_prefix)
        seconds += TIMER_SECONDS
    stopped_ids = long_ids & {command.attempt_id for command in cluster.list_commands(StopAttempt)}
    assert (cluster.prefix_count, len(stopped_ids)) == ((1, 0) if can_commit_prefix else (0, 1))
    assert seconds <= (1.5 if can_commit_prefix else 6.5)


def test_idle_slots_share_the_remainder_of_the_last_task(tmp_path):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 4), 5)
    assert cluster.run_job() < 32 + 32 / 4 + 5
    assert cluster.run_to_commit().stages[1].task_count == 5 + 4 and cluster.prefix_count == 1


def test_last_wave_of_a_long_stage_commits_no_prefix(tmp_path):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 2), 11)
    cluster.run_job()
    assert not cluster.list_commands(RequestPrefix)


@pytest.mark.parametrize(("task_count", "takeover_seconds"), [(11, 140), (9, 31)])
def test_last_wave_commits_no_prefix_after_a_takeover(tmp_path, task_count, takeover_seconds):
    """At 31 s, no task has committed yet."""
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 2), task_count)
    takeover_at = cluster.now + takeover_seconds
    cluster.run_job(inject_fault=lambda: cluster.now == takeover_at and cluster.restart_driver())
    assert not cluster.list_commands(RequestPrefix)


def test_slow_worker_costs_little_more_than_its_slot(tmp_path):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 8), 16)
    cluster.slowdowns["worker0"] = 10
    assert cluster.run_job() < 1.15 * 16 * 32 / 7
    cluster.run_to_commit()


def test_worker_that_was_slow_for_long_gets_no_task_of_the_tail(tmp_path):
    submit_tasks_of_32_seconds(cluster := SlowCluster(tmp_path, 4), 11)
    cluster.slowdowns["worker0"] = 10
    cluster.run_job(can_commit_prefix=False)
    starts = [start for start in cluster.list_commands(StartAttempt) if get_task_id(start).startswith("stage0")]
    assert [start.worker_id for start in starts].count("worker0") == 1


def test_only_task_of_a_snapshot_on_an_unproven_worker_is_duplicated_within_seconds(cluster):
    cluster.submit_job(plans.build_scan_plan(), "earlier")
    cluster.run_to_commit("earlier")
    cluster.add_worker("new", 8)
    cluster.submit_job(plans.build_scan_plan(), file_count=1)
    cluster.run_to_set("snapshot0")
    cluster.advance_time(3)
    assert len(cluster.list_running("snapshot0")) == 2
