from collections import Counter

import pytest

from partita.storage.delta import publish, vacuum
from tests.simulation.schedule import run_schedule

PLANTED_BUGS = {
    "vacuum removes future versions": (vacuum, "_select_commit_directories", lambda call, *args: call(*args[:2], 99)),
    "any entry is a win": (
        publish._VersionPublication,
        "_is_winner",
        lambda call, *args: call(*args) or True,
    ),
}


def test_guarantees_hold_for_every_version():
    results = [run_schedule(seed, has_table=True) for seed in range(200)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    counters = sum((result.counters for result in results), Counter())
    assert {"table job committed", "table job failed", "file removed by vacuum", "effect after error"} <= set(counters)


@pytest.mark.parametrize("bug_name", PLANTED_BUGS)
def test_planted_bug_is_caught(monkeypatch, bug_name):
    target, name, replacement = PLANTED_BUGS[bug_name]
    original = getattr(target, name)
    monkeypatch.setattr(target, name, lambda *arguments: replacement(original, *arguments))
    violation = next(filter(None, (run_schedule(seed, has_table=True).violation for seed in range(500))))
    assert not violation.startswith("exception")
