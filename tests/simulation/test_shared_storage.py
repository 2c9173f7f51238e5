"""Simulated schedules on a storage directory that several users share."""

from tests.simulation.faulty_storage import FaultyStorage
from tests.simulation.schedule import run_schedule


def test_guarantees_hold_while_the_job_index_is_renamed_into_place(monkeypatch):
    monkeypatch.setattr(FaultyStorage, "shares_new_entries", True)
    results = map(run_schedule, range(340, 380))
    assert {result.seed: result.violation for result in results if result.violation} == {}
