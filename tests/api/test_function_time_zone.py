"""A function receives timestamps in the job's time zone, whatever the zone of the client and the workers."""

import datetime
import zoneinfo

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import partita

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


@pytest.mark.parametrize(
    ("zone", "data_type", "expected"),
    [("UTC", "DATE", "2026-01-02"), ("Asia/Tokyo", "DATE", "2026-01-02"), ("UTC", "TIMESTAMP", "2026-01-02 00:00:00")],
)
@pytest.mark.parametrize(
    ("wrap_array", "return_type", "selector"),
    [
        (lambda times: times, "{}", ""),
        (pc.dictionary_encode, "{}", ""),
        (lambda times: pa.ListArray.from_arrays([0, 1], times), "{}[]", "[1]"),
        (lambda times: pa.ListViewArray.from_arrays([0], [1], times), "{}[]", "[1]"),
        (lambda times: pa.FixedSizeListArray.from_arrays(times, 1), "{}[1]", "[1]"),
        (lambda times: pa.StructArray.from_arrays([times], ["Day"]), "STRUCT(day {})", "['day']"),
        (lambda times: pa.MapArray.from_arrays([0, 1], ["day"], times), "MAP(VARCHAR, {})", "['day']"),
        (lambda times: pa.StructArray.from_arrays([times], ["day"]), "MAP(VARCHAR, {})", "['day']"),
    ],
    ids=["plain", "dictionary", "list", "list view", "array", "struct", "map", "struct for map"],
)
def test_zoned_array_is_not_shifted_to_the_zone_of_the_job(
    session, wrap_array, return_type, selector, zone, data_type, expected
):
    result = wrap_array(pa.array([datetime.datetime(2026, 1, 2, tzinfo=zoneinfo.ZoneInfo(zone))]))
    results = result.take(pa.array([None, 0, None, 0]))[1:]
    session.create_function("get_day", lambda _: results, ["BIGINT"], return_type.format(data_type), kind="arrow")
    session.execute("SET TimeZone = 'America/New_York'")
    rows = session.sql(f"SELECT get_day(range){selector}::VARCHAR FROM range(3)")
    assert rows.to_arrow()[0].to_pylist() == [expected, None, expected]


@pytest.mark.parametrize("zone", ["UTC", "Asia/Tokyo"])
def test_zoned_column_of_map_batches_keeps_its_date(session, zone):
    table = pa.table({"day": [datetime.datetime(2026, 1, 2, tzinfo=zoneinfo.ZoneInfo(zone))]})
    session.execute("SET TimeZone = 'America/New_York'")
    rows = session.sql("FROM range(1)").map_batches(lambda _: table, pa.schema({"day": pa.date32()}))
    assert rows.to_arrow()[0].to_pylist() == [datetime.date(2026, 1, 2)]


@pytest.mark.parametrize("zone", ["Europe/London", "Australia/Sydney"])
def test_zoned_result_has_daylight_saving_time_after_2037(session, zone):
    days = [datetime.date(2026, 7, 1), datetime.date(2050, 1, 1), datetime.date(2050, 7, 1), None]
    times = pa.array([day and datetime.datetime.combine(day, datetime.time(), zoneinfo.ZoneInfo(zone)) for day in days])
    session.create_function("get_day", lambda _: times, ["BIGINT"], "DATE", kind="arrow")
    assert session.sql("SELECT get_day(range) FROM range(4)").to_arrow()[0].to_pylist() == days
    rows = session.sql("FROM range(1)").map_batches(lambda _: {"day": times}, pa.schema({"day": pa.date32()}))
    assert rows.to_arrow()[0].to_pylist() == days
    session.create_function("get_time", lambda _: times[2:3], ["BIGINT"], "TIMESTAMP", kind="arrow")
    with pytest.raises(partita.JobFailedError, match=r"2050-07-01 00:00:00.* is not a value of type TIMESTAMP"):
        session.sql("SELECT get_time(range) FROM range(1)").to_arrow()
