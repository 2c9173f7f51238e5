"""Schedules in which the scheduler places tasks by the files that workers have opened."""

from collections import Counter
from unittest import mock

from partita.scheduler.dispatch import affinity
from tests.simulation.schedule import run_schedule


def test_preferred_workers_keep_the_invariants():
    outcomes = Counter()

    def record_outcome(function):
        def call_function(*arguments):
            outcomes[function.__name__] += bool(result := function(*arguments))
            return result

        return call_function

    names = ("find_preferred_worker", "should_await_readers")
    with mock.patch.multiple(affinity, **{name: record_outcome(getattr(affinity, name)) for name in names}):
        results = [run_schedule(seed, has_state=bool(seed % 2), has_synced_changes=True) for seed in range(30)]
    assert [(result.seed, result.violation) for result in results if result.violation] == []
    assert all(outcomes[name] for name in names)
