"""A reduced form of benchmarks.full_scale, without its limits on time and memory."""

import itertools
from dataclasses import replace

import pytest

from benchmarks import capacity_model
from benchmarks.full_scale import attempt_log, roofline, workers
from benchmarks.full_scale.__main__ import list_figures
from benchmarks.full_scale.attempt_log import LoggedAttempt
from benchmarks.full_scale.measurement import measure_scenario
from benchmarks.full_scale.scenarios import SCENARIOS
from partita.worker.supervisor import Supervisor


@pytest.mark.parametrize("name", ["keys", "bucketed"])
def test_two_synthetic_jobs_commit(tmp_path, name):
    scenario = replace(SCENARIOS[name], file_count=200, job_count=2, worker_count=8, slot_count=16, task_seconds=0.01)
    measurement = measure_scenario(scenario, tmp_path, process_count=1)
    assert [(job.state, job.error) for job in measurement.jobs] == [("committed", None)] * 2
    assert min(job.task_count for job in measurement.jobs) > 2 * 8 * 16
    winners = [attempt for attempt in measurement.attempts if attempt.has_won]
    assert sum(attempt.open_count for attempt in winners) == sum(job.files_opened for job in measurement.jobs)


def test_only_winning_attempts_count_as_busy():
    attempts = [LoggedAttempt("job", "stage0", 100, 6, 1, has_won=True), LoggedAttempt("job", "stage0", 101, 9, 1)]
    assert attempt_log.compute_busy_share(attempts, slot_count=2, committed_at=110) == 0.3


def test_delay_of_a_worker_process_is_idle_time():
    attempts = [LoggedAttempt("job", "stage0", 100, 5, 1, has_won=True, delay_seconds=2)]
    busy_share = attempt_log.compute_busy_share(attempts, slot_count=2, committed_at=110)
    assert (busy_share, attempt_log.compute_delay_share(attempts, busy_share)) == (0.25, 0.1)


def test_slots_are_full_after_the_last_gap():
    start_times = (0, 12, 22, 35, 45, 55)
    attempts = [LoggedAttempt("job", "stage0", at, 10, 1, has_won=True, writes_output=True) for at in start_times]
    assert attempt_log.compute_refill_seconds(attempts, slot_count=1, fault_at=5) == pytest.approx(30, abs=0.5)


@pytest.mark.parametrize(("storage_name", "expected_minutes"), [("NVMe", 20.8), ("disks", 234)])
def test_roofline_of_a_full_run(storage_name, expected_minutes):
    result = {"table": None, "output_row_count": 70.4e9, "files_opened": 13.68e6, "serial_seconds": 41.5}
    result |= {"shuffle_bytes": 23e12, "shuffle_read_bytes": 23e12}
    fetch = LoggedAttempt("job", "stage3", 0, 1, 1, True, True, open_count=4_530_000, read_bytes=800 * 10**9)
    workload = capacity_model.describe_synthetic_run(result, SCENARIOS["keys"], storage_name)
    assert roofline.compute_job_seconds(workload, [fetch]) / 60 == pytest.approx(expected_minutes, rel=0.005)


def test_synthetic_refresh_rewrites_files_with_many_deleted_rows(tmp_path, monkeypatch):
    monkeypatch.setattr("benchmarks.full_scale.measurement.measure_amplification", lambda _: {})
    monkeypatch.setattr("benchmarks.full_scale.measurement._TRIM_SECONDS", 0)
    sizes = {"file_count": 200, "new_file_count": 4, "worker_count": 1, "slot_count": 16}
    scenario = replace(SCENARIOS["night-30"], **sizes, task_seconds=0.01, nights=(1, 14, 15))
    _, aged, refreshed = (measure_scenario(scenario, tmp_path, 1, night).jobs[0].table for night in scenario.nights)
    assert aged.rewritten_row_count == 0 < refreshed.rewritten_row_count
    assert refreshed.deleted_row_count == pytest.approx(0.02 * aged.row_count, rel=1e-3)
    assert refreshed.row_count == pytest.approx(aged.row_count, rel=1e-3)


def run_workers_and_close_one_connection(*arguments):
    """Closes it instead of reporting the job's first attempt."""
    report_numbers, report_attempt = itertools.count(), Supervisor._report_attempt

    def report_or_close(self, report):
        return report_attempt(self, report) if next(report_numbers) else self._link.channel.close()

    Supervisor._report_attempt = report_or_close
    workers.run_workers(*arguments)


def test_lost_attempt_breaks_a_limit(tmp_path, monkeypatch):
    monkeypatch.setattr("benchmarks.full_scale.measurement.run_workers", run_workers_and_close_one_connection)
    scenario = replace(SCENARIOS["keys"], file_count=20, worker_count=1, slot_count=1, task_seconds=0.01)
    figures = list_figures(scenario, measure_scenario(scenario, tmp_path, process_count=1), night=1)
    assert figures["Uncommitted jobs"] == (0, 0)
    assert figures["Lost attempts"] == figures["Closed connections"] == (1, 0)


def test_synthetic_groups_commit(tmp_path, monkeypatch):
    monkeypatch.setattr("benchmarks.full_scale.measurement.measure_amplification", lambda _: {})
    monkeypatch.setattr("benchmarks.full_scale.measurement._TRIM_SECONDS", 0)
    sizes = {"file_count": 1000, "worker_count": 8, "slot_count": 32, "task_memory_bytes": 512 << 20}
    measurement = measure_scenario(replace(SCENARIOS["keys"], **sizes, task_seconds=0.01), tmp_path, 1)
    (job,) = measurement.jobs
    assert (job.state, job.failed_attempt_count) == ("committed", 0)
    assert sum(attempt.has_won for attempt in measurement.attempts) > job.task_count  # Each subtask is logged.
