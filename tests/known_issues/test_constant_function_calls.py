"""Calls of Python functions that DuckDB evaluates while the client binds a script."""

import pytest

import partita
from tests.api.test_function_time_zone import TIMESTAMP, ZONE


@pytest.mark.xfail(strict=True, reason="functions are registered before a time zone from a variable is known")
def test_constant_argument_has_a_zone_from_a_variable():
    with partita.connect(slots=1) as session:
        session.create_function("get_minute", lambda value: value.minute, ["TIMESTAMPTZ"], "BIGINT")
        session.execute(f"SET VARIABLE zone = '{ZONE}'; SET TimeZone = getvariable('zone')")
        session.execute(f"SET VARIABLE minute = get_minute({TIMESTAMP})")
        assert session.sql("SELECT getvariable('minute')").to_arrow()[0].to_pylist() == [45]
