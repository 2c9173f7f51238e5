"""SET VARIABLE casts the text of a CSV column wherever DuckDB does."""

import duckdb
import pytest

from tests.sources.test_variable_inputs import evaluate_variable
from tests.support.text_input import write_files

HEADER = "id,version,fetched_at\n"


@pytest.mark.parametrize(
    "reader",
    [
        "'0.csv'",
        "'*.csv'",
        "read_csv('*.csv', union_by_name = true)",
        "read_csv('*.csv', filename = true)",
        "read_csv(['*.csv', 'absent-*.csv'], allow_empty = true, null_padding = true)",
        "read_csv(['1.csv', '0.csv'], header = true)",
    ],
)
@pytest.mark.parametrize(
    "rows",
    [
        "SELECT version::VARCHAR FROM {}",
        "SELECT fetched_at::VARCHAR FROM {}",
        "SELECT version::DECIMAL(38, 30) FROM {}",
        "SELECT version::VARCHAR FROM {} WHERE id > 0",
        "SELECT max(version::VARCHAR) FROM {}",
    ],
)
def test_cast_of_a_csv_column_equals_duckdbs(tmp_path, monkeypatch, rows, reader):
    monkeypatch.chdir(tmp_path)
    write_files("csv", HEADER + "1,3.10,2024-01-02T12:00:00\n", HEADER + "2,4.20,2024-01-03T12:00:00\n")
    query = f"SELECT list(value ORDER BY value) FROM ({rows.format(reader)}) t(value)"
    assert evaluate_variable(query) == duckdb.sql(query).fetchall()[0][0]
