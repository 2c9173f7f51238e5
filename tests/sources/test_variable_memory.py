"""The client's DuckDB writes no spill files, because it would not notice their damage."""

import pytest

from partita.duckdb_adapter import databases
from partita.model.errors import UnsupportedQueryError
from tests.support.text_input import run_query


def test_variable_that_exceeds_the_memory_limit_is_refused(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(databases, "_idle_databases", [])
    monkeypatch.setattr(databases, "_idle_restricted_databases", [])
    monkeypatch.setitem(databases._DATABASE_SETTINGS, "memory_limit", "64MB")
    rows = "SELECT hash(range) AS value FROM range(12000000)"
    query = "SELECT bit_xor(xor(value, (SELECT count(*) FROM t)::UBIGINT)) FROM t"
    setup = f"SET VARIABLE checksum = (WITH t AS MATERIALIZED ({rows}) {query});"
    with pytest.raises(UnsupportedQueryError, match=r"SET VARIABLE checksum.*memory.*subquery of the main query"):
        run_query("SELECT getvariable('checksum')", setup)
    assert not list(tmp_path.iterdir())
