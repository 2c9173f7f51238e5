"""Slow stages that need resources keep the guarantees, and no worker is asked for more units than it has."""

from collections import Counter

import pytest

from tests.simulation.schedule import run_schedule


@pytest.mark.parametrize(("has_state", "seed_count"), [(False, 120), (True, 40)])
def test_guarantees_hold_with_functions(has_state: bool, seed_count: int) -> None:
    """With state, the jobs share cached results."""
    options = {"has_functions": True, "has_state": has_state}
    results = [run_schedule(seed, has_prefixes=bool(seed % 2), **options) for seed in range(seed_count)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    counters = sum((result.counters for result in results), Counter())
    assert counters["resource attempt"] and counters["row part"] and not counters["refused resource attempt"]
