from collections import Counter

import pytest

from partita.scheduler.graph import retained
from partita.scheduler.graph.indexes import SourceIndex
from tests.simulation.schedule import run_schedule

REQUIRED_EVENTS = ("PublishRun", "TrimState", "run read", "run compacted", "reselection", "lose_power")
REQUIRED_EVENTS += ("cache read", "cache read_write")


def keep_lineage_of_all_files(original, index, index_arrays):
    result = original(index, index_arrays)
    result._digest_sums = index._digest_sums
    return result


PLANTED_BUGS = {
    "lineage ignores the selection": (SourceIndex, "exclude_files", keep_lineage_of_all_files),
    "bad files are not masked": (retained, "MapReference", lambda original, *arguments: original(*arguments[:-1])),
}


def test_guarantees_hold_with_shared_state():
    results = [run_schedule(seed, has_state=True) for seed in range(30)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    counters = sum((result.counters for result in results), Counter())
    assert [event for event in REQUIRED_EVENTS if not counters[event]] == []


@pytest.mark.parametrize("bug_name", PLANTED_BUGS)
def test_planted_bug_is_caught(monkeypatch, bug_name):
    target, name, replacement = PLANTED_BUGS[bug_name]
    original = getattr(target, name)
    monkeypatch.setattr(target, name, lambda *arguments: replacement(original, *arguments))
    violation = next(filter(None, (run_schedule(seed, has_state=True).violation for seed in range(300))))
    assert violation.startswith("P2")


def test_a_reloaded_job_inherits_no_attempt_of_its_dropped_run():
    assert not run_schedule(58300388, has_state=True).violation
