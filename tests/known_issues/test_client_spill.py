"""The client's DuckDB spills during SET VARIABLE, and a page of its spill file is damaged."""

from contextlib import suppress

import pytest

from partita.duckdb_adapter import databases
from partita.model.errors import LocalDiskError
from tests.execution.test_spill_corruption import list_nonempty_files
from tests.support.text_input import run_query

ROW_COUNT = 4_000_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the spill files of tasks have checksums")
def test_damaged_spill_file_does_not_change_a_variable(tmp_path, monkeypatch):
    def damage_spill_files() -> int:
        for path in list_nonempty_files(tmp_path / "spill"):
            with path.open("r+b") as file:
                file.seek(path.stat().st_size // 2 // 4096 * 4096 + 8192)
                file.write(bytes(4096))
        return 0

    def open_small_database(open_database=databases._open_database):
        database = open_database().execute(f"SET memory_limit = '64MB'; SET temp_directory = '{tmp_path}/spill'")
        return database.create_function("damage_spill_files", damage_spill_files, side_effects=True)

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(databases, "_idle_databases", [])
    monkeypatch.setattr(databases, "_open_database", open_small_database)
    rows = f"SELECT i, row_number() OVER (ORDER BY hash(i)) AS position FROM range({ROW_COUNT}) t(i)"
    setup = f"SET VARIABLE total = (SELECT sum(i + if(position = 1, damage_spill_files(), 0))::BIGINT FROM ({rows}));"
    with suppress(LocalDiskError):
        assert run_query("SELECT getvariable('total') AS total", setup) == [(sum(range(ROW_COUNT)),)]
