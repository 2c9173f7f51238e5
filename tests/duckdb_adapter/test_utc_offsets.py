"""A conversion to TIMETZ is accepted only if it has the same value on every day."""

import pytest

from partita.model.errors import UnsupportedQueryError
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb


def check_conversion(directory, zone, value, column_type="VARCHAR"):
    (directory / "times.csv").write_text("time,zone\n12:00:00,UTC\n")
    source = f"read_csv('{directory}/times.csv', header = true, types = {{'time': '{column_type}'}})"
    query = f"SELECT ({value.format(zone=zone)})::VARCHAR AS value FROM {source}"
    text = f"SET TimeZone = '{zone}'; COPY ({query}) TO '{directory}/output' (FORMAT parquet)"
    run_script(text)
    assert assert_matches_duckdb(text, directory / "output") == 1


@pytest.mark.parametrize(
    ("value", "column_type"),
    [
        ("time::TIMETZ", "VARCHAR"),
        ("TRY_CAST([time] AS TIMETZ[])", "TIME"),
        ("'12:00:00'::TIMETZ", "VARCHAR"),
        ("'12:00:00+03'::TIMETZ AT TIME ZONE '{zone}'", "VARCHAR"),
        ("time", "TIMETZ"),
    ],
)
def test_conversion_needs_a_zone_with_a_fixed_offset(tmp_path, value, column_type):
    with pytest.raises(UnsupportedQueryError, match="daylight saving time"):
        check_conversion(tmp_path, "Europe/Paris", value, column_type)
    check_conversion(tmp_path, "Asia/Tokyo", value, column_type)


def test_zone_of_a_column_is_refused(tmp_path):
    with pytest.raises(UnsupportedQueryError, match="daylight saving time"):
        check_conversion(tmp_path, "UTC", "timezone(zone, time::TIMETZ)")


@pytest.mark.parametrize("value", ["'12:00:00+03'", "NULL", "('2020-07-01 ' || time)::TIMESTAMPTZ"])
def test_value_with_an_offset_or_a_date_is_converted_in_any_zone(tmp_path, value):
    check_conversion(tmp_path, "Europe/Paris", f"{value}::TIMETZ")
