"""A reduced form of benchmarks.full_scale, without its limits on time and memory."""

from dataclasses import replace

import pytest

from benchmarks.full_scale.measurement import measure_scenario
from benchmarks.full_scale.scenarios import SCENARIOS


@pytest.mark.parametrize("name", ["keys", "bucketed"])
def test_two_synthetic_jobs_commit(tmp_path, name):
    scenario = replace(SCENARIOS[name], file_count=200, job_count=2, worker_count=8, slot_count=16, task_seconds=0.01)
    measurement = measure_scenario(scenario, tmp_path, process_count=1)
    assert [(job.state, job.error) for job in measurement.jobs] == [("committed", None)] * 2
    assert min(job.task_count for job in measurement.jobs) > 2 * 8 * 16
