"""A function receives timestamps in the job's time zone, whatever the zone of the client and the workers."""

import pyarrow.compute as pc
import pytest

ZONE = "Pacific/Chatham"
"""13:45 ahead of UTC in January."""
TIMESTAMP = "TIMESTAMPTZ '2026-01-01 00:00:00+00'"


@pytest.mark.parametrize(("kind", "function"), [("scalar", lambda value: value.minute), ("arrow", pc.minute)])
def test_argument_has_the_zone_of_the_job(session, kind, function):
    session.create_function("get_minute", function, ["TIMESTAMPTZ"], "BIGINT", kind=kind)
    session.execute(f"SET TimeZone = '{ZONE}'")
    minutes = session.sql(f"SELECT get_minute({TIMESTAMP} + to_minutes(range)) FROM range(2)")
    assert minutes.to_arrow()[0].to_pylist() == [45, 46]


def test_constant_argument_has_the_zone_of_the_job(session):
    session.create_function("get_minute", lambda value: value.minute, ["TIMESTAMPTZ"], "BIGINT")
    session.execute(f"SET VARIABLE zone = '{ZONE}'; SET TimeZone = getvariable('zone')")
    session.execute(f"SET VARIABLE minute = get_minute({TIMESTAMP})")
    assert session.sql("SELECT getvariable('minute')").to_arrow()[0].to_pylist() == [45]
