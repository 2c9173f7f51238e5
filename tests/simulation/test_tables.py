from collections import Counter
from functools import partial

import pytest

from tests.simulation.planted_bugs import PLANTED_TABLE_BUGS
from tests.simulation.schedule import run_schedule

REQUIRED_EVENTS = (
    *("table job committed", "table job failed", "file removed by vacuum", "effect after error"),
    *("expired log", "renamed table", "write found only in the log"),
)


def test_guarantees_hold_for_every_version():
    results = [run_schedule(seed, has_table=True) for seed in range(200)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    counters = sum((result.counters for result in results), Counter())
    assert [event for event in REQUIRED_EVENTS if not counters[event]] == []


def test_guarantees_hold_when_the_records_of_writes_are_removed():
    results = [run_schedule(seed, has_table=True, has_lost_records=True) for seed in range(100)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert any(result.counters["write found only in the log"] for result in results)


@pytest.mark.parametrize("bug_name", PLANTED_TABLE_BUGS)
def test_planted_bug_is_caught_and_replays(bug_name):
    # That bug needs three particular faults, which about one unrestricted schedule in 250 draws in the right order.
    run_table_schedule = partial(
        run_schedule, has_table=True, has_lost_records=bug_name == "find_writes_only_in_entries"
    )
    with PLANTED_TABLE_BUGS[bug_name]():
        results = (run_table_schedule(seed) for seed in range(500))
        result = next(result for result in results if (result.violation or "").startswith("P"))
        assert run_table_schedule(result.seed) == result
    assert run_table_schedule(result.seed).violation is None
