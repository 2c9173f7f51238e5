"""A retained run that is merged beside the last stage keeps every guarantee, also if other jobs wait for it."""

import pytest

from partita.scheduler.graph import topology
from partita.scheduler.planning import TaskPlanner
from tests.simulation.schedule import run_schedule


@pytest.mark.parametrize("has_groups", [False, True])
def test_guarantees_hold_if_every_first_run_is_deferred(monkeypatch, has_groups):
    def insert_run_sets(stage, plan, run_merge, defers_run, original=topology.insert_run_sets):
        deferrals.append(defers_run)
        return original(stage, plan, run_merge, defers_run)

    deferrals = []
    monkeypatch.setattr(topology, "insert_run_sets", insert_run_sets)
    monkeypatch.setattr(TaskPlanner, "_can_defer_run", lambda *_: True)
    results = [run_schedule(seed, has_state=True, has_groups=has_groups) for seed in range(100, 120)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert sum(deferrals) >= 3
