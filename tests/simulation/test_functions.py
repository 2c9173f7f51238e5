"""Stages that need resources keep the guarantees, and no worker is asked for more units than it has."""

from collections import Counter

from tests.simulation.schedule import run_schedule


def test_guarantees_hold_with_functions() -> None:
    results = [run_schedule(seed, has_functions=True, has_prefixes=bool(seed % 2)) for seed in range(120)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    counters = sum((result.counters for result in results), Counter())
    assert counters["resource attempt"] and not counters["refused resource attempt"]
