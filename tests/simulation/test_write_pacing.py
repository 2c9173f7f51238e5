"""The guarantees hold, and jobs end, while only half of a wave of prefetched tasks may run."""

from collections import Counter

from partita.scheduler.dispatch import write_pacing
from tests.simulation.schedule import run_schedule


def test_guarantees_hold_with_paced_writes(monkeypatch) -> None:
    is_at_limit, outcomes = write_pacing.is_at_limit, Counter()

    def count_outcome(*arguments) -> bool:
        outcomes[outcome := is_at_limit(*arguments)] += 1
        return outcome

    monkeypatch.setattr(write_pacing, "is_at_limit", count_outcome)
    results = [run_schedule(seed, has_synced_changes=True, has_slow_writes=bool(seed % 2)) for seed in range(40)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert outcomes[True]
