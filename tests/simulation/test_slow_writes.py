"""The guarantees hold while attempts that wait in fsync are duplicated, and their duplicates are replaced."""

from collections import Counter

from partita.scheduler.dispatch import slow_writes
from partita.scheduler.dispatch.dispatch import Dispatcher
from partita.scheduler.dispatch.speculation import MAX_CONCURRENT_ATTEMPTS
from tests.simulation.schedule import run_schedule


def test_guarantees_hold_with_slow_writes(monkeypatch) -> None:
    start_duplicate, attempt_counts = Dispatcher._start_duplicate, Counter()

    def count_duplicate(dispatcher, run, straggler, *arguments) -> None:
        attempt_counts[len(straggler.attempts)] += straggler.is_rewrite
        start_duplicate(dispatcher, run, straggler, *arguments)

    monkeypatch.setattr(Dispatcher, "_start_duplicate", count_duplicate)
    results = [run_schedule(seed, has_slow_writes=True, has_prefixes=bool(seed % 2)) for seed in range(60)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert attempt_counts[1] and attempt_counts[MAX_CONCURRENT_ATTEMPTS], attempt_counts


def test_jobs_with_functions_and_slow_writes_meet_the_deadline() -> None:
    assert run_schedule(930091, has_state=True, has_slow_writes=True, has_functions=True).violation is None


def test_guarantees_hold_with_the_duplicates_of_spare_slots(monkeypatch) -> None:
    monkeypatch.setattr(slow_writes, "_MIN_SPARE_SLOT_COUNT", 1)
    monkeypatch.setattr(slow_writes, "_SPARE_SLOTS_PER_TASK", 0)
    results = [run_schedule(seed, has_slow_writes=True, has_synced_changes=bool(seed % 2)) for seed in range(20)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
