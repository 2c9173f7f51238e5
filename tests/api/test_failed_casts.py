"""A cast that fails on exchanged rows names an input file that holds the value."""

import duckdb
import pytest

import partita


@pytest.mark.parametrize(
    ("extension", "expression", "column_name"),
    [
        ("parquet", '"Fetch Day"::DATE', "Fetch Day"),
        ("parquet", "length::TINYINT", "length"),
        ("csv", "strptime(\"Fetch Day\", '%Y-%m-%d')", "Fetch Day"),
        ("json", "code::INTEGER", "code"),
    ],
)
def test_failed_cast_after_a_deduplication_names_the_file(session, tmp_path, extension, expression, column_name):
    for index in range(3):
        values = "'never', 300, 'it''s'" if index == 1 else "'2024-01-01', 3, '7'"
        rows = f'FROM (VALUES ({index}, {values})) t(id, "Fetch Day", length, code)'
        duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/{index}.{extension}'")
    rows = session.sql(f"SELECT {expression} FROM (SELECT DISTINCT ON (id) * FROM '{tmp_path}/*.{extension}')")
    with pytest.raises(partita.JobFailedError, match=f'occurs in {tmp_path}/1.{extension}, column "{column_name}"'):
        rows.write_parquet(tmp_path / "output")
