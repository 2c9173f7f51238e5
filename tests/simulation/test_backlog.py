"""Every guarantee holds for a driver that is behind its messages or has several schedulers, and for recursions."""

from collections import Counter

import pytest

from tests.simulation.schedule import run_schedule


@pytest.mark.parametrize(
    ("options", "required_events"),
    [
        ("backlog", ("event with backlog", "dropped heartbeat", "late heartbeat", "returned assignment")),
        ("leases", ("move with attempts", "move to an earlier scheduler", "rejoined earlier scheduler")),
        ("leases backlog groups prefixes", ("move with attempts", "scheduler restart", "merge group", "prefix")),
        ("recursion", ("iteration attempt", "recomputation", "adopted queue")),
        ("recursion backlog groups prefixes", ("iteration attempt", "merge group", "prefix", "late heartbeat")),
    ],
)
def test_guarantees_hold(options: str, required_events: tuple[str, ...]) -> None:
    seeds = range(80 if options == "recursion" else 60)  # An adopted queue is rare.
    results = [run_schedule(seed, **{f"has_{name}": True for name in options.split()}) for seed in seeds]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    counters = sum((result.counters for result in results), Counter())
    assert [event for event in required_events if not counters[event]] == []
