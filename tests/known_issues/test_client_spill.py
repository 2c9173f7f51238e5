"""The client's DuckDB spills during SET VARIABLE, and pages of its spill files are damaged."""

from contextlib import suppress

import duckdb
import pytest

from partita.duckdb_adapter import databases
from partita.model.errors import LocalDiskError
from tests.execution.test_spill_corruption import list_nonempty_files
from tests.support.text_input import run_query

ROWS = "SELECT hash(range) AS value FROM range(12000000)"
"""Incompressible, because DuckDB detects most damage to a compressed block."""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the spill files of tasks have checksums")
def test_damaged_spill_file_does_not_change_a_variable(tmp_path, monkeypatch):
    def damage_spill_files() -> int:
        for path in list_nonempty_files(tmp_path / "spill"):
            with path.open("r+b") as file:
                for offset in range(8192, path.stat().st_size - 4096, 32768):
                    file.seek(offset)
                    file.write(bytes(4096))
        return 0

    def open_small_database(open_database=databases._open_database):
        database = open_database().execute(f"SET memory_limit = '64MB'; SET temp_directory = '{tmp_path}/spill'")
        return database.create_function("damage_spill_files", damage_spill_files, side_effects=True)

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(databases, "_idle_databases", [])
    monkeypatch.setattr(databases, "_open_database", open_small_database)
    query = "SELECT bit_xor(xor(value, (SELECT count(*) * damage_spill_files() FROM t)::UBIGINT)) FROM t"
    setup = f"SET VARIABLE checksum = (WITH t AS MATERIALIZED ({ROWS}) {query});"
    expected_rows = duckdb.sql(f"SELECT bit_xor(value) FROM ({ROWS})").fetchall()
    with suppress(LocalDiskError):
        assert run_query("SELECT getvariable('checksum') AS checksum", setup) == expected_rows
