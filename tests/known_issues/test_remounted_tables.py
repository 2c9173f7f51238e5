"""Simulated schedules in which a driver's mount is absent while it looks for a table."""

import pytest

from tests.simulation.schedule import run_schedule


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the outcome is unknown although a table's log shows it")
@pytest.mark.parametrize("seed", [356, 1416])
def test_outcome_is_read_from_the_table_after_a_remount(seed):
    assert not run_schedule(seed, has_table=True).violation
