"""JSON timestamps that a job reads and DuckDB does not."""

import duckdb
import pytest

from tests.support.text_input import SAMPLED_ROW_COUNT, run_query, write_files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB needs one format for each vector of rows")
def test_mixed_timestamp_formats_match_duckdb(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files("json", '{"time": "2024-01-02 03:04:05"}\n' * SAMPLED_ROW_COUNT + '{"time": "2024-01-02T03:04:05"}\n')
    query = "SELECT count(time) FROM read_json('0.json', ignore_errors = true)"
    assert run_query(query) == duckdb.sql(query).fetchall()
